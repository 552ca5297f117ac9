#include <gmock/gmock.h>

#include "lab/scenario/scenario_builder.h"
#include "lab/simulator/loss_breakdown.h"

namespace viewcast::simulator {
namespace {

TEST(FrameAccountingTest, OneStreamOnAnIdlePathIsNearItsRoofline) {
  scenario::Scenario scenario = scenario::make_mesh_scenario(2, 30);
  scenario.stream.mbps = 15;
  scenario.duration_s = 5;
  scenario.sites[0].camera_count = 1;
  scenario.sites[0].rig = {.publish_delay_ms = 50};
  scenario.sites[1].camera_count = 0;
  for (int index = 0; index < 2; ++index) add_viewer(scenario, 1, {"a/0"});
  Simulation simulation(scenario, {});
  const FrameAccounting accounting = run_with_loss_breakdown(simulation).accounting;
  EXPECT_THAT(accounting.other_frame_stages, testing::Pointwise(testing::DoubleNear(3), {50, 1, 30, 10, 0, 0, 1, 208}));
  EXPECT_THAT(accounting.shown_byte_share, testing::AllOf(testing::Gt(0.75), testing::Lt(0.965)));
}

}  // namespace
}  // namespace viewcast::simulator

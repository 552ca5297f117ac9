#include "system/system_test.h"

namespace viewcast {
namespace {

// One camera follows its advice, and a viewer of whole frames watches it from the other site.
class AdviceConvergenceTest : public SystemTest {
 protected:
  void run_advised_scenario(double duration_s) {
    scenario_.stream.follows_advice = true;
    scenario_.sites[0].camera_count = 1;
    scenario_.sites[1].camera_count = 0;
    add_viewer(scenario_, 1, {"a/0"}).accepts_partial_frames = false;
    start_scenario(duration_s);
    simulation_->run_to_end();
  }
};

TEST_F(AdviceConvergenceTest, TheOnlyLayerShrinksToAFifteenthOfItsRate) {
  scenario_.stream.mbps = 30;
  scenario_.sites[0].uplink_mbps = 2;
  run_advised_scenario(10);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 5, 9), 0);
}

TEST_F(AdviceConvergenceTest, TheLayersAboveARefusedOneKeepTheirLimits) {
  scenario_.stream.mbps = 15;
  scenario_.stream.layers = {{.mbps = 1, .utility = 0.3}, {.mbps = 3, .utility = 0.6}, {.mbps = 11, .utility = 1}};
  scenario_.links[0].settings = {.mbps = 3, .delay_ms = 100};
  run_advised_scenario(21);
  EXPECT_LE(count_missed_frames("v0", "a/0", 10, 20), 3);
}

}  // namespace
}  // namespace viewcast

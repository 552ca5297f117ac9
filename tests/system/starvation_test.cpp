// Processes that are preempted in most of their turns, so that clock offsets are measured through stalls.
#include "system/system_test.h"

namespace viewcast {
namespace {

using StarvationTest = SystemTest;

// The camera of rank 1 trails by most of the deadline, so many instants are released at their last moment.
TEST_F(StarvationTest, StallsCostQualityAndNoPromise) {
  scenario_ = scenario::make_mesh_scenario(3);
  scenario_.stream.mbps = 0.1;
  scenario_.deadline_ms = 500;
  for (size_t site_index = 0; site_index < 3; ++site_index) {
    add_viewer(scenario_, site_index, {"a/0", "a/1"});
    add_viewer(scenario_, site_index, {"a/0", "b/0", "c/0"});
  }
  add_event(0, {}, scenario::SetCamera{.stream = "a/0", .publish_delay_ms = 300});
  for (scenario_.seed = 1; scenario_.seed <= 20; ++scenario_.seed) {
    SCOPED_TRACE(scenario_.seed);
    // The limits on quality apply to the run with references.
    for (const auto error_ms : {std::optional<double>(), std::optional(6.0)}) {
      for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = error_ms;
      run_scenario(6, {.stalls = {.probability = 0.8, .max_duration_ms = 60}});
    }
    EXPECT_GT(report_.scores.view_quality, 0.1);
    EXPECT_LT(report_.scores.view_quality, 0.9);
  }
}

TEST_F(StarvationTest, ACameraThatStallsForASecondIsNotOffline) {
  add_viewer(scenario_, 1, {"a/0", "a/1"});
  add_event(3, 1.2, scenario::CameraFault{"a/1", scenario::Signal::kStop});
  run_scenario(6);
  EXPECT_EQ(get_stream_status("v0", "a/1", 4.2), "unreachable");
  EXPECT_EQ(report_.scores.refusals_by_reason.count("offline"), 0);
}

}  // namespace
}  // namespace viewcast

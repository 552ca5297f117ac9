#include "system/system_test.h"

namespace viewcast {
namespace {

// 60 frames per second without time sources, so that the clock error between two sites exceeds the period.
class FastStreamsTest : public SystemTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, FastStreamsTest, testing::Range(1, 13));

// The last four seeds have an intra-coded preview below the inter-coded layer.
TEST_P(FastStreamsTest, InterCodedStreamsOfDistantSitesJoinARunningOne) {
  scenario_ = scenario::make_mesh_scenario(4);
  scenario_.seed = GetParam();
  scenario_.stream.fps = 60;
  scenario_.stream.keyframe_interval = 3000;
  scenario_.stream.keyframe_size_ratio = 2;
  for (scenario::Site& site : scenario_.sites) site.camera_count = 1;
  for (scenario::Link& link : scenario_.links)
    link.settings.delay_ms = 30 + ((9.0 + GetParam()) * static_cast<double>(link.site_indexes[0]));
  add_viewer(scenario_, 3, {"a/0"}).rankings.push_back({3, {"a/0", "b/0", "c/0"}});
  if (GetParam() > 8) {
    scenario_.stream.keyframe_interval = 1;
    scenario_.stream.keyframe_size_ratio = 1;
    scenario_.stream.mbps = 1.2;
    scenario_.stream.layers = {{.mbps = 0.2, .utility = 0.25}, {.mbps = 1, .utility = 1, .keyframe_interval = 3000}};
  }
  run_scenario(9);
  for (const char* stream : {"a/0", "b/0", "c/0"}) EXPECT_EQ(count_missed_frames("v0", stream, 5, 8.5), 0) << stream;
  EXPECT_LE(count_missed_frames("v0", "a/0", 2, 5), 10);
}

// Among 12 seeds, periodic key frames fall just before many of the aligned ones.
TEST_P(FastStreamsTest, PeriodicKeyFramesDoNotDelayTheEntry) {
  scenario_ = scenario::make_mesh_scenario(3);
  scenario_.seed = GetParam();
  scenario_.stream.fps = 60;
  scenario_.stream.keyframe_interval = 12 + (2 * GetParam());
  scenario_.stream.keyframe_size_ratio = 2;
  for (scenario::Site& site : scenario_.sites) {
    site.camera_count = 1;
    site.wall_clock_error_ms = 10;
  }
  for (size_t index = 0; const int delay_ms : {60, 50, 70})
    scenario_.links[index++].settings.delay_ms = delay_ms + (GetParam() % 7);
  add_viewer(scenario_, 2, {"a/0"}).rankings.push_back({3, {"b/0", "a/0", "c/0"}});
  run_scenario(7);
  for (const char* stream : {"a/0", "b/0", "c/0"}) EXPECT_EQ(count_missed_frames("v0", stream, 5, 6.5), 0) << stream;
}

}  // namespace
}  // namespace viewcast

// A source that pauses, such as a replay, may be unable to encode a key frame when it resumes.
#include "system/system_test.h"

namespace viewcast {
namespace {

// The site count, the link delay and the pause, both in milliseconds.
class CameraPauseTest : public SystemTest, public testing::WithParamInterface<std::tuple<int, int, int>> {
 protected:
  // The stream and capture time of each frame from 3 s to 9 s that the viewer lacks, or has without its upper layer.
  std::vector<std::pair<std::string, double>> list_incomplete_frames(const std::string& viewer_name) {
    std::set<uint64_t> digests;
    for (const history::ViewerEvent& event : get_events(viewer_name)) {
      const auto* instant = std::get_if<history::Instant>(&event.detail);
      if (instant == nullptr) continue;
      for (const history::DeliveredFrame& frame : instant->frames) {
        if (frame.get_layer_count() == 2) digests.insert(frame.digest);
      }
    }
    std::vector<std::pair<std::string, double>> frames;
    for (const history::CapturedFrame& frame : simulation_->collect_history().frames) {
      if (frame.capture_time > 3s && frame.capture_time < 9s && !digests.contains(frame.digest))
        frames.emplace_back(frame.stream, to_seconds(frame.capture_time));
    }
    return frames;
  }
};

TEST_P(CameraPauseTest, AnInterCodedUpperLayerContinuesItsChain) {
  const auto [site_count, delay_ms, pause_ms] = GetParam();
  scenario_ = scenario::make_mesh_scenario(site_count, delay_ms);
  for (scenario::Site& site : scenario_.sites) site.camera_count = site.name == "a" ? 2 : 0;
  scenario_.stream.layers = {{.mbps = 0.25, .utility = 0.25}, {.mbps = 0.6, .utility = 1, .keyframe_interval = 1000}};
  for (const size_t site_index : {0, 1}) {
    for (const bool is_partial : {true, false})
      add_viewer(scenario_, site_index, {"a/0", "a/1"}).accepts_partial_frames = is_partial;
  }
  for (const char* stream : {"a/0", "a/1"})
    add_event(4, pause_ms / 1e3, scenario::CameraFault{stream, scenario::Signal::kStop});
  run_scenario(10);
  for (const char* viewer_name : {"v0", "v1", "v2", "v3"})
    EXPECT_THAT(list_incomplete_frames(viewer_name), testing::IsEmpty()) << viewer_name;
}

// After a pause of under 1 s, the synthetic camera would publish an expired frame, which ends the chain.
INSTANTIATE_TEST_SUITE_P(, CameraPauseTest,
                         testing::Combine(testing::Values(2, 3), testing::Values(40, 170),
                                          testing::Values(1200, 2000, 4000)));

}  // namespace
}  // namespace viewcast

#include "system/system_test.h"

namespace viewcast {
namespace {

class RefusalReasonsTest : public SystemTest {
 protected:
  // The causes of the viewer's refusals from start_s up to end_s, in order.
  [[nodiscard]] std::vector<std::string> list_causes(const std::string& viewer_name, double start_s,
                                                     double end_s) const {
    std::vector<std::string> causes;
    for (const history::ViewerEvent& event : get_events(viewer_name)) {
      const auto* status = std::get_if<history::StreamStatus>(&event.detail);
      if (status != nullptr && !status->is_granted && to_seconds(event.time) >= start_s &&
          to_seconds(event.time) < end_s)
        causes.push_back(status->detail.cause);
    }
    return causes;
  }
};

TEST_F(RefusalReasonsTest, EverySiteOfALargeSpaceReportsADeadSiteWithinTwoSeconds) {
  constexpr size_t kSiteCount = 24;
  scenario_ = scenario::make_mesh_scenario(kSiteCount);
  for (scenario::Site& site : scenario_.sites) site.gateway_count = site.camera_count = 1;
  // The sites stand in a line, so that each has other preferred neighbours.
  for (auto& [sites, settings] : scenario_.links)
    settings.delay_ms = 5 + (2 * std::abs(static_cast<double>(sites[0]) - static_cast<double>(sites[1])));
  // The links from the dead site are idle, so their failure takes longest to notice.
  for (size_t index = 2; index < kSiteCount; ++index)
    add_viewer(scenario_, index, {"b/0"}).rankings.push_back({2.7, {"a/0"}});
  add_event(1, {}, scenario::GatewayFault{0, 0, scenario::Signal::kKill});
  run_scenario(4);
  for (const scenario::Viewer& viewer : scenario_.viewers) {
    EXPECT_THAT(list_causes(viewer.name, 2.7, 3), testing::ElementsAre("site_down")) << viewer.name;
    EXPECT_THAT(list_causes(viewer.name, 3, 4), testing::IsEmpty()) << viewer.name;
  }
}

TEST_F(RefusalReasonsTest, ACameraWhosePublishDelayJumpsIsSlowAndNeverOffline) {
  add_viewer(scenario_, 0, {"a/0", "a/1"});
  add_viewer(scenario_, 1, {"a/0", "a/1"});
  for (const auto& rig : {std::optional<scenario::Rig>(), std::optional(scenario::Rig{.sensor_fps = 30})}) {
    for (const double delay_ms : {1200, 2500, 4000}) {
      SCOPED_TRACE(fmt::format("has_rig = {}, delay_ms = {}", rig.has_value(), delay_ms));
      scenario_.sites[0].rig = rig;
      scenario_.events = {{2, {}, scenario::SetCamera{.stream = "a/1", .publish_delay_ms = delay_ms}}};
      run_scenario(8);
      for (const char* viewer_name : {"v0", "v1"}) {
        auto causes = list_causes(viewer_name, 2, 8);
        EXPECT_EQ(causes.at(causes.size() - 1), "slow_camera");
        std::erase(causes, "no_frames");
        EXPECT_THAT(causes, testing::Conditional(delay_ms > 2000, testing::ElementsAre("camera_stalled", "slow_camera"),
                                                 testing::ElementsAre("slow_camera")));
      }
    }
  }
}

}  // namespace
}  // namespace viewcast

// A viewer whose pose ranks cameras that stop.
#include "system/system_test.h"

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

class OfflineRankingTest : public SystemTest {
 protected:
  OfflineRankingTest() {
    scenario_.sites[1].camera_count = 0;
    scenario_.viewers.push_back({.name = "v0",
                                 .site_index = 1,
                                 .poses = {{.position = {-4, 1.5, 0}, .look_at = {0, 1, 0}}},
                                 .max_streams = 1,
                                 .fov_deg = 30,
                                 .ranker = "coverage"});
    run_scenario(3);
    facing_stream_ = list_top_streams(0, 3).at(0);
  }

  // The first stream of each view that was requested from start_s up to end_s.
  [[nodiscard]] std::vector<std::string> list_top_streams(double start_s, double end_s) const {
    std::vector<std::string> streams;
    for (const history::ViewerEvent& event : get_events("v0")) {
      const auto* view = std::get_if<history::ViewSent>(&event.detail);
      if (view != nullptr && to_seconds(event.time) >= start_s && to_seconds(event.time) < end_s)
        streams.push_back(view->ranking.at(0));
    }
    return streams;
  }

  std::string facing_stream_;
};

TEST_F(OfflineRankingTest, ALiveCameraTakesTheRankOfADeadOneUntilItReturns) {
  add_event(2, 8, scenario::CameraFault{facing_stream_});
  add_event(6, {}, scenario::GatewayFault{.site_index = 1});
  run_scenario(14);
  const std::vector<std::string> substitutes = list_top_streams(2, 10);
  ASSERT_THAT(substitutes, ElementsAre(Not(facing_stream_)));
  EXPECT_EQ(count_missed_frames("v0", substitutes[0], 4, 5.5), 0);
  EXPECT_THAT(list_top_streams(10, 14), ElementsAre(facing_stream_));
  EXPECT_EQ(count_missed_frames("v0", facing_stream_, 12, 13.5), 0);
}

TEST_F(OfflineRankingTest, ASiteWhoseCamerasAreAllDeadKeepsItsRankAndItsRefusalInFrontOfAnother) {
  scenario_.sites[1].camera_count = 4;
  for (const char* stream : {"a/0", "a/1", "a/2", "a/3"}) add_event(2, 8, scenario::CameraFault{stream});
  run_scenario(14);
  ASSERT_THAT(list_top_streams(2, 5), Not(IsEmpty()));
  EXPECT_EQ(list_top_streams(2, 5).back(), facing_stream_);
  EXPECT_THAT(list_top_streams(5, 10), IsEmpty());
  EXPECT_EQ(get_stream_status("v0", facing_stream_, 9), "offline");
  EXPECT_EQ(count_missed_frames("v0", facing_stream_, 12, 13.5), 0);
}

}  // namespace
}  // namespace viewcast

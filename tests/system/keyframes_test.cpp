#include "system/system_test.h"

namespace viewcast {
namespace {

// Cameras make key frames only on request. Site b ranks three streams of site a, whose uplink carries two.
class KeyframesTest : public SystemTest {
 protected:
  KeyframesTest() {
    scenario_.stream.keyframe_interval = 1000;
    scenario_.stream.keyframe_size_ratio = 5;
    scenario_.sites[0].uplink_mbps = get_copies_mbps(2.6);
    add_viewer(scenario_, 1, {"a/0", "a/1", "a/2"});
  }

  // Six viewers of site a add a/0 as their fourth rank, 400 ms apart.
  void add_low_rank_joins(double start_s) {
    for (int index = 0; index < 6; ++index) {
      add_viewer(scenario_, 0, {"a/1", "a/2", "a/3"})
          .rankings.push_back({start_s + (0.4 * index), {"a/1", "a/2", "a/3", "a/0"}});
    }
  }

  [[nodiscard]] int64_t count_keyframes(const std::string& stream, double start_s) const {
    return std::ranges::count_if(simulation_->collect_history().frames, [&](const history::CapturedFrame& frame) {
      return frame.stream == stream && frame.is_keyframe && to_seconds(frame.capture_time) > start_s;
    });
  }
};

TEST_F(KeyframesTest, AStreamThatIsRefusedCostsNoKeyFrame) {
  scenario_.viewers[0].rankings.push_back({8, {"a/0", "a/1", "a/2", "a/3"}});
  run_scenario(10);
  EXPECT_EQ(get_stream_status("v0", "a/3", 9), "bandwidth");
  EXPECT_EQ(count_keyframes("a/3", 8), 0);
}

TEST_F(KeyframesTest, LowRanksShareKeyFramesOnAFullUplink) {
  add_low_rank_joins(8);
  run_scenario(12);
  EXPECT_LE(count_keyframes("a/0", 8), 3);
  for (int index = 1; index <= 6; ++index) {
    EXPECT_LE(find_first_delivery(fmt::format("v{}", index), "a/0", 8).time_s, 8.4 + (0.4 * index));
  }
}

TEST_F(KeyframesTest, EachLowRankGetsAKeyFrameWhileCapacityIsSpare) {
  scenario_.sites[0].uplink_mbps = 100;
  add_low_rank_joins(8);
  run_scenario(12);
  EXPECT_EQ(count_keyframes("a/0", 8), 6);
}

TEST_F(KeyframesTest, ATopRankGetsAKeyFrameAtOnceOnAFullUplink) {
  add_viewer(scenario_, 0, {"a/1"}).rankings.push_back({8, {"a/0"}});
  run_scenario(10);
  EXPECT_LE(find_first_delivery("v1", "a/0", 8).time_s, 8.15);
}

TEST_F(KeyframesTest, RequestsOfTopRanksStayWithinTheBudgetOfAFullUplink) {
  auto& rankings = add_viewer(scenario_, 0, {"a/3"}).rankings;
  for (int index = 0; index < 20; ++index) rankings.push_back({8 + (0.4 * index), {fmt::format("a/{}", index % 2)}});
  run_scenario(16);
  // A key frame takes about 100 ms of the uplink, of which the budget is 15%.
  EXPECT_THAT(count_keyframes("a/0", 8) + count_keyframes("a/1", 8), testing::AllOf(testing::Ge(8), testing::Le(14)));
  EXPECT_EQ(count_missed_frames("v0", "a/0", 8, 15.5), 0);
}

}  // namespace
}  // namespace viewcast

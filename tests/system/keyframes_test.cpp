#include <set>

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

// Key frames of four streams take 0.7 periods each, and the 180 ms link leaves time for two of them.
class KeyframeSchedulingTest : public SystemTest {
 protected:
  KeyframeSchedulingTest() {
    scenario_ = scenario::make_mesh_scenario(2, 180);
    scenario_.stream.mbps = 3.3;
    scenario_.stream.layers = {{.mbps = 0.3, .utility = 0.25},
                               {.mbps = 3, .utility = 1, .keyframe_interval = 30, .keyframe_size_ratio = 8}};
    scenario_.sites[0].uplink_mbps = 25;
    scenario_.sites[0].camera_count = 5;
    add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  }

  // The capture times of the upper layer's key frames from start_s on, sorted.
  [[nodiscard]] std::vector<Duration> list_keyframe_times(const std::set<std::string>& streams, double start_s) const {
    std::vector<Duration> times;
    for (const history::CapturedFrame& frame : simulation_->collect_history().frames) {
      if (streams.contains(frame.stream) && frame.get_layer(1).is_keyframe && to_seconds(frame.capture_time) >= start_s)
        times.push_back(frame.capture_time);
    }
    std::ranges::sort(times);
    return times;
  }

  // A viewer requests four key frames at once. From then on, all key frames must be more than min_gap apart.
  void check_simultaneous_requests(Duration min_gap) {
    add_viewer(scenario_, 0, {"b/0"}).rankings.push_back({8, {"a/0", "a/1", "a/2", "a/3"}});
    run_scenario(14);
    const std::vector<Duration> times = list_keyframe_times({"a/0", "a/1", "a/2", "a/3"}, 8);
    ASSERT_GE(times.size(), 12);
    for (size_t index = 1; index < times.size(); ++index)
      EXPECT_GT(times[index] - times[index - 1], min_gap) << "key frame at " << to_seconds(times[index]) << " s";
    EXPECT_GT(get_quality(10, 13), 0.99);
  }
};

TEST_F(KeyframeSchedulingTest, SimultaneousRequestsTakeTurnsWithEachOtherAndWithPeriodicKeyFrames) {
  check_simultaneous_requests(60ms);
}

TEST_F(KeyframeSchedulingTest, KeyFramesOfOneAndAHalfPeriodsDoNotOverlapOnTheUplink) {
  scenario_.stream.layers[1].keyframe_size_ratio = 21;  // 2.5 Mbit, which is 100 ms of the uplink.
  scenario_.links[0].settings.delay_ms = 80;            // This leaves time for two key frames.
  check_simultaneous_requests(100ms);
}

TEST_F(KeyframeSchedulingTest, AKeyFrameThatStaysInTheSiteDoesNotWaitForTheUplink) {
  add_viewer(scenario_, 0, {"b/0"}).rankings.push_back({8, {"a/0", "a/1", "a/2", "a/3", "a/4"}});
  run_scenario(9);
  EXPECT_LT(list_keyframe_times({"a/4"}, 7.7).at(0), 8100ms);
}

TEST_F(KeyframeSchedulingTest, AViewerThatKeepsLosingItsChainCostsAPopularStreamFewKeyFrames) {
  scenario_.stream.layers[1].keyframe_interval = 3000;
  scenario_.sites[0].uplink_mbps = 100;
  for (int index = 0; index < 30; ++index) add_viewer(scenario_, 1, {"a/4"});
  auto& rankings = scenario_.viewers[0].rankings;
  for (int index = 0; index < 6; ++index) {
    rankings.push_back({4.0 + index, {"a/0", "a/1", "a/2", "a/3", "a/4"}});
    rankings.push_back({4.4 + index, {"a/0", "a/1", "a/2", "a/3"}});
  }
  run_scenario(10);
  EXPECT_LE(list_keyframe_times({"a/4"}, 4).size(), 1);
}

// The site requests key frames before it is admitted, and again while they are in flight.
TEST_F(KeyframeSchedulingTest, EachJoinOfADistantSiteCostsOneKeyFrame) {
  scenario_.stream.layers[1].keyframe_interval = 3000;
  scenario_.viewers[0].rankings = {{0, {"a/4"}}, {5, {"a/0", "a/1", "a/2"}}};
  run_scenario(9);
  EXPECT_EQ(list_keyframe_times({"a/0", "a/1", "a/2"}, 4).size(), 3);
  EXPECT_GT(get_quality(7, 8), 0.99);
}

}  // namespace
}  // namespace viewcast

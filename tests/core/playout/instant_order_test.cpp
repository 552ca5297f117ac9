// A stream enters instants although the clock errors between the sites exceed the period.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::SizeIs;

class FastEntryTest : public PlayoutTest {
 protected:
  FastEntryTest() : PlayoutTest(300ms, 16667us) {}

  void run_with_slower_camera(std::string_view ranking) {
    constexpr Duration kSlowPeriod = 4 * 16667us;
    request_view(0ms, ranking);
    describe_stream(2ms, 'Q', {{.period = kSlowPeriod}});
    send_frames("P", {.end_tick = 200});
    send_frames("Q", {.end_tick = 50, .period = kSlowPeriod});
    run_until(get_tick_time(220));
  }
};

TEST_F(FastEntryTest, NewTopRankEntersAndLowerRanksDoNotBreakItsChain) {
  request_view(0ms, "P");
  send_frames("P", {.end_tick = 200, .keyframe_interval = 13});
  request_view(500ms, "QPR");
  for (const char letter : {'P', 'Q', 'R'}) describe_stream(502ms, letter, {{.is_inter_coded = true}});
  send_frames("Q", {.first_tick = 33, .end_tick = 200, .keyframe_interval = 11});
  send_frames("R", {.first_tick = 34, .end_tick = 200, .keyframe_interval = 17});
  run_until(get_tick_time(220));
  EXPECT_THAT(select_deliveries('Q'), SizeIs(200 - 44));
}

TEST_F(FastEntryTest, SlowerCameraCostsAHigherRankNoFrame) {
  run_with_slower_camera("PQ");
  EXPECT_THAT(select_deliveries('P'), SizeIs(200));
}

TEST_F(FastEntryTest, FasterCameraCostsASlowerTopRankNoFrame) {
  run_with_slower_camera("QP");
  EXPECT_THAT(select_deliveries('Q'), SizeIs(50));
  EXPECT_THAT(select_deliveries('P'), SizeIs(150));
}

class CoarseEntryTest : public PlayoutTest {
 protected:
  CoarseEntryTest() : PlayoutTest(300ms, 66667us, {.sync_scope = SyncScope::kSite}) {}

  void run_with_coarse_stream(std::string_view ranking) {
    request_view(0ms, "x");
    send_frames("x", {.end_tick = 90, .keyframe_interval = 30});
    request_view(1s, ranking);
    for (const char letter : ranking) describe_stream(1002ms, letter, {{.is_inter_coded = true}});
    send_frames("P", {.first_tick = 18, .end_tick = 90, .keyframe_interval = 6, .error_bound = 70ms});
    run_until(get_tick_time(91));
  }
};

TEST_F(CoarseEntryTest, LowerRankThatCannotEnterCostsOnlyItself) {
  run_with_coarse_stream("xP");
  EXPECT_THAT(select_deliveries('x'), SizeIs(90));
  EXPECT_EQ(get_last_detail('P').cause, RefusalCause::kClockError);
}

TEST_F(CoarseEntryTest, TopRankEntersWithItsNextKeyFrame) {
  run_with_coarse_stream("Px");
  EXPECT_THAT(select_deliveries('P'), SizeIs(90 - 24));
}

TEST_F(CoarseEntryTest, PreviousViewCostsTheNewOneNoKeyFrame) {
  request_view(0ms, "x");
  send_frames("x", {.end_tick = 90, .keyframe_interval = 30});
  request_view(1s, "P");
  describe_stream(1002ms, 'P', {{.is_inter_coded = true}});
  send_frames("P", {.first_tick = 16, .end_tick = 90, .keyframe_interval = 21, .error_bound = 70ms});
  run_until(get_tick_time(91));
  EXPECT_THAT(select_deliveries('P'), SizeIs(90 - 21));
}

TEST_F(PlayoutTest, ApplicationsKeyFrameRequestLastsUntilOneIsDelivered) {
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 30, .keyframe_interval = 20});
  for (const auto& [tick, expected_count] : {std::pair(10, 0), {15, 1}, {25, 0}}) {
    run_until(get_tick_time(tick));
    EXPECT_THAT(get_playout().list_keyframe_requests(get_tick_time(tick)), SizeIs(expected_count));
    if (tick == 10) get_playout().request_keyframe(make_track_id(get_stream('A'), 0));
  }
  EXPECT_THAT(select_deliveries('A'), SizeIs(25));
}

TEST_F(PlayoutTest, FrameThatWasDroppedOnArrivalDelaysNoInstant) {
  request_view(0ms, "xP");
  send_frames("x", {.end_tick = 60, .latency = 1ms});
  send_frames("P", {.end_tick = 60, .latency = 110ms, .error_bound = 220ms, .transfer_time = 5ms});
  run_until(get_tick_time(60));
  EXPECT_LT(get_last_latency('x'), 130ms);
}

}  // namespace
}  // namespace viewcast

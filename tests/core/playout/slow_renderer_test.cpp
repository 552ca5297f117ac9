// An application that takes longer than a period for each instant loses frames, but not its top rank to a lower one.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

constexpr int kKeyframeInterval = 15;  // As gateways answer a viewer that keeps losing its chain.
constexpr int kFirstCountedTick = 5 * kKeyframeInterval;
constexpr int kCountedKeyframeCount = 10;
constexpr int kEndTick = kFirstCountedTick + (kCountedKeyframeCount * kKeyframeInterval);

// The parameter is the number of ticks by which the key frames of the local stream x follow those of A.
class SlowRendererTest : public PlayoutTest, public testing::WithParamInterface<int> {
 protected:
  void run_view(std::string_view letters, int local_keyframe_interval) {
    request_view(-50ms, letters);
    describe_stream(-49ms, 'A', {{.is_inter_coded = true}});
    describe_stream(-49ms, 'x', {{.is_inter_coded = local_keyframe_interval > 1}});
    send_frames("A", {.end_tick = kEndTick + 30, .latency = 21ms, .keyframe_interval = kKeyframeInterval});
    send_frames("x", {.end_tick = kEndTick + 30,
                      .latency = 1ms,
                      .phase = get_tick_time(GetParam()).time_since_epoch(),
                      .keyframe_interval = local_keyframe_interval});
    run_until(get_tick_time(kEndTick + 30));
  }

  // A is 105 ms away, and outranks x and y. The key frames of y follow those of x by 5 ticks.
  void run_view_with_distant_top_rank(int local_keyframe_interval) {
    request_view(-50ms, "Axy");
    describe_stream(-49ms, 'A', {{.is_inter_coded = true}});
    send_frames("A", {.end_tick = kEndTick + 30, .latency = 105ms, .keyframe_interval = kKeyframeInterval});
    for (const auto& [letter, tick_offset] : {std::pair('x', GetParam()), std::pair('y', (GetParam() + 5) % 15)}) {
      describe_stream(-49ms, letter, {{.is_inter_coded = local_keyframe_interval > 1}});
      send_frames(std::string(1, letter), {.end_tick = kEndTick + 30,
                                           .latency = 1ms,
                                           .phase = get_tick_time(tick_offset).time_since_epoch(),
                                           .keyframe_interval = local_keyframe_interval});
    }
    run_until(get_tick_time(kEndTick + 30));
  }

  [[nodiscard]] int64_t count_frames(char letter) const {
    return std::ranges::count_if(get_instants(kFirstCountedTick, kEndTick), [letter](const std::string& letters) {
      return std::ranges::count(letters, letter) > 0;
    });
  }
};

// A key frame waits for at most one instant of 100 ms. Each further frame is 33 ms older, so six meet the deadline.
TEST_P(SlowRendererTest, AnInterCodedLowerRankDoesNotDelayTheTopRanksKeyframe) {
  set_render_time(100ms);
  run_view("Ax", kKeyframeInterval);
  EXPECT_GE(count_frames('A'), 6 * kCountedKeyframeCount);
}

TEST_P(SlowRendererTest, AnIntraCodedLowerRankDoesNotDelayTheTopRanksKeyframe) {
  set_render_time(100ms);
  run_view("Ax", 1);
  EXPECT_GE(count_frames('A'), 6 * kCountedKeyframeCount);
}

TEST_P(SlowRendererTest, PausesOfAFastApplicationSkipNoFrameOfALowerRank) {
  // The first pause breaks both chains. The second one ends just after the next key frame of A has arrived.
  set_render_time(10ms);
  const int keyframe_tick = kFirstCountedTick + (2 * kKeyframeInterval);
  schedule_pause(get_tick_time(keyframe_tick - 20), get_tick_time(keyframe_tick - 10));
  schedule_pause(get_tick_time(keyframe_tick - 2), get_tick_time(keyframe_tick + 1));
  run_view("Ax", kKeyframeInterval);
  const int first_tick = GetParam() == 0 ? keyframe_tick : keyframe_tick - kKeyframeInterval;
  EXPECT_THAT(get_instants(first_tick, kEndTick), testing::Each(testing::HasSubstr("x")));
}

TEST_P(SlowRendererTest, ASlowDecoderGetsMostFramesOfADistantTopRank) {
  set_render_time(0ms, 45ms);
  run_view_with_distant_top_rank(kKeyframeInterval);
  EXPECT_GE(count_frames('A'), (kEndTick - kFirstCountedTick) * 9 / 10);
  EXPECT_GE(std::min(count_frames('x'), count_frames('y')), kCountedKeyframeCount);
}

TEST_P(SlowRendererTest, IntraCodedLowerRanksOfASlowDecoderStayGranted) {
  set_render_time(0ms, 35ms);
  run_view_with_distant_top_rank(1);
  EXPECT_GE(count_frames('A'), (kEndTick - kFirstCountedTick) * 9 / 10);
  EXPECT_GE(std::min(count_frames('x'), count_frames('y')), 3 * kCountedKeyframeCount);
}

TEST_P(SlowRendererTest, ADecoderThatKeepsUpLosesNoFrame) {
  set_render_time(0ms, 22ms);
  run_view_with_distant_top_rank(kKeyframeInterval);
  for (const char letter : {'A', 'x', 'y'}) EXPECT_EQ(count_frames(letter), kEndTick - kFirstCountedTick) << letter;
}

TEST_P(SlowRendererTest, AFewSlowInstantsThatLetNoFrameExpireOmitNoRank) {
  set_render_time(10ms);
  const TimePoint start_time = get_tick_time(kFirstCountedTick + kKeyframeInterval) + 100ms;
  schedule_action(start_time, [this](TimePoint) { set_render_time(105ms); });
  schedule_action(start_time + 400ms, [this](TimePoint) { set_render_time(10ms); });
  run_view_with_distant_top_rank(kKeyframeInterval);
  for (const char letter : {'A', 'x', 'y'}) EXPECT_EQ(count_frames(letter), kEndTick - kFirstCountedTick) << letter;
}

INSTANTIATE_TEST_SUITE_P(KeyframeOffsets, SlowRendererTest, testing::Range(0, kKeyframeInterval));

}  // namespace
}  // namespace viewcast

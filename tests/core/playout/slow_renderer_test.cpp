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

INSTANTIATE_TEST_SUITE_P(KeyframeOffsets, SlowRendererTest, testing::Range(0, kKeyframeInterval));

}  // namespace
}  // namespace viewcast

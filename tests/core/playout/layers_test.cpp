#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class LayersTest : public PlayoutTest {
 protected:
  explicit LayersTest(bool accepts_partial_frames = true)
      : PlayoutTest(300ms, 66667us, {.accepts_partial_frames = accepts_partial_frames}) {}

  void send_layer(std::string_view letters, uint8_t layer, Flow flow) {
    flow.layer = layer;
    flow.layer_count = layer_count_;
    send_frames(letters, flow);
  }

  // One digit for each tick.
  [[nodiscard]] std::string get_layer_counts(char letter, size_t end_tick) const {
    std::string counts(end_tick, '0');
    for (const TimedEvent& timed : select_deliveries(letter)) {
      const PlayoutFrame& frame = timed.event.frames.front();
      counts.at(frame.sequence) = static_cast<char>('0' + frame.get_layer_count());
    }
    return counts;
  }

  std::vector<int> list_requested_layers(TimePoint time) {
    run_until(time);
    std::vector<int> layers;
    for (const KeyframeRequest& request : get_playout().list_keyframe_requests(time))
      layers.push_back(request.track.layer);
    return layers;
  }

  uint8_t layer_count_ = 2;
};

TEST_F(LayersTest, DeliversThePrefixBeforeALostLayerWithoutARefusal) {
  layer_count_ = 3;
  request_view(0ms, "A");
  send_layer("A", 0, {.end_tick = 8});
  send_layer("A", 1, {.end_tick = 3, .latency = 70ms});
  send_layer("A", 1, {.first_tick = 5, .end_tick = 8, .latency = 70ms});
  send_layer("A", 2, {.end_tick = 8, .latency = 40ms});
  run_until(get_tick_time(10));
  EXPECT_EQ(get_layer_counts('A', 8), "13311333");
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(LayersTest, AnswersAViewWithLayer0AndThenFallsBackToTheSlowerLayer) {
  request_view(0ms, "A");
  send_layer("A", 0, {.end_tick = 8});
  send_layer("A", 1, {.end_tick = 8, .latency = 150ms});
  run_until(get_tick_time(12));
  EXPECT_EQ(select_deliveries('A').front().time, TimePoint(50ms));
  EXPECT_EQ(get_layer_counts('A', 8), "12222222");
}

// Layer 0 of A has 10 frames with a latency of 50 ms. Layer 1 starts with first_tick.
class JoiningLayerTest : public LayersTest {
 protected:
  void run_with_joining_layer(int first_tick, Duration latency) {
    request_view(0ms, "A");
    send_layer("A", 0, {.end_tick = 10});
    send_layer("A", 1, {.first_tick = first_tick, .end_tick = 10, .latency = latency});
    run_until(get_tick_time(14));
  }
};

TEST_F(JoiningLayerTest, AwaitsTheLayerForHalfAPeriod) {
  run_with_joining_layer(6, 60ms);
  EXPECT_EQ(get_layer_counts('A', 10), "1111112222");
  for (const TimedEvent& timed : select_deliveries('A'))
    EXPECT_LE(timed.time - timed.event.frames.front().capture_time, 84ms);
}

TEST_F(JoiningLayerTest, AwaitsALayerOnASlowPathOnceAFrameHasShownItsLatency) {
  run_with_joining_layer(3, 170ms);
  EXPECT_EQ(get_layer_counts('A', 10), "1111122222");
}

// B captures 20 ms before A. The upper layers are inter-coded, and frame 4 of A's takes `latency`.
class LateLayerTest : public LayersTest {
 protected:
  void run_with_late_layer(std::string_view ranking, Duration latency) {
    request_view(0ms, ranking);
    Flow flow{.end_tick = 8, .latency = 40ms, .clock_id = 1, .has_reference = true};
    for (const auto& [letter, phase] : {std::pair("B", 0ms), std::pair("A", 20ms)}) {
      describe_stream(1ms, *letter, {{.utility = 0.25F}, {.utility = 0.75F, .is_inter_coded = true}});
      flow.phase = phase;
      flow.keyframe_interval = 1;
      send_layer(letter, 0, flow);
      for (int tick = 0; tick < flow.end_tick; ++tick) {
        Flow frame = flow;
        std::tie(frame.first_tick, frame.end_tick, frame.keyframe_interval) = std::tuple(tick, tick + 1, 100);
        if (tick == 4 && phase > 0ms) std::tie(frame.latency, frame.transfer_time) = std::pair(latency, latency - 40ms);
        send_layer(letter, 1, frame);
      }
    }
    run_until(get_tick_time(12));
  }
};

TEST_F(LateLayerTest, LayerThatArrivesJustBeforeTheWakeupMarginCostsNothing) {
  run_with_late_layer("BA", 273ms);
  EXPECT_EQ(get_layer_counts('A', 8), "22222222");
  EXPECT_EQ(get_layer_counts('B', 8), "22222222");
}

TEST_F(LateLayerTest, LowerRankFromAnEarlierRigTakesNoTimeFromTheTopRank) {
  run_with_late_layer("AB", 293ms);
  EXPECT_EQ(get_layer_counts('A', 8), "22222222");
  EXPECT_EQ(get_layer_counts('B', 8), "22220111");
}

TEST_F(LateLayerTest, TopRankFromAnEarlierRigDoesNotExpireForALowerRank) {
  run_with_late_layer("BA", 293ms);
  EXPECT_EQ(get_layer_counts('A', 8), "22221111");
  EXPECT_EQ(get_layer_counts('B', 8), "22222222");
}

TEST_F(LayersTest, DoesNotWaitForARefusedLayer) {
  request_view(0ms, "A");
  schedule_status(TimePoint(1ms), {.stream = get_stream('A'), .layers = {{}, {.state = StreamState::kNoBandwidth}}});
  send_layer("A", 0, {.end_tick = 5});
  run_until(get_tick_time(10));
  EXPECT_EQ(get_layer_counts('A', 5), "11111");
  EXPECT_EQ(get_last_latency('A'), 50ms);
}

TEST_F(LayersTest, NeitherAwaitsNorDeliversALayerPastTheLimit) {
  layer_count_ = 3;
  request_view(0ms, "AB");
  schedule_action(TimePoint(1ms),
                  [this](TimePoint now) { get_playout().set_layer_limits(now, std::array<uint8_t, 2>{1, 2}); });
  send_layer("AB", 0, {.end_tick = 4});
  send_layer("AB", 1, {.end_tick = 4, .latency = 40ms});
  send_layer("AB", 2, {.end_tick = 4, .latency = 150ms});
  run_until(get_tick_time(8));
  EXPECT_EQ(get_layer_counts('A', 4), "1111");
  EXPECT_EQ(get_layer_counts('B', 4), "2222");
  EXPECT_EQ(get_last_latency('A'), 50ms);
}

TEST_F(LayersTest, InstantsFollowAFasterInterCodedLayerOnlyWithinTheLayerLimit) {
  request_view(0ms, "A");
  schedule_action(TimePoint(1ms), [this](TimePoint now) { get_playout().lower_layer_limit(now, get_stream('A'), 1); });
  describe_stream(2ms, 'A', {{.period = 33333us}, {.period = 33333us, .is_inter_coded = true}});
  schedule_action(TimePoint(200ms),
                  [this](TimePoint now) { get_playout().set_layer_limits(now, std::array<uint8_t, 1>{2}); });
  schedule_action(TimePoint(690ms),
                  [this](TimePoint now) { get_playout().lower_layer_limit(now, get_stream('A'), 1); });
  send_layer("A", 0, {.end_tick = 30, .period = 33333us});
  send_layer("A", 1, {.end_tick = 30, .latency = 40ms, .keyframe_interval = 10, .period = 33333us});
  run_until(TimePoint(2s));
  EXPECT_EQ(get_layer_counts('A', 30).substr(10, 10), "2222222222");
  EXPECT_THAT(get_layer_counts('A', 30).substr(22), testing::AnyOf("10101010", "01010101"));
}

TEST_F(LayersTest, RequestsAKeyFrameOnlyForTheLayerWhoseChainBroke) {
  request_view(0ms, "A");
  describe_stream(1ms, 'A', {{}, {.is_inter_coded = true}});
  send_layer("A", 0, {.end_tick = 14});
  send_layer("A", 1, {.end_tick = 3, .latency = 40ms, .keyframe_interval = 12});
  send_layer("A", 1, {.first_tick = 4, .end_tick = 14, .keyframe_interval = 12});
  EXPECT_THAT(list_requested_layers(TimePoint(2ms)), ElementsAre(1));
  EXPECT_THAT(list_requested_layers(get_tick_time(2)), IsEmpty());
  EXPECT_THAT(list_requested_layers(get_tick_time(8)), ElementsAre(1));
  EXPECT_THAT(list_requested_layers(get_tick_time(15)), IsEmpty());
  EXPECT_EQ(get_layer_counts('A', 14), "22211111111122");
  EXPECT_THAT(get_refusals(), IsEmpty());
}

TEST_F(LayersTest, WaitsForALargeKeyFrame) {
  request_view(0ms, "A");
  describe_stream(1ms, 'A', {{}, {.is_inter_coded = true}});
  send_layer("A", 0, {.end_tick = 8});
  send_layer("A", 1, {.end_tick = 5, .latency = 40ms, .keyframe_interval = 5});
  send_layer("A", 1, {.first_tick = 5, .end_tick = 6, .latency = 210ms, .transfer_time = 170ms});
  send_layer("A", 1, {.first_tick = 6, .end_tick = 8, .latency = 160ms, .keyframe_interval = 5});
  run_until(get_tick_time(12));
  EXPECT_EQ(get_layer_counts('A', 8), "22222222");
}

TEST_F(LayersTest, AwaitsTheKeyFrameOfAGrantedLayerAfterALongSilence) {
  request_view(0ms, "A");
  describe_stream(1ms, 'A', {{}, {.is_inter_coded = true}});
  send_layer("A", 0, {.end_tick = 34});
  send_layer("A", 1, {.first_tick = 30, .end_tick = 34, .latency = 150ms, .keyframe_interval = 30});
  run_until(get_tick_time(38));
  EXPECT_EQ(get_layer_counts('A', 34), std::string(30, '1') + "2222");
}

TEST_F(LayersTest, DoesNotAwaitASilentLayerWhoseFrameIsKnownToBeUndecodable) {
  request_view(0ms, "A");
  describe_stream(1ms, 'A', {{}, {.is_inter_coded = true}});
  send_layer("A", 0, {.end_tick = 20, .dependent_layer_mask = 0b10});
  run_until(get_tick_time(25));
  EXPECT_EQ(get_last_latency('A'), 50ms);
}

TEST_F(LayersTest, CountsALayerOutsideItsEnvelopeAsMalformed) {
  request_view(0ms, "A");
  send_frames("A", {.end_tick = 1, .layer = 2, .layer_count = 2});
  send_frames("A", {.end_tick = 1, .layer = 4, .layer_count = 5, .transfer_time = 1ms});
  send_frames("A", {.end_tick = 1, .layer_count = 0});
  run_until(get_tick_time(6));
  EXPECT_EQ(get_drop_count(FrameDropCause::kMalformed), 3);
}

class WholeFramesTest : public LayersTest {
 protected:
  WholeFramesTest() : LayersTest(false) {}
};

TEST_F(WholeFramesTest, DeliversAllLayersOrRefusesTheStream) {
  request_view(0ms, "AB");
  send_layer("AB", 0, {.end_tick = 12});
  send_layer("B", 1, {.end_tick = 12, .latency = 30ms});
  send_layer("A", 1, {.end_tick = 4, .latency = 150ms});
  send_layer("A", 1, {.first_tick = 9, .end_tick = 12, .latency = 150ms});
  run_until(get_tick_time(15));
  EXPECT_EQ(get_layer_counts('A', 12), "222200000222");
  EXPECT_THAT(get_layer_counts('B', 12), Each('2'));
  EXPECT_THAT(get_refusals(), ElementsAre("A unreachable"));
}

}  // namespace
}  // namespace viewcast

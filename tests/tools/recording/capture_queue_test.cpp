#include "tools/recording/capture_queue.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace viewcast::recording {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kDeadline = 2s;
constexpr Duration kTickPeriod = 67ms;

class CaptureQueueTest : public testing::Test {
 protected:
  void add_frame(uint16_t camera_index, uint64_t sequence, Duration capture_time, uint8_t layer = 0) {
    envelope.sequence = sequence;
    queue.add_frame(now,
                    {.track = make_track_id({.camera_index = camera_index}, layer),
                     .envelope = envelope,
                     .capture_time = TimePoint(capture_time)},
                    now + remaining_time - CaptureQueue::kArrivalMargin);
  }

  // "CAMERA:SEQUENCE/LAYERS" of each capture that need not wait.
  std::vector<std::string> take_captures() {
    std::vector<std::string> captures;
    while (const auto capture = queue.take_capture(now, kTickPeriod, flowing_streams)) {
      captures.push_back(
          fmt::format("{}:{}/{}", capture->stream.camera_index, capture->envelope.sequence, capture->count_layers()));
    }
    return captures;
  }

  CaptureQueue queue;
  FrameEnvelope envelope;
  std::vector<StreamId> flowing_streams{{.camera_index = 0}};
  TimePoint now;
  Duration remaining_time = kDeadline;  // From a frame's arrival until no other layer of it can arrive.
};

TEST_F(CaptureQueueTest, ARepairThatTrailsLaterFramesIsKeptUntilTheDeadline) {
  add_frame(0, 1, 0ms);
  add_frame(0, 3, 200ms);
  EXPECT_THAT(take_captures(), ElementsAre("0:1/1"));
  now += kDeadline - 1ms;
  EXPECT_THAT(take_captures(), IsEmpty());
  add_frame(0, 2, 100ms);
  add_frame(0, 2, 100ms);
  add_frame(0, 1, 0ms);
  EXPECT_THAT(take_captures(), ElementsAre("0:2/1", "0:3/1"));
}

TEST_F(CaptureQueueTest, ACaptureWaitsForItsLayersUntilTheDeadline) {
  envelope.layer_count = 3;
  for (const uint8_t layer : {2, 0, 1}) add_frame(0, 1, 0ms, layer);
  for (const uint8_t layer : {2, 0}) add_frame(0, 2, 100ms, layer);
  EXPECT_THAT(take_captures(), ElementsAre("0:1/3"));
  now += kDeadline;
  EXPECT_THAT(take_captures(), ElementsAre("0:2/1"));
}

TEST_F(CaptureQueueTest, ACachedCaptureWhoseUpperLayerHasExpiredDelaysOthersOnlyByTheMargin) {
  envelope.layer_count = 2;
  remaining_time = 0s;
  add_frame(0, 1, -kDeadline);
  remaining_time = kDeadline;
  for (const uint8_t layer : {0, 1}) add_frame(0, 2, 0ms, layer);
  EXPECT_THAT(take_captures(), IsEmpty());
  EXPECT_TRUE(queue.has_capture({.camera_index = 0}));
  now += CaptureQueue::kArrivalMargin;
  EXPECT_THAT(take_captures(), ElementsAre("0:1/1", "0:2/2"));
  EXPECT_FALSE(queue.has_capture({.camera_index = 0}));
}

TEST_F(CaptureQueueTest, SimultaneousCapturesLeaveInTheOrderOfTheirStreams) {
  add_frame(0, 1, 10ms);
  add_frame(1, 1, 300us);
  add_frame(2, 1, 0ms);
  now += kDeadline;
  EXPECT_THAT(take_captures(), ElementsAre("1:1/1", "2:1/1", "0:1/1"));
}

TEST_F(CaptureQueueTest, ANewEpochFollowsTheOldOne) {
  add_frame(0, 50, 0ms);
  ++envelope.epoch;
  add_frame(0, 1, 100ms);
  now += kDeadline;
  EXPECT_THAT(take_captures(), ElementsAre("0:50/1", "0:1/1"));
}

TEST_F(CaptureQueueTest, StreamsOfAnyRatesAndLatenciesKeepEveryFrameInTheOrderOfTheirTicks) {
  constexpr std::array kPeriods{67ms, 55ms, 34ms, 41ms};
  constexpr std::array kLatencies{5ms, 1990ms, 270ms, 800ms};
  flowing_streams = {{.camera_index = 0}, {.camera_index = 1}, {.camera_index = 2}, {.camera_index = 3}};
  std::array<uint64_t, kPeriods.size()> last_sequences{};
  TimePoint last_time;
  for (Duration time{}; time < 12s; time += 1ms) {
    now = TimePoint(time);
    for (size_t index = 0; index < kPeriods.size(); ++index) {
      const Duration capture_time = time - kLatencies.at(index);
      const int64_t sequence = capture_time / kPeriods.at(index);
      if (sequence >= 1 && sequence <= 100 && capture_time % kPeriods.at(index) == 0ms)
        add_frame(static_cast<uint16_t>(index), sequence, capture_time);
    }
    while (const auto capture = queue.take_capture(now, kTickPeriod, flowing_streams)) {
      ASSERT_EQ(capture->envelope.sequence, ++last_sequences.at(capture->stream.camera_index));
      ASSERT_LE(std::exchange(last_time, capture->capture_time), capture->capture_time);
    }
  }
  EXPECT_THAT(last_sequences, testing::Each(100));
}

TEST_F(CaptureQueueTest, AFullQueueDropsNewFrames) {
  for (uint64_t sequence = 0; sequence <= CaptureQueue::kMaxCaptureCountPerStream; ++sequence)
    add_frame(0, sequence, 0ms);
  EXPECT_EQ(take_captures().size(), CaptureQueue::kMaxCaptureCountPerStream);
}

}  // namespace
}  // namespace viewcast::recording

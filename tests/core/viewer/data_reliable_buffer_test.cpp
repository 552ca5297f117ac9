#include "core/viewer/data_reliable_buffer.h"

#include <gtest/gtest.h>

#include "core/viewer/data_reliable_subscription.h"
#include "core/wire/data_log.h"

namespace viewcast {
namespace {

// Message N is captured at N * kMessageInterval.
constexpr Duration kMessageInterval = 5ms;
constexpr uint64_t kFirstCoveredSequence = 200;

DataPacket make_packet(uint64_t sequence) {
  DataPacket packet;
  packet.sequence = sequence;
  packet.capture_time = TimePoint(kMessageInterval * static_cast<int64_t>(sequence));
  return packet;
}

// The requests take request_delays, and the later ones the last of these. No hop accounts for that time.
uint64_t find_first_released_sequence(const std::vector<Duration>& request_delays) {
  DataLog log;
  for (uint64_t sequence = 1; sequence < 2000; ++sequence) log.add_packet(TimePoint(), make_packet(sequence));
  DataReliableBuffer buffer({.messages_per_second = 200}, make_packet(kFirstCoveredSequence).capture_time);
  const DataPacket first_packet = make_packet(kFirstCoveredSequence + 70);
  buffer.receive_packet(first_packet.capture_time, first_packet, {});
  TimePoint now = buffer.get_request_time();
  for (size_t index = 0; index < 20 && buffer.get_release_time() == kNever; ++index) {
    now = std::max(now, buffer.get_request_time());
    std::vector<DataRepairRequest> requests = buffer.poll_requests(now, 300ms);
    now += request_delays.at(std::min(index, request_delays.size() - 1));
    for (DataRepairRequest& request : requests) {
      for (const DataRepair& answer : log.answer_request(now, request)) {
        if (answer.gap) buffer.receive_gap(now, *answer.gap);
        if (answer.packet) buffer.receive_packet(now, *answer.packet, {});
      }
    }
  }
  return buffer.get_release_time() == kNever ? 0 : buffer.take_message(now).sequence;
}

TEST(DataReliableBufferTest, ADelayedRequestExcludesNoMessageOfTheSubscription) {
  const uint64_t sequence = find_first_released_sequence({250ms, 1ms});
  EXPECT_LE(sequence, kFirstCoveredSequence);
  EXPECT_GE(sequence, kFirstCoveredSequence - 4);
}

TEST(DataReliableBufferTest, FindsTheStartIfEveryRequestIsDelayed) {
  const uint64_t sequence = find_first_released_sequence({250ms});
  EXPECT_LE(sequence, kFirstCoveredSequence);
  EXPECT_GE(sequence, kFirstCoveredSequence - 50);
}

TEST(DataReliableBufferTest, TheAnswersOfOneStallDoubleTheMarginOnce) {
  DataReliableBuffer buffer({}, TimePoint(0s));
  buffer.record_listing(TimePoint(0s), /*has_live_route=*/true);
  const TimePoint now(5s);
  for (Duration age = 300ms; age < 5s; age += 300ms)
    buffer.receive_gap(
        now, {.first_sequence = 1, .end_sequence = 9, .reason = DataGapReason::kBeforeSubscription, .min_age = age});
  EXPECT_EQ(buffer.poll_requests(now, 300ms).at(0).subscription_age, 5020ms);
}

// At 10 messages a second, at most 20 precede the first packet within the subscription.
TEST(DataReliableBufferTest, AnUnansweredStartYieldsAGapForEachMessageThatTheSubscriptionMayCover) {
  for (const auto& [sequence, expected_count] : {std::pair(2, 1), {500, 20}}) {
    DataReliableBuffer buffer({.messages_per_second = 10}, TimePoint(0s));
    buffer.receive_packet(TimePoint(2s) - kMaxDataBurst, make_packet(sequence), {});
    const TimePoint now = TimePoint(2s) + kDataLogDuration;
    buffer.poll_requests(now, 300ms);
    EXPECT_EQ(buffer.take_message(now).gap_message_count, expected_count);
    ASSERT_NE(buffer.get_release_time(), kNever);
    EXPECT_EQ(buffer.take_message(now).sequence, sequence);
  }
}

// A known issue: expect no gap once it is fixed. Only the publisher's site knows that message 499 preceded the start.
TEST(DataReliableBufferTest, ExpectedFailureAnUnansweredStartYieldsAGapForEarlierMessages) {
  const DataPacket packet = make_packet(500);
  DataReliableBuffer buffer({.messages_per_second = 200}, packet.capture_time - (kMessageInterval / 2));
  buffer.receive_packet(packet.capture_time, packet, {packet.capture_time, packet.capture_time, packet.capture_time});
  const TimePoint now = packet.capture_time + kDataLogDuration;
  buffer.poll_requests(now, 300ms);
  EXPECT_TRUE(buffer.take_message(now).is_gap());
}

TEST(DataReliableBufferTest, AnEndedEpochWithAnUnansweredStartYieldsItsGapBeforeItsSuccessor) {
  DataReliableSubscription subscription(TimePoint(0s));
  const DataRoute route{.descriptor = {.messages_per_second = 10, .epoch = 2},
                        .ended_epochs = {{{.messages_per_second = 10, .epoch = 1}, 9}}};
  subscription.record_route(TimePoint(5s), route, /*is_running=*/true);
  subscription.get_buffer(route.descriptor).receive_packet(TimePoint(5s), make_packet(1), {});
  subscription.record_unlisting(TimePoint(6s));
  const TimePoint now = TimePoint(6s) + kDataLogDuration;
  subscription.poll_requests(now);
  ASSERT_EQ(subscription.take_message(now).gap_message_count, 9);
  EXPECT_EQ(subscription.take_message(now).epoch, 2);
}

TEST(DataReliableBufferTest, AnEpochThatIsOlderThanTheSubscriptionNeedsNoRequest) {
  for (const Duration min_age : {1s, 10s}) {
    DataReliableBuffer buffer({.messages_per_second = 10}, TimePoint(0s));
    buffer.receive_end(TimePoint(5s), 9, min_age);
    EXPECT_EQ(buffer.poll_requests(TimePoint(6s), 300ms).empty(), min_age == 10s);
    EXPECT_EQ(buffer.get_pending_count(), 0);
  }
}

// Each epoch has one message, and precedes the next.
void receive_epochs(DataReliableSubscription& subscription, uint32_t first_epoch, size_t epoch_count) {
  for (uint32_t epoch = first_epoch; epoch < first_epoch + epoch_count; ++epoch) {
    const DataTrackDescriptor descriptor{.messages_per_second = 10, .epoch = epoch};
    subscription.record_unlisting(TimePoint(1s));
    subscription.record_route(TimePoint(1s), {.descriptor = descriptor, .ended_epochs = {{descriptor, 1}}},
                              /*is_running=*/false);
    subscription.get_buffer(descriptor).receive_packet(TimePoint(1s), make_packet(1), {});
  }
}

std::vector<DataMessage> take_messages(DataReliableSubscription& subscription) {
  std::vector<DataMessage> messages;
  while (subscription.get_release_time() != kNever) messages.push_back(subscription.take_message(TimePoint(1s)));
  return messages;
}

TEST(DataReliableSubscriptionTest, AnOldEpochThatIsListedAgainRepeatsNoMessage) {
  DataReliableSubscription subscription(TimePoint(0s));
  for (uint32_t epoch = 1; epoch <= 80; ++epoch) {
    receive_epochs(subscription, epoch, 1);
    ASSERT_EQ(take_messages(subscription).size(), 1);
  }
  receive_epochs(subscription, 1, 5);
  EXPECT_TRUE(take_messages(subscription).empty());
  subscription.get_buffer({.epoch = 6}).receive_packet(TimePoint(1s), make_packet(2), {});
  EXPECT_EQ(subscription.get_progress().pending_message_count, 1);
}

TEST(DataReliableSubscriptionTest, ALatePollYieldsEachMessageOrOneGapPastTheBacklogLimit) {
  constexpr size_t kCapacity =
      DataReliableSubscription::kMaxEpochCount + DataReliableSubscription::kMaxBacklogEpochCount;
  DataReliableSubscription subscription(TimePoint(0s));
  receive_epochs(subscription, 1, kCapacity + 7);
  EXPECT_EQ(subscription.get_progress().pending_message_count, kCapacity + 7);
  const std::vector<DataMessage> messages = take_messages(subscription);
  ASSERT_EQ(messages.size(), kCapacity + 1);
  EXPECT_EQ(messages[0].gap_message_count, 7);
  for (size_t index = 1; index < messages.size(); ++index) {
    EXPECT_EQ(messages[index].epoch, index + 7);
    EXPECT_FALSE(messages[index].is_gap());
  }
}

TEST(DataReliableBufferTest, AGapBeyondTheRequestedMessagesAdvancesATrackWithoutLivePackets) {
  DataReliableBuffer buffer({.messages_per_second = 10}, TimePoint(0s));
  const TimePoint now(80s);
  buffer.record_listing(now, /*has_live_route=*/false);
  buffer.receive_gap(now, {.first_sequence = 1, .end_sequence = 1, .reason = DataGapReason::kBeforeSubscription});
  buffer.receive_gap(now, {.first_sequence = 1, .end_sequence = 134});
  ASSERT_NE(buffer.get_release_time(), kNever);
  EXPECT_EQ(buffer.take_message(now).gap_message_count, 133);
  EXPECT_EQ(buffer.poll_requests(now, 300ms).at(0).messages.at(0).sequence, 134);
}

TEST(DataReliableBufferTest, TheCompleteTimePrecedesTheEarliestPossibleCapture) {
  DataReliableBuffer buffer({}, TimePoint(0s));
  const TimePoint now(2s);
  buffer.receive_packet(now, make_packet(1), {.capture_time = now - 20ms, .earliest_time = now - 120ms});
  buffer.take_message(now);
  EXPECT_EQ(buffer.get_complete_time(), now - 120ms - 1us);
}

}  // namespace
}  // namespace viewcast

#include "core/wire/data_log.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

bool fetch_message(DataLog& log, Duration time, uint64_t sequence) {
  log.remove_expired_packets(TimePoint(time));
  DataRepairRequest request{.messages = {{sequence}}};
  return log.answer_request(TimePoint(time), request).size() == 1;
}

TEST(DataLogTest, ABacklogStaysWholeWhileItIsFetchedAndThenExpires) {
  DataLog log;
  for (uint64_t sequence = 1; sequence <= 10; ++sequence) log.add_packet(TimePoint(), {.sequence = sequence});
  for (int sequence = 2; sequence <= 9; ++sequence) EXPECT_TRUE(fetch_message(log, 30s * sequence - 2s, sequence));
  EXPECT_FALSE(fetch_message(log, 270s, 1));
  EXPECT_FALSE(fetch_message(log, 271s + kDataLogDuration, 10));
}

TEST(DataLogTest, AnAnswerFromAnOldBacklogRenewsTheNextLogWithoutASecondAnswer) {
  DataLog cache;
  DataLog source;
  cache.add_packet(TimePoint(), {.sequence = 1});
  for (const uint64_t sequence : {1, 2}) source.add_packet(TimePoint(), {.sequence = sequence});
  DataRepairRequest request{.messages = {{1}}};
  EXPECT_EQ(cache.answer_request(TimePoint(50s), request).size(), 1);
  EXPECT_TRUE(source.answer_request(TimePoint(50s), request).empty());
  EXPECT_TRUE(fetch_message(source, 100s, 2));
}

TEST(DataLogTest, ARequestForAMissingMessageKeepsTheLaterOnes) {
  DataLog log;
  log.add_packet(TimePoint(), {.sequence = 500});
  EXPECT_FALSE(fetch_message(log, 50s, 1));
  EXPECT_TRUE(fetch_message(log, 100s, 500));
}

TEST(DataLogTest, ASubscriptionCoversEachMessageThatArrivesAfterItsStart) {
  DataLog log;
  for (int sequence = 1; sequence <= 10; ++sequence) {
    const TimePoint capture_time(sequence * 100ms);
    log.add_packet(capture_time + 150ms, {.sequence = static_cast<uint64_t>(sequence), .capture_time = capture_time});
  }
  DataRepairRequest request{.subscription_age = 9500ms};
  EXPECT_EQ(log.answer_request(TimePoint(10s), request).at(0).gap.value().end_sequence, 4);
}

TEST(DataLogTest, KeepsAMessageThatWasOldWhenItWasAdded) {
  DataLog log;
  log.add_packet(TimePoint(100s), {.sequence = 1, .capture_time = TimePoint(0s)});
  EXPECT_TRUE(fetch_message(log, 160s, 1));
}

}  // namespace
}  // namespace viewcast

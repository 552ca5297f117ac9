#include "core/capacity/feedback.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/capacity/arrival_recorder.h"

namespace viewcast {
namespace {

constexpr TimePoint kNow{86'400s};

Feedback make_feedback(size_t report_count, uint32_t packet_step, Duration time_step, uint32_t lost_step) {
  Feedback feedback{.send_time = kNow, .is_downlink_full = true, .loss_burst_count = 9};
  for (uint32_t index = 0; index < report_count; ++index) {
    feedback.reports.push_back(
        {.packet_number = (kReportedPacketNumberMask - 50 + (index * packet_step)) & kReportedPacketNumberMask,
         .arrival_time = kNow - (time_step * static_cast<int64_t>(report_count - index)),
         .lost_count = (kReportedCountMask - 1 + (index * lost_step)) & kReportedCountMask,
         .is_downlink_contended = index % 3 == 0});
  }
  return feedback;
}

void expect_newest_reports(const Feedback& actual, const Feedback& expected) {
  const size_t omitted_count = expected.reports.size() - actual.reports.size();
  for (size_t index = 0; index < actual.reports.size(); ++index) {
    const ArrivalReport& report = expected.reports[omitted_count + index];
    EXPECT_EQ(actual.reports[index].packet_number, report.packet_number);
    EXPECT_EQ(actual.reports[index].lost_count, report.lost_count);
    EXPECT_EQ(actual.reports[index].is_downlink_contended, report.is_downlink_contended);
    EXPECT_LT(std::chrono::abs(actual.reports[index].arrival_time - report.arrival_time), kArrivalTimeUnit);
  }
}

TEST(FeedbackTest, RoundTripsAcrossTheWrapOfItsCounters) {
  Feedback feedback = make_feedback(12, 17, 5003us, 1);
  feedback.burst_limit = BitRate::from_mbps(100);
  const std::optional<Feedback> decoded = decode_feedback(encode_feedback(feedback));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->send_time, kNow);
  EXPECT_TRUE(decoded->is_downlink_full);
  EXPECT_FALSE(decoded->is_reply_requested || decoded->has_downlink_decreased);
  EXPECT_EQ(decoded->loss_burst_count, 9U);
  EXPECT_EQ(decoded->burst_limit, feedback.burst_limit);
  ASSERT_EQ(decoded->reports.size(), 12U);
  expect_newest_reports(*decoded, feedback);
}

TEST(FeedbackTest, CarriesAProbeLimitWithAnyNumberOfReports) {
  for (const size_t report_count : {size_t{0}, kMaxArrivalReports}) {
    Feedback feedback = make_feedback(report_count, 1, 1ms, 0);
    EXPECT_FALSE(decode_feedback(encode_feedback(feedback)).value().probe_limit);
    feedback.probe_limit = BitRate::from_mbps(50);
    const Feedback decoded = decode_feedback(encode_feedback(feedback)).value();
    EXPECT_EQ(decoded.probe_limit, feedback.probe_limit);
    EXPECT_EQ(decoded.reports.size(), report_count);
  }
}

TEST(FeedbackTest, AReportWithoutLossTakesTwoBytes) {
  EXPECT_EQ(encode_feedback(make_feedback(7, 20, 5ms, 0)).size() - encode_feedback(make_feedback(6, 20, 5ms, 0)).size(),
            2U);
}

TEST(ArrivalRecorderTest, ReportsHeavyLossEarly) {
  ArrivalRecorder recorder;
  recorder.record_packet(kNow, 1, PacketKind::kFrame, false);
  recorder.record_packet(kNow, 5, PacketKind::kFrame, false);
  EXPECT_EQ(recorder.get_report_time(), kNow + 100ms);
  recorder.record_packet(kNow, 15, PacketKind::kFrame, false);
  EXPECT_EQ(recorder.get_report_time(), kNow + 10ms);
}

TEST(FeedbackTest, OmitsTheOldestReportsThatDoNotFit) {
  const Feedback feedback = make_feedback(kMaxArrivalReports, 80'000, 200s, 600);
  const ByteVector block = encode_feedback(feedback);
  EXPECT_LE(block.size(), kMaxFeedbackSize);
  const std::optional<Feedback> decoded = decode_feedback(block);
  ASSERT_TRUE(decoded);
  EXPECT_LT(decoded->reports.size(), kMaxArrivalReports);
  EXPECT_GT(decoded->reports.size(), 10U);
  expect_newest_reports(*decoded, feedback);
}

TEST(FeedbackTest, RejectsEveryTruncation) {
  const ByteVector block = encode_feedback(make_feedback(5, 17, 5ms, 1));
  for (size_t size = 0; size < block.size(); ++size) EXPECT_FALSE(decode_feedback(ByteSpan(block).first(size))) << size;
}

TEST(FeedbackTest, RejectsAnImpossibleTime) {
  EXPECT_FALSE(decode_feedback(encode_feedback({.send_time = kNever})));
}

TEST(ArrivalRecorderTest, ReportsBothEndsOfABurstAndAFewPacketsBetween) {
  ArrivalRecorder recorder;
  for (uint64_t number = 0; number < 24; ++number)
    recorder.record_packet(kNow + (500us * number), number, PacketKind::kFrame, false);
  recorder.record_packet(kNow + 30ms, 24, PacketKind::kFrame, false);
  Feedback feedback;
  recorder.take_reports(feedback);
  std::vector<uint32_t> numbers(feedback.reports.size());
  std::ranges::transform(feedback.reports, numbers.begin(), &ArrivalReport::packet_number);
  EXPECT_EQ(numbers, (std::vector<uint32_t>{0, 10, 20, 23, 24}));
}

TEST(ArrivalRecorderTest, AReorderedPacketIsNotLost) {
  ArrivalRecorder recorder;
  for (const uint64_t number : {UINT64_MAX - 1, uint64_t{0}, UINT64_MAX, uint64_t{3}}) {
    recorder.record_packet(kNow, number, PacketKind::kFrame, false);
  }
  Feedback feedback;
  recorder.take_reports(feedback);
  EXPECT_EQ(feedback.reports.back().lost_count, 2U);
  EXPECT_EQ(feedback.loss_burst_count, 1U);
}

TEST(ArrivalRecorderTest, ControlPacketsMakeNoFeedbackDue) {
  ArrivalRecorder recorder;
  recorder.record_packet(kNow, 0, PacketKind::kControl, false);
  EXPECT_EQ(recorder.get_report_time(), kNever);
  recorder.record_packet(kNow, 1, PacketKind::kFrame, false);
  EXPECT_LE(recorder.get_report_time(), kNow + 100ms);
}

}  // namespace
}  // namespace viewcast

#include "core/capacity/feedback.h"

#include <algorithm>

#include "core/capacity/capacity_types.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr uint32_t kReplyRequestedFlag = 1;
constexpr uint32_t kDownlinkFullFlag = 2;
constexpr uint32_t kBurstLimitFlag = 4;
constexpr uint32_t kDownlinkDecreasedFlag = 8;
constexpr uint32_t kReportCountShift = 4;
constexpr uint32_t kProbeLimitFlag = 512;  // Above the report count.
// About 2,000 years. It keeps sums and differences of times far from overflow.
constexpr Duration kMaxTimeMagnitude{int64_t{1} << 56};

// Reports are written newest first, each as a difference from the one before.
ByteVector encode_newest_reports(const Feedback& feedback, size_t report_count) {
  MessageWriter writer;
  writer.write((report_count << kReportCountShift) | (feedback.is_reply_requested ? kReplyRequestedFlag : 0) |
               (feedback.is_downlink_full ? kDownlinkFullFlag : 0) | (feedback.burst_limit ? kBurstLimitFlag : 0) |
               (feedback.has_downlink_decreased ? kDownlinkDecreasedFlag : 0) |
               (feedback.probe_limit ? kProbeLimitFlag : 0));
  writer.write(feedback.send_time);
  if (feedback.burst_limit) writer.write(*feedback.burst_limit);
  if (feedback.probe_limit) writer.write(*feedback.probe_limit);
  if (report_count == 0) return writer.take_bytes();
  ArrivalReport later = feedback.reports.back();
  writer.write(later.packet_number & kReportedPacketNumberMask);
  writer.write(later.lost_count & kReportedCountMask);
  writer.write(feedback.loss_burst_count & kReportedCountMask);
  int64_t later_age = 0;
  for (size_t index = 0; index < report_count; ++index) {
    const ArrivalReport& report = feedback.reports[feedback.reports.size() - 1 - index];
    const int64_t age = (feedback.send_time - report.arrival_time) / kArrivalTimeUnit;
    const int32_t lost_difference = subtract_reported_counts(later.lost_count, report.lost_count);
    const uint32_t packet_difference = (later.packet_number - report.packet_number) & kReportedPacketNumberMask;
    writer.write((packet_difference << 2) | (lost_difference != 0 ? 2U : 0U) |
                 (report.is_downlink_contended ? 1U : 0U));
    writer.write(static_cast<uint32_t>(age - later_age));
    if (lost_difference != 0) writer.write(lost_difference);
    later = report;
    later_age = age;
  }
  if (feedback.credit_size > 0) writer.write(feedback.credit_size);
  return writer.take_bytes();
}

template <typename T>
T read_value(MessageReader& reader) {
  T value{};
  reader.read(value);
  return value;
}

}  // namespace

ByteVector encode_feedback(const Feedback& feedback) {
  for (size_t report_count = std::min(feedback.reports.size(), kMaxArrivalReports);; --report_count) {
    ByteVector block = encode_newest_reports(feedback, report_count);
    if (block.size() <= kMaxFeedbackSize) return block;
  }
}

std::optional<Feedback> decode_feedback(ByteSpan block) {
  MessageReader reader(block);
  const auto header = read_value<uint32_t>(reader);
  Feedback feedback{.send_time = read_value<TimePoint>(reader),
                    .is_reply_requested = (header & kReplyRequestedFlag) != 0,
                    .is_downlink_full = (header & kDownlinkFullFlag) != 0,
                    .has_downlink_decreased = (header & kDownlinkDecreasedFlag) != 0};
  if ((header & kBurstLimitFlag) != 0) feedback.burst_limit = read_value<BitRate>(reader);
  if ((header & kProbeLimitFlag) != 0) feedback.probe_limit = read_value<BitRate>(reader);
  const size_t report_count = (header & ~kProbeLimitFlag) >> kReportCountShift;
  if (report_count > kMaxArrivalReports ||
      std::chrono::abs(feedback.send_time.time_since_epoch()) > kMaxTimeMagnitude) {
    return std::nullopt;
  }
  ArrivalReport report{.arrival_time = feedback.send_time};
  if (report_count > 0) {
    reader.read(report.packet_number);
    reader.read(report.lost_count);
    reader.read(feedback.loss_burst_count);
  }
  feedback.reports.resize(report_count);
  for (size_t index = report_count; index-- > 0;) {
    const auto bits = read_value<uint32_t>(reader);
    report.packet_number = (report.packet_number - (bits >> 2)) & kReportedPacketNumberMask;
    report.arrival_time -= kArrivalTimeUnit * int64_t{read_value<uint32_t>(reader)};
    const int32_t lost_difference = (bits & 2) != 0 ? read_value<int32_t>(reader) : 0;
    report.lost_count = (report.lost_count - static_cast<uint32_t>(lost_difference)) & kReportedCountMask;
    report.is_downlink_contended = (bits & 1) != 0;
    feedback.reports[index] = report;
  }
  if (report_count > 0 && reader.get_remaining_size() > 0) feedback.credit_size = read_value<uint32_t>(reader);
  if (!reader.is_valid()) return std::nullopt;
  return feedback;
}

int32_t subtract_reported_counts(uint32_t later_count, uint32_t earlier_count) {
  // Reordering lowers a count by little, so most of the range is positive.
  constexpr uint32_t kMaxDecrease = 1024;
  return static_cast<int32_t>((later_count - earlier_count + kMaxDecrease) & kReportedCountMask) -
         static_cast<int32_t>(kMaxDecrease);
}

}  // namespace viewcast

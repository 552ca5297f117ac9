// The feedback block: arrival times of a few of the peer's packets, and loss counts. The counts are cumulative, so a
// block is never retransmitted.
//
// Its fields, in the compact encoding: the report count times 16, with four flags below it and one above; send_time;
// burst_limit and probe_limit, if flagged. With reports, the newest one's packet_number and lost_count follow, then
// loss_burst_count, the reports from the newest on as differences, and credit_size unless it is 0. A reader ignores
// further bytes.
#pragma once

#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace viewcast {

inline constexpr size_t kMaxArrivalReports = 24;
inline constexpr uint32_t kReportedPacketNumberMask = (1U << 21) - 1;
inline constexpr uint32_t kReportedCountMask = (1U << 14) - 1;
inline constexpr Duration kArrivalTimeUnit = 64us;
// The packets on both sides of a longer gap between arrivals are reported.
inline constexpr Duration kBurstGap = 4ms;

struct ArrivalReport {
  uint32_t packet_number = 0;  // Its low bits.
  TimePoint arrival_time;
  uint32_t lost_count = 0;  // The low bits of the number of earlier packets that were missing at arrival_time.
  // Other senders kept the reporter's downlink busy, so the packet may have queued there.
  bool is_downlink_contended = false;
};

// Times are on the clock of the block's sender.
struct Feedback {
  TimePoint send_time;
  bool is_reply_requested = false;
  bool is_downlink_full = false;        // Padding toward the block's sender would delay frames.
  bool has_downlink_decreased = false;  // The downlink, not the link, caused the recent queueing.
  uint32_t loss_burst_count = 0;        // The low bits of the number of runs of missing packets.
  std::optional<BitRate> burst_limit;   // The peak rate that the block's sender can receive on this path.
  // The most that a probe may add to this path's rate without filling the queue of the downlink of the block's sender.
  std::optional<BitRate> probe_limit;
  std::vector<ArrivalReport> reports;  // Oldest first, at most kMaxArrivalReports.
  size_t credit_size = 0;  // The bytes after the newest reported packet to which burst_limit does not apply.
};

// Leaves out the oldest reports if they do not fit kMaxFeedbackSize bytes.
ByteVector encode_feedback(const Feedback& feedback);
std::optional<Feedback> decode_feedback(ByteSpan block);

// The difference of two counts that were reduced by kReportedCountMask. Reordering can make it negative.
int32_t subtract_reported_counts(uint32_t later_count, uint32_t earlier_count);

}  // namespace viewcast

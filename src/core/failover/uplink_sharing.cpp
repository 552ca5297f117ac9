#include "core/failover/uplink_sharing.h"

#include <algorithm>
#include <numeric>

namespace viewcast {
namespace {

// The most uplink time that one report takes from this gateway.
constexpr Duration kMaxUsageDuration = 50ms;
// A standby's heartbeats are reported once they amount to a full packet.
constexpr uint64_t kMinReportedByteCount = 1500;

}  // namespace

void UplinkSharing::receive_usage(TimePoint now, ByteSpan bytes) {
  auto usage = context_.parse_message<UplinkUsage>(bytes);
  if (!usage) return;
  const auto max_byte_count =
      static_cast<uint64_t>(context_.transport.get_uplink_capacity().get_byte_count(kMaxUsageDuration));
  usage->byte_count = std::min(usage->byte_count, max_byte_count);
  usage->control_byte_count = std::min(usage->control_byte_count, usage->byte_count);
  if (usage->slack) {
    drain_report_time_ = now;
    const bool does_sibling_yield = find_min_slack(now).value_or(Duration::max()) < *usage->slack;
    if (does_sibling_yield) usage->byte_count = std::max<uint64_t>(usage->control_byte_count, 1);
  }
  context_.transport.charge_uplink(now, *usage);
}

void UplinkSharing::report_usage(TimePoint now, const std::set<PeerId>& siblings) {
  if (context_.is_serving() && now > drain_report_time_ + context_.config.deadline) {
    reported_usage_.reset();
    return;
  }
  const TransportStatistics statistics = context_.transport.get_statistics();
  const uint64_t handshake_byte_count = context_.transport.get_session_table().get_counters().handshake_byte_count;
  const UplinkUsage total{
      .byte_count = std::reduce(statistics.uplink_bytes.begin(), statistics.uplink_bytes.end(), handshake_byte_count),
      .control_byte_count = statistics.uplink_bytes[static_cast<size_t>(TrafficKind::kControl)]};
  const UplinkUsage previous = reported_usage_.value_or(total);
  reported_usage_ = previous;
  if (total.byte_count < previous.byte_count + kMinReportedByteCount) return;
  reported_usage_ = total;
  UplinkUsage usage{.byte_count = total.byte_count - previous.byte_count,
                    .control_byte_count = total.control_byte_count - previous.control_byte_count,
                    .is_draining = context_.is_draining};
  if (context_.forest) usage.slack = find_min_slack(now).value_or(0us);
  const ByteVector message = encode_message(usage);
  for (const PeerId peer : siblings) context_.transport.send_event(now, peer, Topic::kUplinkUsage, message);
}

std::optional<Duration> UplinkSharing::find_min_slack(TimePoint now) const {
  const std::vector<SendJob> jobs = context_.transport.list_uplink_jobs(now);
  if (jobs.empty()) return std::nullopt;
  return std::ranges::min(jobs, {}, &SendJob::due_time).due_time - now;
}

}  // namespace viewcast

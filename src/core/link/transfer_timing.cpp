#include "core/link/transfer_timing.h"

#include <algorithm>

#include "core/link/frame_sender.h"

namespace viewcast {
namespace {

// A frame that has not grown for this long waits for a repair upstream, or was dropped there.
constexpr Duration kStallTimeout = 25ms;
constexpr BitRate kMinRate = BitRate::from_bps(1000);

}  // namespace

Duration get_send_duration(BitRate rate, size_t byte_count) {
  return std::max(rate, kMinRate).get_transfer_time(static_cast<double>(byte_count));
}

BitRate get_path_rate(const Transfer& transfer) {
  const PeerPath& path = transfer.sender->get_path();
  return path.get_context().capacity.get_pacing_rate(path.get_id());
}

bool is_stalled(TimePoint now, const Transfer& transfer) {
  return transfer.is_starved() && now - transfer.frame->get_last_write_time() > kStallTimeout;
}

TimePoint get_earliest_arrival_time(TimePoint now, std::optional<BitRate> uplink_rate, const Transfer& transfer) {
  const BitRate path_rate = get_path_rate(transfer);
  return now + get_send_duration(std::min(path_rate, uplink_rate.value_or(path_rate)), transfer.pending_bytes) +
         transfer.sender->get_path().get_estimate().one_way_delay;
}

}  // namespace viewcast

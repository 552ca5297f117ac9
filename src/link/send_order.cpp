#include "link/send_order.h"

#include <algorithm>

#include "link/frame_sender.h"

namespace viewcast {
namespace {

// A frame that has not grown for this long waits for a repair upstream, or was dropped there.
constexpr Duration kStallTimeout = 25ms;
constexpr BitRate kMinRate = BitRate::from_bps(1000);

Duration get_send_duration(BitRate rate, const Transfer& transfer) {
  return std::max(rate, kMinRate).get_transfer_time(static_cast<double>(transfer.pending_bytes));
}

BitRate get_path_rate(const Transfer& transfer) {
  const PeerPath& path = transfer.sender->get_path();
  return path.get_context().capacity.get_pacing_rate(path.get_id());
}

bool is_stalled(TimePoint now, const Transfer& transfer) {
  return transfer.is_starved() && now - transfer.frame->get_last_write_time() > kStallTimeout;
}

// Lower keys leave first.
std::tuple<int, float, TimePoint> get_sort_key(SchedulingPolicy policy, const Transfer& transfer) {
  const SendOptions& options = transfer.options;
  const Duration delay = transfer.sender->get_path().get_estimate().one_way_delay;
  if (policy == SchedulingPolicy::kStrictPriority || transfer.service_class >= ServiceClass::kDeferred) {
    return {static_cast<int>(transfer.service_class), -options.priority, options.arrival_deadline - delay};
  }
  const bool is_on_target = transfer.service_class == ServiceClass::kOnTarget;
  return {0, 0.0F, (is_on_target ? options.arrival_target : options.arrival_deadline) - delay};
}

// An insertion sort, since the transfers are nearly in order. It is stable, so equal keys do not interleave.
void sort_transfers(SchedulingPolicy policy, std::vector<TransferPointer>& transfers) {
  const auto get_key = [&](const TransferPointer& transfer) { return get_sort_key(policy, *transfer); };
  for (auto next = transfers.begin(); next != transfers.end(); ++next) {
    const auto key = get_key(*next);
    if (next == transfers.begin() || !(key < get_key(next[-1]))) continue;
    std::rotate(std::ranges::upper_bound(transfers.begin(), next, key, {}, get_key), next, next + 1);
  }
}

// Priority per byte still to send, in units of the frame's size: a nearly finished frame is cheap to keep.
double get_value(const Transfer& transfer) {
  return transfer.options.priority * (transfer.frame->get_info().size + 1.0) /
         static_cast<double>(transfer.pending_bytes + 1);
}

// The least valuable of `candidates`, or of those among them that use `sender`.
Transfer* find_victim(TimePoint now, std::span<const TransferPointer> candidates, const FrameSender* sender) {
  Transfer* victim = nullptr;
  for (const TransferPointer& candidate : candidates) {
    if ((sender != nullptr && candidate->sender != sender) || is_stalled(now, *candidate)) continue;
    if (victim == nullptr || get_value(*candidate) < get_value(*victim)) victim = candidate.get();
  }
  return victim;
}

// Demotes one transfer if the sorted `transfers` cannot all be on time. Returns whether it did.
bool demote_transfer(TimePoint now, std::optional<BitRate> uplink_rate, std::span<const TransferPointer> transfers) {
  for (const TransferPointer& transfer : transfers) transfer->sender->planned_busy_time = {};
  Duration uplink_busy_time{};
  for (size_t index = 0; index < transfers.size(); ++index) {
    const Transfer& transfer = *transfers[index];
    if (transfer.service_class >= ServiceClass::kDeferred) break;
    if (is_stalled(now, transfer)) continue;
    if (uplink_rate) uplink_busy_time += get_send_duration(*uplink_rate, transfer);
    const Duration path_busy_time = transfer.sender->planned_busy_time +=
        get_send_duration(get_path_rate(transfer), transfer);

    const TimePoint arrival_time =
        now + std::max(uplink_busy_time, path_busy_time) + transfer.sender->get_path().get_transit_time();
    const SendOptions& options = transfer.options;
    if (arrival_time <= options.arrival_target) continue;
    const bool can_meet_target = transfer.service_class == ServiceClass::kOnTarget &&
                                 get_earliest_arrival_time(now, uplink_rate, transfer) <= options.arrival_target;
    if (!can_meet_target && arrival_time <= options.arrival_deadline) continue;

    Transfer* victim =
        find_victim(now, transfers.first(index + 1), path_busy_time > uplink_busy_time ? transfer.sender : nullptr);
    const bool has_later_deadline = victim->service_class == ServiceClass::kOnTarget &&
                                    victim->options.arrival_target < victim->options.arrival_deadline;
    victim->service_class = has_later_deadline ? ServiceClass::kOnDeadline : ServiceClass::kDeferred;
    return true;
  }
  return false;
}

}  // namespace

void plan_send_order(TimePoint now, SchedulingPolicy policy, std::optional<BitRate> uplink_rate,
                     std::vector<TransferPointer>& transfers) {
  do {
    sort_transfers(policy, transfers);
  } while (policy == SchedulingPolicy::kEarliestTarget && demote_transfer(now, uplink_rate, transfers));
}

TimePoint get_earliest_arrival_time(TimePoint now, std::optional<BitRate> uplink_rate, const Transfer& transfer) {
  const BitRate path_rate = get_path_rate(transfer);
  return now + get_send_duration(std::min(path_rate, uplink_rate.value_or(path_rate)), transfer) +
         transfer.sender->get_path().get_transit_time();
}

}  // namespace viewcast

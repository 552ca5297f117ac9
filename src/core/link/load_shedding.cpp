#include "core/link/load_shedding.h"

#include <algorithm>

#include "core/link/frame_sender.h"
#include "core/link/transfer_timing.h"

namespace viewcast {
namespace {

// Covers jitter and the peer's downlink queue, which the plan cannot see. A transfer with less slack goes without.
constexpr Duration kArrivalMargin = 8ms;
// The frames that a peer loses with one inter-coded frame: until it has noticed, asked, and got a key frame.
constexpr double kChainFrameCount = 8;
// The share of a relay's priority that is taken to depend on its arrival target.
constexpr double kSubtreeValueShare = 0.6;

// The first transfer of a sorted queue that would be late.
struct Conflict {
  size_t index = 0;
  Duration excess{};             // By how much it would be late.
  bool misses_deadline = false;  // Otherwise it misses only its target.
  bool is_path_limited = false;  // Otherwise the uplink is the bottleneck.
};

std::optional<Conflict> find_conflict(TimePoint now, std::optional<BitRate> uplink_rate,
                                      std::span<const TransferPointer> transfers) {
  for (const TransferPointer& transfer : transfers) transfer->sender->planned_busy_time = {};
  Duration uplink_busy_time{};
  for (size_t index = 0; index < transfers.size(); ++index) {
    const Transfer& transfer = *transfers[index];
    if (transfer.service_class >= ServiceClass::kDeferred) break;
    if (is_stalled(now, transfer)) continue;
    if (uplink_rate) uplink_busy_time += get_send_duration(*uplink_rate, transfer.pending_bytes);
    Duration& path_busy_time = transfer.sender->planned_busy_time;
    path_busy_time += get_send_duration(get_path_rate(transfer), transfer.pending_bytes);

    const PeerPath& path = transfer.sender->get_path();
    const SendOptions& options = transfer.options;
    const TimePoint arrival_time = now + std::max(uplink_busy_time, path_busy_time) + path.get_transit_time();
    if (arrival_time + kArrivalMargin <= options.arrival_target) continue;
    // Nothing gives way for the sake of a time that the transfer would miss even if it were first.
    const Duration queue_delay = path.get_transit_time() - path.get_estimate().one_way_delay;
    const TimePoint best_time = get_earliest_arrival_time(now, uplink_rate, transfer) + queue_delay;
    const bool has_target = transfer.service_class == ServiceClass::kOnTarget && best_time <= options.arrival_target;
    TimePoint due_time = has_target ? options.arrival_target : options.arrival_deadline;
    if (best_time + (2 * kArrivalMargin) < due_time) due_time -= kArrivalMargin;
    if (arrival_time <= due_time || best_time > due_time) continue;
    return Conflict{index, arrival_time - due_time, !has_target, path_busy_time > uplink_busy_time};
  }
  return std::nullopt;
}

// The value, in frames times priority, that `transfer` is expected to deliver in `service_class`.
double get_expected_value(const Transfer& transfer, ServiceClass service_class) {
  const SendOptions& options = transfer.options;
  const double frame_count = transfer.is_inter_coded() ? kChainFrameCount : 1;
  const double subtree_share = options.arrival_target < options.arrival_deadline ? kSubtreeValueShare : 0;
  switch (service_class) {
    case ServiceClass::kOnTarget:
      return frame_count * options.priority;
    case ServiceClass::kPastTarget:
      return frame_count * options.priority * (1 - (subtree_share / 2));
    case ServiceClass::kOnDeadline:
      return frame_count * options.priority * (1 - subtree_share);
    default:
      return 0;
  }
}

// The demotion that loses the least value per microsecond of conflict.excess that it removes. Time that is freed beyond
// the excess is worth nothing, so a large key frame is not dropped where a small frame of less value suffices.
Demotion choose_demotion(TimePoint now, std::optional<BitRate> uplink_rate, std::span<const TransferPointer> transfers,
                         const Conflict& conflict) {
  const Transfer& late = *transfers[conflict.index];
  Demotion best;
  std::pair<int, double> best_cost;
  for (const TransferPointer& transfer : transfers.first(conflict.index + 1)) {
    if ((conflict.is_path_limited && transfer->sender != late.sender) || is_stalled(now, *transfer)) continue;
    const SendOptions& options = transfer->options;
    Demotion demotion{transfer.get()};
    Duration freed_time = get_send_duration(
        conflict.is_path_limited || !uplink_rate ? get_path_rate(*transfer) : *uplink_rate, transfer->pending_bytes);
    if (transfer.get() == &late) {
      freed_time = std::max(freed_time, conflict.excess);
      if (!conflict.misses_deadline && options.arrival_target < options.arrival_deadline) {
        demotion.service_class = ServiceClass::kPastTarget;
        freed_time = conflict.excess;
      }
    } else if (transfer->service_class < ServiceClass::kOnDeadline &&
               options.arrival_deadline - transfer->sender->get_path().get_estimate().one_way_delay >
                   late.send_key.time) {
      demotion.service_class = ServiceClass::kOnDeadline;
    }
    const double loss =
        get_expected_value(*transfer, transfer->service_class) - get_expected_value(*transfer, demotion.service_class);
    // Frames beyond the outside viewers' share give way first, and higher layers before lower ones.
    const std::pair cost(
        -transfer->frame->get_info().track.layer - (options.exceeds_outside_share ? kMaxLayerCount : 0),
        loss / to_seconds(std::min(freed_time, conflict.excess + kArrivalMargin) + 1us));
    if (best.transfer == nullptr || cost < best_cost) std::tie(best, best_cost) = std::pair(demotion, cost);
  }
  return best;
}

}  // namespace

std::optional<Demotion> find_demotion(TimePoint now, std::optional<BitRate> uplink_rate,
                                      std::span<const TransferPointer> transfers) {
  const std::optional<Conflict> conflict = find_conflict(now, uplink_rate, transfers);
  return conflict ? std::optional(choose_demotion(now, uplink_rate, transfers, *conflict)) : std::nullopt;
}

}  // namespace viewcast

#include "core/link/send_order.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "core/link/frame_sender.h"
#include "core/link/load_shedding.h"
#include "core/link/transfer_timing.h"

namespace viewcast {
namespace {

// A transfer yields to higher priorities only until this long before it must start: room for frames still to come.
constexpr Duration kYieldMargin = 30ms;
constexpr Duration kLeadPerPriorityDoubling = 20ms;
constexpr Duration kBaseLayerLead = 300ms;
constexpr float kMinPriority = 0.1F;
// A subtree is deep if its target lies this long before its deadline. Beyond this share of that span, a frame is stale.
constexpr Duration kMinDeepSpan = 100ms;
constexpr double kStaleSpanShare = 0.1;
// A backlog up to this long ends within about one frame period.
constexpr Duration kMaxShortBacklog = 40ms;

// A short backlog puts no frame at risk, so its order decides only the latency.
enum class Backlog : uint8_t { kShort, kLong };

// A key frame may follow at any time, so a queue with inter-coded frames is never short.
Backlog classify_backlog(std::optional<BitRate> uplink_rate, std::span<const TransferPointer> transfers) {
  if (!uplink_rate) return Backlog::kLong;
  size_t byte_count = 0;
  for (const TransferPointer& transfer : transfers) {
    if (transfer->service_class == ServiceClass::kSpeculative) continue;
    if (transfer->is_inter_coded()) return Backlog::kLong;
    byte_count += transfer->pending_bytes;
  }
  return get_send_duration(*uplink_rate, byte_count) < kMaxShortBacklog ? Backlog::kShort : Backlog::kLong;
}

// Repairs and layer 0 are small, and whole frames depend on them, so they precede other transfers. Until shortly before
// its target, layer 0 competes by time instead if that can save a chain, or a frame that never had as much slack. A
// long backlog of other frames is no reason: delaying layer 0 would only make that backlog permanent.
void choose_preceding_transfers(TimePoint now, Backlog backlog, std::span<const TransferPointer> transfers) {
  const auto get_due_time = [](const Transfer& transfer) {
    return transfer.options.arrival_target - transfer.sender->get_path().get_estimate().one_way_delay;
  };
  const auto get_due_delay = [&](const Transfer& transfer) {
    return get_due_time(transfer) - transfer.frame->get_info().capture_time;
  };
  Duration min_due_delay = Duration::max();
  for (const TransferPointer& transfer : transfers) {
    if (transfer->is_base_layer() || transfer->service_class >= ServiceClass::kDeferred) continue;
    min_due_delay = std::min(min_due_delay, transfer->is_inter_coded() ? Duration::min() : get_due_delay(*transfer));
  }
  for (const TransferPointer& transfer : transfers) {
    const bool can_yield = get_due_time(*transfer) - now >= kYieldMargin &&
                           (backlog == Backlog::kShort || get_due_delay(*transfer) > min_due_delay);
    transfer->precedes_others = transfer->is_sent || (transfer->is_base_layer() && !can_yield);
  }
}

SendKey get_send_key(SchedulingPolicy policy, const Transfer& transfer) {
  const SendOptions& options = transfer.options;
  const Duration delay = transfer.sender->get_path().get_estimate().one_way_delay;
  if (policy == SchedulingPolicy::kStrictPriority || transfer.service_class >= ServiceClass::kDeferred) {
    return {transfer.service_class, transfer.frame->get_info().track.layer, -options.priority,
            options.arrival_deadline - delay};
  }
  const bool is_on_target = transfer.service_class < ServiceClass::kOnDeadline;
  return {.layer_order = static_cast<uint8_t>(transfer.precedes_others ? 0 : 1),
          .time = (is_on_target ? options.arrival_target : options.arrival_deadline) - delay};
}

bool is_earlier(const TransferPointer& first, const TransferPointer& second) {
  return std::tie(first->send_key, first->sequence) < std::tie(second->send_key, second->sequence);
}

// Restores the order of `transfers` after the key of `transfer` has risen.
void move_to_later_position(std::span<TransferPointer> transfers, const Transfer* transfer) {
  const auto position = std::ranges::find(transfers, transfer, &TransferPointer::get);
  std::rotate(position, position + 1, std::lower_bound(position + 1, transfers.end(), *position, is_earlier));
}

// Turns the sorted times by which transfers must end into times by which they must start, last transfer first. It
// counts whole frames, so that a transfer does not lose its position by making progress.
void apply_path_rates(TimePoint now, std::span<const TransferPointer> transfers) {
  for (const TransferPointer& transfer : transfers) transfer->sender->planned_start_time = kNever;
  for (size_t index = transfers.size(); index-- > 0;) {
    Transfer& transfer = *transfers[index];
    if (is_stalled(now, transfer)) continue;
    TimePoint& start_time = transfer.sender->planned_start_time;
    start_time = std::min(start_time, transfer.send_key.time) -
                 get_send_duration(get_path_rate(transfer), transfer.frame->get_info().size);
    transfer.send_key.time = start_time;
  }
}

// Earlier is preferred. An instant waits for its last frame, so in a short backlog the frames for one peer's views
// leave together: interleaved with other peers' frames, every instant would complete only at the backlog's end.
TimePoint get_preference_time(Backlog backlog, const Transfer& transfer) {
  const SendOptions& options = transfer.options;
  if (backlog == Backlog::kShort)
    return options.arrival_target - options.preferred_lead - transfer.sender->get_path().get_estimate().one_way_delay;
  const double level = std::log2(std::max(kMinPriority, options.priority));
  return transfer.send_key.time - from_seconds(level * to_seconds(kLeadPerPriorityDoubling)) - options.preferred_lead -
         (transfer.is_base_layer() || transfer.is_sent ? kBaseLayerLead : 0ms);
}

// Lawler's rule: fills the order from its end, each time with the least preferred transfer that can wait that long.
// The first transfer begins at start_time. Returns when the last one ends.
TimePoint apply_priorities(TimePoint now, TimePoint start_time, std::optional<BitRate> uplink_rate, Backlog backlog,
                           std::span<TransferPointer> transfers) {
  const auto get_duration = [&](const Transfer& transfer) {
    const BitRate rate = uplink_rate ? *uplink_rate : get_path_rate(transfer);
    return is_stalled(now, transfer) ? 0us : get_send_duration(rate, transfer.pending_bytes);
  };
  TimePoint end_time = start_time;
  for (const TransferPointer& transfer : transfers) end_time += get_duration(*transfer);
  const TimePoint last_end_time = end_time;

  struct Candidate {
    std::tuple<TimePoint, PeerId, uint64_t> preference;  // Lower is better.
    TransferPointer transfer;
  };
  std::vector<Candidate> heap;
  for (size_t position = transfers.size(), next = position; position-- > 0;) {
    while (next > 0 && (heap.empty() || transfers[next - 1]->send_key.time - kYieldMargin >= end_time)) {
      TransferPointer& transfer = transfers[--next];
      const PeerId group = backlog == Backlog::kShort ? transfer->sender->get_path().get_peer() : PeerId::kNone;
      heap.push_back({{get_preference_time(backlog, *transfer), group, transfer->sequence}, std::move(transfer)});
      std::ranges::push_heap(heap, {}, &Candidate::preference);
    }
    std::ranges::pop_heap(heap, {}, &Candidate::preference);
    transfers[position] = std::move(heap.back().transfer);
    heap.pop_back();
    end_time -= get_duration(*transfers[position]);
  }
  return last_end_time;
}

// A frame that is too late for most of a deep subtree gives way to the next one, if that does not depend on it.
// Otherwise a backlog on a full uplink would make every frame arrive just in time for the first site alone.
void defer_superseded_transfers(TimePoint now, std::span<const TransferPointer> transfers) {
  for (const TransferPointer& transfer : transfers) {
    const SendOptions& options = transfer->options;
    const Duration span = options.arrival_deadline - options.arrival_target;
    const Duration lateness = now + transfer->sender->get_path().get_transit_time() - options.arrival_target;
    const bool is_stale = span >= kMinDeepSpan && lateness >= span * kStaleSpanShare;
    if (!is_stale || transfer->is_sent || transfer->service_class >= ServiceClass::kDeferred) continue;
    const FrameInfo& info = transfer->frame->get_info();
    const auto is_successor = [&](const TransferPointer& other) {
      const FrameInfo& other_info = other->frame->get_info();
      return other->sender == transfer->sender && other_info.track == info.track && other_info.is_keyframe &&
             other_info.capture_time > info.capture_time;
    };
    if (std::ranges::any_of(transfers, is_successor)) transfer->service_class = ServiceClass::kDeferred;
  }
}

// Whether the peer needs the frame of `reference` in order to decode that of `transfer`.
bool depends_on(const Transfer& transfer, const Transfer& reference) {
  return transfer.sender == reference.sender && transfer.keyframe_number == reference.keyframe_number &&
         transfer.frame->get_info().track == reference.frame->get_info().track &&
         transfer.frame->get_info().capture_time > reference.frame->get_info().capture_time;
}

// Demotes transfers until the sorted `transfers` have no conflict. A deferred frame defers those that depend on it.
void resolve_conflicts(TimePoint now, SchedulingPolicy policy, std::optional<BitRate> uplink_rate,
                       std::span<TransferPointer> transfers) {
  std::vector<Transfer*> victims;
  while (const std::optional<Demotion> demotion = find_demotion(now, uplink_rate, transfers)) {
    victims = {demotion->transfer};
    if (demotion->service_class == ServiceClass::kDeferred && demotion->transfer->is_inter_coded()) {
      for (const TransferPointer& transfer : transfers) {
        if (transfer->service_class < ServiceClass::kDeferred && depends_on(*transfer, *demotion->transfer))
          victims.push_back(transfer.get());
      }
    }
    for (Transfer* victim : victims) {
      victim->service_class = demotion->service_class;
      victim->send_key = get_send_key(policy, *victim);
      move_to_later_position(transfers, victim);
    }
  }
}

}  // namespace

void plan_send_order(TimePoint now, SchedulingPolicy policy, std::optional<BitRate> uplink_rate,
                     std::vector<TransferPointer>& transfers) {
  // A chain is worth planning again: a conflict may vanish, as when a frame that it gave way to is lost upstream.
  for (const TransferPointer& transfer : transfers) {
    if (transfer->is_inter_coded() && transfer->service_class != ServiceClass::kSpeculative) {
      transfer->service_class = ServiceClass::kOnTarget;
    }
  }
  if (policy != SchedulingPolicy::kStrictPriority) defer_superseded_transfers(now, transfers);
  const Backlog backlog = classify_backlog(uplink_rate, transfers);
  choose_preceding_transfers(now, backlog, transfers);
  for (const TransferPointer& transfer : transfers) transfer->send_key = get_send_key(policy, *transfer);
  std::ranges::sort(transfers, is_earlier);
  if (policy == SchedulingPolicy::kStrictPriority) return;
  resolve_conflicts(now, policy, uplink_rate, transfers);
  const auto is_planned = [](const TransferPointer& transfer) {
    return transfer->service_class < ServiceClass::kDeferred;
  };
  const std::span planned(transfers.begin(), std::ranges::partition_point(transfers, is_planned));
  apply_path_rates(now, planned);
  std::ranges::sort(planned, is_earlier);
  if (policy != SchedulingPolicy::kPriorityWithinTargets) return;
  const auto base_layer_end = std::ranges::partition_point(
      planned, [](const TransferPointer& transfer) { return transfer->send_key.layer_order == 0; });
  const TimePoint base_layer_end_time =
      apply_priorities(now, now, uplink_rate, backlog, {planned.begin(), base_layer_end});
  apply_priorities(now, base_layer_end_time, uplink_rate, backlog, {base_layer_end, planned.end()});
}

}  // namespace viewcast

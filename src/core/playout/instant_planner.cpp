#include "core/playout/instant_planner.h"

#include <algorithm>
#include <cmath>

#include "core/playout/stream_entry.h"

namespace viewcast {
namespace {

// What a plan knows of a stream of another timeline.
enum class OtherTimelineState : uint8_t {
  kNone,    // The stream is missing, or is of the plan's timeline.
  kQueued,  // It has a decodable frame that awaits its own instant.
  kHeld,    // As DeliveryGate::is_held.
};

// A stream of one view.
struct Slot {
  PlayoutStream* stream = nullptr;
  bool is_in_timeline = true;
  OtherTimelineState other_state = OtherTimelineState::kNone;
  bool has_frame = false;  // A decodable one, in the tick.
  bool is_between_captures = false;
  bool is_in_adjacent_instant = false;  // Another camera has caused an instant between two of this stream's frames.
  bool fits_window = false;
  bool is_selected = false;
  Refusal sync_failure;   // Why a frame is not selected.
  Refusal entry_failure;  // Why it cannot be, whichever frames fit the window.

  [[nodiscard]] TimePoint get_capture_time() const { return stream->buffer.get_head()->capture_time; }
  [[nodiscard]] bool is_held() const { return other_state == OtherTimelineState::kHeld; }
  [[nodiscard]] bool is_next_frame_expected(TimePoint now) const {
    return other_state == OtherTimelineState::kQueued || stream->reporter.is_next_frame_expected(now);
  }
};

Slot make_other_timeline_slot(PlayoutStream& stream, const PlanRequest& request, const DeliveryGate& gate) {
  const StreamBuffer& buffer = stream.buffer;
  Slot slot{.stream = &stream, .is_in_timeline = false};
  // The gate checks again after the application has polled the plan's status changes.
  if (gate.is_held(request.now + kSchedulingMargin, buffer.get_stream(), request.timeline_id)) {
    slot.other_state = OtherTimelineState::kHeld;
  } else if (buffer.is_slower_than_ticks() && stream.reporter.is_next_frame_expected(request.now)) {
    slot.is_between_captures = true;
  } else if (buffer.get_head() != nullptr && buffer.is_head_decodable()) {
    slot.other_state = OtherTimelineState::kQueued;
  }
  return slot;
}

std::vector<Slot> collect_slots(const View& view, const PlanRequest& request, const DeliveryGate& gate,
                                const Synchronizer& synchronizer, PlayoutStreamMap& streams) {
  const Tick& tick = request.tick;
  std::vector<Slot> slots;
  slots.reserve(view.ranking.size());
  for (const StreamId stream_id : view.ranking) {
    PlayoutStream& stream = streams.find(stream_id)->second;
    if (gate.get_settings().get_timeline_id(stream_id) != request.timeline_id) {
      slots.push_back(make_other_timeline_slot(stream, request, gate));
      continue;
    }
    const TimePoint window_end = synchronizer.get_window_end(tick, stream.buffer);
    slots.push_back({.stream = &stream,
                     .has_frame = stream.buffer.has_frame_before(window_end) && stream.buffer.is_head_decodable(),
                     .is_between_captures = stream.buffer.is_between_captures(window_end)});
  }
  const auto has_faster_frame = [](const Slot& slot) {
    return slot.has_frame && !slot.stream->buffer.is_slower_than_ticks();
  };
  if (tick.stream_windows.empty() && std::ranges::any_of(slots, has_faster_frame)) return slots;
  for (Slot& slot : slots) {
    if (!slot.is_in_timeline) continue;
    const StreamBuffer& buffer = slot.stream->buffer;
    const TimePoint window_end = synchronizer.get_window_end(tick, buffer);
    slot.is_in_adjacent_instant = buffer.is_delivered_until(window_end);
    if (tick.stream_windows.empty()) continue;
    // A camera that is faster than the ticks has frames dropped between any two instants.
    const bool skips_frames =
        buffer.is_faster_than_ticks() && buffer.get_delivered_capture_time() + (tick.period * 3 / 4) >= window_end;
    slot.is_between_captures =
        slot.is_in_adjacent_instant || tick.is_deferred(buffer.get_stream()) || (skips_frames && !slot.has_frame);
  }
  return slots;
}

// A frame that is not in capture order makes playout skip the tick. A lower rank causes that only if it can enter
// afterwards, and the higher ranks can continue.
void refuse_harmful_entries(std::span<Slot> slots, const DeliveryGate& gate) {
  const PlayoutFrame* top_frame = nullptr;
  bool can_higher_ranks_skip = true;
  for (Slot& slot : slots) {
    if (!slot.has_frame) continue;
    const PlayoutFrame& frame = *slot.stream->buffer.get_head();
    if (gate.is_in_capture_order(frame)) {
      if (top_frame == nullptr) top_frame = &frame;
      can_higher_ranks_skip &= !slot.stream->buffer.has_intact_chain();
    } else if (top_frame != nullptr && (!can_higher_ranks_skip || !can_skip_tick(*slot.stream))) {
      slot.entry_failure = {RefusalReason::kUnreachable, describe_clock_error(frame.timing, top_frame->timing)};
    }
  }
}

void select_if_synchronized(Slot& slot, std::span<const Slot> slots, const Synchronizer& synchronizer) {
  for (const Slot& other : slots) {
    if (!other.is_selected) continue;
    slot.sync_failure = synchronizer.check_window(*slot.stream, *other.stream);
    if (slot.sync_failure.reason != RefusalReason::kNone) return;
  }
  slot.fits_window = true;
  slot.sync_failure = slot.entry_failure;
  slot.is_selected = slot.entry_failure.reason == RefusalReason::kNone;
}

// Selects the frame of `anchor`, then the later frames that fit, then the earlier ones, each in rank order. The set
// with the most weight has an earliest frame, so one anchor yields it.
void select_frames(std::span<Slot> slots, const Slot& anchor, const Synchronizer& synchronizer) {
  for (Slot& slot : slots) {
    slot.is_selected = slot.fits_window = &slot == &anchor;
    slot.sync_failure = {};
  }
  for (const bool is_earlier : {false, true}) {
    for (Slot& slot : slots) {
      if (!slot.has_frame || slot.is_selected || (slot.get_capture_time() < anchor.get_capture_time()) != is_earlier)
        continue;
      select_if_synchronized(slot, slots, synchronizer);
    }
  }
}

// A camera that is off the others' phase may lose to them. A site that is merely not provably in sync with the others
// is not at fault, so the top-ranked one stays.
bool excludes_top_frame_for_clock_error(std::span<const Slot> slots) {
  const Refusal& failure = std::ranges::find(slots, true, &Slot::has_frame)->sync_failure;
  return failure.reason == RefusalReason::kUnsynchronized && failure.detail.cause == RefusalCause::kClockError;
}

// The frames of an unsynchronized stream would fit a tick in which the others' are lost. Delivering them would flip its
// status twice, and might not leave the others' next frames provably later.
void hold_unsynchronized_streams(std::span<Slot> slots, TimePoint now) {
  constexpr Duration kMaxLossDuration = 484ms;
  const auto has_lost_frame = [&](const Slot& slot) {
    const DeliveryRecord& record = slot.stream->reporter.get_record();
    return slot.is_in_timeline && !slot.has_frame && !slot.is_between_captures && record.status &&
           !record.is_exempt_from_timeout() && now - record.delivery_time <= kMaxLossDuration;
  };
  if (std::ranges::none_of(slots, has_lost_frame)) return;
  for (Slot& slot : slots)
    slot.has_frame &= slot.stream->reporter.get_refusal().reason != RefusalReason::kUnsynchronized;
}

Refusal find_refusal(const Slot& slot, TimePoint now, Completion completion) {
  if (slot.has_frame) return slot.sync_failure;
  const Refusal refusal = slot.stream->reporter.diagnose_absence(now);
  const bool is_forced = refusal.reason == RefusalReason::kNone && completion == Completion::kRequired;
  return is_forced ? slot.stream->reporter.diagnose_path(now) : refusal;
}

// The number of leading slots that the instant covers: up to the last frame that no missing stream holds back, or all
// of them if the instant is to be complete.
size_t count_covered_slots(std::span<const Slot> slots, TimePoint now, Completion completion) {
  size_t covered_count = 0;
  for (size_t index = 0; index < slots.size(); ++index) {
    const Slot& slot = slots[index];
    const bool is_present = slot.is_selected || slot.is_held();
    if (is_present) covered_count = index + 1;
    if (is_present || slot.is_between_captures || slot.stream->reporter.is_refused()) continue;
    if (slot.is_next_frame_expected(now)) continue;
    if (find_refusal(slot, now, completion).reason == RefusalReason::kNone) return covered_count;
  }
  return completion == Completion::kOptional ? covered_count : slots.size();
}

void plan_missing_stream(const Slot& slot, bool is_covered, TimePoint now, Completion completion, InstantPlan& plan) {
  const StatusReporter& reporter = slot.stream->reporter;
  if (slot.is_between_captures || (is_covered && slot.is_in_adjacent_instant)) {
    if (!reporter.get_record().is_refused())
      plan.status_changes.push_back({.stream = slot.stream, .status = reporter.describe_capture_interval()});
    return;
  }
  const StatusChange refusal{.stream = slot.stream, .status = find_refusal(slot, now, completion)};
  if (slot.sync_failure.reason != RefusalReason::kNone) plan.unsynchronized.push_back(refusal);
  const StreamBuffer& buffer = slot.stream->buffer;
  if (slot.fits_window && !slot.is_selected && !buffer.is_slower_than_ticks()) {
    plan.blocked.push_back(slot.stream);
    plan.blocked_clock_error = std::max(plan.blocked_clock_error, slot.entry_failure.detail.delay);
  }
  if (reporter.is_refused()) return;
  if (!is_covered) {
    plan.is_complete = false;
  } else if (!slot.is_next_frame_expected(now)) {
    plan.status_changes.push_back(refusal);
  } else if (!reporter.get_record().is_refused()) {
    plan.status_changes.push_back({.stream = slot.stream, .status = reporter.describe_missing_frame(now)});
  }
}

InstantPlan build_plan(std::span<const Slot> slots, TimePoint now, Completion completion) {
  InstantPlan plan{.is_complete = true};
  const size_t covered_count = count_covered_slots(slots, now, completion);
  for (size_t index = 0; index < slots.size(); ++index) {
    const Slot& slot = slots[index];
    if (slot.is_held()) {
      const CaptureTiming& timing = slot.stream->reporter.get_record().last_frame.value().timing;
      plan.held_capture_time = std::min(plan.held_capture_time, timing.earliest_time);
      if (index < covered_count) plan.weight += slot.stream->buffer.get_weight();
      continue;
    }
    if (!slot.is_selected || index >= covered_count) {
      plan_missing_stream(slot, index < covered_count, now, completion, plan);
      continue;
    }
    plan.delivered.push_back(slot.stream);
    plan.weight += slot.stream->buffer.get_weight();
    if (!slot.stream->reporter.get_record().is_granted()) plan.status_changes.push_back({.stream = slot.stream});
  }
  return plan;
}

bool meets_request(const InstantPlan& plan, const PlanRequest& request) {
  return request.completion != Completion::kRequired ||
         (plan.is_complete && plan.view_id >= request.min_complete_view_id);
}

// At equal weight, a complete instant of a later view answers that view. Otherwise the earlier view is kept, which
// shows more and leaves both views to choose from at the next tick.
bool is_better_plan(const InstantPlan& plan, const InstantPlan& best, const PlanRequest& request) {
  if (plan.delivered.empty() || best.delivered.empty()) return !plan.delivered.empty();
  if (meets_request(plan, request) != meets_request(best, request)) return meets_request(plan, request);
  if (std::abs(plan.weight - best.weight) > kWeightTolerance) return plan.weight > best.weight;
  return plan.view_id > best.view_id ? plan.is_complete : plan.delivered.size() > best.delivered.size();
}

InstantPlan find_best_plan(const PlanRequest& request, Completion max_completion, const DeliveryGate& gate,
                           const Synchronizer& synchronizer, PlayoutStreamMap& streams) {
  InstantPlan best;
  bool has_selected_frame = false;
  for (const View& view : gate.get_views().get_views()) {
    if (view.id > gate.get_views().get_acknowledged_id()) break;
    const Completion completion = view.id >= request.min_complete_view_id ? max_completion : Completion::kOptional;
    std::vector<Slot> slots = collect_slots(view, request, gate, synchronizer, streams);
    hold_unsynchronized_streams(slots, request.now);
    refuse_harmful_entries(slots, gate);
    for (const Slot& anchor : slots) {
      if (!anchor.has_frame || anchor.entry_failure.reason != RefusalReason::kNone) continue;
      select_frames(slots, anchor, synchronizer);
      if (excludes_top_frame_for_clock_error(slots)) continue;
      has_selected_frame = true;
      InstantPlan plan = build_plan(slots, request.now, completion);
      if (!plan.is_complete && completion != Completion::kOptional) {
        plan = build_plan(slots, request.now, Completion::kOptional);
      }
      plan.view_id = view.id;
      const bool does_every_frame_fit = plan.unsynchronized.empty();
      if (is_better_plan(plan, best, request)) best = std::move(plan);
      if (does_every_frame_fit) break;
    }
  }
  best.tick = request.tick;
  best.is_held_back = has_selected_frame && best.delivered.empty();
  return best;
}

}  // namespace

InstantPlan plan_instant(const PlanRequest& request, const DeliveryGate& gate, const Synchronizer& synchronizer,
                         PlayoutStreamMap& streams) {
  InstantPlan plan =
      find_best_plan(request, std::min(request.completion, Completion::kPreferred), gate, synchronizer, streams);
  if (meets_request(plan, request)) return plan;
  return find_best_plan(request, Completion::kRequired, gate, synchronizer, streams);
}

}  // namespace viewcast

#include "playout/instant_planner.h"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace viewcast {
namespace {

// A stream of one view. `frame` is null unless it has a decodable frame in the tick.
struct Slot {
  StreamTrack* track = nullptr;
  const PlayoutFrame* frame = nullptr;

  [[nodiscard]] TimePoint get_earliest_time() const { return frame->capture_time - track->get_clock_error(); }
  [[nodiscard]] TimePoint get_latest_time() const { return frame->capture_time + track->get_clock_error(); }
  // Whether the true capture time is certain to lie in the sync window that starts with `anchor`.
  [[nodiscard]] bool fits_window(const Slot& anchor) const {
    return frame != nullptr && get_earliest_time() >= anchor.get_earliest_time() &&
           get_latest_time() <= anchor.get_earliest_time() + kSyncWindow;
  }
};

std::vector<Slot> collect_slots(const View& view, TimePoint window_end, TrackMap& tracks) {
  std::vector<Slot> slots;
  slots.reserve(view.ranking.size());
  for (const StreamId stream : view.ranking) {
    StreamTrack& track = tracks.find(stream)->second;
    const PlayoutFrame* head = track.get_queue().get_head();
    const bool is_usable = head != nullptr && head->capture_time < window_end && track.get_queue().is_decodable(*head);
    slots.push_back({.track = &track, .frame = is_usable ? head : nullptr});
  }
  return slots;
}

// The camera is to blame only for an offset that asymmetric paths cannot explain.
RefusalReason diagnose_sync_failure(const Slot& slot, const Slot& anchor) {
  const bool do_intervals_overlap =
      slot.get_earliest_time() <= anchor.get_latest_time() && anchor.get_earliest_time() <= slot.get_latest_time();
  return do_intervals_overlap ? RefusalReason::kUnreachable : RefusalReason::kUnsynchronized;
}

RefusalReason find_refusal_reason(const Slot& slot, const Slot& anchor, TimePoint now, Completion completion) {
  if (slot.frame != nullptr) return diagnose_sync_failure(slot, anchor);
  const RefusalReason reason = slot.track->diagnose_absence(now);
  return reason == RefusalReason::kNone && completion == Completion::kRequired ? RefusalReason::kUnreachable : reason;
}

// The number of leading slots that the instant covers: up to the last frame that no missing stream holds back, or all
// of them if the instant is to be complete.
size_t count_covered_slots(std::span<const Slot> slots, const Slot& anchor, TimePoint now, Completion completion) {
  size_t covered_count = 0;
  bool can_complete = completion != Completion::kOptional;
  for (size_t index = 0; index < slots.size(); ++index) {
    const Slot& slot = slots[index];
    if (slot.fits_window(anchor)) {
      covered_count = index + 1;
    } else if (!slot.track->is_refused() &&
               find_refusal_reason(slot, anchor, now, completion) == RefusalReason::kNone) {
      if (!slot.track->can_be_absent(now)) return covered_count;
      can_complete = false;
    }
  }
  return can_complete ? slots.size() : covered_count;
}

InstantPlan build_plan(std::span<const Slot> slots, const Slot& anchor, TimePoint now, Completion completion) {
  InstantPlan plan{.is_complete = true};
  const size_t covered_count = count_covered_slots(slots, anchor, now, completion);
  for (size_t index = 0; index < slots.size(); ++index) {
    const Slot& slot = slots[index];
    StreamTrack& track = *slot.track;
    if (index < covered_count && slot.fits_window(anchor)) {
      plan.delivered.push_back(&track);
      plan.weight += track.get_weight();
      if (!track.is_granted()) plan.status_changes.push_back({.track = &track});
      continue;
    }
    if (slot.frame != nullptr && !slot.fits_window(anchor)) {
      plan.unsynchronized.push_back({.track = &track, .reason = diagnose_sync_failure(slot, anchor)});
    }
    if (track.is_refused()) continue;
    const RefusalReason reason = find_refusal_reason(slot, anchor, now, completion);
    const bool prefers_refusal = completion != Completion::kOptional && reason != RefusalReason::kNone;
    if (index < covered_count && (prefers_refusal || !track.can_be_absent(now))) {
      plan.status_changes.push_back({.track = &track, .reason = reason});
      continue;
    }
    if (index < covered_count) plan.absent.push_back(&track);
    plan.is_complete = false;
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
  constexpr double kWeightTolerance = 1e-9;
  if (std::abs(plan.weight - best.weight) > kWeightTolerance) return plan.weight > best.weight;
  return plan.view_id > best.view_id ? plan.is_complete : plan.delivered.size() > best.delivered.size();
}

InstantPlan find_best_plan(const PlanRequest& request, Completion max_completion, const ViewHistory& views,
                           TrackMap& tracks) {
  InstantPlan best;
  for (const View& view : views.get_views()) {
    if (view.id > views.get_acknowledged_id()) break;
    const Completion completion = view.id >= request.min_complete_view_id ? max_completion : Completion::kOptional;
    const std::vector<Slot> slots = collect_slots(view, request.window_end, tracks);
    std::vector<Slot> anchors;
    std::ranges::copy_if(slots, std::back_inserter(anchors), [](const Slot& slot) { return slot.frame != nullptr; });
    std::ranges::stable_sort(anchors, {}, &Slot::get_earliest_time);
    for (const Slot& anchor : anchors) {
      InstantPlan plan = build_plan(slots, anchor, request.now, completion);
      plan.view_id = view.id;
      const bool does_every_frame_fit = plan.unsynchronized.empty();
      if (is_better_plan(plan, best, request)) best = std::move(plan);
      if (does_every_frame_fit) break;
    }
  }
  return best;
}

}  // namespace

InstantPlan plan_instant(const PlanRequest& request, const ViewHistory& views, TrackMap& tracks) {
  InstantPlan plan = find_best_plan(request, std::min(request.completion, Completion::kPreferred), views, tracks);
  if (meets_request(plan, request)) return plan;
  return find_best_plan(request, Completion::kRequired, views, tracks);
}

}  // namespace viewcast

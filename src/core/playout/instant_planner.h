// Chooses what to deliver from the frames of one tick. It changes nothing.
//
// A plan is one acknowledged view and one set of frames that fits the sync window despite clock errors. It follows the
// view's ranking downward. A missing stream is passed if it stands refused, or can be refused for a true reason; any
// other missing stream ends the instant. The plan with the most weight in the *latest* view wins, so during a view
// change the previous view competes with the prefix of the new one.
//
// A plan delivers the frames of one timeline. A stream of another timeline is passed if the application holds it, and
// is refused with the transient cause `frame_missing` if its frame is queued. Otherwise it is missing like any other.
#pragma once

#include "core/playout/synchronizer.h"

namespace viewcast {

// How hard to try for a complete instant: one that holds every stream not refused.
enum class Completion : uint8_t {
  kOptional,   // Refuse only the streams that would hold back a lower rank.
  kPreferred,  // Also refuse every other missing stream that has a true reason.
  kRequired,   // If that completes no view, refuse the remaining streams as unreachable.
};

struct PlanRequest {
  TimePoint now;
  TimelineId timeline_id = SiteId::kNone;
  Tick tick;
  Completion completion = Completion::kOptional;
  uint64_t min_complete_view_id = 0;  // `completion` applies from this view on.
};

struct StatusChange {
  PlayoutStream* stream = nullptr;
  Refusal status;
};

struct InstantPlan {
  uint64_t view_id = 0;
  Tick tick;
  std::vector<PlayoutStream*> delivered;     // In rank order. Empty if nothing can be delivered.
  std::vector<PlayoutStream*> blocked;       // A short pause before their key frame would have let these enter.
  Duration blocked_clock_error{};            // The largest between one of them and the top rank.
  std::vector<StatusChange> unsynchronized;  // These have a frame outside the sync window.
  std::vector<StatusChange> status_changes;  // To be reported before the instant.
  TimePoint held_capture_time = kNever;      // The earliest capture of the other timelines' held frames.
  double weight = 0;
  bool is_held_back = false;  // Nothing is delivered, although a frame could be after a higher rank has joined.
  bool is_complete = false;
};

// `streams` has an entry for every stream of every view.
InstantPlan plan_instant(const PlanRequest& request, const DeliveryGate& gate, const Synchronizer& synchronizer,
                         PlayoutStreamMap& streams);

}  // namespace viewcast

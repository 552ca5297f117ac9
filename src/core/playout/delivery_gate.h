// The viewer's only exit. Every event that the application gets is made here, from the gate's own record of what the
// application has seen: views, statuses, and the last frame and capture interval of each stream.
//
// The rest of playout proposes statuses and instants. The gate passes the part of an instant that keeps the promises,
// and refuses a view or stream itself when its time is up. A wrong proposal therefore costs quality, and no promise.
//
// With SyncScope::kIndependent an instant holds the frames of one site. The application then *holds* the frames of each
// other site's last instant until their successors are overdue, and promises 2 and 3 count those streams as present.
#pragma once

#include <map>

#include "core/playout/playout_settings.h"
#include "core/playout/promise_limits.h"
#include "core/playout/view_history.h"

namespace viewcast {

// The state of a stream outlives its last view by this time, so that a stream that returns keeps its measurements.
inline constexpr Duration kStreamRetentionTime = 10s;

// What the application has seen of one stream.
struct DeliveryRecord {
  struct Frame {
    uint64_t epoch = 0;
    uint64_t sequence = 0;
    size_t layer_count = 0;
    CaptureTiming timing;
  };

  std::optional<Refusal> status;
  TimePoint status_time = kDistantPast;
  std::optional<Frame> last_frame;
  TimePoint delivery_time = kDistantPast;
  // Since when the stream has been in the latest view, and neither delivered nor exempt from the timeout.
  TimePoint wait_start_time = kDistantPast;

  [[nodiscard]] Refusal get_refusal() const { return status.value_or(Refusal{}); }
  [[nodiscard]] bool is_granted() const { return status && status->reason == RefusalReason::kNone; }
  [[nodiscard]] bool is_refused() const { return status && !is_granted(); }
  // Whether the stream is refused, and its next frame is not expected.
  [[nodiscard]] bool is_interrupted() const { return is_refused() && !is_transient_cause(get_refusal().detail.cause); }
  // `frame_missing` describes single instants, so it does not suspend the 1 s of promise 2.
  [[nodiscard]] bool is_exempt_from_timeout() const {
    return is_refused() && get_refusal().detail.cause != RefusalCause::kFrameMissing;
  }
};

class DeliveryGate {
 public:
  explicit DeliveryGate(const PlayoutSettings& settings) : settings_(settings) {}

  // No instant holds a frame that may have been captured before `now`.
  void start_playout(TimePoint now) {
    start_time_ = now;
    last_instants_.clear();
  }
  // `ranking` holds distinct streams.
  void add_view(TimePoint now, std::vector<StreamId> ranking);
  void acknowledge_view(uint64_t view_id) { views_.acknowledge_view(view_id); }

  // The caller hands each returned event to the application at `now`.
  std::optional<ViewerEvent> take_view_event() { return views_.take_event(); }
  ViewerEvent report_status(TimePoint now, StreamId stream, const Refusal& status);
  ViewerEvent refuse_latest_view(const Refusal& refusal) {
    return views_.refuse_view(views_.get_latest_view().id, refusal);
  }
  // Returns the instant of those `frames` that may be delivered, each cut to its decodable layers; nothing if none may.
  std::optional<ViewerEvent> admit_instant(TimePoint now, uint64_t view_id, std::vector<PlayoutFrame> frames);
  // Refuses a view that is unanswered, or a stream that is neither delivered nor refused, once its timeout has passed.
  std::optional<ViewerEvent> poll_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] TimePoint get_stream_timeout(StreamId stream) const;

  // With these, playout proposes only what the gate passes.
  [[nodiscard]] const PlayoutSettings& get_settings() const { return settings_; }
  [[nodiscard]] const ViewHistory& get_views() const { return views_; }
  [[nodiscard]] const DeliveryRecord& get_record(StreamId stream) const;
  // Whether `frame` is certain to be later than its stream's last frame, and than the earliest capture of its
  // timeline's last instant.
  [[nodiscard]] bool is_in_capture_order(const PlayoutFrame& frame) const;
  // Whether the application holds `stream` at `time`, beside an instant of the timeline timeline_id.
  [[nodiscard]] bool is_held(TimePoint time, StreamId stream, TimelineId timeline_id) const;

 private:
  // Promise 1. Removes the layers that cannot be decoded, and returns whether the rest may be delivered.
  [[nodiscard]] bool admit_frame(TimePoint now, PlayoutFrame& frame) const;
  // Promises 1 and 4. The result is in the order of `ranking`.
  [[nodiscard]] std::vector<PlayoutFrame> select_frames(TimePoint now, std::span<const StreamId> ranking,
                                                        std::vector<PlayoutFrame> frames) const;
  // Promise 2. Removes the frames below the first stream that is neither present, held nor refused.
  void apply_rank_order(TimePoint now, std::span<const StreamId> ranking, std::vector<PlayoutFrame>& frames) const;
  void record_instant(TimePoint now, const View& view, std::span<const PlayoutFrame> frames);
  void expire_records(TimePoint now);
  [[nodiscard]] TimePoint get_view_timeout() const;

  const PlayoutSettings& settings_;
  ViewHistory views_;
  std::map<StreamId, DeliveryRecord> records_;
  TimePoint start_time_ = kDistantPast;
  std::vector<std::pair<StreamId, CaptureTiming>> last_instants_;  // The frames of each timeline's last instant.
};

}  // namespace viewcast

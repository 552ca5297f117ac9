// Turns frames into instants and statuses, which reach the application through the DeliveryGate (docs/playout.md).
//
// Nothing is decided ahead: each poll_event call takes the oldest tick from the Synchronizer, asks the ReleaseTimer
// whether it is due, and checks deadlines with the time of that call. The status changes that the tick's plan needs are
// returned first. This class connects the parts, and owns only the poll schedule and the time of the last recovery.
// Each Timeline has its own ticks.
#pragma once

#include <utility>

#include "core/playout/backlog_monitor.h"
#include "core/playout/instant_planner.h"
#include "core/playout/timeline.h"

namespace viewcast {

class Playout {
 public:
  // Past this, the streams that no view holds are forgotten.
  static constexpr size_t kMaxStreamCount = 1024;

  explicit Playout(const PlayoutOptions& options);
  Playout(const Playout&) = delete;
  Playout& operator=(const Playout&) = delete;

  // Drops the frames captured before `now`, queued or not. A previous process of the same viewer may have delivered
  // them, or the clock has stood still.
  void start_playout(TimePoint now);
  // Those of the space.
  void set_timing(Duration deadline, Duration period, SyncScope sync_scope = SyncScope::kSpace);
  // Replaces kSchedulingMargin in kViewTimeout.
  void set_view_margin(Duration margin) {
    const Duration timeout = kViewTimeout + kSchedulingMargin - margin;
    is_poll_time_stale_ |= std::exchange(settings_.view_timeout, timeout) != timeout;
  }
  // `ranking` holds distinct streams.
  void add_view(TimePoint now, std::vector<StreamId> ranking);
  // One limit from 1 to kMaxLayerCount for each stream of the latest view.
  void set_layer_limits(TimePoint now, std::span<const uint8_t> layer_limits);
  // For a live stream. The gateway sends no further layer of one that is leaving the view, so its limit cannot rise.
  void lower_layer_limit(TimePoint now, StreamId stream, uint8_t layer_limit);
  void request_keyframe(TrackId track);
  void acknowledge_view(uint64_t view_id);
  // No gateway has renewed the previous status for previous_age.
  void set_gateway_status(TimePoint now, const StreamStatus& status, Duration previous_age = {});
  void record_frame_start(const FrameInfo& info);
  // One layer of a frame. The clock errors in `info` must be valid, and `owner` keeps content.payload valid.
  void receive_frame(TimePoint now, const FrameInfo& info, const EnvelopedPayload& content,
                     std::shared_ptr<const void> owner, const GatewayReferences& references);
  void count_malformed_frame() { statistics_.count_drop(FrameDropCause::kMalformed); }
  // Frees the frames that an application that does not poll has missed.
  void drop_expired_frames(TimePoint now);

  std::optional<ViewerEvent> poll_event(TimePoint now);
  // Later than `now` after a poll_event call that returned nothing.
  TimePoint get_next_poll_time(TimePoint now);

  [[nodiscard]] std::vector<StreamStatus> list_unsynchronized_streams() const;
  // Those, and the streams that are refused for a slow camera or a clock error, of which the gateway may not know.
  [[nodiscard]] std::vector<StreamStatus> list_reported_refusals() const;
  double take_quality(TimePoint now, TimePoint start_time);
  [[nodiscard]] std::vector<KeyframeRequest> list_keyframe_requests(TimePoint now) const;
  // When that list next grows without any input.
  [[nodiscard]] TimePoint get_next_request_time(TimePoint now) const;
  [[nodiscard]] const ViewHistory& get_views() const { return gate_.get_views(); }
  [[nodiscard]] const PlayoutSettings& get_settings() const { return settings_; }
  // The streams of every view from the one in effect to the latest.
  [[nodiscard]] std::vector<StreamId> list_live_streams() const;
  [[nodiscard]] const PlayoutStatistics& get_statistics() const { return statistics_; }

 private:
  [[nodiscard]] PlanRequest make_plan_request(TimePoint now, const Timeline& timeline, const Tick& tick) const;
  [[nodiscard]] bool can_answer_view(TimePoint now, const Timeline& timeline, const InstantPlan& plan) const;
  // Returns whether it has dropped a frame, which invalidates `plan`.
  bool drop_withheld_frames(const Timeline& timeline, const InstantPlan& plan);
  // Whether an overloaded application would process `plan` while the key frame that a higher rank awaits is queued.
  [[nodiscard]] bool delays_higher_rank(TimePoint now, const Timeline& timeline, const InstantPlan& plan) const;
  // Removes the lowest ranks from `plan` if the application would otherwise let a higher rank's chain expire.
  void shed_lower_ranks(TimePoint now, InstantPlan& plan);
  std::optional<InstantPlan> plan_due_tick(TimePoint now, Timeline& timeline);
  std::optional<InstantPlan> plan_next_instant(TimePoint now);
  std::optional<ViewerEvent> poll_tick(TimePoint now);
  std::optional<ViewerEvent> deliver_instant(TimePoint now, InstantPlan plan);
  // Removes the streams that the gate withholds from `plan`.
  std::optional<ViewerEvent> propose_instant(TimePoint now, InstantPlan& plan);
  void record_instant(TimePoint now, Timeline& timeline, const InstantPlan& plan, std::span<const PlayoutFrame> frames);
  // Drops the frames of the ticks before `end`, and any that arrive later. Without a cause, each gets its own.
  void skip_ticks(Timeline& timeline, TimePoint end, std::optional<FrameDropCause> cause = std::nullopt);
  void drop_expired_ticks(TimePoint now, Timeline& timeline);
  void drop_frames_before(PlayoutStream& stream, TimePoint end, std::optional<FrameDropCause> cause = std::nullopt);

  std::optional<ViewerEvent> poll_refusal(TimePoint now);
  // That of the latest view's top stream, if that view is unanswered and all its streams stand refused.
  [[nodiscard]] Refusal get_whole_view_refusal() const;
  [[nodiscard]] TimePoint compute_next_poll_time(TimePoint now) const;
  // Creates the timeline if it does not exist.
  Timeline& get_timeline(StreamId stream);
  void update_live_streams(TimePoint now);
  void update_tick_period();
  void update_exclusions(TimePoint now);

  PlayoutSettings settings_;
  DeliveryGate gate_{settings_};
  const ViewHistory& views_ = gate_.get_views();
  PlayoutStreamMap streams_;
  std::vector<PlayoutStream*> live_streams_;
  WakeupEstimator wakeup_{settings_.options.min_wakeup_margin};
  std::map<TimelineId, Timeline> timelines_;  // Every stream of streams_ is in one of them.
  std::vector<Timeline*> ranked_timelines_;   // The same, by their highest ranks in the latest view.
  BacklogMonitor backlog_monitor_;
  TimePoint start_time_ = kDistantPast;
  TimePoint instant_time_ = kDistantPast;  // Of any timeline.
  PlayoutStatistics statistics_;

  // The plan whose status changes are being reported. Planning again after each could undo the one before. Any change
  // to the views, the queues or the timing discards it.
  std::optional<InstantPlan> pending_plan_;
  // A crash up to this time has been followed by a complete instant.
  TimePoint recovered_time_ = kDistantPast;

  bool is_poll_time_stale_ = true;
  TimePoint next_poll_time_ = kNever;
  bool is_draining_ = false;  // The last poll returned an event, so the next one is not a wake-up.
};

}  // namespace viewcast

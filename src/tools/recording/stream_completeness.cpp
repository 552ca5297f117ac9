#include "tools/recording/stream_completeness.h"

#include <algorithm>
#include <ranges>

namespace viewcast::recording {
namespace {

// A first frame that is merely slow can be reported as a path failure for up to a deadline.
constexpr Duration kMaxJoinOutage = 500ms;
// Exceeds the longest frame period of a space.
constexpr Duration kMaxCameraSilence = 12s;

// The frames that the publisher sent between two of one epoch.
uint64_t count_missing_frames(const FrameEnvelope& previous, const FrameEnvelope& next) {
  const uint64_t expected_sequence = previous.sequence + (next.follows_skipped_frame ? 2 : 1);
  return next.sequence - std::min(next.sequence, expected_sequence);
}

}  // namespace

void StreamCompleteness::set_required_streams(TimePoint now, std::span<const StreamId> streams) {
  for (const StreamId id : streams) {
    reports_.try_emplace(id, "frame", start_time_);
    intervals_.try_emplace(id, Interval{.start_time = now}).first->second.end_time = kNever;
  }
  std::erase_if(intervals_, [&](const auto& entry) {
    // A new site is ranked by its configured dancers until the live ones arrive, and may then leave the view.
    const auto& [id, interval] = entry;
    return interval.end_time == kNever && !interval.envelope && now - interval.start_time <= kJoinTimeout &&
           !streams.empty() && std::ranges::count(streams, id.site, &StreamId::site) == 0;
  });
  for (auto& [id, interval] : intervals_) {
    if (std::ranges::count(streams, id) == 0) interval.end_time = std::min(interval.end_time, now);
  }
}

void StreamCompleteness::record_late_camera(StreamId stream, TimePoint layout_entry_time,
                                            std::optional<TimePoint> removal_time) {
  const TimePoint start_time = removal_time.value_or(start_time_);
  if (layout_entry_time - start_time <= get_join_timeout()) return;
  reports_.at(stream).add_gap({.kind = GapKind::kUnverified,
                               .start_time = start_time,
                               .end_time = layout_entry_time,
                               .cause = "the layout lacked the camera"});
}

void StreamCompleteness::record_refusal(TimePoint now, StreamId id, const StreamRefusal& refusal) {
  Interval& interval = intervals_.at(id);
  if (now <= interval.end_time) {
    const Duration duration = now - interval.report_time;
    if (refusal.cause == RefusalCause::kOffAir) {
      interval.off_air_duration += duration;
    } else if (refusal.cause == RefusalCause::kSiteDown || refusal.cause == RefusalCause::kNoFrames) {
      interval.outage_duration += duration;
    } else if (!refusal.text.empty()) {
      interval.refused_duration += duration;
    }
  }
  interval.report_time = now;
  if (refusal.text.empty()) return;
  interval.cause = refusal.text;
  interval.refusal_time = now;
}

void StreamCompleteness::add_unverified_gap(StreamId id, TimePoint end_time, std::string_view default_cause) {
  const Interval& interval = intervals_.at(id);
  // An off-air refusal only postpones the join. After a frame, it excludes no loss: public frames may have been lost
  // just before it, and it outlasts an `air on` of an unreachable site.
  const bool is_withheld = !interval.envelope && interval.off_air_duration > 0us &&
                           end_time - interval.capture_time <= interval.off_air_duration + get_join_timeout();
  reports_.at(id).add_gap({.kind = is_withheld ? GapKind::kWithheld : GapKind::kUnverified,
                           .start_time = interval.capture_time,
                           .end_time = end_time,
                           .cause = interval.cause.empty() ? std::string(default_cause) : interval.cause});
}

bool StreamCompleteness::is_join_late(const Interval& interval, const Capture& capture) const {
  const Duration delay = capture.capture_time - interval.start_time;
  if (delay > get_join_timeout()) return true;
  if (delay <= kMaxJoinOutage + tick_period_) return false;
  // A camera that has only just started was offline, and has lost nothing by that.
  const bool is_new_epoch =
      tick_period_ > 0us && capture.envelope.sequence <= static_cast<uint64_t>(kMaxJoinOutage / tick_period_) + 1;
  return interval.outage_duration > kMaxJoinOutage || (interval.refused_duration > kMaxJoinOutage && !is_new_epoch);
}

void StreamCompleteness::add_preceding_gaps(const Capture& capture) {
  const Interval& interval = intervals_.at(capture.stream);
  // The gateway's cache may supply frames from before the interval, and need not have those that follow them.
  if (!interval.envelope || interval.capture_time < interval.start_time) {
    const bool is_consecutive = interval.envelope && interval.envelope->epoch == capture.envelope.epoch &&
                                count_missing_frames(*interval.envelope, capture.envelope) == 0;
    if (!is_consecutive && is_join_late(interval, capture))
      add_unverified_gap(capture.stream, capture.capture_time, "no key frame arrived");
    return;
  }
  if (interval.envelope->epoch != capture.envelope.epoch)
    return add_unverified_gap(capture.stream, capture.capture_time, "the camera restarted");
  const uint64_t missing_count = count_missing_frames(*interval.envelope, capture.envelope);
  // A recorder within the site is sent the private frames too.
  const uint32_t private_count = capture.envelope.private_frame_count - interval.envelope->private_frame_count;
  const uint64_t withheld_count =
      interval.off_air_duration > 0us ? std::min<uint64_t>(missing_count, private_count) : 0;
  // The order of the two kinds within the gap is unknown. Losses usually follow, while the stream is joined again.
  uint64_t sequence = interval.envelope->sequence + 1;
  for (const auto& [kind, count] :
       {std::pair(GapKind::kWithheld, withheld_count), std::pair(GapKind::kLost, missing_count - withheld_count)}) {
    if (count == 0) continue;
    reports_.at(capture.stream)
        .add_gap({kind, interval.capture_time, capture.capture_time, sequence, count, interval.cause});
    sequence += count;
  }
}

size_t StreamCompleteness::record_capture(const Capture& capture) {
  const auto entry = intervals_.find(capture.stream);
  if (entry == intervals_.end()) return 0;
  Interval& interval = entry->second;
  if (capture.capture_time > interval.end_time) {
    add_preceding_gaps(capture);
    intervals_.erase(entry);
    return 0;
  }
  size_t layer_count = capture.count_layers();
  if (interval.phase == Phase::kJoining) {
    // Each layer starts with a key frame.
    const bool is_consecutive = interval.envelope && capture.envelope.sequence == interval.envelope->sequence + 1;
    size_t& count = interval.decodable_layer_count;
    count = is_consecutive ? std::min(count, layer_count) : 0;
    while (count < layer_count && capture.layers.at(count).value().is_keyframe) ++count;
    layer_count = count;
  }
  if (layer_count == 0) return 0;
  add_preceding_gaps(capture);
  const bool is_complete = layer_count == capture.envelope.layer_count;
  if (!interval.envelope) interval.join_delay = interval.off_air_duration;
  if (capture.capture_time - interval.start_time >
      (is_complete ? Duration() : interval.join_delay + get_join_timeout()))
    interval.phase = Phase::kRecording;
  SourceReport& report = reports_.at(capture.stream);
  if (!is_complete && interval.phase == Phase::kRecording) {
    report.add_gap(
        {GapKind::kPartial, interval.capture_time, capture.capture_time, capture.envelope.sequence, 1, interval.cause});
  }
  report.add_item(capture.capture_time);
  interval.envelope = capture.envelope;
  interval.capture_time = capture.capture_time;
  // A capture waits in the queue, so a refusal that follows it is reported first.
  if (capture.capture_time > interval.refusal_time) {
    interval.cause.clear();
    interval.off_air_duration = {};
    interval.outage_duration = {};
    interval.refused_duration = {};
  }
  return layer_count;
}

std::vector<StreamId> StreamCompleteness::list_subscribed_streams() const {
  const auto streams = std::views::keys(intervals_);
  return {streams.begin(), streams.end()};
}

SourceAccount StreamCompleteness::make_account(TimePoint now, StreamId id, const std::string& name,
                                               Duration queue_delay) const {
  SourceAccount account = reports_.at(id).make_account(name);
  const auto entry = intervals_.find(id);
  if (entry == intervals_.end()) return account;
  const Interval& interval = entry->second;
  account.is_joining = interval.phase == Phase::kJoining && now - interval.start_time < get_join_timeout();
  account.is_silent =
      now - interval.capture_time >= queue_delay + (interval.envelope ? kMaxCameraSilence : get_join_timeout());
  return account;
}

void StreamCompleteness::append_verdict(TimePoint stop_time, const Tolerances& tolerances,
                                        const std::function<std::string(StreamId)>& get_name, Verdict& verdict) {
  for (const auto& [id, interval] : intervals_) add_unverified_gap(id, stop_time, "no later frame arrived");
  intervals_.clear();
  for (auto& [id, report] : reports_) {
    // The whole take may lie within a stream's time to join.
    if (report.is_empty() && stop_time - start_time_ <= get_join_timeout()) {
      report.add_gap({.kind = GapKind::kUnverified,
                      .start_time = start_time_,
                      .end_time = stop_time,
                      .cause = "the stream was still joining"});
    }
    report.append_verdict(get_name(id), stop_time, tolerances, verdict);
  }
}

}  // namespace viewcast::recording

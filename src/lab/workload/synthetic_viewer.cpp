#include "lab/workload/synthetic_viewer.h"

#include <algorithm>
#include <numbers>
#include <span>
#include <utility>

#include "lab/scenario/geometry.h"
#include "lab/workload/check_result.h"
#include "lab/workload/payload.h"

namespace viewcast::workload {
namespace {

constexpr Duration kNeverDue = kNever.time_since_epoch();

Duration get_pose_time(int64_t pose_index) {
  return Duration{((pose_index * 1'000'000) + scenario::kPoseRateHz - 1) / scenario::kPoseRateHz};
}

uint64_t compute_payload_digest(const auto& layer) {
  return compute_digest({static_cast<const uint8_t*>(layer.payload), layer.payload_size});
}

history::Instant describe_instant(uint64_t view_id, const viewcast_event& event) {
  history::Instant instant{.view_id = view_id, .timing = {event.is_deadline_verified, event.is_window_verified}};
  if (event.worst_case_spread_us > 0) instant.timing.max_spread = Duration(event.worst_case_spread_us);
  instant.frames.reserve(event.frame_count);
  for (const viewcast_frame& frame : std::span(event.frames, event.frame_count)) {
    instant.frames.push_back({frame.stream, compute_payload_digest(frame)});
    for (const viewcast_layer& layer : std::span(frame.upper_layers, frame.upper_layer_count)) {
      instant.frames.back().upper_digests.push_back(compute_payload_digest(layer));
    }
  }
  return instant;
}

history::StreamStatus describe_status(const viewcast_event& event) {
  history::StreamStatus status{event.stream, event.is_granted};
  if (event.is_granted) return status;
  status.reason = viewcast_get_reason_name(event.reason);
  if (const viewcast_refusal_detail* detail = event.detail) {
    status.detail = {viewcast_get_cause_name(detail->cause), detail->site, detail->peer_site,
                     Duration(detail->delay_us), static_cast<int>(detail->loss_percent)};
  }
  return status;
}

history::ViewerEvent describe_event(Duration time, uint64_t view_id, const viewcast_event& event) {
  switch (event.type) {
    case VIEWCAST_EVENT_VIEW_SENT:
      return {time, history::ViewSent{view_id, {event.ranking, event.ranking + event.ranking_length}}};
    case VIEWCAST_EVENT_VIEW_ACKED:
      return {time, history::ViewAcked{view_id}};
    case VIEWCAST_EVENT_VIEW_REFUSED:
      return {time, history::ViewRefused{view_id, viewcast_get_reason_name(event.reason)}};
    case VIEWCAST_EVENT_STREAM_STATUS:
      return {time, describe_status(event)};
    case VIEWCAST_EVENT_INSTANT:
      break;
  }
  return {time, describe_instant(view_id, event)};
}

}  // namespace

SyntheticViewer::SyntheticViewer(const scenario::Scenario& scenario, size_t viewer_index, viewcast_viewer* viewer,
                                 WorkloadHost host)
    : settings_(scenario.viewers[viewer_index]),
      viewer_(viewer),
      host_(std::move(host)),
      view_id_offset_(std::max<int64_t>(0, host_.get_true_time().count())) {
  for (const scenario::Event& event : scenario.events) {
    const auto* fault = std::get_if<scenario::ViewerFault>(&event.action);
    if (fault == nullptr || fault->viewer_index != viewer_index || fault->signal) continue;
    pauses_.push_back(
        {from_seconds(event.time_s), event.duration_s ? from_seconds(event.time_s + *event.duration_s) : kNeverDue});
  }
}

// Of the entries that are due, only the last is sent: the others fell into a pause.
Duration SyntheticViewer::send_ranking(Duration now) {
  const auto get_entry_time = [this](size_t index) {
    return index < settings_.rankings.size() ? from_seconds(settings_.rankings[index].time_s) : kNeverDue;
  };
  const size_t first_due_index = next_ranking_index_;
  while (get_entry_time(next_ranking_index_) <= now) ++next_ranking_index_;
  if (next_ranking_index_ > first_due_index) {
    std::vector<const char*> streams;
    const scenario::RankingEntry& entry = settings_.rankings[next_ranking_index_ - 1];
    for (const std::string& stream : entry.streams) {
      streams.push_back(stream.c_str());
      const int limit = entry.layer_limits.contains(stream) ? entry.layer_limits.at(stream) : 0;
      if (std::exchange(layer_limits_[stream], limit) != limit)
        check_result(viewcast_viewer_set_layer_limit(viewer_, stream.c_str(), limit));
    }
    send_time_ = host_.get_true_time();
    check_result(viewcast_viewer_set_ranking(viewer_, streams.data(), streams.size()));
  }
  return get_entry_time(next_ranking_index_);
}

Duration SyntheticViewer::send_pose(Duration now) {
  if (now < get_pose_time(next_pose_index_)) return get_pose_time(next_pose_index_);
  const int64_t pose_index = now.count() * scenario::kPoseRateHz / 1'000'000;
  const scenario::KeyPose pose =
      scenario::interpolate_pose(settings_.poses, static_cast<double>(pose_index) / scenario::kPoseRateHz);
  viewcast_viewpoint viewpoint{.fov_radians = static_cast<float>(settings_.fov_deg * std::numbers::pi / 180),
                               .max_stream_count = static_cast<size_t>(settings_.max_streams)};
  std::ranges::copy(compute_orientation(pose.position, pose.look_at), std::begin(viewpoint.pose.orientation));
  std::ranges::copy(to_floats(pose.position), std::begin(viewpoint.pose.position));
  send_time_ = host_.get_true_time();
  check_result(viewcast_viewer_set_pose(viewer_, &viewpoint));
  next_pose_index_ = pose_index + 1;
  return get_pose_time(next_pose_index_);
}

void SyntheticViewer::record_event(history::ViewerEvent event) {
  // An event that was queued just before a request is polled after it, and times in a history never decrease.
  last_record_time_ = event.time = std::max(event.time, last_record_time_);
  host_.record_event(std::move(event));
}

void SyntheticViewer::record_stall(Duration duration) {
  record_event({host_.get_true_time(), history::Stall{duration}});
}

void SyntheticViewer::poll_events() {
  while (true) {
    viewcast_event event{};
    const Duration poll_time = host_.get_true_time();
    if (check_result(viewcast_viewer_poll(viewer_, &event)) == VIEWCAST_NO_EVENT) break;
    const Duration time = event.type == VIEWCAST_EVENT_VIEW_SENT ? send_time_.value_or(poll_time) : poll_time;
    record_event(describe_event(time, view_id_offset_ + event.view_id, event));
  }
  send_time_.reset();
}

Duration SyntheticViewer::advance() {
  const Duration now = host_.get_true_time();
  std::erase_if(pauses_, [now](const Pause& pause) { return pause.end_time <= now; });
  is_paused_ = !pauses_.empty() && pauses_.front().start_time <= now;
  if (is_paused_) return pauses_.front().end_time;
  poll_events();
  const Duration next_send_time = settings_.poses.empty() ? send_ranking(now) : send_pose(now);
  if (send_time_) poll_events();
  return next_send_time;
}

}  // namespace viewcast::workload

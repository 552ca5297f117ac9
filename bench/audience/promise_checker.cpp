#include "promise_checker.h"

#include "frame_pattern.h"

namespace viewcast {
namespace {

constexpr Duration kMaxCaptureSpread = 33ms;
constexpr Duration kMaxViewChangeTime = 500ms;
constexpr Duration kMaxSilenceTime = 1s;

}  // namespace

StreamId make_stream_id(uint16_t studio_index, uint16_t camera_index) {
  return {make_site_id("studio" + std::to_string(studio_index)), camera_index};
}

void PromiseChecker::check_event(TimePoint now, const ViewerEvent& event) {
  const bool is_newest_view = !rankings_.empty() && event.view_id == rankings_.rbegin()->first;
  switch (event.type) {
    case ViewerEvent::Type::kViewSent:
      for (const StreamId stream : event.ranking) {
        if (rankings_.empty() || std::ranges::count(rankings_.rbegin()->second, stream) == 0)
          streams_[stream].answer_time = now;
      }
      rankings_[event.view_id] = event.ranking;
      unanswered_view_time_ = now;
      break;
    case ViewerEvent::Type::kViewAcked:
      break;
    case ViewerEvent::Type::kViewRefused:
      ++record_.counts[std::string("view_refused:") + get_reason_name(event.reason)];
      if (is_newest_view) unanswered_view_time_.reset();
      break;
    case ViewerEvent::Type::kStreamStatus: {
      StreamRecord& stream = streams_[event.stream];
      if (std::exchange(stream.is_refused, event.reason != RefusalReason::kNone)) stream.answer_time = now;
      if (stream.is_refused) ++record_.counts[std::string("stream_refused:") + get_cause_name(event.detail.cause)];
      break;
    }
    case ViewerEvent::Type::kInstant:
      if (is_newest_view && !event.frames.empty()) unanswered_view_time_.reset();
      check_instant(now, event);
  }
}

void PromiseChecker::check_timeouts(TimePoint now) {
  if (unanswered_view_time_ && now > *unanswered_view_time_ + kMaxViewChangeTime) {
    ++record_.violations["view_change"];
    unanswered_view_time_.reset();
  }
  if (rankings_.empty()) return;
  for (const StreamId id : rankings_.rbegin()->second) {
    StreamRecord& stream = streams_[id];
    if (stream.is_refused || now <= stream.answer_time + kMaxSilenceTime) continue;
    ++record_.violations["silent_stream"];
    stream.answer_time = now;
  }
}

void PromiseChecker::check_instant(TimePoint now, const ViewerEvent& event) {
  check_rank_order(event);
  TimePoint earliest_time = kNever;
  TimePoint latest_time = kDistantPast;
  for (const PlayoutFrame& frame : event.frames) {
    const std::optional<TimePoint> capture_time = check_frame(now, frame);
    if (!capture_time) {
      ++record_.violations["integrity"];
      continue;
    }
    earliest_time = std::min(earliest_time, *capture_time);
    latest_time = std::max(latest_time, *capture_time);
  }
  if (earliest_time > latest_time) return;
  if (std::exchange(instant_capture_time_, earliest_time) >= earliest_time) ++record_.violations["instant_order"];
  if (now - earliest_time > plan_.deadline) ++record_.violations["deadline"];
  if (latest_time - earliest_time > kMaxCaptureSpread) ++record_.violations["window"];
  if (earliest_time >= plan_.window_start_time && earliest_time < plan_.window_end_time)
    record_.latency.add_sample(now - earliest_time);
}

void PromiseChecker::check_rank_order(const ViewerEvent& event) {
  const auto view = rankings_.find(event.view_id);
  if (view == rankings_.end()) {
    ++record_.violations["unknown_view"];
    return;
  }
  auto frame = event.frames.begin();
  for (auto stream = view->second.begin(); stream != view->second.end() && frame != event.frames.end(); ++stream) {
    const bool is_delivered = frame->stream == *stream;
    if (is_delivered == streams_[*stream].is_refused)
      ++record_.violations[is_delivered ? "refused_delivery" : "untold_absence"];
    if (is_delivered) ++frame;
  }
  if (frame != event.frames.end()) ++record_.violations["rank_order"];
  rankings_.erase(rankings_.begin(), view);
}

std::optional<TimePoint> PromiseChecker::check_frame(TimePoint now, const PlayoutFrame& frame) {
  const std::optional<PayloadLabel> label = verify_payload(frame.payload);
  if (!label || label->layer_index != 0 || make_stream_id(label->studio_index, label->camera_index) != frame.stream)
    return std::nullopt;
  uint64_t size = label->size;
  for (uint8_t layer_index = 1; const FrameLayer& layer : frame.upper_layers) {
    const std::optional<PayloadLabel> upper = verify_payload(layer.payload);
    if (!upper || upper->layer_index != layer_index++ ||
        std::tie(upper->capture_time_us, upper->studio_index, upper->camera_index) !=
            std::tie(label->capture_time_us, label->studio_index, label->camera_index)) {
      return std::nullopt;
    }
    size += upper->size;
  }
  StreamRecord& stream = streams_[frame.stream];
  if (std::exchange(stream.capture_time_us, label->capture_time_us) >= label->capture_time_us)
    ++record_.violations["order"];
  stream.answer_time = now;
  const TimePoint capture_time((label->capture_time_us * 1us) - get_unix_time_offset());
  if (capture_time >= plan_.window_start_time && capture_time < plan_.window_end_time) {
    ++frame_count_;
    ++record_.frame_count;
    record_.latency_by_studio[label->studio_index].add_sample(now - capture_time);
    if (frame.get_layer_count() == frame.published_layer_count) ++record_.whole_frame_count;
    record_.payload_size += size;
  }
  return capture_time;
}

}  // namespace viewcast

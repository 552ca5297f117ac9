#include "core/playout/delivery_gate.h"

#include <algorithm>

namespace viewcast {
namespace {

bool is_captured_later(const CaptureTiming& frame, const CaptureTiming& previous_frame) {
  return frame.earliest_time > previous_frame.latest_time || measure_spread(previous_frame, frame).is_ascending();
}

ViewerEvent make_instant(uint64_t view_id, std::vector<PlayoutFrame> frames) {
  ViewerEvent event{
      .view_id = view_id, .frames = std::move(frames), .is_deadline_verified = true, .is_window_verified = true};
  for (size_t index = 0; index < event.frames.size(); ++index) {
    for (const PlayoutFrame& other : std::span(event.frames).first(index)) {
      const CaptureSpread spread = measure_spread(other.timing, event.frames[index].timing);
      event.worst_case_spread = std::max(event.worst_case_spread, spread.worst_case);
    }
  }
  return event;
}

}  // namespace

void DeliveryGate::add_view(TimePoint now, std::vector<StreamId> ranking) {
  for (const StreamId stream : ranking) {
    if (!contains_stream(views_.get_latest_view().ranking, stream)) records_[stream].wait_start_time = now;
  }
  views_.add_view(now, std::move(ranking));
  expire_records(now);
}

ViewerEvent DeliveryGate::report_status(TimePoint now, StreamId stream, const Refusal& status) {
  DeliveryRecord& record = records_[stream];
  if (record.is_exempt_from_timeout()) record.wait_start_time = now;
  record.status = status;
  record.status_time = now;
  return {.type = ViewerEvent::Type::kStreamStatus, .stream = stream, .reason = status.reason, .detail = status.detail};
}

std::optional<ViewerEvent> DeliveryGate::admit_instant(TimePoint now, uint64_t view_id,
                                                       std::vector<PlayoutFrame> frames) {
  const auto view = std::ranges::find(views_.get_views(), view_id, &View::id);
  if (view == views_.get_views().end() || view_id > views_.get_acknowledged_id() || views_.has_event())
    return std::nullopt;
  frames = select_frames(now, view->ranking, std::move(frames));
  apply_rank_order(now, view->ranking, frames);
  if (frames.empty()) return std::nullopt;
  record_instant(now, *view, frames);
  return make_instant(view_id, std::move(frames));
}

bool DeliveryGate::admit_frame(TimePoint now, PlayoutFrame& frame) const {
  const DeliveryRecord& record = get_record(frame.stream);
  if (!record.is_granted() || now > frame.get_expiry_time(settings_.deadline) || !is_in_capture_order(frame))
    return false;
  const auto& last = record.last_frame;
  const bool is_successor = last && frame.epoch == last->epoch && frame.sequence == last->sequence + 1;
  size_t layer_count = std::min(is_successor ? last->layer_count : 0, frame.get_layer_count());
  while (layer_count < frame.get_layer_count() && frame.is_layer_keyframe(layer_count)) ++layer_count;
  if (layer_count == 0) return false;
  frame.upper_layers.resize(layer_count - 1);
  return settings_.options.accepts_partial_frames || layer_count == frame.published_layer_count;
}

std::vector<PlayoutFrame> DeliveryGate::select_frames(TimePoint now, std::span<const StreamId> ranking,
                                                      std::vector<PlayoutFrame> frames) const {
  std::vector<PlayoutFrame> selected;
  for (const StreamId stream : ranking) {
    const auto frame = std::ranges::find(frames, stream, &PlayoutFrame::stream);
    const auto is_synchronized = [&](const PlayoutFrame& other) {
      return settings_.get_timeline_id(stream) == settings_.get_timeline_id(other.stream) &&
             measure_spread(frame->timing, other.timing).fits_window(settings_.get_window(stream, other.stream));
    };
    if (frame != frames.end() && admit_frame(now, *frame) && std::ranges::all_of(selected, is_synchronized)) {
      selected.push_back(std::move(*frame));
    }
  }
  return selected;
}

void DeliveryGate::apply_rank_order(TimePoint now, std::span<const StreamId> ranking,
                                    std::vector<PlayoutFrame>& frames) const {
  if (frames.empty()) return;
  const TimelineId timeline_id = settings_.get_timeline_id(frames.front().stream);
  size_t frame_count = 0;
  for (const StreamId stream : ranking) {
    if (is_held(now, stream, timeline_id)) continue;
    const DeliveryRecord& record = get_record(stream);
    if (frame_count < frames.size() && frames[frame_count].stream == stream) {
      ++frame_count;
    } else if (!record.is_refused()) {
      break;
    }
  }
  frames.resize(frame_count);
}

void DeliveryGate::record_instant(TimePoint now, const View& view, std::span<const PlayoutFrame> frames) {
  bool is_complete = true;
  auto frame = frames.begin();
  const TimelineId timeline_id = settings_.get_timeline_id(frame->stream);
  std::erase_if(last_instants_,
                [&](const auto& entry) { return settings_.get_timeline_id(entry.first) == timeline_id; });
  for (const StreamId stream : view.ranking) {
    DeliveryRecord& record = records_[stream];
    if (frame != frames.end() && frame->stream == stream) {
      record.last_frame = {frame->epoch, frame->sequence, frame->get_layer_count(), frame->timing};
      record.delivery_time = record.wait_start_time = now;
      last_instants_.emplace_back(stream, frame->timing);
      ++frame;
    } else if (!record.is_refused() && !is_held(now, stream, timeline_id)) {
      is_complete = false;
    }
  }
  views_.record_instant(view.id, is_complete);
  expire_records(now);
}

// A status ends when the view in effect and the latest view both omit its stream. The rest of a record is kept at least
// while a frame before its last one can meet the deadline.
void DeliveryGate::expire_records(TimePoint now) {
  for (auto entry = records_.begin(); entry != records_.end();) {
    auto& [stream, record] = *entry;
    const bool is_ranked = contains_stream(views_.get_latest_view().ranking, stream) ||
                           contains_stream(views_.get_effective_ranking(), stream);
    if (!is_ranked) record.status.reset();
    const bool is_obsolete =
        !is_ranked && now - record.delivery_time > std::max(kStreamRetentionTime, settings_.deadline);
    if (is_obsolete) std::erase_if(last_instants_, [&](const auto& frame) { return frame.first == entry->first; });
    entry = is_obsolete ? records_.erase(entry) : std::next(entry);
  }
}

std::optional<ViewerEvent> DeliveryGate::poll_timeout(TimePoint now) {
  if (now >= get_view_timeout()) {
    return views_.refuse_view(views_.find_unanswered_view()->view_id, {.reason = RefusalReason::kTimeout});
  }
  for (const StreamId stream : views_.get_latest_view().ranking) {
    if (now < get_stream_timeout(stream)) continue;
    const Duration duration = now - get_record(stream).wait_start_time;
    return report_status(now, stream,
                         {RefusalReason::kUnreachable,
                          RefusalDetail::make_no_frames(stream.site, settings_.options.local_site, duration)});
  }
  return std::nullopt;
}

TimePoint DeliveryGate::get_next_timeout() const {
  TimePoint time = get_view_timeout();
  for (const StreamId stream : views_.get_latest_view().ranking) time = std::min(time, get_stream_timeout(stream));
  return time;
}

TimePoint DeliveryGate::get_view_timeout() const {
  const ViewTimer* unanswered = views_.find_unanswered_view();
  return unanswered == nullptr ? kNever : unanswered->send_time + settings_.view_timeout;
}

TimePoint DeliveryGate::get_stream_timeout(StreamId stream) const {
  const DeliveryRecord& record = get_record(stream);
  if (record.is_exempt_from_timeout()) return kNever;
  return record.wait_start_time + settings_.extend_timeout(kStarvationTimeout, 0us);
}

const DeliveryRecord& DeliveryGate::get_record(StreamId stream) const {
  static constexpr DeliveryRecord kEmptyRecord;
  const auto entry = records_.find(stream);
  return entry == records_.end() ? kEmptyRecord : entry->second;
}

// A stream of the last instant is in order by its own last frame. Any other must be later by more than the clock
// errors, which at high frame rates means that a tick is skipped when a stream enters.
bool DeliveryGate::is_in_capture_order(const PlayoutFrame& frame) const {
  if (const auto& last = get_record(frame.stream).last_frame) {
    const bool is_later =
        frame.epoch == last->epoch ? frame.sequence > last->sequence : is_captured_later(frame.timing, last->timing);
    if (!is_later) return false;
  }
  bool has_last_instant = false;
  for (const auto& [stream, timing] : last_instants_) {
    if (settings_.get_timeline_id(stream) != settings_.get_timeline_id(frame.stream)) continue;
    if (stream == frame.stream || is_captured_later(frame.timing, timing)) return true;
    has_last_instant = true;
  }
  return !has_last_instant && frame.timing.earliest_time > start_time_;
}

bool DeliveryGate::is_held(TimePoint time, StreamId stream, TimelineId timeline_id) const {
  if (settings_.get_timeline_id(stream) == timeline_id) return false;
  const DeliveryRecord& record = get_record(stream);
  return record.is_granted() && time <= record.delivery_time + settings_.tick_period + kInterruptionTimeout &&
         std::ranges::any_of(last_instants_, [stream](const auto& entry) { return entry.first == stream; });
}

}  // namespace viewcast

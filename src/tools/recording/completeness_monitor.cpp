#include "tools/recording/completeness_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "tools/stream_io/view_log.h"

namespace viewcast::recording {
namespace {

// From a camera's entry into the layout to the ranking that results. The site's live dancers arrive after its layout.
constexpr Duration kMaxRankingDelay = 1s;

}  // namespace

void CompletenessMonitor::Stream::record_frame(TimePoint now, const viewcast_frame& frame) {
  const TimePoint capture_time{Duration(frame.capture_time_us)};
  if (frame_count++ > 0 && frame.sequence == last_sequence + 1) {
    ++interval_count;
    min_interval = std::min(min_interval, capture_time - last_capture_time);
  }
  last_sequence = frame.sequence;
  last_capture_time = capture_time;
  gaps.record_capture(now, capture_time);
  if (1 + frame.upper_layer_count < frame.published_layer_count) ++partial_frame_count;
}

void CompletenessMonitor::Stream::update_expectation(TimePoint now) {
  if (!is_omitted || has_substitute()) return;
  if (now <= provisional_end_time) gaps = earlier_gaps;
  gaps.end_interval(now);
}

void CompletenessMonitor::set_offline_streams(TimePoint now, std::span<const StreamId> offline_streams) {
  for (auto& [id, stream] : streams_) {
    stream.is_offline = std::ranges::count(offline_streams, id) > 0;
    if (stream.is_offline) stream.gaps.set_cause(viewcast_get_reason_name(VIEWCAST_REASON_OFFLINE));
    stream.update_expectation(now);
  }
}

void CompletenessMonitor::record_layout(TimePoint now, std::span<const viewcast_site_layout> layout) {
  std::set<StreamId> cameras;
  for (const viewcast_site_layout& site : layout) {
    const SiteId site_id = make_site_id(site.site_name);
    for (const viewcast_camera_layout& camera : std::span(site.cameras, site.camera_count))
      cameras.insert({.site = site_id, .camera_index = camera.camera_index});
  }
  for (const StreamId id : cameras) layout_absences_.try_emplace(id, LayoutAbsence{.start_time = start_time_});
  for (auto& [id, absence] : layout_absences_) {
    const bool was_absent = absence.end_time == kNever;
    if (was_absent && cameras.contains(id)) absence.end_time = now;
    if (!was_absent && !cameras.contains(id)) absence = {.start_time = now};
  }
}

void CompletenessMonitor::expect_stream(TimePoint now, StreamId id) {
  Stream& stream = streams_[id];
  if (stream.gaps.is_expected()) return;
  if (!has_camera(id) || now - layout_absences_.at(id).end_time > kMaxRankingDelay)
    return stream.gaps.start_interval(now);
  const LayoutAbsence& absence = layout_absences_.at(id);
  stream.provisional_end_time = absence.end_time + kMaxRankingDelay;
  stream.earlier_gaps = stream.gaps;
  stream.gaps.start_interval(absence.start_time);
}

bool CompletenessMonitor::has_camera(StreamId stream) const {
  const auto entry = layout_absences_.find(stream);
  return entry != layout_absences_.end() && entry->second.end_time != kNever;
}

void CompletenessMonitor::record_event(TimePoint now, const viewcast_event& event,
                                       std::span<const viewcast_site_layout> layout) {
  if (event.type == VIEWCAST_EVENT_VIEW_SENT) record_ranking(now, {event.ranking, event.ranking_length}, layout);
  if (event.type == VIEWCAST_EVENT_STREAM_STATUS && !event.is_granted && !is_between_captures(event))
    get_stream(event.stream).gaps.set_cause(format_refusal(event));
  for (const viewcast_frame& frame : std::span(event.frames, event.frame_count)) {
    ++frame_count_;
    get_stream(frame.stream).record_frame(now, frame);
  }
}

void CompletenessMonitor::record_ranking(TimePoint now, std::span<const char* const> ranking,
                                         std::span<const viewcast_site_layout> layout) {
  record_layout(now, layout);
  // A viewpoint has no ranking until a gateway answers, and that time is missing from the recording too.
  const bool is_first_ranking = ranked_streams_.empty();
  std::set<const Stream*> current_streams;
  std::set<SiteId> current_sites;
  for (const char* name : ranking) {
    Stream& stream = get_stream(name);
    current_streams.insert(&stream);
    if (is_first_ranking) stream.gaps.start_interval(start_time_);
    const StreamId id = parse_stream_name(name).value();
    current_sites.insert(id.site);
    expect_stream(now, id);
    if (std::ranges::count(std::views::values(ranked_streams_), &stream) == 0)
      ranked_streams_.emplace_back(name, &stream);
  }
  for (auto& [id, stream] : streams_) {
    stream.is_omitted = !current_streams.contains(&stream) && has_camera(id);
    const bool was_site_ranked = std::exchange(stream.is_site_ranked, current_sites.contains(id.site));
    if (!was_site_ranked && stream.has_substitute()) {
      expect_stream(now, id);
      stream.gaps.set_cause(viewcast_get_reason_name(VIEWCAST_REASON_OFFLINE));
    }
    stream.update_expectation(now);
  }
}

std::vector<std::string> CompletenessMonitor::describe_streams() const {
  std::vector<std::string> lines;
  for (const auto& [name, stream] : ranked_streams_) {
    lines.push_back(fmt::format("{}: {} frames", name, stream->frame_count));
    if (stream->partial_frame_count > 0)
      lines.back() += fmt::format(", {} without all their layers", stream->partial_frame_count);
  }
  return lines;
}

std::vector<std::string> CompletenessMonitor::find_missing_streams(TimePoint now, Duration max_gap) const {
  std::vector<std::string> messages;
  if (ranked_streams_.empty()) messages.emplace_back("the viewpoint ranks no stream");
  for (const auto& [name, stream] : ranked_streams_) {
    const Gap gap = stream->gaps.get_longest_gap(now);
    if (stream->frame_count == 0 && stream->gaps.is_expected()) {
      const std::string& cause = stream->gaps.get_cause();
      messages.push_back(fmt::format("{} has no frame ({})", name, cause.empty() ? "still joining" : cause));
    } else if (gap.duration > std::max(max_gap, stream->get_period() * 3 / 2)) {
      messages.push_back(fmt::format("{} has a gap of {:.1f} s", name, to_seconds(gap.duration)));
      if (!gap.cause.empty()) messages.back() += fmt::format(" ({})", gap.cause);
    }
  }
  return messages;
}

}  // namespace viewcast::recording

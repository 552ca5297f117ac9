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
  stream.rank_time = now;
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
    const StreamId id = parse_stream_name(frame.stream).value();
    const TimePoint capture_time{Duration(frame.capture_time_us)};
    streams_[id].record_frame(now, frame);
    site_gaps_[id.site].record_capture(now, capture_time);
    if (capture_time <= newest_capture_time_) continue;  // Sites capture at different phases.
    newest_capture_time_ = capture_time;
    view_gaps_.record_capture(now, capture_time);
  }
}

void CompletenessMonitor::record_ranking(TimePoint now, std::span<const char* const> ranking,
                                         std::span<const viewcast_site_layout> layout) {
  record_layout(now, layout);
  // A viewpoint has no ranking until a gateway answers, and that time is missing from the recording too.
  const bool is_first_ranking = ranked_streams_.empty();
  const TimePoint request_time = is_first_ranking ? start_time_ : now;
  std::set<const Stream*> current_streams;
  std::set<SiteId> current_sites;
  for (const char* name : ranking) {
    Stream& stream = get_stream(name);
    current_streams.insert(&stream);
    if (is_first_ranking) stream.gaps.start_interval(start_time_);
    const StreamId id = parse_stream_name(name).value();
    current_sites.insert(id.site);
    expect_stream(now, id);
    site_gaps_[id.site].start_interval(request_time);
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
  for (auto& [id, gaps] : site_gaps_) {
    if (!current_sites.contains(id)) gaps.end_interval(now);
  }
  ranking.empty() ? view_gaps_.end_interval(now) : view_gaps_.start_interval(request_time);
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
  struct SiteResult {
    std::string name;
    Duration max_gap{};
    bool has_message = false;
  };
  std::map<SiteId, SiteResult> site_results;
  for (const auto& [name, stream] : ranked_streams_) {
    const size_t message_count = messages.size();
    const Gap gap = stream->gaps.get_longest_gap(now);
    const Duration stream_max_gap = std::max(max_gap, stream->get_period() * 3 / 2);
    const bool is_joining =
        frame_count_ > 0 && now <= stream->rank_time + GapMeter::kJoinTime && stream->gaps.get_cause().empty();
    if (stream->frame_count == 0 && stream->gaps.is_expected() && !is_joining) {
      const std::string& cause = stream->gaps.get_cause();
      messages.push_back(fmt::format("{} has no frame ({})", name, cause.empty() ? "still joining" : cause));
    } else if (gap.duration > stream_max_gap) {
      messages.push_back(fmt::format("{} has a gap of {:.1f} s", name, to_seconds(gap.duration)));
      if (!gap.cause.empty()) messages.back() += fmt::format(" ({})", gap.cause);
    }
    SiteResult& site = site_results[parse_stream_name(name).value().site];
    site = {.name = name.substr(0, name.find('/')),
            .max_gap = std::max(site.max_gap, stream_max_gap),
            .has_message = site.has_message || messages.size() > message_count};
  }
  const auto check_gaps = [&](std::string_view subject, const GapMeter& gaps, Duration limit) {
    const Gap gap = gaps.get_longest_gap(now);
    // A gap after a frame may include the time for which another stream joined.
    if (gap.duration > limit + (gap.follows_capture ? GapMeter::kJoinTime : 0s))
      messages.push_back(fmt::format("{} has a gap of {:.1f} s", subject, to_seconds(gap.duration)));
  };
  Duration view_max_gap = max_gap;
  for (const auto& [id, site] : site_results) {
    if (!site.has_message) check_gaps(site.name, site_gaps_.at(id), site.max_gap);
    view_max_gap = std::max(view_max_gap, site.max_gap);
  }
  if (messages.empty()) check_gaps("the view", view_gaps_, view_max_gap);
  return messages;
}

}  // namespace viewcast::recording

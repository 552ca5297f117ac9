#include "tools/recording/stream_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "core/base/error.h"
#include "core/viewer/refusal_text.h"
#include "core/wire/codec.h"
#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"
#include "sdk/client/viewer_conversion.h"

namespace viewcast::recording {
namespace {

// From a camera's entry into the layout to the ranking that results. The site's live dancers arrive after its layout.
constexpr Duration kMaxRankingDelay = 1s;

bool is_wildcard(const std::string& name) {
  if (name.starts_with("*/")) return name == "*/*" || parse_stream_name(fmt::format("site{}", name.substr(1)));
  return name.ends_with("/*") && is_valid_name(name.substr(0, name.size() - 2));
}

}  // namespace

StreamRecorder::StreamRecorder(const RecordOptions& options, TimePoint start_time)
    : options_(options), states_(1), source_(create_ranker("")), completeness_(start_time) {
  sessions_.emplace_back(options, captures_);
  if (options.ranking.size() > kMaxStreamCount)
    throw InputError(fmt::format("ranking has {} streams; the limit is {}", options.ranking.size(), kMaxStreamCount));
  for (size_t index = 0; index < options.ranking.size() && !options.viewpoint; ++index) {
    const std::string& name = options.ranking[index];
    if (is_wildcard(name)) {
      wildcards_.push_back(name);
      continue;
    }
    const std::optional<StreamId> stream = parse_stream_name(name);
    if (!stream || std::ranges::count(listed_streams_, *stream) > 0) {
      throw InputError(
          fmt::format("ranking[{}] = {:?} {}", index, name, stream ? "is repeated" : "is not of the form SITE/INDEX"));
    }
    source_.record_site_name(name.substr(0, name.find('/')));
    listed_streams_.push_back(*stream);
  }
  if (options.viewpoint) {
    if (const auto error = source_.set_viewpoint(start_time, convert_viewpoint(*options.viewpoint)))
      throw InputError(*error);
  }
  update_required_streams(start_time);
}

std::vector<Capture> StreamRecorder::take_captures() {
  std::ranges::transform(sessions_, states_.begin(), &RecordingSession::read_state);
  const TimePoint now = read_process_clock();
  completeness_.set_tick_period(get_session_state().tick_period);
  follow_layout(now);
  expand_wildcards(now);
  update_required_streams(now);
  report_refusals(now);
  return release_captures(now);
}

void StreamRecorder::follow_layout(TimePoint now) {
  const SessionState& state = get_session_state();
  if (!state.is_connected) return;
  for (const std::string& name : state.status.site_names) source_.record_site_name(name);
  source_.record_statuses(now, state.status.streams);
  if (std::exchange(applied_dancers_message_, state.dancers_message) != state.dancers_message)
    source_.set_live_dancers(now, decode_message<SpaceDancers>(state.dancers_message).value_or(SpaceDancers{}));
  if (state.layout_message.empty() || state.layout_message == applied_layout_message_) return;
  applied_layout_message_ = state.layout_message;
  auto layout = decode_message<SpaceLayout>(state.layout_message);
  if (!layout || source_.set_layout(now, std::move(*layout)) || !options_.viewpoint) return;
  const std::vector<StreamId> streams = list_known_streams();
  for (const StreamId stream : streams) discovery_times_.try_emplace(stream, now);
  // A camera that leaves the layout out of view is judged again when it returns.
  std::erase_if(discovery_times_, [&](const auto& entry) {
    const auto& [stream, entry_time] = entry;
    const bool is_removed = entry_time == kNever && std::ranges::count(streams, stream) == 0 &&
                            std::ranges::count(required_streams_, stream) == 0;
    if (is_removed) removal_times_[stream] = now;
    return is_removed;
  });
}

std::vector<StreamId> StreamRecorder::list_known_streams() const {
  const std::vector<StreamId>& published_streams = get_session_state().status.published_streams;
  std::vector<StreamId> streams;
  for (const SiteLayout& site : get_layout().sites) {
    const SiteId site_id = make_site_id(site.site_name);
    for (const CameraLayout& camera : site.cameras) streams.push_back({site_id, camera.camera_index});
    if (options_.viewpoint) continue;
    std::ranges::copy_if(published_streams, std::back_inserter(streams), [&](StreamId stream) {
      return stream.site == site_id &&
             std::ranges::count(site.cameras, stream.camera_index, &CameraLayout::camera_index) == 0;
    });
  }
  return streams;
}

void StreamRecorder::expand_wildcards(TimePoint now) {
  if (wildcards_.empty() || stop_time_ != kNever) return;
  for (const StreamId stream : list_known_streams()) {
    const auto is_match = [&](const std::string& pattern) { return matches_pattern(pattern, get_stream_name(stream)); };
    if (discovery_times_.contains(stream) || std::ranges::none_of(wildcards_, is_match) ||
        std::ranges::count(listed_streams_, stream) > 0)
      continue;
    discovery_times_.emplace(stream, now);
    listed_streams_.push_back(stream);
  }
}

void StreamRecorder::update_required_streams(TimePoint now) {
  std::vector<StreamId> ranking = options_.viewpoint ? source_.get_ranking() : listed_streams_;
  // The ranker replaces an offline stream within its site, and the recording then lacks that stream.
  std::vector<StreamId> required = ranking;
  std::ranges::copy_if(source_.get_avoided_streams(), std::back_inserter(required),
                       [&](StreamId stream) { return std::ranges::count(ranking, stream.site, &StreamId::site) > 0; });
  // A site that stops leaves the layout before its last frames arrive, which must not end its streams' intervals.
  std::ranges::copy_if(required_streams_, std::back_inserter(required), [&](StreamId stream) {
    const auto is_source = [&](const SiteLayout& site) { return make_site_id(site.site_name) == stream.site; };
    return options_.viewpoint && std::ranges::none_of(get_layout().sites, is_source) &&
           std::ranges::count(required, stream) == 0;
  });
  required_streams_ = required;
  if (stop_time_ == kNever) {
    completeness_.set_required_streams(now, required);
    if (std::exchange(logged_ranking_, ranking) != ranking) {
      std::string line = "view:";
      for (const StreamId stream : ranking) line.append(" ").append(source_.get_stream_name(stream));
      write_log_line("{}", line);
    }
  } else {
    completeness_.set_required_streams(stop_time_, {});
  }
  for (auto& [stream, entry_time] : discovery_times_) {
    if (entry_time >= stop_time_ || (stop_time_ == kNever && now - entry_time < kMaxRankingDelay)) continue;
    if (std::ranges::count(logged_ranking_, stream) > 0)
      completeness_.record_late_camera(stream, entry_time, removal_times_[stream]);
    entry_time = kNever;
  }
  std::vector<StreamId> retained = source_.get_avoided_streams();
  for (const StreamId stream : completeness_.list_subscribed_streams()) {
    if (std::ranges::count(ranking, stream) == 0) ranking.push_back(stream);
    std::erase(retained, stream);
  }
  subscribe_to_streams(ranking, std::move(retained));
}

// Streams past kMaxStreamCount stay without a session, and the verdict says so.
void StreamRecorder::subscribe_to_streams(const std::vector<StreamId>& ranking, std::vector<StreamId> retained) {
  const std::set<StreamId> ranked_streams(ranking.begin(), ranking.end());
  std::erase_if(session_indexes_, [&](const auto& entry) { return !ranked_streams.contains(entry.first); });
  std::vector<std::vector<StreamId>> rankings(kMaxStreamCount / kMaxRankingLength);
  std::vector<size_t> counts(rankings.size());
  for (const auto& [stream, index] : session_indexes_) ++counts[index];
  for (const StreamId stream : ranking) {
    if (!session_indexes_.contains(stream)) {
      const auto count = std::ranges::find_if(counts, [](size_t value) { return value < kMaxRankingLength; });
      if (count == counts.end()) continue;
      ++*count;
      session_indexes_.emplace(stream, count - counts.begin());
    }
    rankings[session_indexes_.at(stream)].push_back(stream);
  }
  for (size_t index = 0; index < rankings.size() && (index < sessions_.size() || counts[index] > 0); ++index) {
    if (index == sessions_.size()) sessions_.emplace_back(options_, captures_);
    sessions_[index].set_streams(std::move(rankings[index]), std::exchange(retained, {}));
  }
  states_.resize(sessions_.size());
}

const SessionState& StreamRecorder::get_session_state(StreamId stream) const {
  static const SessionState kNoSession;
  const auto entry = session_indexes_.find(stream);
  return entry == session_indexes_.end() ? kNoSession : states_[entry->second];
}

StreamRefusal StreamRecorder::describe_refusal(StreamState state, const RefusalDetail& detail) const {
  if (!is_refusal(state)) return {};
  const std::string text =
      format_refusal_text(detail, source_.get_site_name(detail.site), source_.get_site_name(detail.peer_site));
  return {.text = text.empty() ? "the gateway states no cause" : text, .cause = detail.cause};
}

void StreamRecorder::report_refusals(TimePoint now) {
  for (const StreamId stream : completeness_.list_subscribed_streams()) {
    const std::vector<StreamStatus>& statuses = get_session_state(stream).status.streams;
    StreamRefusal refusal;
    if (!get_session_state(stream).is_connected) refusal.text = "no active gateway answers";
    if (!session_indexes_.contains(stream)) refusal.text = fmt::format("the limit is {} streams", kMaxStreamCount);
    if (const auto status = std::ranges::find(statuses, stream, &StreamStatus::stream); status != statuses.end()) {
      refusal = describe_refusal(status->state, status->detail);
      if (!refusal.text.empty()) log_stream_state(stream, fmt::format("refused ({})", refusal.text));
      if (status->state == StreamState::kFlowing) log_stream_state(stream, "granted");
      for (const LayerStatus& layer : status->layers) {
        if (refusal.text.empty()) refusal = describe_refusal(layer.state, layer.detail);
      }
    }
    completeness_.record_refusal(now, stream, refusal);
  }
}

void StreamRecorder::log_stream_state(StreamId stream, const std::string& state) {
  if (std::exchange(logged_states_[stream], state) != state)
    write_log_line("stream {}: {}", source_.get_stream_name(stream), state);
}

std::vector<StreamId> StreamRecorder::list_flowing_streams() const {
  std::vector<StreamId> streams = completeness_.list_subscribed_streams();
  std::erase_if(streams, [this](StreamId stream) {
    const SessionState& state = get_session_state(stream);
    const auto status = std::ranges::find(state.status.streams, stream, &StreamStatus::stream);
    return !state.is_connected || (status != state.status.streams.end() && is_refusal(status->state));
  });
  return streams;
}

std::vector<Capture> StreamRecorder::release_captures(TimePoint now) {
  const auto take_capture = [this, now, flowing_streams = list_flowing_streams()] {
    const std::scoped_lock lock(captures_.mutex);
    return captures_.queue.take_capture(now, get_session_state().tick_period, flowing_streams);
  };
  std::vector<Capture> captures;
  while (auto capture = take_capture()) {
    const size_t layer_count = completeness_.record_capture(*capture);
    std::ranges::fill(std::span(capture->layers).subspan(layer_count), std::nullopt);
    if (layer_count > 0) captures.push_back(std::move(*capture));
  }
  return captures;
}

void StreamRecorder::append_verdict(const Tolerances& tolerances, Verdict& verdict) {
  completeness_.append_verdict(
      stop_time_, tolerances, [this](StreamId stream) { return get_stream_name(stream); }, verdict);
  for (const std::string& pattern : wildcards_) {
    const auto is_match = [&](StreamId stream) { return matches_pattern(pattern, get_stream_name(stream)); };
    if (std::ranges::none_of(listed_streams_, is_match))
      verdict.failures.push_back(fmt::format("{} has no frame: the gateway listed no such stream", pattern));
  }
}

void StreamRecorder::append_accounts(std::vector<SourceAccount>& accounts) {
  const TimePoint now = read_process_clock();
  const Duration max_queue_delay = get_session_state().deadline + CaptureQueue::kArrivalMargin;
  const std::scoped_lock lock(captures_.mutex);
  for (const StreamId stream : std::views::keys(completeness_.get_reports())) {
    const Duration queue_delay = captures_.queue.has_capture(stream) ? max_queue_delay : 0us;
    accounts.push_back(completeness_.make_account(now, stream, get_stream_name(stream), queue_delay));
  }
}

const std::string& StreamRecorder::get_stream_name(StreamId stream) {
  std::string& name = stream_names_[stream];
  if (name.empty()) name = fmt::format("{}/{}", source_.get_site_name(stream.site), stream.camera_index);
  return name;
}

}  // namespace viewcast::recording

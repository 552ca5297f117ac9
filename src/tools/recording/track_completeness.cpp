#include "tools/recording/track_completeness.h"

#include <fmt/core.h>
#include <fnmatch.h>
#include <strings.h>

#include <utility>

namespace viewcast::recording {
namespace {

// A track is continuous once its messages have followed each other this closely for kMinContinuousDuration.
constexpr Duration kMaxContinuousInterval = 300ms;
constexpr Duration kMinContinuousDuration = 1s;

}  // namespace

void TrackCompleteness::record_message(TimePoint now, const viewcast_track_message& message) {
  const TimePoint capture_time{Duration(message.capture_time_us)};
  Track& track = tracks_[message.track];
  track.period = Duration(1s) / std::max<int64_t>(message.messages_per_second, 1);
  if (track.message_count++ == 0) {
    // A wildcard also matches tracks that start later. Those lack only the messages before this one.
    const bool is_named = std::ranges::any_of(
        patterns_, [&](const std::string& pattern) { return strcasecmp(pattern.c_str(), message.track) == 0; });
    const double age_seconds = std::min(to_seconds(track.period) * static_cast<double>(message.sequence),
                                        to_seconds(capture_time - start_time_));
    track.gaps.start_interval(is_named ? start_time_ : capture_time - from_seconds(age_seconds));
    track.run_start_time = capture_time;
  } else {
    const Duration interval = capture_time - track.capture_time;
    if (track.epoch == message.epoch) track.lost_count += message.sequence - track.sequence - 1;
    const uint64_t expected_sequence = track.epoch == message.epoch ? track.sequence + 1 : 1;
    if (message.sequence != expected_sequence) track.longest_loss = std::max(track.longest_loss, interval);
    if (interval > kMaxContinuousInterval) track.run_start_time = capture_time;
  }
  track.is_continuous |=
      std::string_view(message.format) == "opus" || capture_time - track.run_start_time >= kMinContinuousDuration;
  track.gaps.record_capture(now, capture_time);
  track.epoch = message.epoch;
  track.sequence = message.sequence;
  track.capture_time = capture_time;
  track.available_time = now;
  track.longest_outage = {};
}

void TrackCompleteness::record_availability(TimePoint now, const std::string& name) {
  const auto entry = tracks_.find(name);
  if (entry == tracks_.end()) return;
  Track& track = entry->second;
  track.longest_outage = std::max(track.longest_outage, now - std::exchange(track.available_time, now));
}

std::vector<std::string> TrackCompleteness::find_missing_tracks(TimePoint now, Duration max_gap) const {
  std::vector<std::string> lines;
  for (const std::string& pattern : patterns_) {
    const auto matches_pattern = [&](const auto& entry) {
      return fnmatch(pattern.c_str(), entry.first.c_str(), FNM_CASEFOLD) == 0;
    };
    if (std::ranges::none_of(tracks_, matches_pattern))
      lines.push_back(fmt::format("track {} has no message", pattern));
  }
  for (const auto& [name, track] : tracks_) {
    const Duration gap = track.is_continuous
                             ? track.gaps.get_longest_gap(now).duration
                             : std::max({track.longest_loss, track.longest_outage, now - track.available_time});
    if (gap > std::max(max_gap, track.period * 3 / 2))
      lines.push_back(fmt::format("track {} has a gap of {:.1f} s", name, to_seconds(gap)));
  }
  return lines;
}

std::vector<std::string> TrackCompleteness::describe_tracks() const {
  std::vector<std::string> lines;
  lines.reserve(tracks_.size());
  for (const auto& [name, track] : tracks_) {
    lines.push_back(fmt::format("{}: {} messages, {} lost", name, track.message_count, track.lost_count));
  }
  return lines;
}

}  // namespace viewcast::recording

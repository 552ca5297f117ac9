#include "tools/recording/track_completeness.h"

#include <fmt/core.h>
#include <fnmatch.h>
#include <strings.h>

#include <utility>

#include "core/wire/data_messages.h"

namespace viewcast::recording {
namespace {

// A track is continuous once a run of messages has followed each other this closely. A burst of cues is shorter.
constexpr Duration kMaxContinuousInterval = 300ms;
constexpr Duration kMinContinuousDuration = 2s;
constexpr uint64_t kMinContinuousMessageCount = 50;

bool matches_name(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), FNM_CASEFOLD) == 0;
}

}  // namespace

void TrackCompleteness::Track::confirm_sequence(TimePoint now, uint64_t publisher_epoch, uint64_t last_sequence) {
  confirmed_epoch = publisher_epoch;
  confirmed_sequence = last_sequence;
  confirmation_time = available_time = now;
  longest_outage = {};
}

Duration TrackCompleteness::Track::get_outage(TimePoint now) const {
  const Duration report_delay = report_epoch ? now - confirmation_time - kIdleReportInterval : Duration();
  return std::max({longest_outage, now - available_time, report_delay});
}

Duration TrackCompleteness::get_unlisted_duration(const Track& track) const {
  return track.discovery_time - start_time_ - GapMeter::kJoinTime;
}

Duration TrackCompleteness::get_initial_loss(const Track& track, TimePoint next_message_time) const {
  if (track.earlier_message_count == 0 || track.message_count > 1) return {};
  // The declared rate is only a maximum, so the first interval dates the messages before the first.
  const double missed_seconds = track.message_count == 0 ? to_seconds(next_message_time - track.discovery_time)
                                                         : to_seconds(next_message_time - track.capture_time) *
                                                               static_cast<double>(track.earlier_message_count);
  return from_seconds(std::min(std::max(missed_seconds, 0.0), to_seconds(get_unlisted_duration(track))));
}

TrackCompleteness::Track& TrackCompleteness::find_or_add_track(TimePoint now, const std::string& name,
                                                               std::string_view format) {
  Track& track = tracks_.try_emplace(name, Track{.discovery_time = now, .available_time = now}).first->second;
  track.is_continuous |= format == "opus";
  return track;
}

void TrackCompleteness::record_message(TimePoint now, const viewcast_track_message& message) {
  const TimePoint capture_time{Duration(message.capture_time_us)};
  Track& track = find_or_add_track(now, message.track, message.format);
  record_availability(now, message.track);
  if (track.message_count == 0 && message.sequence > 1) track.earlier_message_count = message.sequence - 1;
  track.longest_loss = std::max(track.longest_loss, get_initial_loss(track, capture_time));
  if (track.message_count == 0 || track.epoch != message.epoch) {
    track.longest_loss = std::max(track.longest_loss, track.get_outage(now));
  }
  // The next publisher may be of a release without idle reports.
  if (track.report_epoch != message.epoch) track.report_epoch.reset();
  track.period = Duration(1s) / std::max<int64_t>(message.messages_per_second, 1);
  if (track.message_count++ == 0) {
    // A wildcard also matches tracks that start later. Those lack only the messages before this one.
    const bool is_named = std::ranges::any_of(
        patterns_, [&](const std::string& pattern) { return strcasecmp(pattern.c_str(), message.track) == 0; });
    const double age_seconds = std::min(to_seconds(track.period) * static_cast<double>(message.sequence),
                                        to_seconds(capture_time - start_time_));
    track.gaps.start_interval(is_named ? start_time_ : capture_time - from_seconds(age_seconds));
    if (is_named && message.sequence > 1)
      track.longest_loss = std::max(track.longest_loss, get_unlisted_duration(track));
  } else {
    const Duration interval = capture_time - track.capture_time;
    if (track.epoch == message.epoch) track.lost_count += message.sequence - track.sequence - 1;
    const uint64_t expected_sequence = track.epoch == message.epoch ? track.sequence + 1 : 1;
    if (message.sequence != expected_sequence) track.longest_loss = std::max(track.longest_loss, interval);
    if (interval > kMaxContinuousInterval) track.run_message_count = 0;
  }
  if (track.run_message_count++ == 0) track.run_start_time = capture_time;
  track.is_continuous |= track.run_message_count >= kMinContinuousMessageCount &&
                         capture_time - track.run_start_time >= kMinContinuousDuration;
  track.gaps.record_capture(now, capture_time);
  track.epoch = message.epoch;
  track.sequence = message.sequence;
  track.capture_time = capture_time;
  track.confirm_sequence(now, message.epoch, message.sequence);
}

void TrackCompleteness::record_idle_report(TimePoint now, const viewcast_track_info& info) {
  const auto entry = tracks_.find(info.track);
  if (entry == tracks_.end() || info.idle_report_time_us <= entry->second.report_time_us) return;
  Track& track = entry->second;
  const uint64_t epoch = info.idle_report_epoch;
  uint64_t known_sequence = track.epoch == epoch ? track.sequence : 0;
  if (track.confirmed_epoch == epoch) known_sequence = std::max(known_sequence, track.confirmed_sequence);
  // get_initial_loss accounts for the messages before a track's first report.
  if (!track.confirmed_epoch) known_sequence = track.earlier_message_count = info.idle_report_sequence;
  if (info.idle_report_sequence <= known_sequence) {
    if (track.confirmed_epoch != epoch) track.longest_loss = std::max(track.longest_loss, track.get_outage(now));
    track.confirm_sequence(now, epoch, known_sequence);
  }
  track.report_epoch = epoch;
  track.report_time_us = info.idle_report_time_us;
}

void TrackCompleteness::record_listing(TimePoint now, const viewcast_track_info& info) {
  if (std::ranges::any_of(patterns_, [&](const std::string& pattern) { return matches_name(pattern, info.track); })) {
    find_or_add_track(now, info.track, info.format);
  }
}

void TrackCompleteness::record_availability(TimePoint now, const std::string& name) {
  const auto entry = tracks_.find(name);
  if (entry == tracks_.end()) return;
  Track& track = entry->second;
  track.longest_outage = std::max(track.longest_outage, now - std::exchange(track.available_time, now));
}

void TrackCompleteness::record_unreachable_sites(TimePoint now, const std::vector<std::string>& site_names) {
  std::erase_if(site_outage_start_times_,
                [&](const auto& entry) { return std::ranges::count(site_names, entry.first) == 0; });
  for (const std::string& name : site_names) {
    Duration& longest_outage = longest_site_outages_[name];
    longest_outage = std::max(longest_outage, now - site_outage_start_times_.try_emplace(name, now).first->second);
  }
}

std::vector<std::string> TrackCompleteness::find_missing_tracks(TimePoint now, Duration max_gap) const {
  std::vector<std::string> lines;
  for (const std::string& pattern : patterns_) {
    const auto matches_pattern = [&](const auto& entry) {
      return entry.second.message_count > 0 && matches_name(pattern, entry.first);
    };
    if (std::ranges::none_of(tracks_, matches_pattern))
      lines.push_back(fmt::format("track {} has no message", pattern));
    if (pattern.find('*') == std::string::npos) continue;
    for (const auto& [site_name, outage] : longest_site_outages_) {
      if (outage <= max_gap || !matches_name(pattern.substr(0, pattern.find('/')), site_name)) continue;
      const std::string subject = site_name.empty() ? "a [[peers]] entry without a name" : "site " + site_name;
      lines.push_back(fmt::format("{} was unreachable for {:.1f} s, and may have had a track {}", subject,
                                  to_seconds(outage), pattern));
    }
  }
  for (const auto& [name, track] : tracks_) {
    const Duration loss = std::max(track.longest_loss, get_initial_loss(track, now));
    const Duration outage = std::max(loss, track.get_outage(now));
    if (track.message_count == 0) {
      const std::string line = fmt::format("track {} has no message", name);
      const bool is_missing = (track.is_continuous ? now - track.discovery_time : outage) > max_gap;
      if (is_missing && std::ranges::count(lines, line) == 0) lines.push_back(line);
      continue;
    }
    const Duration gap = std::max(loss, track.is_continuous ? track.gaps.get_longest_gap(now).duration : outage);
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
    if (track.earlier_message_count > 0 && get_unlisted_duration(track) > Duration())
      lines.back() += fmt::format(", {} published before the subscription", track.earlier_message_count);
  }
  return lines;
}

}  // namespace viewcast::recording

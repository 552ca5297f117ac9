#include "tools/recording/track_completeness.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/wire/data_messages.h"

namespace viewcast::recording {
namespace {

std::string get_site_part(const std::string& pattern) {
  return pattern.substr(0, pattern.find('/'));
}

}  // namespace

void TrackCompleteness::Track::verify_until(TimePoint time) {
  if (time <= verified_time) return;
  verified_time = time;
  for (Gap& gap : std::exchange(open_gaps, {})) {
    gap.end_time = time;
    report.add_gap(std::move(gap));
  }
}

void TrackCompleteness::Track::follow_epoch(uint64_t new_epoch) {
  if (std::exchange(epoch, new_epoch).value_or(new_epoch) == new_epoch || has_ended()) return;
  open_gaps.push_back({.kind = GapKind::kUnverified, .start_time = verified_time, .cause = "the publisher restarted"});
  next_sequence = 1;
}

TrackCompleteness::TrackCompleteness(std::vector<std::string> patterns, std::span<const std::string> site_names,
                                     TimePoint start_time)
    : patterns_(std::move(patterns)), has_site_list_(!site_names.empty()), start_time_(start_time) {
  for (const std::string& name : site_names) add_site(name);
  for (const std::string& pattern : patterns_) {
    if (get_site_part(pattern) != "*") add_site(get_site_part(pattern));
  }
}

TrackCompleteness::Track& TrackCompleteness::find_or_add_track(const std::string& name) {
  return tracks_.try_emplace(name, Track{.report{"message", start_time_}, .verified_time = start_time_}).first->second;
}

void TrackCompleteness::add_site(const std::string& name) {
  sites_.try_emplace(make_site_id(name),
                     Site{.name = name, .reachable_time = start_time_, .report{"message", start_time_}});
}

TimePoint TrackCompleteness::get_verified_time(const std::string& name, const Track& track) const {
  const auto site = sites_.find(make_site_id(get_site_part(name)));
  if (!track.has_ended() || site == sites_.end()) return track.verified_time;
  return std::max(track.verified_time, site->second.reachable_time - kMaxSiteOutage);
}

void TrackCompleteness::reopen_track(const std::string& name, Track& track) const {
  if (track.has_ended()) {
    track.verified_time = get_verified_time(name, track);
    track.epoch.reset();
    track.next_sequence = 1;
  }
  track.closed_time = kNever;
}

bool TrackCompleteness::record_message(const viewcast_track_message& message) {
  Track& track = find_or_add_track(message.track);
  if (track.verified_time > stop_time_) return false;
  // A message from before the recording does not show that a closed track has continued.
  if (message.gap != VIEWCAST_TRACK_GAP_NONE || TimePoint(Duration(message.capture_time_us)) >= start_time_)
    reopen_track(message.track, track);
  track.follow_epoch(message.epoch);
  // An ended track is unlisted with its last pending message, so no listing would reset the count.
  track.pending_count -= std::min(track.pending_count, std::max<uint64_t>(message.gap_message_count, 1));
  if (message.gap != VIEWCAST_TRACK_GAP_NONE) {
    track.open_gaps.push_back({.kind = message.gap == VIEWCAST_TRACK_GAP_WITHHELD ? GapKind::kWithheld : GapKind::kLost,
                               .start_time = track.verified_time,
                               .first_sequence = message.sequence,
                               .sequence_count = message.gap_message_count});
    track.next_sequence = message.sequence + message.gap_message_count;
    return false;
  }
  const TimePoint capture_time{Duration(message.capture_time_us)};
  track.next_sequence = message.sequence + 1;
  track.verify_until(capture_time);
  if (capture_time > stop_time_) return false;
  track.report.add_item(capture_time);
  return true;
}

void TrackCompleteness::skip_message(const std::string& track_name) {
  const auto entry = tracks_.find(track_name);
  if (entry != tracks_.end() && entry->second.pending_count > 0) --entry->second.pending_count;
}

void TrackCompleteness::record_listing(const viewcast_track_info& info, TimePoint closed_time) {
  if (std::ranges::none_of(patterns_, [&](const std::string& pattern) { return matches_pattern(pattern, info.track); }))
    return;
  Track& track = find_or_add_track(info.track);
  // A track that is closed in its first listing may be unlisted before its next idle report.
  const bool is_first_listing = !std::exchange(track.was_listed, true);
  if (closed_time != kNever && is_first_listing && track.verified_time == start_time_) closed_time = start_time_;
  if (track.verified_time > stop_time_) return;
  if (closed_time == kNever) reopen_track(info.track, track);
  track.closed_time = std::min(track.closed_time, closed_time);
  track.pending_count = info.pending_message_count;
  const TimePoint complete_time{Duration(info.complete_time_us)};
  if (complete_time <= track.verified_time) return;
  if (TimePoint(Duration(info.idle_report_time_us)) > track.verified_time) track.follow_epoch(info.idle_report_epoch);
  track.verify_until(complete_time);
}

void TrackCompleteness::record_sites(TimePoint now, std::span<const std::string> known_names,
                                     std::span<const std::string> unreachable_names,
                                     std::span<const std::string> silent_names) {
  if (now > stop_time_) return verify_site_ends(now, unreachable_names);
  for (const auto names : {known_names, unreachable_names}) {
    for (const std::string& name : names) {
      if (!has_site_list_) add_site(name);
    }
  }
  for (auto& [id, site] : sites_) {
    const bool is_known = site.name.empty() || std::ranges::count(known_names, id, make_site_id) > 0;
    const bool is_reachable = is_known && std::ranges::count(unreachable_names, id, make_site_id) == 0;
    if (!is_reachable && std::ranges::count(silent_names, id, make_site_id) > 0)
      site.reachable_time = std::clamp(now - kMinSiteSilence, start_time_, site.reachable_time);
    const Duration duration = now - site.reachable_time;
    const Duration max_duration = std::exchange(site.is_reachable, is_reachable) ? kMaxStall : kMaxSiteOutage;
    if (duration > max_duration && has_open_pattern(site.name)) {
      site.longest_outage = std::max(site.longest_outage, duration);
      site.outage = {.kind = GapKind::kUnverified,
                     .start_time = site.reachable_time,
                     .end_time = now,
                     .cause = "the site was unreachable from the recorder, and may have had another track"};
    }
    if (!is_reachable) continue;
    site.reachable_time = now;
    if (const std::optional<Gap> outage = std::exchange(site.outage, {})) site.report.add_gap(*outage);
  }
}

void TrackCompleteness::stop_recording(TimePoint stop_time, SiteId own_site) {
  stop_time_ = stop_time;
  for (auto& [id, site] : sites_)
    site.is_end_pending = id != own_site && !site.name.empty() && has_open_pattern(site.name);
}

// The tracks of an outage that has ended are fetched afterwards. Nothing is known of one that outlasts the recording.
void TrackCompleteness::verify_site_ends(TimePoint now, std::span<const std::string> unreachable_names) {
  for (auto& [id, site] : sites_) {
    if (!site.is_end_pending) continue;
    const bool has_later_report = std::ranges::any_of(tracks_, [&, site_id = id](const auto& entry) {
      return make_site_id(get_site_part(entry.first)) == site_id && entry.second.verified_time > stop_time_;
    });
    site.is_unreachable_at_end = !has_later_report && std::ranges::count(unreachable_names, id, make_site_id) > 0;
    site.is_end_pending = !has_later_report && !site.is_unreachable_at_end && now < stop_time_ + kOutageListingDelay;
  }
}

bool TrackCompleteness::has_track(const std::string& pattern, bool includes_ended_tracks) const {
  return std::ranges::any_of(tracks_, [&](const auto& entry) {
    return matches_pattern(pattern, entry.first) && (includes_ended_tracks || !entry.second.has_ended());
  });
}

bool TrackCompleteness::has_open_pattern(const std::string& site_name) const {
  return std::ranges::any_of(patterns_, [&](const std::string& pattern) {
    return matches_pattern(get_site_part(pattern), site_name) &&
           (pattern.ends_with('*') ||
            !has_track(site_name + pattern.substr(pattern.find('/')), /*includes_ended_tracks=*/false));
  });
}

bool TrackCompleteness::expects_messages() const {
  return std::ranges::any_of(std::views::values(tracks_),
                             [this](const Track& track) { return !track.is_verified_after(stop_time_); }) ||
         std::ranges::any_of(std::views::values(sites_), &Site::is_end_pending);
}

void TrackCompleteness::append_accounts(std::vector<SourceAccount>& accounts) const {
  for (const auto& [name, track] : tracks_)
    accounts.emplace_back(track.report.make_account(name)).last_item_time = get_verified_time(name, track);
  for (const Site& site : std::views::values(sites_)) {
    if (site.report.is_empty() && !site.outage) continue;
    SourceAccount& account = accounts.emplace_back(site.report.make_account(site.name));
    account.last_item_time = site.reachable_time;
    if (site.outage) account.gaps.push_back(*site.outage);
  }
}

void TrackCompleteness::append_site_verdict(Duration max_gap, Verdict& verdict) const {
  std::vector<std::string> covered_names;
  for (const Site& site : std::views::values(sites_)) {
    if (site.longest_outage <= max_gap && site.is_unreachable_at_end && max_gap <= kMaxSiteOutage) {
      verdict.failures.push_back(
          fmt::format("site {} was unreachable at the end, and may have had a matching track", site.name));
    } else if (site.longest_outage <= max_gap) {
      if (!site.name.empty() && site.reachable_time > start_time_) covered_names.push_back(site.name);
    } else if (site.name.empty()) {
      verdict.failures.emplace_back(
          "a [[peers]] entry without a name did not answer, and may be a site with a matching track; list the "
          "expected sites with --site");
    } else {
      verdict.failures.push_back(
          fmt::format("site {} was unreachable for {:.1f} s from the recorder, and may have had a matching track",
                      site.name, to_seconds(site.longest_outage)));
    }
  }
  if (std::ranges::count(patterns_, "*", get_site_part) == 0) return;
  std::ranges::sort(covered_names);
  verdict.details.push_back(fmt::format("the wildcards cover only these sites: {}", fmt::join(covered_names, ", ")));
}

void TrackCompleteness::append_verdict(const Tolerances& tolerances, Verdict& verdict) {
  for (auto& [name, track] : tracks_) {
    if (!track.is_verified_after(stop_time_)) {
      const GapKind kind = track.pending_count > 0 ? GapKind::kLost : GapKind::kUnverified;
      track.open_gaps.push_back({kind, track.verified_time, stop_time_, track.next_sequence, track.pending_count,
                                 "the publisher did not confirm the end"});
      track.verify_until(stop_time_ + 1us);
    }
    track.report.append_verdict(name, stop_time_, tolerances, verdict);
  }
  for (const std::string& pattern : patterns_) {
    if (!has_track(pattern, /*includes_ended_tracks=*/true))
      verdict.failures.push_back(fmt::format("{} has no message: the gateway listed no such track", pattern));
  }
  append_site_verdict(tolerances.max_gap, verdict);
}

}  // namespace viewcast::recording

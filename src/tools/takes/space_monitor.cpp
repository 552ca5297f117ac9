#include "tools/takes/space_monitor.h"

#include <algorithm>

#include "sdk/client/track_inspection.h"
#include "tools/recording/presentation_time.h"
#include "tools/recording/recorder.h"
#include "tools/takes/take_clients.h"

namespace viewcast::takes {

void SiteRoster::filter_sites(std::span<const std::string> known_names, SpaceState& space,
                              std::span<const AbsentSite> absent_sites) {
  for (const std::string& name : space.site_names) has_sources_[name] = true;
  for (const AbsentSite& site : absent_sites) {
    if (site.is_relay) has_sources_.try_emplace(site.site_name, false);
    if (!site.has_stopped) continue;
    space.unreachable_site_names.insert(site.site_name);
    space.stopped_site_names.insert(site.site_name);
  }
  for (const std::string& name : known_names) {
    if (!space.unreachable_site_names.contains(name)) has_sources_.try_emplace(name, false);
  }
  const auto is_relay = [this](const std::string& name) {
    return has_sources_.contains(name) && !has_sources_.at(name);
  };
  std::erase_if(space.unreachable_site_names, is_relay);
  std::erase_if(space.stopped_site_names, is_relay);
}

SpaceMonitor::SpaceMonitor(const ConnectionOptions& viewer, TrackClient& subscriber)
    : subscriber_(subscriber),
      layout_options_{.connection = viewer},
      layout_source_(layout_options_, read_process_clock()) {}

void SpaceMonitor::record_own_message(const viewcast_track_message& message) {
  recording::update_pending_cues(message, is_last_message_private(*subscriber_.get_handle()),
                                 space_clock_.read_offset(subscriber_), pending_cues_);
}

SpaceState SpaceMonitor::read_space() {
  SpaceState space{.unix_offset = Duration(recording::read_wall_clock_offset_us())};
  if (const std::optional<SpaceClock> clock = subscriber_.get_space_clock())
    space = {.unix_offset = Duration(clock->offset_us), .clock_error = Duration(clock->error_us)};
  for (const viewcast_track_info& track : subscriber_.list_tracks().value_or(std::vector<viewcast_track_info>())) {
    const std::string name = track.track;
    const std::string site_name = name.substr(0, name.find('/'));
    if (is_status_track(name)) roster_.record_recorder(site_name);
    if (std::ranges::none_of(kOmittedTrackPatterns,
                             [&](const char* pattern) { return recording::matches_pattern(pattern, name); })) {
      space.site_names.insert(site_name);
      if (recording::has_presentation_lead(track.format)) space.presented_tracks.push_back(name);
    }
  }
  const std::optional<std::vector<std::string>> unreachable_names = subscriber_.list_unreachable_sites();
  for (const std::string& name : unreachable_names.value_or(std::vector<std::string>())) {
    if (!name.empty()) space.unreachable_site_names.insert(name);
  }
  layout_source_.take_captures();
  for (const StreamId stream : layout_source_.list_known_streams()) {
    const std::string& name = layout_source_.get_stream_name(stream);
    space.site_names.emplace(name.substr(0, name.find('/')));
  }
  std::vector<std::string> known_names;
  for (const SiteLayout& site : layout_source_.get_layout().sites) {
    if (unreachable_names) known_names.push_back(site.site_name);
  }
  roster_.filter_sites(known_names, space, list_absent_sites(*subscriber_.get_handle()));
  return space;
}

}  // namespace viewcast::takes

// Reads the clock of the space, and which sites need a recorder.
#pragma once

#include "core/wire/data_messages.h"
#include "tools/osc/space_time.h"
#include "tools/recording/stream_recorder.h"
#include "tools/takes/part_recorder.h"
#include "viewcast/tracks.hpp"

namespace viewcast::takes {

// Remembers which sites only watch, so that an outage of such a site fails no take.
class SiteRoster {
 public:
  // A site that runs a recorder does not only watch, even if its cameras have not started yet.
  void record_recorder(const std::string& site_name) { has_sources_[site_name] = true; }
  // Adds the stopped sites to space.unreachable_site_names. Then removes each site that was seen or is listed as a
  // relay, and has never had a camera, track or recorder.
  void filter_sites(std::span<const std::string> known_names, SpaceState& space,
                    std::span<const AbsentSite> absent_sites = {});

 private:
  std::map<std::string, bool> has_sources_;  // Of each site that was reachable at some time.
};

class SpaceMonitor {
 public:
  SpaceMonitor(const ConnectionOptions& viewer, TrackClient& subscriber);

  SpaceState read_space();
  // Call it for each message of the own site, directly after the subscriber has polled it.
  void record_own_message(const viewcast_track_message& message);
  [[nodiscard]] const recording::PendingCues& get_pending_cues() const { return pending_cues_; }

 private:
  TrackClient& subscriber_;
  recording::RecordOptions layout_options_;
  recording::StreamRecorder layout_source_;  // It has no streams, and only lists the cameras.
  SiteRoster roster_;
  osc::SpaceClockOffset space_clock_;
  recording::PendingCues pending_cues_;
};

}  // namespace viewcast::takes

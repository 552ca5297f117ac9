// Judges the recorded audio and data tracks by their sequence numbers. Times are on the client library's clock.
//
// A reliable subscription reports every sequence number of an epoch, as a message or in a gap, and the time up to which
// it has done so. What follows that time at the end of an epoch or of the recording is unverified.
//
// A track that no gateway lists has no sequence numbers. So a site must be reachable for as long as a pattern may match
// such a track of it.
//
// A gateway lists the track of a page or an exited publisher as closed before it unlists it. Once the subscription is
// complete up to that time, the track has ended without a gap, and counts as one that no gateway lists.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "core/base/identifiers.h"
#include "tools/recording/source_report.h"
#include "viewcast/tracks.h"

namespace viewcast::recording {

class TrackCompleteness {
 public:
  // Outlasts a failover. A track that starts in a shorter outage is recorded from its publisher's log.
  static constexpr Duration kMaxSiteOutage = 2s;
  // A gateway stops serving a viewer that is silent for this long, so a longer stall of the recorder is an outage.
  static constexpr Duration kMaxStall = 3s;

  // A gateway lists a site as unreachable after 3.2 s of silence. So it lists an outage that has lasted for
  // kMaxSiteOutage at the stop within this time after the stop.
  static constexpr Duration kOutageListingDelay = 1500ms;

  // `site_names` are the sites that a wildcard must cover. Without any, it covers all that the gateway knows.
  TrackCompleteness(std::vector<std::string> patterns, std::span<const std::string> site_names, TimePoint start_time);

  // `message` may be a gap. Returns whether it belongs in the file.
  bool record_message(const viewcast_track_message& message);
  // For a polled message that precedes the recording.
  void skip_message(const std::string& track_name);
  // Call it for each listed track, after record_message for all that can be polled. `closed_time` is the present
  // time if the track is listed as closed.
  void record_listing(const viewcast_track_info& info, TimePoint closed_time = kNever);
  // The sites that the gateway knows, and those that it cannot reach, where "" is a [[peers]] entry without a name.
  // Without a gateway, both lists are empty. `silent_names` is DataCatalog::silent_site_names.
  void record_sites(TimePoint now, std::span<const std::string> known_names,
                    std::span<const std::string> unreachable_names, std::span<const std::string> silent_names = {});
  // The recorder's gateway needs no time to list an outage of own_site.
  void stop_recording(TimePoint stop_time, SiteId own_site);

  // Whether a track, or a site that may have one, is not yet verified up to the stop.
  [[nodiscard]] bool expects_messages() const;
  // Call it once, after stop_recording.
  void append_verdict(const Tolerances& tolerances, Verdict& verdict);
  // A site with an outage has an account too, under its name.
  void append_accounts(std::vector<SourceAccount>& accounts) const;

 private:
  struct Track {
    SourceReport report;
    TimePoint verified_time;
    std::optional<uint64_t> epoch;
    uint64_t next_sequence = 1;
    uint64_t pending_count = 0;      // As in viewcast_track_info.
    std::vector<Gap> open_gaps;      // They end at the next verified time.
    TimePoint closed_time = kNever;  // Since when it is listed as closed.
    bool was_listed = false;

    [[nodiscard]] bool has_ended() const {
      return verified_time >= closed_time && pending_count == 0 && open_gaps.empty();
    }
    [[nodiscard]] bool is_verified_after(TimePoint time) const { return verified_time > time || has_ended(); }
    void verify_until(TimePoint time);
    void follow_epoch(uint64_t new_epoch);
  };
  struct Site {
    std::string name;
    bool is_reachable = false;
    bool is_end_pending = false;  // After the stop: the gateway may yet list an outage that began before it.
    TimePoint reachable_time;
    SourceReport report;        // Of the outages that have ended.
    std::optional<Gap> outage;  // The present one, once it exceeds kMaxSiteOutage.
    Duration longest_outage{};
    bool is_unreachable_at_end = false;
  };

  Track& find_or_add_track(const std::string& name);
  void add_site(const std::string& name);
  void verify_site_ends(TimePoint now, std::span<const std::string> unreachable_names);
  // Whether a pattern may match an unknown track of the site.
  [[nodiscard]] bool has_open_pattern(const std::string& site_name) const;
  [[nodiscard]] bool has_track(const std::string& pattern, bool includes_ended_tracks) const;
  // For a track that has ended, this advances while its site is reachable.
  [[nodiscard]] TimePoint get_verified_time(const std::string& name, const Track& track) const;
  // A track that has ended continues like a new one.
  void reopen_track(const std::string& name, Track& track) const;
  void append_site_verdict(Duration max_gap, Verdict& verdict) const;

  std::vector<std::string> patterns_;
  bool has_site_list_;
  TimePoint start_time_;
  TimePoint stop_time_ = kNever;
  std::map<std::string, Track> tracks_;
  std::map<SiteId, Site> sites_;
};

}  // namespace viewcast::recording

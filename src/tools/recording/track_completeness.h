// Finds the requested audio and data tracks that a recording lacks. Times are on the client library's clock.
//
// A continuous track, such as audio, has a gap wherever it has no capture. Any other track, such as one of cues, may be
// silent for long. It has a gap where messages were lost, and where it was unavailable, unless the sequence
// numbers around the outage exclude a loss. A track whose publisher sends idle reports is available only while they
// arrive, and name no message that the recording lacks.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "tools/recording/gap_meter.h"
#include "viewcast/tracks.h"

namespace viewcast::recording {

class TrackCompleteness {
 public:
  TrackCompleteness(std::vector<std::string> patterns, TimePoint start_time)
      : patterns_(std::move(patterns)), start_time_(start_time) {}

  void record_message(TimePoint now, const viewcast_track_message& message);
  // A connected gateway lists the track, in any state.
  void record_listing(TimePoint now, const viewcast_track_info& info);
  // A connected gateway lists the track as available.
  void record_availability(TimePoint now, const std::string& name);
  // Ignores `info` unless it has a new idle report.
  void record_idle_report(TimePoint now, const viewcast_track_info& info);
  // A connected gateway can reach every site but these.
  void record_unreachable_sites(TimePoint now, const std::vector<std::string>& site_names);

  // One line for each pattern without a message, for each track with a gap above max_gap, and for each site that a
  // wildcard covers and that was unreachable for longer.
  [[nodiscard]] std::vector<std::string> find_missing_tracks(TimePoint now, Duration max_gap) const;
  [[nodiscard]] std::vector<std::string> describe_tracks() const;

 private:
  struct Track {
    uint64_t message_count = 0;
    uint64_t lost_count = 0;
    uint64_t earlier_message_count = 0;  // Published before its first recorded message or idle report.
    uint64_t epoch = 0;
    uint64_t sequence = 0;
    TimePoint capture_time;
    Duration period{};         // As declared.
    TimePoint run_start_time;  // No interval since has exceeded kMaxContinuousInterval.
    uint64_t run_message_count = 0;
    bool is_continuous = false;
    GapMeter gaps;
    Duration longest_loss{};
    TimePoint discovery_time;  // Of its first listing or message.
    TimePoint available_time;
    Duration longest_outage{};  // Since the last message.
    // Of the last message, or of a later idle report that shows no loss.
    std::optional<uint64_t> confirmed_epoch;
    uint64_t confirmed_sequence = 0;
    TimePoint confirmation_time;
    // Of the newest idle report.
    std::optional<uint64_t> report_epoch;
    int64_t report_time_us = INT64_MIN;

    void confirm_sequence(TimePoint now, uint64_t publisher_epoch, uint64_t last_sequence);
    // The longest one since the last confirmation.
    [[nodiscard]] Duration get_outage(TimePoint now) const;
  };

  // The part of the recording before the track's discovery, less the join time. It may be negative.
  [[nodiscard]] Duration get_unlisted_duration(const Track& track) const;
  // The gap that earlier_message_count leaves, at most the unlisted duration. 0 once the track has two messages.
  [[nodiscard]] Duration get_initial_loss(const Track& track, TimePoint next_message_time) const;
  Track& find_or_add_track(TimePoint now, const std::string& name, std::string_view format);

  std::vector<std::string> patterns_;
  TimePoint start_time_;
  std::map<std::string, Track> tracks_;
  std::map<std::string, TimePoint> site_outage_start_times_;  // Of the sites that are unreachable.
  std::map<std::string, Duration> longest_site_outages_;
};

}  // namespace viewcast::recording

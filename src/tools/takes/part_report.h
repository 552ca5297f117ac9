// What one file of a studio's recorder holds, and what a merged take lacks. Times are on the clock of the space.
//
// A recorder writes its PartReport into every chunk, so the last one of a file that was cut off still accounts for all
// that precedes it. The gaps of a take follow from the reports of its parts alone.
#pragma once

#include <optional>
#include <span>

#include "tools/recording/source_report.h"

namespace viewcast::takes {

using recording::Gap;
using recording::GapKind;
using recording::SourceAccount;

// A part's tracks are fetched from the start cue's time on, if the recorder joins within this time after it.
inline constexpr Duration kMaxTrackBacklog = 2s;

struct PartReport {
  std::string take_name;
  std::string site_name;
  int part_number = 1;                  // Rises with each restart of the recorder within the take.
  uint64_t part_id = 0;                 // Tells parts of one number on different disks apart. 0 in a part of 0.5.0.
  bool is_off_air = false;              // The file has the off-air material of that part, and the other file the rest.
  TimePoint start_time;                 // Of the cue.
  TimePoint join_time;                  // When this part began.
  std::optional<TimePoint> stop_time;   // Of the cue that ended the take.
  bool is_stop_private = false;         // That cue was sent off the air, so it has not ended the other sites' parts.
  std::optional<TimePoint> end_time;    // When this part ended. Empty until it is finished.
  std::optional<Duration> clock_error;  // Empty if the times are on the recorder's wall clock.
  std::vector<std::string> site_names;  // As in PartStatus. Empty if the recorder has reached no gateway.
  std::vector<std::string> stopped_site_names;  // Of site_names, those whose gateways were shut down.
  std::vector<SourceAccount> sources;  // Streams, tracks, and the site itself if the recorder has lost its gateways.
  // For each source that has any, the intervals that are in the off-air file, as gaps.
  std::vector<SourceAccount> off_air_sources;

  void shift_times(Duration offset);
};

std::string format_part_report(const PartReport& report);
// Throws InputError.
PartReport parse_part_report(std::string_view text, const std::string& file_name);

struct TakeGap {
  std::string source_name;  // A stream, a track, or a site for all of its sources.
  Gap gap;
};

struct TakeReport {
  std::string take_name;
  TimePoint start_time;
  TimePoint end_time;
  std::vector<TakeGap> gaps;
  std::vector<std::string> notes;

  // Off-air material is no loss.
  [[nodiscard]] bool is_complete() const;
  // Such as "nyc/3: lost from 4.92 to 5.59 s, 9 frames (cause)".
  [[nodiscard]] std::string format_gap(const TakeGap& entry) const;
};

// Decides what a take lacks between its start and stop cues. `parts` are the last reports of the files of one take. The
// times are those of their first and last frame or message.
TakeReport make_take_report(std::span<const PartReport> parts, TimePoint first_item_time, TimePoint last_item_time);
// What make_take_report finds at the site of `part` if the take stops now, and the site has no other part. Such as
// "gaps in nyc/3", or empty.
std::string describe_part_problem(PartReport part);
std::string format_take_report(const TakeReport& report);
// Adds the name, gaps and notes of a result of format_take_report. Throws InputError.
void append_take_report(std::string_view text, const std::string& file_name, TakeReport& report);

}  // namespace viewcast::takes

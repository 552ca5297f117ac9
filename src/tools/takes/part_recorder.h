// Records one part of a take on its own thread, so that the next take can start while this one finishes.
#pragma once

#include <filesystem>
#include <mutex>
#include <set>
#include <thread>

#include "tools/recording/recording_commands.h"
#include "tools/takes/part_files.h"
#include "tools/takes/take_cue.h"
#include "tools/takes/unfinished_takes.h"

namespace viewcast::recording {
class Recorder;
}

namespace viewcast::takes {

// What the recorder's main loop knows of the space.
struct SpaceState {
  Duration unix_offset{};                        // Adding it converts the client library's clock to that of the space.
  std::optional<Duration> clock_error;           // Empty if unix_offset is that of the wall clock.
  std::set<std::string> site_names;              // That have a camera or a track.
  std::set<std::string> unreachable_site_names;  // That may have one.
  std::set<std::string> stopped_site_names;      // Of unreachable_site_names, those that were shut down.
  std::vector<std::string> presented_tracks;     // Of all sites, those that has_presentation_lead selects.

  // The sites that need a recorder.
  [[nodiscard]] std::vector<std::string> list_expected_sites() const;
};

// A part that records until it is stopped. Its times are on the client library's clock.
class RunningPart {
 public:
  // Also ends the part, but not the take. It waits for the files.
  virtual ~RunningPart() = default;

  virtual void update_space(const SpaceState& space) = 0;
  virtual void stop_take(TimePoint stop_time, bool is_private_cue) = 0;
  [[nodiscard]] virtual PartStatus get_status() const = 0;
};

class PartRecorder final : public RunningPart {
 public:
  struct Settings {
    ConnectionOptions connection;
    std::string site_name;
    std::filesystem::path directory;
  };

  PartRecorder(const Settings& settings, const std::string& take_name, TimePoint start_time, SpaceState space,
               recording::PendingCues pending_cues, PartFileOptions file_options);

  void update_space(const SpaceState& space) override;
  void stop_take(TimePoint stop_time, bool is_private_cue) override;
  [[nodiscard]] PartStatus get_status() const override;

 private:
  void record_part(const std::stop_token& stop_token, const std::filesystem::path& directory,
                   const PartFileOptions& file_options);
  PartReport make_report(recording::Recorder& recorder);
  void update_status(PartPhase phase, const PartReport& report, bool has_off_air_file);

  recording::RecordOptions options_;
  UnfinishedTakes unfinished_takes_;
  mutable std::mutex mutex_;  // For the following three members.
  SpaceState space_;
  PartReport report_;
  PartStatus status_;
  std::jthread thread_;
};

}  // namespace viewcast::takes

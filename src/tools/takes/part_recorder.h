// Records one part of a take on its own thread, so that the next take can start while this one finishes.
#pragma once

#include <filesystem>
#include <mutex>
#include <set>
#include <thread>

#include "tools/recording/recording_commands.h"
#include "tools/takes/part_report.h"
#include "tools/takes/take_cue.h"

namespace viewcast::recording {
class Recorder;
}

namespace viewcast::takes {

// What the recorder's main loop knows of the space.
struct SpaceState {
  Duration unix_offset{};               // Adding it converts the client library's clock to that of the space.
  std::optional<Duration> clock_error;  // Empty if unix_offset is that of the wall clock.
  std::set<std::string> site_names;     // That have a track, or are unreachable.
};

// Its times are on the client library's clock.
class PartRecorder {
 public:
  struct Settings {
    ConnectionOptions connection;
    std::string site_name;
    std::filesystem::path directory;
  };

  PartRecorder(const Settings& settings, const std::string& take_name, TimePoint start_time, SpaceState space);

  void update_space(const SpaceState& space);
  // The destructor also ends the part, but not the take. It waits for the files.
  void stop_take(TimePoint stop_time);
  [[nodiscard]] PartStatus get_status() const;

 private:
  void record_part(const std::stop_token& stop_token, const std::filesystem::path& directory);
  PartReport make_report(recording::Recorder& recorder);
  void update_status(PartPhase phase, const PartReport& report, bool has_off_air_file);

  recording::RecordOptions options_;
  mutable std::mutex mutex_;  // For the following three members.
  SpaceState space_;
  PartReport report_;
  PartStatus status_;
  std::jthread thread_;
};

}  // namespace viewcast::takes

// A recorder's TakeState on its disk, with which it resumes a take that no other recorder knows of.
#pragma once

#include <filesystem>
#include <future>

#include "tools/takes/take_state.h"

namespace viewcast::takes {

class TakeStateFile {
 public:
  // After a longer downtime, such as a night without power, a recorder does not resume its take by itself.
  static constexpr Duration kMaxDowntime = 10min;

  explicit TakeStateFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Returns an empty state for a missing file, and also, with a warning, for a damaged one. `unix_time` is the wall
  // clock at `now`.
  [[nodiscard]] TakeState load_state(TimePoint now, Duration unix_time) const;
  // Call it regularly. It writes on another thread, so that a stalled disk delays no command. The destructor waits.
  void store_state(const TakeState& state, TimePoint now, Duration unix_time);

 private:
  std::filesystem::path path_;
  std::string stored_version_;
  TimePoint store_time_ = kDistantPast;
  std::string logged_error_;
  std::future<void> write_task_;
};

}  // namespace viewcast::takes

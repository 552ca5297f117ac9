// What the music player or an OSC bridge needs to continue after a restart, as a CBOR file.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <nlohmann/json.hpp>

#include "core/base/units.h"

namespace viewcast::osc {

// A file that cannot be read or written causes a warning, and the program runs on without it.
class StateFile {
 public:
  // Bounds the writes during a flood of changes, as from a fader.
  static constexpr Duration kMinWriteInterval = 200ms;

  explicit StateFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Calls restore_state unless the file is missing. It may throw InputError or nlohmann::json::exception.
  void load_state(const std::function<void(const nlohmann::json&)>& restore_state) const;
  // Whether the file lacks the state of `revision`, and store_state may be called.
  [[nodiscard]] bool is_write_due(Duration now, uint64_t revision) const;
  // Calls format_state and writes on another thread, so that a slow disk delays no cue. The destructor waits.
  void store_state(Duration now, uint64_t revision, std::function<nlohmann::json()> format_state);
  // Waits for the last write, and returns whether it succeeded.
  bool wait_for_write();

 private:
  std::filesystem::path path_;
  uint64_t stored_revision_ = 0;
  Duration next_write_time_ = Duration::min();
  std::string write_error_;  // Belongs to write_task_ while that runs.
  std::future<void> write_task_;
};

}  // namespace viewcast::osc

// Keeps the AirSwitch's ledgers in one file: a line that names the format, an XXH64 checksum in hexadecimal, and the
// bytes. Another thread writes it, because a gateway that waits 50 ms for a disk loses its role.
#pragma once

#include <filesystem>
#include <future>

#include "core/gateway/air_switch.h"

namespace viewcast {

class AirFile {
 public:
  // Restores air_switch from the file, if that exists.
  AirFile(TimePoint now, std::filesystem::path path, AirSwitch& air_switch);
  // Finishes the pending writes.
  ~AirFile();

  // Returns the time of the next call.
  TimePoint advance(TimePoint now);

  // Why the newest write failed. Empty after one that succeeded.
  [[nodiscard]] const std::string& get_write_error() const { return write_error_; }
  std::vector<std::string> take_log_lines() { return std::exchange(log_lines_, {}); }

 private:
  void start_write();
  void finish_write(TimePoint now);

  std::filesystem::path path_;
  AirSwitch& air_switch_;
  ByteVector unsaved_bytes_;  // Being written, or waiting for retry_time_.
  std::future<void> pending_write_;
  TimePoint retry_time_ = kNever;
  std::string write_error_;
  std::vector<std::string> log_lines_;
};

}  // namespace viewcast

// One file or pipe of `camera` or `audio send`. It gives its CaptureClock the times of its polls and reads.
#pragma once

#include <string>

#include "core/base/error.h"
#include "platform/files/file_descriptor.h"
#include "tools/stream_io/capture_clock.h"

namespace viewcast {

// Its errors are InputErrors that do not name the file.
class InputFile {
 public:
  // "-" is standard input.
  InputFile(const std::string& path, const InputTiming& timing);

  // Does not block. Call it after each wait_for_input.
  bool poll_readable();
  // Call it when the file is readable. The result is empty at the end of the file, and valid until the next call.
  ByteSpan read_chunk();
  [[nodiscard]] int get_file_descriptor() const { return file_.get(); }
  [[nodiscard]] CaptureClock& get_clock() { return clock_; }

 private:
  TimestampClock timestamp_clock_;
  CaptureClock clock_;
  FileDescriptor file_;
  ByteVector chunk_;
};

// Returns when a descriptor is readable, after `timeout`, or when `timing` needs the next poll_readable.
void wait_for_input(std::span<const int> file_descriptors, Duration timeout, const InputTiming& timing);

// Returns the result of `operation`, and puts the file's name before the message of its InputError.
auto run_with_file_name(const std::string& path, const auto& operation) try {
  return operation();
} catch (const InputError& error) {
  throw InputError((path == "-" ? "standard input" : path) + ": " + error.what());
}

}  // namespace viewcast

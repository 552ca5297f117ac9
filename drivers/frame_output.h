// What all sensor drivers share. A driver writes one camera's frames to standard output, in the raw pipe's format of
// docs/capture.md. It exits after any error, and `viewcast capture` then starts it again.
#pragma once

#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>

namespace viewcast::drivers {

inline int64_t read_monotonic_time_us() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

// Passes frames from the SDK's thread to the pipe. Only the newest one waits, so a slow reader never blocks the SDK,
// which would make arrival times late.
class FrameOutput {
 public:
  // SDKs print to standard output, so the frames get a descriptor of their own.
  FrameOutput() : file_(fdopen(dup(STDOUT_FILENO), "w")) {
    if (file_ == nullptr || isatty(STDOUT_FILENO) != 0)
      throw std::runtime_error("standard output must be a pipe; `viewcast capture` runs this program");
    dup2(STDERR_FILENO, STDOUT_FILENO);
  }

  void submit_frame(const nlohmann::json& header, const void* depths, size_t depth_size, const void* colors,
                    size_t color_size) {
    std::string frame = header.dump() + '\n';
    frame.reserve(frame.size() + depth_size + color_size);
    frame.append(static_cast<const char*>(depths), depth_size);
    if (color_size > 0) frame.append(static_cast<const char*>(colors), color_size);
    const std::scoped_lock lock(mutex_);
    pending_frame_ = std::move(frame);
    has_news_.notify_one();
  }

  void report_error(const std::string& message) {
    const std::scoped_lock lock(mutex_);
    error_ = message;
    has_news_.notify_one();
  }

  // Ends the process after an error, without destructors: an SDK may hang while it closes an unplugged camera.
  [[noreturn]] void write_frames(const char* program_name) {
    using std::chrono::seconds;
    for (seconds timeout(10);; timeout = seconds(2)) {
      std::unique_lock lock(mutex_);
      if (!has_news_.wait_for(lock, timeout, [this] { return !pending_frame_.empty() || !error_.empty(); }))
        exit_driver(program_name, "the camera delivered no frame for " + std::to_string(timeout.count()) + " s");
      if (!error_.empty()) exit_driver(program_name, error_);
      const std::string frame = std::exchange(pending_frame_, "");
      lock.unlock();
      if (std::fwrite(frame.data(), frame.size(), 1, file_) != 1 || std::fflush(file_) != 0)
        exit_driver(program_name, "standard output cannot be written");
    }
  }

  [[noreturn]] static void exit_driver(const char* program_name, const std::string& message) {
    std::fprintf(stderr, "%s: %s\n", program_name, message.c_str());
    std::_Exit(1);
  }

 private:
  std::FILE* file_;
  std::mutex mutex_;
  std::condition_variable has_news_;
  std::string pending_frame_;
  std::string error_;
};

}  // namespace viewcast::drivers

// Stores the newest content of one state file on a thread of its own, because a gateway that waits 50 ms for a disk
// loses its role. Each write creates missing directories, is atomic and synchronized, and is retried until it succeeds.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

namespace viewcast {

// Returns what is written for `content` into new_file, which is still empty.
using StateFormatter = std::string (*)(std::string_view content, const std::filesystem::path& new_file);

// One attempt, on the calling thread. Returns the error message, or an empty string after success.
[[nodiscard]] std::string write_state_file(const std::filesystem::path& path, std::string_view content,
                                           StateFormatter format_content = nullptr);

class StateFileWriter {
 public:
  struct Progress {
    std::optional<std::string> stored_content;  // The newest that reached the disk since the last take_progress().
    std::string error;                          // Why the newest attempt failed. Empty after one that succeeded.
    bool is_pending = false;                    // The content of the last request_write() is not stored yet.
  };

  explicit StateFileWriter(std::filesystem::path path, StateFormatter format_content = nullptr);
  // Makes a last attempt at a pending write, and logs its failure.
  ~StateFileWriter();

  // Neither waits for the disk. A request replaces an earlier one that is still pending.
  void request_write(std::string content);
  Progress take_progress();

 private:
  void write_requests(const std::stop_token& token);

  std::filesystem::path path_;
  StateFormatter format_content_;
  std::mutex mutex_;
  std::condition_variable_any request_condition_;
  std::optional<std::string> requested_content_;
  Progress progress_;
  std::jthread thread_;
};

}  // namespace viewcast

// Runs a RevocationFile on a thread of its own, so that a slow disk delays no frame.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "core/gateway/gateway.h"
#include "daemon/gateway_host/revocation_file.h"

namespace viewcast {

class RevocationWorker {
 public:
  // Loads the stored lists into `security`. Throws as RevocationFile does.
  RevocationWorker(const GatewayFile& file, const std::filesystem::path& file_path, SecurityProvider& security);
  // Makes a last attempt to store the lists in force, and logs its failure.
  ~RevocationWorker();

  // Neither waits for the disk. Passes the lists in force to the thread, if they have changed.
  void request_storage();
  // Passes the lists from files to `gateway`, and returns log lines. "In force" follows the attempt to store a list.
  std::vector<std::string> apply_lists(TimePoint now, Gateway& gateway);

 private:
  void synchronize_files();

  const SecurityProvider& security_;
  uint64_t requested_version_ = 0;

  // Only thread_ uses these.
  RevocationFile file_;
  uint64_t published_version_ = 0;
  std::string write_error_;

  std::mutex mutex_;
  std::condition_variable_any request_condition_;
  std::vector<RevocationList> requested_lists_;
  std::vector<RevocationList> loaded_lists_;
  std::vector<std::string> log_lines_;
  std::jthread thread_;
};

}  // namespace viewcast

// Makes a running gateway or edge reload its files, and returns the result that the process itself reports.
//
// The requester listens on an abstract Unix socket that has the process's id in its name, and then sends SIGHUP. The
// process connects to that socket before it reads any file, so its reply is about files at least as new as the request.
#pragma once

#include <sys/types.h>

#include <string>

#include "core/base/error.h"
#include "platform/files/file_descriptor.h"

namespace viewcast {

// The new settings are valid, but a running process cannot apply them.
class RestartRequiredError : public InputError {
 public:
  using InputError::InputError;
};

enum class ReloadStatus : char { kApplied = 'A', kRefused = 'F', kRestartRequired = 'R' };

struct ReloadResult {
  ReloadStatus status = ReloadStatus::kApplied;
  std::string reason;  // Empty for kApplied.
};

// Sends SIGHUP to `process_id` once it has blocked that signal, which terminates a starting process. A process that
// does not reply within 10 s requires a restart, unless it runs another executable than the caller. Throws InputError
// if the process cannot be signalled, or has not blocked the signal after a minute.
ReloadResult request_process_reload(pid_t process_id);

// The process's side of one reload. No call blocks, and without a requester, as after a plain SIGHUP, none has an
// effect.
class ReloadReply {
 public:
  // Call it before the reload reads any file.
  void connect_to_requester();
  // Call it once the new settings are in force.
  void send_confirmation();
  void send_refusal(const std::exception& error);

 private:
  void send_result(const ReloadResult& result);

  FileDescriptor socket_;
};

}  // namespace viewcast

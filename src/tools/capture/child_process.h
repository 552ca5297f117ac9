#pragma once

#include <sys/types.h>

#include "platform/files/file_descriptor.h"
#include "tools/capture/rig_file.h"

namespace viewcast::capture {

// A program whose standard output is a pipe. It shares standard error with this process.
//
// It leads a process group, so that a driver behind a shell script is stopped with the script. That group does not
// receive the terminal's signals, so this process forwards SIGHUP, SIGINT, SIGQUIT and SIGTERM. Each then has the
// action that it had before the first ChildProcess, such as that of close_clients_at_stop_signals.
class ChildProcess {
 public:
  // Throws InputError if the program cannot be started.
  explicit ChildProcess(const CommandSource& command);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Sends SIGTERM to the process group, and SIGKILL after 1 s.
  ~ChildProcess();

  [[nodiscard]] int get_output_descriptor() const { return output_.get(); }

 private:
  FileDescriptor output_;
  pid_t process_id_ = 0;
};

}  // namespace viewcast::capture

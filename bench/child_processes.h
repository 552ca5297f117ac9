// Process and network-namespace plumbing for benchmarks.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

namespace viewcast {

// Forked children that end with this object, or with this process.
class ChildProcesses {
 public:
  ChildProcesses() = default;
  ChildProcesses(const ChildProcesses&) = delete;
  ChildProcesses& operator=(const ChildProcesses&) = delete;
  ~ChildProcesses();

  pid_t start_process(const std::function<void()>& run_child);
  // Throws if a child has ended.
  void check_running() const;

 private:
  std::vector<pid_t> process_ids_;
};

// Throws unless the command exits with 0.
void run_command(const std::vector<std::string>& arguments);
[[noreturn]] void replace_process(const std::vector<std::string>& arguments);
// Moves the process into a new network namespace whose loopback interface is up with an MTU of 1,500 bytes. Without
// root it first enters a new user namespace.
void enter_network_namespace();

}  // namespace viewcast

// Process and network-namespace plumbing for benchmarks.
#pragma once

#include <sys/mman.h>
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

// Constructs an object in memory that later children share. It is never destroyed.
template <typename Object>
Object& create_shared_object() {
  void* memory = mmap(nullptr, sizeof(Object), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return *new (memory) Object;
}

// Throws unless the command exits with 0.
void run_command(const std::vector<std::string>& arguments);
[[noreturn]] void replace_process(const std::vector<std::string>& arguments);
// Moves the process into a new network namespace whose loopback interface is up with an MTU of 1,500 bytes. Without
// root it first enters a new user namespace.
void enter_network_namespace();

}  // namespace viewcast

#include "tools/capture/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "core/base/error.h"

namespace viewcast::capture {
namespace {

// The process group of each ChildProcess, and 0 in unused entries. A signal handler reads them.
std::array<std::atomic<pid_t>, kMaxCameraCount> group_ids;  // NOLINT(*-avoid-non-const-global-variables)

// By signal number, the action that forward_signal has replaced.
std::array<struct sigaction, NSIG> previous_actions;  // NOLINT(*-avoid-non-const-global-variables)

void replace_group_id(pid_t old_id, pid_t new_id) {
  for (std::atomic<pid_t>& entry : group_ids) {
    if (pid_t expected = old_id; entry.compare_exchange_strong(expected, new_id)) return;
  }
  VIEWCAST_ASSERT(false);
}

void forward_signal(int signal_number) {
  for (const pid_t group_id : group_ids) {
    if (group_id != 0) kill(-group_id, signal_number);
  }
  const auto previous_handler = previous_actions[signal_number].sa_handler;
  if (previous_handler != SIG_DFL) return previous_handler(signal_number);
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// A signal that is ignored, as SIGHUP is under nohup, stays ignored.
void install_signal_handlers() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    sigaction(signal_number, nullptr, &previous_actions[signal_number]);
    if (previous_actions[signal_number].sa_handler != SIG_IGN) std::signal(signal_number, forward_signal);
  }
}

}  // namespace

ChildProcess::ChildProcess(const CommandSource& command) {
  static std::once_flag handlers_flag;
  std::call_once(handlers_flag, install_signal_handlers);
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  output_ = FileDescriptor(ends[0]);
  const FileDescriptor write_end(ends[1]);
  std::vector<std::string> arguments = command.arguments;
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, write_end.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  if (!command.working_directory.empty())
    posix_spawn_file_actions_addchdir_np(&actions, command.working_directory.c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const int error = posix_spawnp(&process_id_, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw InputError(fmt::format("cannot execute {}: {}", arguments[0], std::generic_category().message(error)));
  replace_group_id(0, process_id_);
}

ChildProcess::~ChildProcess() {
  output_ = FileDescriptor();
  const auto has_members = [this] {
    while (waitpid(-process_id_, nullptr, WNOHANG) > 0) continue;
    return kill(-process_id_, 0) == 0;
  };
  kill(-process_id_, SIGTERM);
  for (int attempt = 0; attempt < 50 && has_members(); ++attempt) std::this_thread::sleep_for(20ms);
  if (has_members()) kill(-process_id_, SIGKILL);
  replace_group_id(process_id_, 0);
  while (waitpid(-process_id_, nullptr, 0) > 0) continue;
}

}  // namespace viewcast::capture

#include "tools/capture/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "core/base/error.h"

namespace viewcast::capture {

ChildProcess::ChildProcess(const CommandSource& command) {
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
  const int error = posix_spawnp(&process_id_, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw InputError(fmt::format("cannot execute {}: {}", arguments[0], std::generic_category().message(error)));
}

ChildProcess::~ChildProcess() {
  output_ = FileDescriptor();
  kill(process_id_, SIGTERM);
  for (int attempt = 0; attempt < 50; ++attempt) {
    if (waitpid(process_id_, nullptr, WNOHANG) != 0) return;
    std::this_thread::sleep_for(20ms);
  }
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace viewcast::capture

#include "daemon/gateway_host/reload_signal.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

bool is_sighup_blocked(pid_t process_id) {
  constexpr size_t kMaxStatusSize = 1 << 20;
  constexpr std::string_view kMaskKey = "\nSigBlk:";
  const std::string status = read_file(fmt::format("/proc/{}/status", process_id), kMaxStatusSize);
  const size_t offset = status.find(kMaskKey);
  if (offset == std::string::npos) throw InputError(fmt::format("/proc/{}/status has no SigBlk", process_id));
  return (std::stoull(status.substr(offset + kMaskKey.size()), nullptr, 16) & (1U << (SIGHUP - 1))) != 0;
}

}  // namespace

void send_reload_signal(pid_t process_id) {
  const TimePoint deadline = read_process_clock() + 60s;
  while (!is_sighup_blocked(process_id)) {
    if (read_process_clock() > deadline) throw InputError(fmt::format("process {} does not await SIGHUP", process_id));
    std::this_thread::sleep_for(10ms);
  }
  if (kill(process_id, SIGHUP) != 0)
    throw InputError(fmt::format("cannot signal process {}: {}", process_id, std::generic_category().message(errno)));
}

}  // namespace viewcast

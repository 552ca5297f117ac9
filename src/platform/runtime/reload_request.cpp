#include "platform/runtime/reload_request.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>
#include <thread>

#include "platform/files/read_file.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

constexpr Duration kSignalTimeout = 60s;
constexpr std::chrono::seconds kReplyTimeout = 10s;
constexpr Duration kRetryInterval = 10ms;
constexpr size_t kMaxReplySize = 4096;

bool is_sighup_blocked(pid_t process_id) {
  constexpr size_t kMaxStatusSize = 1 << 20;
  constexpr std::string_view kMaskKey = "\nSigBlk:";
  const std::string status = read_file(fmt::format("/proc/{}/status", process_id), kMaxStatusSize);
  const size_t offset = status.find(kMaskKey);
  if (offset == std::string::npos) throw InputError(fmt::format("/proc/{}/status has no SigBlk", process_id));
  return (std::stoull(status.substr(offset + kMaskKey.size()), nullptr, 16) & (1U << (SIGHUP - 1))) != 0;
}

// True after a package's upgrade has replaced the file. False if it is unknown, as for a process that has ended.
bool has_other_executable(pid_t process_id) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process_id), error);
  return !error && path != std::filesystem::read_symlink("/proc/self/exe");  // A replaced file's path has a suffix.
}

// Returns false if `predicate` is still false after `timeout`.
bool wait_until(Duration timeout, const auto& predicate) {
  const TimePoint deadline = read_process_clock() + timeout;
  while (!predicate()) {
    if (read_process_clock() > deadline) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

FileDescriptor open_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

// `call` is bind or connect.
int call_with_address(const auto& call, const FileDescriptor& socket, pid_t process_id) {
  sockaddr_un address{.sun_family = AF_UNIX};
  // The first byte of an abstract name is 0.
  fmt::format("viewcast-reload-{}", process_id).copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

// Returns no descriptor unless the next connection is from `process_id`.
FileDescriptor accept_connection(const FileDescriptor& listener, pid_t process_id) {
  FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  ucred peer{};
  socklen_t size = sizeof(peer);
  const bool is_expected_process =
      getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.pid == process_id;
  return is_expected_process ? std::move(connection) : FileDescriptor();
}

}  // namespace

ReloadResult request_process_reload(pid_t process_id) {
  if (!wait_until(kSignalTimeout, [&] { return is_sighup_blocked(process_id); }))
    throw InputError(fmt::format("process {} does not await SIGHUP", process_id));
  const FileDescriptor listener = open_socket();
  check_system_call(listener.get(), "socket");
  // Another requester holds the name until its reply or its timeout. Without the name, the signal is still sent.
  if (wait_until(2 * kReplyTimeout, [&] { return call_with_address(bind, listener, process_id) == 0; }))
    check_system_call(listen(listener.get(), SOMAXCONN), "listen");
  if (kill(process_id, SIGHUP) != 0)
    throw InputError(fmt::format("cannot signal process {}: {}", process_id, std::generic_category().message(errno)));
  FileDescriptor connection;
  std::string reply(kMaxReplySize, '\0');
  ssize_t reply_size = -1;
  wait_until(kReplyTimeout, [&] {
    if (connection.get() < 0) connection = accept_connection(listener, process_id);
    reply_size = recv(connection.get(), reply.data(), reply.size(), 0);
    return reply_size >= 0;
  });
  if (reply_size <= 0) {
    const std::string reason =
        fmt::format("process {} did not confirm the reload within {} s", process_id, kReplyTimeout.count());
    if (!has_other_executable(process_id)) return {ReloadStatus::kRestartRequired, reason};
    // A restart would change the release, and the other machines may not have the new one's protocol yet.
    return {ReloadStatus::kRefused, reason +
                                        "; it runs another executable, and release 0.5.0 and earlier reload without a "
                                        "confirmation; see its log, or upgrade it with the installer's --restart"};
  }
  return {static_cast<ReloadStatus>(reply[0]), reply.substr(1, static_cast<size_t>(reply_size) - 1)};
}

void ReloadReply::connect_to_requester() {
  socket_ = open_socket();
  if (call_with_address(connect, socket_, getpid()) != 0) socket_ = FileDescriptor();
}

void ReloadReply::send_confirmation() {
  send_result({});
}

void ReloadReply::send_refusal(const std::exception& error) {
  const bool is_restart_required = dynamic_cast<const RestartRequiredError*>(&error) != nullptr;
  send_result({is_restart_required ? ReloadStatus::kRestartRequired : ReloadStatus::kRefused,
               fmt::format("the reload was refused, and the previous settings stay in force: {}", error.what())});
}

void ReloadReply::send_result(const ReloadResult& result) {
  const FileDescriptor socket = std::move(socket_);
  const std::string reply = static_cast<char>(result.status) + result.reason.substr(0, kMaxReplySize - 1);
  if (socket.get() >= 0) send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
}

}  // namespace viewcast

#include "tools/stream_io/stop_signals.h"

#include <semaphore.h>

#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "platform/files/signal_block.h"
#include "sdk/client/socket_host.h"

namespace viewcast {
namespace {

sem_t signal_semaphore;
std::atomic<int> received_signal_number = 0;
std::atomic<bool> is_stop_deferred = false;

void record_signal(int signal_number) {
  received_signal_number = signal_number;
  if (!is_stop_deferred) sem_post(&signal_semaphore);
}

void close_clients_after_signal() {
  while (sem_wait(&signal_semaphore) != 0) continue;
  end_process_by_stop_signal();
}

void install_handlers() {
  sem_init(&signal_semaphore, /*pshared=*/0, /*value=*/0);
  const SignalBlock signal_block;
  std::thread(close_clients_after_signal).detach();
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_DFL) std::signal(signal_number, record_signal);
  }
}

}  // namespace

void close_clients_at_stop_signals() {
  static std::once_flag once_flag;
  std::call_once(once_flag, install_handlers);
}

StopDeferral::StopDeferral() {
  is_stop_deferred = true;
  close_clients_at_stop_signals();
}

StopDeferral::~StopDeferral() {
  is_stop_deferred = false;
}

bool is_stop_requested() {
  return received_signal_number != 0;
}

// The default action ends the process, so its parent sees the signal as the cause.
void end_process_by_stop_signal() {
  SocketHost::stop_all_threads();
  const int signal_number = received_signal_number;
  std::signal(signal_number, SIG_DFL);
  sigset_t signal_set;
  sigemptyset(&signal_set);
  sigaddset(&signal_set, signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signal_set, nullptr);
  std::raise(signal_number);
  // The kernel discards the signal for process 1 of a container. A shell reports a signal with the same exit code.
  constexpr int kSignalExitCodeBase = 128;
  std::_Exit(kSignalExitCodeBase + signal_number);
}

}  // namespace viewcast

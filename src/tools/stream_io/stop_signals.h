#pragma once

namespace viewcast {

// From the first call, SIGINT, SIGTERM and SIGHUP end the process only after its clients have told their gateways that
// they close. A gateway otherwise counts a publisher as vanished, and `air off` exits with 3. A signal that the process
// ignores, blocks or handles itself is not affected.
void close_clients_at_stop_signals();

// While one exists, those signals only set is_stop_requested, so that a loop can first store its state.
class StopDeferral {
 public:
  StopDeferral();
  StopDeferral(const StopDeferral&) = delete;
  StopDeferral& operator=(const StopDeferral&) = delete;
  ~StopDeferral();
};

bool is_stop_requested();
// Requires is_stop_requested.
[[noreturn]] void end_process_by_stop_signal();

}  // namespace viewcast

// One gateway, camera or viewer across its faults and restarts. Faults may overlap, so they are counted: the process
// exists while no kill is in force, and runs while no pause is.
#pragma once

#include <memory>

#include "lab/testbed/deployment.h"

namespace viewcast::testbed {

class SupervisedProcess {
 public:
  // While the process is down, a socket on `listen_address` keeps the port and discards datagrams without ICMP errors.
  SupervisedProcess(ProcessPlan plan, std::optional<SocketAddress> listen_address)
      : plan_(std::move(plan)), listen_address_(listen_address) {}

  void start();
  // Starts a second process, which this object supervises from now on. Returns the first, if it is running.
  std::unique_ptr<ChildProcess> start_duplicate();
  // Makes the next start empty the state directory, as the first one does. A restart is no reboot, so the
  // ReferenceSnapshot stays.
  void discard_state() { keeps_state_ = false; }
  void begin_fault(scenario::Signal signal);
  void end_fault(scenario::Signal signal);
  // Ends the process with SIGTERM, for good.
  void request_stop();

  // Reaps the process if it has ended, and restarts it if that is due. Returns the wait status of an exit that no
  // fault or stop caused.
  std::optional<int> poll_exit();

  // The CPU time is summed over restarts.
  ResourceUsage read_usage();

  [[nodiscard]] bool is_alive() const { return child_ != nullptr; }
  [[nodiscard]] bool is_running() const { return is_alive() && !is_exit_expected_ && pause_count_ == 0; }
  [[nodiscard]] const ProcessPlan& get_plan() const { return plan_; }

 private:
  ProcessPlan plan_;
  std::optional<SocketAddress> listen_address_;
  std::unique_ptr<ChildProcess> child_;
  std::optional<emulator::EmulatorSocket> silent_socket_;
  int kill_count_ = 0;
  int pause_count_ = 0;
  bool is_exit_expected_ = false;
  bool has_started_ = false;
  bool keeps_state_ = false;
  Duration earlier_cpu_time_{};
  Duration child_cpu_time_{};
};

}  // namespace viewcast::testbed

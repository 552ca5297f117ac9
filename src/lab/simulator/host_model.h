// The timing of a process's event loop on a machine where waking up and computing take time.
//
// A turn has the phases of UdpHost. The process sleeps until an event and the TurnLimiter allow a turn, and gets a core
// after a random wakeup delay. It reads the queued datagrams with their arrival times, and then advances. The datagrams
// of a turn leave when the turn ends, so a long turn leaves the uplink idle. With a cpu_share, each phase lasts
// as long as its work takes on that part of a core, the gateway gets the load reports of GatewayHost, and liveness
// notices leave during long turns.
#pragma once

#include "core/base/random.h"
#include "lab/simulator/process.h"
#include "platform/runtime/turn_limiter.h"

namespace viewcast::simulator {

struct HostStatistics {
  Duration busy_time{};
  Duration max_turn_duration{};
  Duration cpu_time{};  // Modelled, while the host had a cpu_share.
};

class HostModel {
 public:
  // See TurnLimiter for turn_interval, and SimulationOptions for cpu_time_factor.
  HostModel(Duration turn_interval, double cpu_time_factor, uint64_t seed);

  // Continues the turn of `process`, or begins one. Returns the step of the next call, unless only an event can cause
  // work.
  std::optional<Step> run_process(Step step, const scenario::HostSettings& settings, Process& process);

  [[nodiscard]] const HostStatistics& get_statistics() const { return statistics_; }

 private:
  enum class Phase : uint8_t { kSleeping, kWaking, kReceiving, kAdvancing };

  void begin_wakeup(Duration event_time, const scenario::HostSettings& settings);
  // Runs `work`, and returns its duration: the modelled CPU time divided by cpu_share, plus the real CPU time
  // multiplied by cpu_time_factor_.
  Duration run_work(const scenario::HostSettings& settings, const Process& process, const auto& work);
  Duration receive_datagrams(const scenario::HostSettings& settings, Process& process);
  void report_load(const scenario::HostSettings& settings, Process& process);

  double cpu_time_factor_;
  Random random_;
  TurnLimiter turn_limiter_;
  Phase phase_ = Phase::kSleeping;
  // These are true times, which are not rounded to steps.
  Duration phase_end_time_ = Duration::min();
  Duration turn_start_time_{};
  Duration sent_advance_time_{};  // Of the last advance whose datagrams have left.
  Duration liveness_time_{};      // Of the next liveness notices.
  std::optional<Step> timer_step_;
  Duration load_time_ = Duration::min();  // Of the last load report.
  Duration busy_time_at_load_time_{};
  HostStatistics statistics_;
};

}  // namespace viewcast::simulator

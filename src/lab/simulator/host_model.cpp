#include "lab/simulator/host_model.h"

#include <ctime>

#include "platform/runtime/udp_host.h"

namespace viewcast::simulator {
namespace {

constexpr size_t kReceiveBatchSize = 32;

double read_thread_cpu_time_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) * 1e-9);
}

}  // namespace

HostModel::HostModel(Duration turn_interval, double cpu_time_factor, uint64_t seed)
    : cpu_time_factor_(cpu_time_factor), random_(seed), turn_limiter_(turn_interval, kSocketBufferSize) {}

Duration HostModel::run_work(const scenario::HostSettings& settings, const Process& process, const auto& work) {
  const double start_time_s = cpu_time_factor_ > 0 ? read_thread_cpu_time_s() : 0;
  const auto previous_cpu_time = compute_cpu_time(process.get_work());
  work();
  const Duration real_time =
      cpu_time_factor_ > 0 ? from_seconds((read_thread_cpu_time_s() - start_time_s) * cpu_time_factor_) : 0us;
  if (!settings.cpu_share) return real_time;
  const auto cpu_time = std::chrono::round<Duration>(compute_cpu_time(process.get_work()) - previous_cpu_time);
  statistics_.cpu_time += cpu_time;
  return real_time + from_seconds(to_seconds(cpu_time) / *settings.cpu_share);
}

// As in UdpHost, a backlog is read in batches and for a limited time, so that timers and heartbeats still run.
Duration HostModel::receive_datagrams(const scenario::HostSettings& settings, Process& process) {
  const size_t batch_size = settings.cpu_share ? kReceiveBatchSize : SIZE_MAX;
  const auto receive_batch = [&] { process.receive_datagrams(/*has_arrival_times=*/true, batch_size); };
  Duration duration = run_work(settings, process, receive_batch);
  const Duration max_duration = duration + get_receive_time_limit(process.get_send_delay());
  while (process.has_pending_datagram() && duration < max_duration)
    duration += run_work(settings, process, receive_batch);
  return duration;
}

// As in GatewayHost, the wait for a core counts as idle time.
void HostModel::report_load(const scenario::HostSettings& settings, Process& process) {
  if (phase_end_time_ < load_time_ + Gateway::kLoadInterval) return;
  const Duration busy_time = statistics_.busy_time + (phase_end_time_ - turn_start_time_);
  if (load_time_ != Duration::min()) {
    const double busy_share =
        to_seconds(busy_time - busy_time_at_load_time_) / to_seconds(phase_end_time_ - load_time_);
    turn_limiter_.record_busy_share(busy_share);
    if (settings.cpu_share) process.record_cpu_load(busy_share);
  }
  load_time_ = phase_end_time_;
  busy_time_at_load_time_ = busy_time;
}

// A process whose next turn is due when the previous one ends keeps its core.
void HostModel::begin_wakeup(Duration event_time, const scenario::HostSettings& settings) {
  phase_ = Phase::kWaking;
  const Duration limit_time = turn_limiter_.get_next_turn_time().time_since_epoch();
  if (std::max(event_time, limit_time) <= phase_end_time_) return;
  const Duration delay = draw_exponential_delay(random_, settings.wakeup_delay_ms);
  if (limit_time > phase_end_time_) turn_limiter_.record_wakeup_delay(delay);
  phase_end_time_ = std::max(event_time, limit_time) + delay;
}

std::optional<Step> HostModel::run_process(Step step, const scenario::HostSettings& settings, Process& process) {
  const Duration now = step * kStepDuration;
  while (phase_end_time_ <= now) {
    switch (phase_) {
      case Phase::kSleeping:
        begin_wakeup(now, settings);
        break;
      case Phase::kWaking:
        phase_ = Phase::kReceiving;
        turn_start_time_ = phase_end_time_;
        turn_limiter_.record_turn(TimePoint(turn_start_time_), process.get_queued_byte_count(),
                                  process.get_max_turn_interval().value_or(Duration::max()),
                                  process.get_min_turn_interval());
        process.hold_datagrams();
        phase_end_time_ += receive_datagrams(settings, process);
        break;
      case Phase::kReceiving:
        phase_ = Phase::kAdvancing;
        report_load(settings, process);
        phase_end_time_ += run_work(settings, process, [&] { timer_step_ = process.advance_program(); });
        phase_end_time_ += from_milliseconds(settings.turn_ms);
        break;
      case Phase::kAdvancing:
        phase_ = Phase::kSleeping;
        process.release_datagrams();
        process.record_send_delay();
        sent_advance_time_ = now - process.get_send_delay();
        liveness_time_ = sent_advance_time_ + kLivenessDelay;
        statistics_.busy_time += phase_end_time_ - turn_start_time_;
        statistics_.max_turn_duration = std::max(statistics_.max_turn_duration, phase_end_time_ - turn_start_time_);
        if (!process.has_pending_event() && timer_step_.value_or(INT64_MAX) > step) return timer_step_;
        begin_wakeup(phase_end_time_, settings);
        break;
    }
  }
  if (!settings.cpu_share || now > sent_advance_time_ + kMaxLivenessTime) return round_up_to_step(phase_end_time_);
  if (now >= liveness_time_) {
    process.send_liveness_notices();
    liveness_time_ = now + kLivenessInterval;
  }
  return round_up_to_step(std::min(phase_end_time_, liveness_time_));
}

}  // namespace viewcast::simulator

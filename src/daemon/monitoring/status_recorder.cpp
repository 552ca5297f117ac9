#include "daemon/monitoring/status_recorder.h"

#include <ctime>

#include "core/gateway/status_exchange.h"

namespace viewcast {
namespace {

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace

StatusRecorder::StatusRecorder(Gateway& gateway, const UdpHost& host) : host_(host) {
  gateway.get_status_exchange().set_status_extension(
      [this](GatewayStatus& status) { meter_.add_measurements(status); });
}

void StatusRecorder::record_status(TimePoint now, const GatewayStatus& status) {
  meter_.record_status(now, status,
                       {.timer_delay = now - std::min(now, due_time_),
                        .cpu_time = read_thread_cpu_time(),
                        .socket_drop_count = host_.get_counters().receive_drop_count});
  due_time_ = now + SiteMeter::kSampleInterval;
}

}  // namespace viewcast

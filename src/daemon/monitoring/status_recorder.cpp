#include "daemon/monitoring/status_recorder.h"

#include "core/gateway/status_exchange.h"
#include "platform/runtime/cpu_quota.h"

namespace viewcast {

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

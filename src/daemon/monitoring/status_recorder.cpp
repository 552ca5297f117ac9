#include "daemon/monitoring/status_recorder.h"

#include <algorithm>

#include "core/gateway/status_exchange.h"
#include "platform/runtime/cpu_quota.h"

namespace viewcast {

void add_listed_members(GatewayStatus& status, const GatewayFile& file) {
  status.listed_edge_names = file.edge_names;
  if (std::ranges::count(file.gateway.relay_site_names, status.site_name) > 0) status.is_relay = true;
  for (uint16_t index = 0; index < file.camera_count; ++index) {
    const auto range = std::ranges::equal_range(status.cameras, index, {}, &CameraStatus::camera_index);
    if (!range.empty()) continue;
    // The gateway lists every camera whose air state differs from that of the site.
    status.cameras.insert(
        range.begin(), {.camera_index = index, .is_off_air = status.is_off_air, .on_air_count = status.on_air_count});
  }
}

StatusRecorder::StatusRecorder(Gateway& gateway, const UdpHost& host, const GatewayFile& file) : host_(host) {
  gateway.get_status_exchange().set_status_extension([this, &file](GatewayStatus& status) {
    add_listed_members(status, file);
    meter_.add_measurements(status);
  });
}

void StatusRecorder::record_status(TimePoint now, const GatewayStatus& status) {
  meter_.record_status(now, status,
                       {.timer_delay = now - std::min(now, due_time_),
                        .cpu_time = read_thread_cpu_time(),
                        .socket_drop_count = host_.get_counters().receive_drop_count});
  due_time_ = now + SiteMeter::kSampleInterval;
}

}  // namespace viewcast

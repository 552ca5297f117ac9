#include "daemon/monitoring/outage_reader.h"

#include <utility>

namespace viewcast {

void OutageReader::mark_outages(TimePoint now, GatewayStatus& report, uint16_t active_index) {
  const bool is_comparable = std::exchange(active_index_, active_index) == active_index;
  const auto has_risen = [is_comparable](Duration& previous, Duration current) {
    return std::exchange(previous, current) < current && is_comparable;
  };
  if (has_risen(isolation_duration_, report.isolation_duration)) report.is_isolated = true;
  for (CameraStatus& camera : report.cameras) {
    Camera& entry = cameras_[camera.camera_index];
    if (has_risen(entry.outage_duration, camera.outage_duration)) camera.is_publishing = false;
    if (!camera.is_publishing) entry.stop_time = now;
  }
}

std::vector<uint16_t> OutageReader::list_stopped_cameras(TimePoint start_time) const {
  std::vector<uint16_t> indexes;
  for (const auto& [index, camera] : cameras_) {
    if (camera.stop_time >= start_time) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace viewcast

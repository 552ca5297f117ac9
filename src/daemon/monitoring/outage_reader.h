// Makes an outage that began and ended between two reports of a site visible, from the counters of its SiteMeter.
#pragma once

#include <map>

#include "core/gateway_context/gateway_status.h"

namespace viewcast {

class OutageReader {
 public:
  // Marks the site as isolated, and a camera as not publishing, if it was so at any time since the previous call.
  void mark_outages(TimePoint now, GatewayStatus& report, uint16_t active_index);
  // The cameras that were not publishing at some call since start_time.
  [[nodiscard]] std::vector<uint16_t> list_stopped_cameras(TimePoint start_time) const;

 private:
  struct Camera {
    Duration outage_duration{};
    TimePoint stop_time = kDistantPast;
  };

  std::optional<uint16_t> active_index_;  // The counters of two gateways cannot be compared.
  Duration isolation_duration_{};
  std::map<uint16_t, Camera> cameras_;
};

}  // namespace viewcast

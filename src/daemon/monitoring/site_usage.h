// The rates of the tracks that a site's lines carry, without headers, repair and probes.
#pragma once

#include <map>

#include "core/gateway_context/gateway_status.h"

namespace viewcast {

class SiteUsage {
 public:
  explicit SiteUsage(const GatewayStatus& gateway);

  [[nodiscard]] BitRate get_uplink_rate() const { return uplink_rate_; }
  [[nodiscard]] BitRate get_downlink_rate() const { return downlink_rate_; }
  [[nodiscard]] BitRate get_link_rate(SiteId child) const;
  [[nodiscard]] BitRate get_last_hop_rate(const ViewerStatus& viewer) const;

 private:
  BitRate uplink_rate_;
  BitRate downlink_rate_;
  std::map<SiteId, BitRate> link_rates_;
  std::map<TrackId, BitRate> track_rates_;
};

}  // namespace viewcast

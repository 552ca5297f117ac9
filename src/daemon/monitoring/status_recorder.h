// Runs a SiteMeter in a gateway's process, and has the gateway's StatusExchange add the measurements to every status.
// Use it only on the gateway's thread.
#pragma once

#include "core/gateway/gateway.h"
#include "daemon/config/gateway_file.h"
#include "daemon/monitoring/site_meter.h"
#include "platform/runtime/udp_host.h"

namespace viewcast {

// Adds the cameras and edges that `file` lists, and that the gateway learns of only when they connect.
void add_listed_members(GatewayStatus& status, const GatewayFile& file);

class StatusRecorder {
 public:
  // Each status reads `file` anew, so it follows a reload.
  StatusRecorder(Gateway& gateway, const UdpHost& host, const GatewayFile& file);
  StatusRecorder(const StatusRecorder&) = delete;
  StatusRecorder& operator=(const StatusRecorder&) = delete;

  // Call it SiteMeter::kSampleInterval after the previous call. Any further delay counts as the host's.
  void record_status(TimePoint now, const GatewayStatus& status);

 private:
  const UdpHost& host_;
  SiteMeter meter_;
  TimePoint due_time_ = kNever;
};

}  // namespace viewcast

// Keeps the gateways of a site together within the rate of its uplink.
//
// A standby reports the bytes that it sends, and the active gateway's pacer counts them. In a handover, the draining
// gateway and its successor both queue frames, so both report. The one whose most urgent frame has more slack counts
// the other's bytes and thereby yields. Their two queues then act like one that sends the earliest deadline first.
#pragma once

#include <optional>
#include <set>

#include "core/gateway_context/gateway_context.h"

namespace viewcast {

class UplinkSharing {
 public:
  explicit UplinkSharing(GatewayContext& context) : context_(context) {}

  // `bytes` is a message of Topic::kUplinkUsage.
  void receive_usage(TimePoint now, ByteSpan bytes);
  // Call it in every turn.
  void report_usage(TimePoint now, const std::set<PeerId>& siblings);

 private:
  // Empty if no frame that can still arrive in time is queued.
  [[nodiscard]] std::optional<Duration> find_min_slack(TimePoint now) const;

  GatewayContext& context_;
  std::optional<UplinkUsage> reported_usage_;   // Totals; none while this gateway does not report.
  TimePoint drain_report_time_ = kDistantPast;  // When a draining sibling last reported its slack.
};

}  // namespace viewcast

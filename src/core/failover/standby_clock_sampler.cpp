#include "core/failover/standby_clock_sampler.h"

#include <algorithm>

namespace viewcast {
namespace {

// Rounded up to the election's poll, this visits 20 phases of a 15 fps period, and 10 of a 30 fps period.
constexpr Duration kPingInterval = 27ms;
constexpr size_t kMaxPathsPerInterval = 8;
constexpr double kPingSize = 100;
constexpr double kUplinkShare = 0.005;

}  // namespace

StandbyClockSampler::StandbyClockSampler(GatewayContext& context, const NeighborTable& neighbors)
    : context_(context), neighbors_(neighbors), ping_timer_(kPingInterval) {}

void StandbyClockSampler::advance(TimePoint now, std::span<const ReplicatedPath> paths) {
  if (!ping_timer_.poll_expiry(now)) return;
  const BitRate rate = context_.config.uplink_capacity * kUplinkShare;
  for (size_t count = std::min(paths.size(), kMaxPathsPerInterval); count > 0; --count) {
    if (budget_.get_backlog(now) >= kPingInterval) return;
    const ReplicatedPath& path = paths[next_path_index_++ % paths.size()];
    const PeerId peer = neighbors_.find_active_gateway(path.site);
    if (peer == PeerId::kNone || is_path_ready(path)) continue;
    context_.transport.request_acknowledgement(now, peer);
    budget_.add_cost(now, rate.get_transfer_time(kPingSize));
  }
}

bool StandbyClockSampler::is_path_ready(const ReplicatedPath& path) const {
  constexpr Duration kErrorTolerance = 1ms;
  const PeerId peer = neighbors_.find_active_gateway(path.site);
  return peer != PeerId::kNone &&
         context_.transport.get_path_status(peer).clock_error <= path.clock_error + kErrorTolerance;
}

}  // namespace viewcast

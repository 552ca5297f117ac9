#include "capacity/pacing.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kUplinkBurstBacklog = 2ms;
constexpr Duration kLocalBurstBacklog = 1ms;
constexpr size_t kMinAllowance = 1500;

}  // namespace

TimePoint get_uplink_send_time(const Uplink& uplink) {
  return std::max(uplink.bottleneck.get_queue().get_send_time(uplink.bottleneck.get_backlog_limit()),
                  uplink.burst_queue.get_send_time(kUplinkBurstBacklog));
}

TimePoint get_send_time(const Uplink& uplink, const Path& path, Duration link_backlog_limit) {
  return std::max(path.link.get_queue().get_send_time(link_backlog_limit),
                  path.kind == PathKind::kRemote ? get_uplink_send_time(uplink)
                                                 : path.burst_queue.get_send_time(kLocalBurstBacklog));
}

size_t get_allowance(TimePoint now, const Uplink& uplink, const Path& path, Duration link_backlog_limit) {
  if (get_send_time(uplink, path, link_backlog_limit) > now) return 0;
  const size_t shared_room =
      path.kind == PathKind::kRemote
          ? std::min(uplink.bottleneck.get_queue().get_room(now, uplink.bottleneck.get_backlog_limit()),
                     uplink.burst_queue.get_room(now, kUplinkBurstBacklog))
          : path.burst_queue.get_room(now, kLocalBurstBacklog);
  return std::max(kMinAllowance, std::min(shared_room, path.link.get_queue().get_room(now, link_backlog_limit)));
}

void charge_packet(TimePoint now, Uplink& uplink, Path& path, size_t wire_size) {
  path.link.get_queue().add_bytes(now, wire_size);
  if (path.kind == PathKind::kRemote) {
    uplink.bottleneck.get_queue().add_bytes(now, wire_size);
    uplink.burst_queue.add_bytes(now, wire_size);
  } else {
    path.burst_queue.add_bytes(now, wire_size);
  }
}

}  // namespace viewcast

// What may be sent on a path now, given the virtual queues that it passes.
#pragma once

#include "capacity/uplink.h"

namespace viewcast {

// The queue that pacing keeps in a busy bottleneck. It bridges a late wake-up, and it shows in the reported delays, so
// that its absence proves spare capacity. A frame of higher priority waits this long at most.
inline constexpr Duration kPacedBacklog = 10ms;

TimePoint get_uplink_send_time(const Uplink& uplink);
// It may be in the past.
TimePoint get_send_time(const Uplink& uplink, const Path& path, Duration link_backlog_limit = kPacedBacklog);
size_t get_allowance(TimePoint now, const Uplink& uplink, const Path& path,
                     Duration link_backlog_limit = kPacedBacklog);
void charge_packet(TimePoint now, Uplink& uplink, Path& path, size_t wire_size);

}  // namespace viewcast

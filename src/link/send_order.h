// The order in which queued transfers leave.
//
// kEarliestTarget sends first what must leave first, which puts every frame on time whenever any order can. Priority
// matters only when none can: as in the Moore-Hodgson algorithm, the first transfer that would be late displaces the
// least valuable one ahead of it, which moves to the next ServiceClass.
//
// The transfers of one path then move forward by the time that they need at that path's own rate, so that a nearly
// full link is not left idle while the uplink serves others.
#pragma once

#include <optional>
#include <vector>

#include "link/transfer.h"

namespace viewcast {

// `uplink_rate` is nullopt for a queue that does not use the uplink.
void plan_send_order(TimePoint now, SchedulingPolicy policy, std::optional<BitRate> uplink_rate,
                     std::vector<TransferPointer>& transfers);

// When the transfer's last byte would arrive if it had the path and the uplink to itself from `now` on, and met no
// queue.
TimePoint get_earliest_arrival_time(TimePoint now, std::optional<BitRate> uplink_rate, const Transfer& transfer);

}  // namespace viewcast

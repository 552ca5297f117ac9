// The order in which queued transfers leave: by urgency, corrected by priority as far as that makes none late.
//
// 0. Defer each frame that is too late for most of its subtree, if an independent successor is queued.
// 1. Sort by the time at which each must have left, which puts every transfer on time whenever any order can.
//    Repairs, and usually layer 0 of a layered stream, precede all other transfers.
// 2. If that order fails, then as in the Moore-Hodgson algorithm the first transfer that would be late displaces one up
//    to it, which moves to a later ServiceClass. The choice loses the least value for the time that is missing. An
//    inter-coded frame has the value of its chain, and defers the frames that depend on it.
// 3. Move the transfers of each path forward by the time that they need at that path's own rate, so that a nearly full
//    link is not left idle while the uplink serves others.
// 4. Give each transfer a lead that grows with its priority, over those that have time to spare. Large subtrees then
//    get their frames early and at a steady delay, and a backlog falls on the leaves. If the uplink's backlog ends
//    within about a frame period, the transfers instead leave in the order in which viewers would wait for them.
#pragma once

#include <optional>
#include <vector>

#include "core/link/transfer.h"

namespace viewcast {

// `uplink_rate` is nullopt for a queue that does not use the uplink.
void plan_send_order(TimePoint now, SchedulingPolicy policy, std::optional<BitRate> uplink_rate,
                     std::vector<TransferPointer>& transfers);

}  // namespace viewcast

#pragma once

#include <optional>

#include "core/link/transfer.h"

namespace viewcast {

// Finite also at a rate of 0.
Duration get_send_duration(BitRate rate, size_t byte_count);
BitRate get_path_rate(const Transfer& transfer);
// Whether the transfer waits for bytes that are overdue from upstream, and so takes no capacity.
bool is_stalled(TimePoint now, const Transfer& transfer);
// When the transfer's last byte would arrive if it had the path and the uplink to itself from `now` on, and met no
// queue. `uplink_rate` is nullopt for a queue that does not use the uplink.
TimePoint get_earliest_arrival_time(TimePoint now, std::optional<BitRate> uplink_rate, const Transfer& transfer);

}  // namespace viewcast

// Chooses the transfer that gives way when a queue cannot send all of them in time. See step 2 in send_order.h.
#pragma once

#include <optional>
#include <span>

#include "core/link/transfer.h"

namespace viewcast {

struct Demotion {
  Transfer* transfer = nullptr;
  ServiceClass service_class = ServiceClass::kDeferred;
};

// `transfers` is sorted by send_key. Returns nullopt if that order makes none of them late that could be on time.
std::optional<Demotion> find_demotion(TimePoint now, std::optional<BitRate> uplink_rate,
                                      std::span<const TransferPointer> transfers);

}  // namespace viewcast

// Enforces a HandshakeLimit.
//
// Only a Hello and its Response wait for the limit. A Finish may exceed it, so a handshake that has begun completes.
#pragma once

#include <algorithm>

#include "core/base/leaky_bucket.h"
#include "core/session/session_table.h"

namespace viewcast {

class HandshakeLimiter {
 public:
  void set_limit(std::optional<HandshakeLimit> limit) { limit_ = std::move(limit); }

  [[nodiscard]] bool is_exempt(const SocketAddress& address) const {
    return limit_ && std::ranges::count(limit_->exempt_addresses, address) > 0;
  }
  // A frequent sender may use the whole rate but only half of the burst, so the other senders go first.
  [[nodiscard]] bool is_start_allowed(TimePoint now, const SocketAddress& address, bool is_frequent = false) const {
    return !limit_ || is_exempt(address) || bucket_.get_backlog(now) < (is_frequent ? kBurstTime / 2 : kBurstTime);
  }
  void record_flight(TimePoint now, const SocketAddress& address, size_t wire_size) {
    if (!limit_ || is_exempt(address)) return;
    bucket_.add_cost(now, limit_->rate.get_transfer_time(static_cast<double>(wire_size)));
  }

 private:
  // The shortest retransmission interval, so that dials that started together can use the whole rate.
  static constexpr Duration kBurstTime = 100ms;

  std::optional<HandshakeLimit> limit_;
  LeakyBucket bucket_;
};

}  // namespace viewcast

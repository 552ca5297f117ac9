// Enforces a HandshakeLimit.
//
// Only a Hello and its Response wait for the limit. A Finish may exceed it, so a handshake that has begun completes.
#pragma once

#include <algorithm>
#include <array>

#include "core/base/leaky_bucket.h"
#include "core/session/session_table.h"

namespace viewcast {

// Each priority may use the whole rate, but a lower one less of the burst, so the higher ones go first.
enum class HandshakePriority : uint8_t {
  kFlooding,  // Its Hello lacks a member's tag or is replayed, or its address or network sends Hellos frequently.
  kUnknown,   // It has never authenticated, and such senders together send Hellos frequently.
  kNormal,
};

class HandshakeLimiter {
 public:
  void set_limit(std::optional<HandshakeLimit> limit) { limit_ = std::move(limit); }

  [[nodiscard]] bool is_exempt(const SocketAddress& address) const {
    return limit_ && std::ranges::count(limit_->exempt_addresses, address) > 0;
  }
  [[nodiscard]] bool is_start_allowed(TimePoint now, const SocketAddress& address,
                                      HandshakePriority priority = HandshakePriority::kNormal) const {
    constexpr std::array kBurstTimes{kBurstTime / 10, kBurstTime * 11 / 20, kBurstTime};
    return !limit_ || is_exempt(address) || bucket_.get_backlog(now) < kBurstTimes.at(static_cast<size_t>(priority));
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

// The estimate of one link or of the uplink, and the virtual queue that paces traffic through it.
#pragma once

#include "capacity/virtual_queue.h"

namespace viewcast {

inline constexpr BitRate kMinCapacity = BitRate::from_mbps(0.1);
inline constexpr BitRate kMaxCapacity = BitRate::from_mbps(100'000);

// The queue that pacing keeps in a busy bottleneck. It bridges a late wake-up, and it shows in the reported delays, so
// that its absence proves spare capacity. A frame of higher priority waits this long at most.
inline constexpr Duration kPacedBacklog = 10ms;

class Bottleneck {
 public:
  explicit Bottleneck(BitRate capacity, BitRate limit = kMaxCapacity) : limit_(std::max(limit, kMinCapacity)) {
    set_capacity(capacity);
  }

  [[nodiscard]] BitRate get_capacity() const { return capacity_; }
  [[nodiscard]] BitRate get_limit() const { return limit_; }
  void set_capacity(BitRate capacity) {
    capacity_ = std::clamp(capacity, kMinCapacity, limit_);
    queue_.set_rate(capacity_);
  }

  [[nodiscard]] Duration get_backlog_limit() const { return backlog_limit_; }
  void set_backlog_limit(Duration limit) { backlog_limit_ = std::min(limit, kPacedBacklog); }

  VirtualQueue& get_queue() { return queue_; }
  [[nodiscard]] const VirtualQueue& get_queue() const { return queue_; }

 private:
  BitRate limit_;
  BitRate capacity_;
  Duration backlog_limit_ = kPacedBacklog;
  VirtualQueue queue_;
};

}  // namespace viewcast

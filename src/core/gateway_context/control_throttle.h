// Whether a gateway does its periodic control work less often, because it is short of CPU time.
//
// In a large space, prices, routes, replicas and wakeups take several times as much CPU time as frames do. So they are
// reduced first, and at once. That ends the overload itself, so the throttle stays until the gateway's cores have
// idle time. See journal/cpu-model.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/cpu_load.h"

namespace viewcast {

class ControlThrottle {
 public:
  // With fewer, control work is a small part of the load.
  static constexpr size_t kMinSiteCount = 8;
  // A loop that waits longer for a core is throttled.
  static constexpr double kMaxQueueShare = 0.25;

  // Gateways with different seeds end their throttles at different times, so that shared cores fill up gradually.
  explicit ControlThrottle(uint32_t seed = 0);

  // Call it every Gateway::kLoadInterval. site_count is that of the other sites with a session.
  void record_load(const CpuLoad& load, size_t site_count);

  [[nodiscard]] bool is_on() const { return is_on_; }

 private:
  int relaxed_sample_count_;
  bool is_on_ = false;
  int sample_count_ = 0;
};

}  // namespace viewcast

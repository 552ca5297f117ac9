#include "core/gateway_context/control_throttle.h"

#include <utility>

namespace viewcast {
namespace {

constexpr double kSaturatedLoad = 0.95;
constexpr int kSaturatedSampleCount = 2;  // A pause of the process shows in one.
// On cores without idle time, a lightly loaded loop also leaves its time to the others.
constexpr double kMaxContendedQueueShare = 0.1;
constexpr double kMaxContendedIdleShare = 0.05;
// The throttle about halves the load.
constexpr double kMaxRelaxedLoad = 0.4;
constexpr double kMinRelaxedIdleShare = 0.3;
constexpr int kMinRelaxedSampleCount = 4;
constexpr uint32_t kRelaxedSampleSpread = 12;

}  // namespace

ControlThrottle::ControlThrottle(uint32_t seed)
    : relaxed_sample_count_(kMinRelaxedSampleCount + static_cast<int>(seed % kRelaxedSampleSpread)) {}

void ControlThrottle::record_load(const CpuLoad& load, size_t site_count) {
  const bool is_relaxed = load.busy_share < kMaxRelaxedLoad && load.core_idle_share > kMinRelaxedIdleShare;
  sample_count_ = (is_on_ ? is_relaxed : load.busy_share > kSaturatedLoad) ? sample_count_ + 1 : 0;
  const bool waits_for_core =
      load.queue_share > (load.core_idle_share < kMaxContendedIdleShare ? kMaxContendedQueueShare : kMaxQueueShare);
  const bool should_be_on =
      site_count >= kMinSiteCount &&
      (is_on_ ? sample_count_ < relaxed_sample_count_ : waits_for_core || sample_count_ >= kSaturatedSampleCount);
  if (std::exchange(is_on_, should_be_on) != should_be_on) sample_count_ = 0;
}

}  // namespace viewcast

#include "core/capacity/path_clock.h"

#include <algorithm>

#include "core/base/frame_info.h"

namespace viewcast {
namespace {

constexpr Duration kMaxLocalRoundTripTime = 9ms;
constexpr int64_t kSlowLocalExchanges = 6;

}  // namespace

void PathClock::update_readiness() {
  if (is_ready_ || !clock_.is_ready()) return;
  // Inside a site, a long round trip is more likely a stalled process than a slow path.
  is_ready_ = kind_ == PathKind::kRemote || clock_.get_exchange_count() >= kSlowLocalExchanges ||
              (clock_.is_settled() && clock_.get_base_round_trip_time() <= kMaxLocalRoundTripTime);
}

Duration PathClock::get_error_bound(TimePoint now) const {
  if (!clock_.is_ready()) return kMaxClockError;
  return kind_ == PathKind::kLocal ? std::min(kMaxClockError, clock_.get_absolute_error_bound(now)) : 0us;
}

}  // namespace viewcast

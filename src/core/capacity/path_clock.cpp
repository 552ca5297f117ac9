#include "core/capacity/path_clock.h"

#include <algorithm>

#include "core/base/frame_info.h"

namespace viewcast {
namespace {

constexpr Duration kMaxLocalRoundTripTime = 9ms;
constexpr Duration kMaxReadinessDelay = 5s;
// A transfer's queue varies within this time, and the PeerClock then notices it itself.
constexpr Duration kMaxInflationTime = 30s;
constexpr Duration kOffsetRecordInterval = 1s;
constexpr int64_t kSlowLocalExchanges = 6;

}  // namespace

void PathClock::update_readiness(TimePoint now, SiteRoundTrips& site_round_trips) {
  if (!clock_.is_ready()) return;
  const Duration round_trip_time = clock_.get_base_round_trip_time();
  if (kind_ == PathKind::kLocal) {
    // A long round trip is more likely a stalled process than a slow path.
    is_ready_ |= clock_.is_settled() && round_trip_time <= kMaxLocalRoundTripTime;
    is_ready_ |= clock_.get_exchange_count() >= kSlowLocalExchanges;
    return;
  }
  update_inflation(now, site_round_trips);
  if (!is_ready_) {
    is_ready_ = now - start_time_ > kMaxReadinessDelay || (clock_.is_settled() && clock_.get_inflation() == 0us);
  } else if (clock_.is_timing_proved()) {
    site_round_trips.remove_site(site_);  // The next session need not wait.
  } else if (site_ != SiteId::kNone && clock_.get_inflation() == 0us && !is_offset_provisional_) {
    site_round_trips.record_round_trip(now, site_, round_trip_time, clock_.is_path_remembered());
    record_offset(now, site_round_trips);
  }
}

void PathClock::update_inflation(TimePoint now, SiteRoundTrips& site_round_trips) {
  const bool was_inflated = clock_.get_inflation() > 0us || is_offset_provisional_;
  const bool may_be_inflated = !is_ready_ || (was_inflated && now - start_time_ < kMaxInflationTime);
  const Duration inflation =
      may_be_inflated ? site_round_trips.compute_inflation(now, site_, clock_.get_base_round_trip_time()) : 0us;
  clock_.set_inflation(inflation);
  is_offset_provisional_ = false;
  if (inflation == 0us) return;
  const PacketEstimate estimate = clock_.get_packet_estimate(now);
  if (!site_round_trips.confirms_estimate(site_, estimate)) return;
  clock_.set_inflation(0us);
  is_offset_provisional_ = !estimate.is_established;
}

void PathClock::record_offset(TimePoint now, SiteRoundTrips& site_round_trips) {
  if (now < offset_record_time_ + kOffsetRecordInterval) return;
  offset_record_time_ = now;
  const PacketEstimate estimate = clock_.get_packet_estimate(now);
  if (!estimate.is_established) return;
  site_round_trips.record_offset(
      site_, {.time = now, .offset = clock_.get_offset(now), .skew = estimate.skew, .error = get_error_bound(now)});
}

Duration PathClock::get_error_bound(TimePoint now) const {
  if (!clock_.is_ready()) return kMaxClockError;
  return std::min(kMaxClockError, kind_ == PathKind::kLocal ? clock_.get_absolute_error_bound(now)
                                                            : clock_.get_excess_error_bound(now));
}

}  // namespace viewcast

#include "core/clock/clock_session.h"

#include "core/base/error.h"

namespace viewcast {
namespace {

// A paced uplink adds up to this much to a round trip.
constexpr Duration kRoundTripTolerance = 10ms;
// By how much two sessions' base delays on one route differ, with the lag of a reported reference.
constexpr Duration kBaseDelayTolerance = 2ms;
// For this long after a clock step, frames may arrive that were stamped before it.
constexpr Duration kMaxStampAge = 2s;
// A relay repeats its bounds well within this time.
constexpr Duration kMaxRelayedBoundAge = 10s;

}  // namespace

void ClockSession::record_estimate(const PacketEstimate& estimate) {
  if (estimate.last_step != estimate_.last_step) baseline_.reset();
  estimate_ = estimate;
  if (!baseline_ || 2 * estimate.absolute_error < baseline_->absolute_error) baseline_ = estimate;
}

std::optional<ClockCorrection> ClockSession::update_correction(const TimeReference& own_reference) {
  VIEWCAST_ASSERT(!is_sibling_);
  correction_ = 0us;
  const std::optional<TimeInterval> references = compare_trusted_references(own_reference);
  if (!references) return std::nullopt;
  // The errors of the references' middles cancel along a route, apart from those of its two ends.
  const bool are_precise = own_reference.is_precise() && report_.reference.is_precise();
  const TimeInterval proved = prove_offset(own_reference);
  VIEWCAST_ASSERT(proved.minimum <= proved.maximum && estimate_.causal_interval.contains(proved));
  const Duration offset =
      std::clamp(are_precise ? references->get_middle() : references->confine_estimate(estimate_.offset),
                 proved.minimum, proved.maximum);
  correction_ = offset - estimate_.offset;
  return ClockCorrection{
      .time = estimate_.time, .offset = offset, .error = std::max(offset - proved.minimum, proved.maximum - offset)};
}

PathDelays ClockSession::get_corrected_delays() const {
  return {.outbound = estimate_.delays.outbound - correction_, .inbound = estimate_.delays.inbound + correction_};
}

// Two offsets with true bounds also bound the skew between them.
ReferenceModel ClockSession::translate_model(const ReferenceModel& model) const {
  const ReferenceModel peer_model = model.extrapolate_to(get_peer_time());
  ReferenceModel result{.time = estimate_.time,
                        .offset = peer_model.offset + estimate_.offset,
                        .error = std::min(kMaxClockError, peer_model.error + estimate_.absolute_error)};
  if (!baseline_ || estimate_.time <= baseline_->time) return result;
  const double age_s = to_seconds(estimate_.time - baseline_->time);
  const float skew = model.skew + static_cast<float>(to_seconds(estimate_.offset - baseline_->offset) / age_s);
  const float skew_error =
      model.skew_error + static_cast<float>(to_seconds(estimate_.absolute_error + baseline_->absolute_error) / age_s);
  if (std::max(std::abs(skew), skew_error) < ReferenceModel::kMaxUnknownSkew)
    std::tie(result.skew, result.skew_error) = std::pair(skew, skew_error);
  return result;
}

std::optional<ReferenceSnapshot> ClockSession::translate_snapshot() const {
  if (!report_.snapshot) return std::nullopt;
  ReferenceSnapshot snapshot = *report_.snapshot;
  snapshot.source = translate_model(snapshot.source);
  snapshot.reading_time -= estimate_.offset;
  if (snapshot.step) {
    snapshot.step->time -= estimate_.offset;
    snapshot.step->earlier = translate_model(snapshot.step->earlier);
  }
  return snapshot;
}

std::optional<TimeInterval> ClockSession::compare_references(const TimeReference& own_reference) const {
  const TimeReference& peer_reference = report_.reference;
  if (own_reference.state == ReferenceState::kNone || peer_reference.state == ReferenceState::kNone)
    return std::nullopt;
  return TimeInterval::from_middle(
      own_reference.get_offset(estimate_.time) - peer_reference.get_offset(get_peer_time()),
      own_reference.error + peer_reference.error);
}

std::optional<TimeInterval> ClockSession::compare_trusted_references(const TimeReference& own_reference) const {
  if (!own_reference.is_trusted() || !report_.reference.is_trusted()) return std::nullopt;
  const std::optional<TimeInterval> references = compare_references(own_reference);
  return references && references->overlaps(estimate_.causal_interval) ? references : std::nullopt;
}

std::optional<ReferenceDelays> ClockSession::measure_reference_delays(const TimeReference& own_reference) const {
  const std::optional<TimeInterval> references = compare_trusted_references(own_reference);
  if (!references) return std::nullopt;
  const Duration bias = references->get_middle() - estimate_.offset;
  return ReferenceDelays{
      .delays = {.outbound = estimate_.base_delays.outbound - bias, .inbound = estimate_.base_delays.inbound + bias},
      .error = references->get_error()};
}

std::optional<TimeInterval> ClockSession::restore_reference_shift(const TimeReference& own_reference) const {
  if (!report_.earlier_delays) return std::nullopt;
  const std::optional<ReferenceDelays> current = measure_reference_delays(own_reference);
  if (!current) return std::nullopt;
  const PathDelays earlier = report_.earlier_delays->delays.reverse_directions();
  const Duration by_outbound = current->delays.outbound - earlier.outbound;
  const Duration by_inbound = earlier.inbound - current->delays.inbound;
  const Duration round_trip_change = std::chrono::abs(by_outbound - by_inbound);
  if (round_trip_change > kRoundTripTolerance) return std::nullopt;
  return TimeInterval::from_middle(
      (by_outbound + by_inbound) / 2,
      (round_trip_change / 2) + report_.earlier_delays->error + report_.reference.error + kBaseDelayTolerance);
}

TimeInterval ClockSession::prove_offset(const TimeReference& own_reference) const {
  const TimeInterval& packets = estimate_.causal_interval;
  return packets.intersect(compare_trusted_references(own_reference).value_or(packets));
}

PeerClockBound ClockSession::make_bound() const {
  TimeInterval offsets = estimate_.causal_interval;
  if (const ClockStep& step = estimate_.last_step; estimate_.time < step.time + kMaxStampAge)
    offsets = offsets.compute_hull(offsets - TimeInterval{step.size, step.size});
  return {.clock_id = report_.clock_id,
          .peer_time = get_peer_time(),
          .offset = -offsets.get_middle(),
          .skew = static_cast<float>(-estimate_.skew),
          .error = std::min(offsets.get_error(), kMaxClockError)};
}

PeerClockBound ClockSession::select_bound(const PeerClockBound& relayed) const {
  const PeerClockBound direct = make_bound();
  const CaptureStamp stamp{.capture_time = direct.peer_time};
  const TimeInterval interval = relayed.translate_stamp(stamp);
  // The own packets show a clock step before a relay reports it.
  const bool is_current = !estimate_.has_step_candidate &&
                          estimate_.time >= estimate_.last_step.time + kMaxRelayedBoundAge &&
                          interval.overlaps(direct.translate_stamp(stamp));
  return is_current && interval.get_error() < direct.error ? relayed : direct;
}

bool ClockSession::has_detour() const {
  return baseline_ &&
         estimate_.delays.get_round_trip() > (2 * baseline_->delays.get_round_trip()) + kRoundTripTolerance;
}

bool ClockSession::is_plausible(const TimeInterval& references) const {
  return compute_distance(references) <= references.get_error() + kAsymmetryMargin;
}

Duration ClockSession::compute_distance(const TimeInterval& references) const {
  const Duration bias = references.get_middle() - estimate_.offset;
  return std::min(std::chrono::abs(bias), std::chrono::abs(bias - (estimate_.delays.get_asymmetry() / 2)));
}

}  // namespace viewcast

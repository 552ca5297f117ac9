#include "core/clock/clock_session.h"

namespace viewcast {
namespace {

// A paced uplink adds up to this much to a round trip.
constexpr Duration kRoundTripTolerance = 10ms;
// An idle session exchanges a packet in each direction within this time.
constexpr Duration kMaxExchangeTime = 2500ms;
// What queues add to the middle of a vote, however wide its bound is.
constexpr Duration kMaxVoteAllowance = 3ms;
// Votes also correct the drift that an idle or loaded session has missed.
constexpr Duration kMaxDriftCorrection = 1ms;
// By how much two sessions' base delays on one route differ, with the lag of a reported reference.
constexpr Duration kBaseDelayTolerance = 2ms;
// For this long after a clock step, frames may arrive that were stamped before it.
constexpr Duration kMaxStampAge = 2s;
// A packet estimate removes an asymmetry within the promised one in this time.
constexpr Duration kAsymmetryDecayTime = 5min;

ClockWitness extrapolate_witness(ClockWitness witness, Duration age) {
  const double skew_error = witness.is_established ? PeerClock::kMaxSkewError : PeerClock::kMaxSkew;
  witness.offset += from_seconds(to_seconds(age) * witness.skew_ppm / 1e6);
  witness.error = std::min(kMaxClockError, witness.error + from_seconds(std::abs(to_seconds(age)) * skew_error));
  return witness;
}

}  // namespace

void ClockSession::record_estimate(const PacketEstimate& estimate) {
  // An estimate in acquisition jumps when it finds its own error, which a bias must not correct a second time.
  const Duration jump = estimate.offset - estimate_.offset;
  const Duration max_drift = from_seconds(to_seconds(estimate.time - estimate_.time) * PeerClock::kMaxSkew);
  has_seen_queue_ |= estimate.standing_queue_error > 0us;
  if (has_seen_queue_ && estimate.least_round_trip < estimate_.least_round_trip - (2 * kAsymmetryMargin) &&
      !estimate.is_established && std::chrono::abs(inherited_bias_) <= kAsymmetryMargin) {
    has_refuted_older_sessions_ = true;
    has_inherited_ = false;
    parallel_witness_.reset();
    inherited_bias_ = 0us;
  }
  if (estimate.last_step != estimate_.last_step) {
    // The biases are errors of the path, and outlast the step. Witnesses from before it are void.
    min_vote_time_ = estimate.time + estimate.offset + (2 * kMaxExchangeTime);
    parallel_witness_.reset();
    baseline_.reset();
  } else if (!estimate_.is_established && std::chrono::abs(jump) > max_drift + 1ms) {
    Duration& bias = inherited_bias_ != 0us ? inherited_bias_ : reference_bias_;
    if (bias != 0us) bias -= jump;
    vote_bias_ = 0us;
  }
  estimate_ = estimate;
  if (!baseline_ || 2 * estimate.absolute_error < baseline_->absolute_error) baseline_ = estimate;
}

void ClockSession::record_report(ClockReport report) {
  if (report.path_history && !path_history_ && !has_inherited_) {
    path_history_ = {.latest = report.path_history->latest.reverse_directions(),
                     .fastest = report.path_history->fastest.reverse_directions(),
                     .may_have_healed = report.path_history->may_have_healed};
  }
  report_ = std::move(report);
}

std::optional<ClockCorrection> ClockSession::apply_evidence(const OffsetEvidence& evidence) {
  const Duration previous_bias = inherited_bias_;
  if (evidence.inherited) inherited_bias_ = evidence.inherited->confine_estimate(estimate_.offset) - estimate_.offset;
  // A queue that has drained misled the site's other sessions too, so their earlier votes are void.
  if (std::chrono::abs(inherited_bias_ - previous_bias) > kAsymmetryMargin) {
    min_vote_time_ = get_peer_time() + kMaxExchangeTime;
    vote_bias_ = 0us;
  }
  if (evidence.inherited && !has_inherited_) inheritance_time_ = estimate_.time;
  has_inherited_ |= evidence.inherited.has_value();
  has_recalled_healed_route_ |= evidence.is_recalled && path_history_ && path_history_->may_have_healed;
  // The history may predate a route change that the parallel session has seen.
  if (evidence.inherited && !evidence.is_recalled && path_history_) {
    const Duration bias = evidence.inherited->get_middle() - estimate_.offset;
    path_history_->latest = {.outbound = estimate_.delays.outbound - bias, .inbound = estimate_.delays.inbound + bias};
  }
  // A session that opened through a queue keeps the history until the queue has drained. While the two directions
  // of a route change one after the other, their sum may briefly equal a remembered round trip.
  if (has_inherited_ && estimate_.is_established && estimate_.time >= inheritance_time_ + kMaxExchangeTime)
    path_history_.reset();
  has_opened_on_changed_route_ |=
      estimate_.is_established && !estimate_.is_queue_standing && is_asymmetric_under(inherited_bias_) &&
      estimate_.base_delays.get_round_trip() <= estimate_.least_round_trip + kRoundTripTolerance;
  Duration offset = estimate_.offset + inherited_bias_;

  if (compare_references(evidence.own_reference) || evidence.inherited) reference_bias_ = 0us;
  const std::optional<TimeInterval> references = compare_trusted_references(evidence.own_reference);
  offset += reference_bias_;
  if (references) reference_bias_ = references->confine_estimate(offset) - offset;

  const std::optional<TimeInterval> voted = report_.time >= min_vote_time_ ? evidence.voted : std::nullopt;
  update_vote_bias(offset, voted);
  if (voted) {
    is_vote_ambiguous_ = voted->overlaps(TimeInterval::from_middle(offset, kMaxVoteAllowance)) &&
                         (evidence.are_voters_established || is_vote_ambiguous_) && is_vote_distinct();
  }
  const VoteShift vote_shift = references || has_outvoted_asymmetry() ? VoteShift{} : compute_vote_shift();
  const Duration applied_vote = has_outvoted_asymmetry() ? vote_bias_ : vote_shift.offset;
  offset += applied_vote;
  const bool is_from_references = references && evidence.is_space_precise;
  if (references) offset = is_from_references ? references->get_middle() : references->confine_estimate(offset);
  offset = std::clamp(offset, estimate_.causal_interval.minimum, estimate_.causal_interval.maximum);

  correction_ = offset - estimate_.offset;
  if (evidence.parallel) {
    parallel_witness_ = evidence.parallel;
    least_parallel_error_ = std::min(evidence.parallel->error, least_parallel_error_.value_or(kMaxClockError));
    parallel_witness_time_ = estimate_.time;
  }
  const Duration max_error = std::min(compute_inherited_error(offset), compute_ended_detour_error());
  const bool has_lower_error = max_error < std::min(kMaxClockError, estimate_.excess_error);
  Duration alternative_error = vote_shift.error;
  if (!references && !is_confirmed(offset, evidence)) alternative_error += compute_queue_error(correction_);
  if (!references) alternative_error += compute_backlog_error();
  // The voters' own routes may have healed, which leaves the direct path right.
  if (!references && is_vote_ambiguous_ && is_asymmetric_under(correction_))
    alternative_error = std::max(alternative_error, std::chrono::abs(applied_vote));
  if (correction_ == 0us && alternative_error == 0us && !is_from_references && !evidence.inherited && !has_lower_error)
    return std::nullopt;
  return ClockCorrection{.time = estimate_.time,
                         .offset = offset,
                         .is_from_references = is_from_references,
                         .max_error = max_error,
                         .alternative_error = alternative_error};
}

// One vote excludes an offset with which the route through its site, or the loop of three links, would exceed the
// promised asymmetry. A vote is wide if the same doubt applies to one of its own links.
bool ClockSession::is_confirmed(Duration offset, const OffsetEvidence& evidence) const {
  if (report_.time < min_vote_time_) return false;
  if (evidence.voted) return evidence.voted->get_error() < kAsymmetryMargin;
  if (!evidence.sole_vote || has_standing_queue()) return false;
  const Duration vote_error =
      std::chrono::abs(evidence.sole_vote->get_middle() - offset) + evidence.sole_vote->get_error();
  if (vote_error < kAsymmetryMargin) return true;
  return vote_error < 2 * kAsymmetryMargin && compute_queue_error(correction_) > (3 * kAsymmetryMargin) + vote_error;
}

// A full uplink's backlog is steady for a second or two, and then looks like the route's delay. Only an earlier
// session's shorter round trip shows it. A longer excess than two margins is a PacketEstimate::inflation.
Duration ClockSession::compute_backlog_error() const {
  if (estimate_.is_established || !path_history_ || parallel_witness_) return 0us;
  Duration error{};
  for (const PathDelays& previous : {path_history_->latest, path_history_->fastest}) {
    const Duration shift = (estimate_.base_delays.get_round_trip() - previous.get_round_trip()) / 2;
    if (shift <= kAsymmetryMargin + 1ms) error = std::max(error, shift - estimate_.excess_error);
  }
  return error;
}

// A session whose route changes during acquisition cannot confirm its base delays, so its own bound stays wide. The
// parallel session's bound still holds after that session has ended, and grows by the drift.
Duration ClockSession::compute_inherited_error(Duration offset) const {
  if (!parallel_witness_) return kMaxClockError;
  const ClockWitness witness = extrapolate_witness(*parallel_witness_, estimate_.time - parallel_witness_time_);
  return std::chrono::abs(offset - witness.offset) + witness.error;
}

// A session that opened during a detour takes its end for a new asymmetry, whose error it bounds loosely. Under the
// inherited offset the directions are equal again, so that offset has the bound that a new session would have.
Duration ClockSession::compute_ended_detour_error() const {
  if (!has_inherited_ || estimate_.drained_queue_bias == 0us) return kMaxClockError;
  return estimate_.symmetric_error + std::chrono::abs((estimate_.base_delays.get_asymmetry() / 2) - correction_);
}

// A distinct vote stands until another excludes it or is finer, so that a voter's failover brings no asymmetry back.
void ClockSession::update_vote_bias(Duration offset, const std::optional<TimeInterval>& voted) {
  if (!voted) {
    if (!is_vote_distinct()) vote_bias_ = vote_error_ = 0us;
    return;
  }
  const bool is_excluded = voted->confine_estimate(offset + vote_bias_) != offset + vote_bias_;
  if (is_vote_distinct() && !is_excluded && voted->get_error() >= vote_error_) return;
  vote_bias_ = voted->confine_estimate(offset) - offset;
  vote_error_ = std::chrono::abs(voted->get_error());
}

// A wide vote comes from sessions that have met queues, and may itself be wrong.
bool ClockSession::is_vote_distinct() const {
  return std::chrono::abs(vote_bias_) > kAsymmetryMargin + vote_error_;
}

// A vote and the direct path close a loop of three links, each of which may err by kAsymmetryMargin within the
// promises. A vote that confirms a drained queue or a healed route agrees with the direct path as it is now.
bool ClockSession::has_outvoted_asymmetry() const {
  for (const Duration bias : {estimate_.drained_queue_bias, estimate_.healed_route_bias}) {
    if (bias != 0us && std::chrono::abs(vote_bias_ - bias) <= kMaxVoteAllowance) return true;
  }
  return std::chrono::abs(vote_bias_) > (3 * kAsymmetryMargin) + std::min(vote_error_, kMaxVoteAllowance);
}

// If the vote's two links keep the promised asymmetry, the offset is within two margins of the vote. The viewer's
// margin around an offset that is one margin short of the vote covers those offsets, and the vote itself.
ClockSession::VoteShift ClockSession::compute_vote_shift() const {
  const Duration distance = std::chrono::abs(vote_bias_);
  const Duration allowance = std::min(vote_error_, kMaxVoteAllowance);
  const Duration free_shift = std::max(0us, distance - allowance - kAsymmetryMargin);
  const Duration covering_shift = (free_shift + distance + allowance - kAsymmetryMargin) / 2;
  const Duration shift = std::max(covering_shift, std::min(distance, kMaxDriftCorrection));
  return {.offset = vote_bias_ < 0us ? -shift : shift, .error = shift - free_shift};
}

Duration ClockSession::compute_drained_queue_error(Duration correction) const {
  const Duration bias = estimate_.drained_queue_bias;
  return std::min(std::chrono::abs(bias), std::chrono::abs(bias - correction));
}

Duration ClockSession::compute_healed_route_error(Duration correction) const {
  const Duration bias = estimate_.healed_route_bias;
  const Duration own_error = std::min(std::chrono::abs(bias), std::chrono::abs(bias - correction));
  // A session that had this error could never exclude the new session's own estimate. It ends when the route has
  // changed back.
  const Duration inherited = std::chrono::abs(inherited_bias_);
  const bool is_inherited =
      is_asymmetric_under(inherited_bias_) &&
      (has_recalled_healed_route_ || has_opened_on_changed_route_ || least_parallel_error_ > inherited);
  return std::max(own_error, is_inherited ? inherited : 0us);
}

bool ClockSession::is_asymmetric_under(Duration bias) const {
  const Duration asymmetry = std::chrono::abs((estimate_.base_delays.get_asymmetry() / 2) - bias);
  return std::min(std::chrono::abs(bias), asymmetry) > kAsymmetryMargin;
}

// A step keeps the directions equal. If it was false and one direction changes back, half of their new difference adds
// to the error that the promised asymmetry causes. After a larger step, that difference counts as a healed route.
Duration ClockSession::compute_false_step_error() const {
  const ClockStep& step = estimate_.last_step;
  const Duration size = std::chrono::abs(step.size);
  if (size > 2 * kAsymmetryMargin || estimate_.time > step.time + kAsymmetryDecayTime) return 0us;
  return std::clamp(estimate_.delays.get_asymmetry() / (step.size > 0us ? -2 : 2), 0us, size);
}

Duration ClockSession::compute_queue_error(Duration correction) const {
  return std::max({compute_drained_queue_error(correction), compute_healed_route_error(correction),
                   compute_false_step_error(), disputed_step_, details_.disputed_step,
                   has_standing_queue() ? estimate_.standing_queue_error : 0us});
}

PathDelays ClockSession::get_corrected_delays() const {
  return {.outbound = estimate_.delays.outbound - correction_, .inbound = estimate_.delays.inbound + correction_};
}

ClockWitness ClockSession::make_witness(TimePoint now) const {
  return extrapolate_witness(
      {.clock_id = report_.clock_id,
       .offset = estimate_.offset + inherited_bias_ + reference_bias_,
       .skew_ppm = static_cast<int16_t>(std::lround(estimate_.skew * 1e6)),
       .error = is_sibling_ ? estimate_.absolute_error
                            : estimate_.excess_error + compute_queue_error(inherited_bias_ + reference_bias_),
       .is_established = estimate_.is_established && !has_standing_queue(),
       .has_inherited = has_inherited_},
      now - estimate_.time);
}

ClockWitness ClockSession::make_parallel_witness(TimePoint now) const {
  ClockWitness witness = make_witness(now);
  if (has_outvoted_asymmetry()) witness.offset += vote_bias_;
  // A new session would inherit the offset without this error, and its own estimate is right if the step was false.
  if (!is_sibling_ && compute_false_step_error() > kBaseDelayTolerance)
    witness.is_established = witness.has_inherited = false;
  return witness;
}

ClockWitness ClockSession::update_witness(const ClockWitness& witness) const {
  return extrapolate_witness(witness, get_peer_time() - report_.time);
}

std::optional<Duration> ClockSession::recall_offset() const {
  if (!path_history_) return std::nullopt;
  const PathDelays& delays = estimate_.delays;
  // Delays above the session's own least are a queue, which may have a remembered round trip in the other direction.
  if (delays.get_round_trip() > estimate_.least_round_trip + kRoundTripTolerance) return std::nullopt;
  for (const PathDelays& previous : {path_history_->latest, path_history_->fastest}) {
    if (std::chrono::abs(delays.get_round_trip() - previous.get_round_trip()) > kRoundTripTolerance) continue;
    if (std::min(previous.outbound, previous.inbound) < 0us) continue;  // Packets have refuted its offset.
    // A small asymmetry is likelier a queue than a route.
    const bool is_asymmetric = std::chrono::abs(previous.get_asymmetry()) > 2 * kAsymmetryMargin;
    return estimate_.offset + ((delays.get_asymmetry() - (is_asymmetric ? previous.get_asymmetry() : 0us)) / 2);
  }
  return std::nullopt;
}

TimeReference ClockSession::translate_reference() const {
  const TimeReference& reference = report_.reference;
  return {.state = reference.state,
          .time = estimate_.time,
          .offset = reference.get_offset(get_peer_time()) + estimate_.offset,
          .error = reference.error + estimate_.absolute_error};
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

ReferenceSnapshot ClockSession::translate_snapshot() const {
  if (!details_.snapshot) {
    const TimeReference reference = translate_reference();
    return {.source = {.time = reference.time, .offset = reference.offset, .error = reference.error},
            .reading_time = reference.time};
  }
  ReferenceSnapshot snapshot = *details_.snapshot;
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

std::optional<TimeInterval> ClockSession::recall_reference_shift(const TimeReference& own_reference) const {
  if (!details_.earlier_delays) return std::nullopt;
  const std::optional<ReferenceDelays> current = measure_reference_delays(own_reference);
  if (!current) return std::nullopt;
  const PathDelays earlier = details_.earlier_delays->delays.reverse_directions();
  const Duration by_outbound = current->delays.outbound - earlier.outbound;
  const Duration by_inbound = earlier.inbound - current->delays.inbound;
  const Duration round_trip_change = std::chrono::abs(by_outbound - by_inbound);
  if (round_trip_change > kRoundTripTolerance) return std::nullopt;
  return TimeInterval::from_middle(
      (by_outbound + by_inbound) / 2,
      (round_trip_change / 2) + details_.earlier_delays->error + report_.reference.error + kBaseDelayTolerance);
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

bool ClockSession::is_plausible(const TimeInterval& references) const {
  return compute_distance(references) <= references.get_error() + kAsymmetryMargin;
}

Duration ClockSession::compute_distance(const TimeInterval& references) const {
  const Duration bias = references.get_middle() - estimate_.offset;
  return std::min(std::chrono::abs(bias - inherited_bias_),
                  std::chrono::abs(bias - (estimate_.delays.get_asymmetry() / 2)));
}

}  // namespace viewcast

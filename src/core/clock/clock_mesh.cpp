#include "core/clock/clock_mesh.h"

#include <ranges>
#include <set>

namespace viewcast {
namespace {

// With the direct path they make seven votes, which outvote three bad paths.
constexpr size_t kVoterCount = 6;
// Two sessions on one path differ by up to this much under load (journal/peer-clock.md).
constexpr Duration kInheritanceTolerance = 5ms;
// Covers the reboot of a site's only gateway.
constexpr Duration kPathRetentionTime = 10min;
// A gateway whose clock has paused reports that within this time.
constexpr Duration kMaxPauseReportDelay = 10s;

// The direct path has a vote too. It is the median of all votes unless it lies outside the result.
std::optional<TimeInterval> find_majority_interval(std::vector<TimeInterval>& votes) {
  if (votes.size() < 2) return std::nullopt;
  const auto pivot = votes.begin() + (std::ssize(votes) / 2) - 1;
  std::ranges::nth_element(votes, pivot, std::less{}, &TimeInterval::minimum);
  const Duration minimum = pivot->minimum;
  std::ranges::nth_element(votes, pivot, std::greater{}, &TimeInterval::maximum);
  return TimeInterval{minimum, pivot->maximum};
}

bool is_remote_with_report(const ClockSession& session) {
  return !session.is_sibling() && session.has_report();
}

bool lacks_precise_reference(const ClockSession& session) {
  return is_remote_with_report(session) && !session.get_report().reference.is_precise();
}

bool lacks_time_source(const ClockSession& session) {
  return is_remote_with_report(session) && !session.has_time_source();
}

// `third` is a relay's bound on a third gateway, and `relay` the own bound on that relay.
PeerClockBound chain_bounds(PeerClockBound third, const PeerClockBound& relay) {
  const TimeInterval own_time =
      relay.translate_stamp({.capture_time = third.peer_time + third.offset, .clock_error = third.error});
  third.offset = own_time.get_middle() - third.peer_time.time_since_epoch();
  third.skew += relay.skew;
  third.error = own_time.get_error();
  return third;
}

Duration get_trusted_error(const TimeReference& reference) {
  return reference.is_trusted() ? reference.error : kMaxClockError;
}

}  // namespace

void ClockMesh::add_peer(TimePoint now, PeerId peer, SiteId site) {
  const auto path = known_paths_.find(site);
  const auto path_history = path == known_paths_.end() ? std::nullopt : std::optional(path->second.history);
  read_clock(now, peer, sessions_.try_emplace(peer, site, site == site_, path_history).first->second);
}

void ClockMesh::remove_peer(PeerId peer) {
  if (sessions_.erase(peer) == 0) return;
  const auto is_of_peer = [peer](const auto& entry) { return entry.second == peer; };
  std::erase_if(peers_by_clock_id_, is_of_peer);
  std::erase_if(voters_, is_of_peer);
}

void ClockMesh::receive_report(TimePoint now, PeerId peer, ClockReport report, const TimeReference& own_reference) {
  ClockSession& session = sessions_.at(peer);
  peers_by_clock_id_.erase(session.get_report().clock_id);
  peers_by_clock_id_[report.clock_id] = peer;
  if (report.source_state == TimeSourceState::kOff && !has_other_time_source(session.get_site(), peer))
    known_references_.erase(session.get_site());
  session.record_report(std::move(report));
  are_peers_precise_ &= !lacks_precise_reference(session);
  read_clock(now, peer, session);
  correct_clock(peer, session, own_reference);
}

void ClockMesh::receive_details(TimePoint now, PeerId peer, const ClockDetails& details,
                                const TimeReference& own_reference) {
  ClockSession& session = sessions_.at(peer);
  session.record_details(details);
  if (PeerClock* clock = find_clock_(peer)) clock->set_peer_inflation(details.inflation);
  read_clock(now, peer, session);
  if (details.disputed_step > 0us || details.inflation > 0us) correct_clock(peer, session, own_reference);
}

void ClockMesh::read_clock(TimePoint now, PeerId peer, ClockSession& session) {
  if (const PeerClock* clock = find_clock_(peer)) session.record_estimate(clock->get_packet_estimate(now));
}

void ClockMesh::read_clocks(TimePoint now) {
  for (auto& [peer, session] : sessions_) read_clock(now, peer, session);
  are_peers_precise_ = std::ranges::none_of(std::views::values(sessions_), lacks_precise_reference);
  have_peers_time_sources_ = std::ranges::none_of(std::views::values(sessions_), lacks_time_source);
  select_voters();
  const auto is_expired = [now](const auto& entry) { return now > entry.second.time + kPathRetentionTime; };
  std::erase_if(known_paths_, is_expired);
  std::erase_if(known_references_, is_expired);
}

// The best session to each of the sites with the lowest ids. One site more is kept, as one may be a report's receiver.
void ClockMesh::select_voters() {
  voters_.clear();
  for (const auto& [peer, session] : sessions_) {
    const bool is_full = voters_.size() > kVoterCount;
    if (!is_remote_with_report(session) || (is_full && session.get_site() > voters_.rbegin()->first)) continue;
    PeerId& voter = voters_.try_emplace(session.get_site(), peer).first->second;
    if (session.get_estimate().excess_error < sessions_.at(voter).get_estimate().excess_error) voter = peer;
    if (voters_.size() > kVoterCount + 1) voters_.erase(std::prev(voters_.end()));
  }
}

void ClockMesh::correct_clocks(const TimeReference& own_reference) {
  for (auto& [peer, session] : sessions_) correct_clock(peer, session, own_reference);
}

void ClockMesh::correct_clock(PeerId peer, ClockSession& session, const TimeReference& own_reference) {
  PeerClock* clock = find_clock_(peer);
  if (clock == nullptr || session.is_sibling()) return;
  OffsetEvidence evidence = collect_evidence(session);
  evidence.own_reference = own_reference;
  evidence.is_space_precise = are_peers_precise_ && own_reference.is_precise();
  clock->set_correction(session.apply_evidence(evidence));
  clock->set_timing_proved(have_peers_time_sources_ && session.compare_trusted_references(own_reference));
  remember_reference(session, own_reference);

  if (!session.get_estimate().is_established || session.get_path_history()) return;
  if (session.has_standing_queue()) return;
  if (session.may_have_drained_queue()) {
    known_paths_.erase(session.get_site());  // A new session would recall the offset without its error.
    return;
  }
  const PathDelays delays = session.get_corrected_delays();
  KnownPath& path =
      known_paths_.try_emplace(session.get_site(), KnownPath{.history = {.fastest = delays}}).first->second;
  path.time = session.get_estimate().time;
  path.history.latest = delays;
  path.history.may_have_healed = session.may_have_healed();
  clock->mark_path_remembered();
  if (delays.get_round_trip() < path.history.fastest.get_round_trip()) path.history.fastest = delays;
}

void ClockMesh::remember_reference(const ClockSession& session, const TimeReference& own_reference) {
  const PacketEstimate& estimate = session.get_estimate();
  if (!estimate.is_established || estimate.has_step_candidate ||
      estimate.time < estimate.last_step.time + kMaxPauseReportDelay)
    return;
  const std::optional<ReferenceDelays> delays = session.measure_reference_delays(own_reference);
  if (!delays || !delays->is_valid()) return;
  const TimeReference& peer_reference = session.get_report().reference;
  const bool are_verifying = own_reference.is_verifying() && peer_reference.is_verifying();
  has_compared_reference_ |= are_verifying;
  const auto entry = known_references_.find(session.get_site());
  if (entry == known_references_.end()) {
    if (are_verifying) known_references_[session.get_site()] = {.delays = *delays, .time = estimate.time};
    return;
  }
  // The middle of a reference that covers two times is neither of them.
  KnownReference& known = entry->second;
  const bool is_stepped =
      own_reference.state == ReferenceState::kStepped || peer_reference.state == ReferenceState::kStepped;
  if (are_verifying && !is_stepped) known.delays = *delays;
  known.time = estimate.time;
}

std::optional<ReferenceDelays> ClockMesh::find_earlier_delays(const ClockSession& receiver) const {
  const auto entry = known_references_.find(receiver.get_site());
  const TimeReference& reference = receiver.get_report().reference;
  const bool has_compared = receiver.get_estimate().is_established &&
                            (reference.is_verifying() || reference.state == ReferenceState::kStepped);
  return entry == known_references_.end() || has_compared ? std::nullopt : std::optional(entry->second.delays);
}

std::optional<TimeInterval> ClockMesh::recall_reference_shift(const TimeReference& own_reference) const {
  if (has_compared_reference_) return std::nullopt;
  std::optional<TimeInterval> result;
  std::set<SiteId> agreeing_sites;
  std::set<SiteId> disagreeing_sites;
  for (const ClockSession& session : std::views::values(sessions_)) {
    const std::optional<TimeInterval> shift = session.recall_reference_shift(own_reference);
    if (!shift || session.is_sibling()) continue;
    const bool is_agreeing = shift->overlaps(TimeInterval::from_middle(0us, own_reference.error));
    (is_agreeing ? agreeing_sites : disagreeing_sites).insert(session.get_site());
    if (!is_agreeing) result = shift->intersect(result.value_or(*shift));
  }
  return disagreeing_sites.size() > agreeing_sites.size() ? result : std::nullopt;
}

// Each witness closes a triangle. If it belongs to the site of either end, one side is inside a site and exact, and the
// other is a parallel session between the same two sites.
OffsetEvidence ClockMesh::collect_evidence(const ClockSession& session) const {
  const PacketEstimate& estimate = session.get_estimate();
  OffsetEvidence evidence;
  std::vector<TimeInterval> votes;
  Duration least_error = Duration::max();
  for (const ClockWitness& witness : session.get_report().witnesses) {
    const auto entry = peers_by_clock_id_.find(witness.clock_id);
    if (entry == peers_by_clock_id_.end()) continue;
    const ClockSession& third = sessions_.at(entry->second);
    const ClockWitness own_side = third.get_site() == session.get_site() ? third.make_parallel_witness(estimate.time)
                                                                         : third.make_witness(estimate.time);
    const ClockWitness peer_side = session.update_witness(witness);
    const Duration offset = own_side.offset - peer_side.offset;
    const Duration error = own_side.error + peer_side.error;
    const auto interval = TimeInterval::from_middle(offset, error);
    if (!interval.overlaps(estimate.causal_interval)) continue;
    if (!third.is_sibling() && third.get_site() != session.get_site()) {
      votes.push_back(interval);
      evidence.are_voters_established &= own_side.is_established && peer_side.is_established;
      continue;
    }
    const ClockWitness& local_side = third.is_sibling() ? own_side : peer_side;
    const ClockWitness& parallel_side = third.is_sibling() ? peer_side : own_side;
    // In a rolling restart, the older session may itself be young.
    const bool knows_more = parallel_side.is_established || (parallel_side.has_inherited && !session.has_inherited());
    if (!knows_more || session.has_refuted_older_sessions() || estimate.is_established || error >= least_error)
      continue;
    least_error = error;
    evidence.inherited = TimeInterval::from_middle(offset, local_side.error + kInheritanceTolerance);
    if (parallel_side.is_established)
      evidence.parallel = ClockWitness{.offset = offset, .error = error + kInheritanceTolerance};
  }
  if (const auto offset = session.recall_offset(); offset && !evidence.inherited) {
    evidence.inherited = TimeInterval::from_middle(*offset, kInheritanceTolerance);
    evidence.is_recalled = true;
  }
  if (votes.size() == 1) evidence.sole_vote = votes.front();
  evidence.voted = find_majority_interval(votes);
  return evidence;
}

// A conflict proves that one of two references is wrong, but not which. It is not the one that most sites find
// plausible, nor the one with fewer conflicts. Where neither rule decides, both gateways give up their references.
ReferenceAssessment ClockMesh::assess_reference(const TimeReference& own_reference) const {
  std::map<SiteId, bool> is_plausible_by_site;
  std::set<SiteId> conflicting_sites;
  uint32_t least_peer_conflict_count = UINT32_MAX;
  for (const ClockSession& session : std::views::values(sessions_)) {
    const auto references = session.compare_references(own_reference);
    if (!references) continue;
    const bool is_causal = references->overlaps(session.get_estimate().causal_interval);
    if (!session.is_sibling())
      is_plausible_by_site[session.get_site()] |= is_causal && session.is_plausible(*references);
    if (is_causal) continue;
    conflicting_sites.insert(session.get_site());
    least_peer_conflict_count = std::min(least_peer_conflict_count, session.get_report().conflict_count);
  }
  ReferenceAssessment assessment{.conflict_count = static_cast<uint32_t>(conflicting_sites.size())};
  const auto plausible_count = std::ranges::count(std::views::values(is_plausible_by_site), true);
  // With this site's own vote, half of the others are a majority.
  if (plausible_count > 0 && 2 * plausible_count >= std::ssize(is_plausible_by_site)) {
    assessment.verdict = ReferenceVerdict::kCorroborated;
  } else if (assessment.conflict_count >= least_peer_conflict_count) {
    assessment.verdict = ReferenceVerdict::kRefuted;
  }
  return assessment;
}

// A site that does not share the step prevents its acceptance, unless packets would expose the disagreement.
StepEvidence ClockMesh::assess_step(const TimeReference& later, Duration step_size) const {
  StepEvidence evidence;
  std::set<SiteId> sites;
  std::set<SiteId> sharing_sites;
  std::set<SiteId> compatible_sites;
  std::set<SiteId> nearer_sites;
  for (const ClockSession& session : std::views::values(sessions_)) {
    const ClockReport& report = session.get_report();
    const auto by_later = session.compare_references(later);
    if (!by_later) continue;
    const Duration peer_step = session.get_details().source_step;
    const bool is_shared = std::chrono::abs(peer_step - step_size) <= later.error && peer_step != 0us;
    evidence.is_held_by_peer |= is_shared && report.reference.state == ReferenceState::kStepped &&
                                2 * report.reference.error < std::chrono::abs(step_size) - later.error;
    if (session.is_sibling()) continue;
    const SiteId site = *sites.insert(session.get_site()).first;
    const TimeInterval by_earlier = *by_later - TimeInterval::from_middle(step_size, 0us);
    const TimeInterval& causal = session.get_estimate().causal_interval;
    if (is_shared) sharing_sites.insert(site);
    if (is_shared || std::chrono::abs(step_size) > 2 * causal.get_error()) compatible_sites.insert(site);
    if (session.is_plausible(*by_later) && session.compute_distance(*by_later) < session.compute_distance(by_earlier))
      nearer_sites.insert(site);
  }
  evidence.is_alone = sites.empty();
  evidence.is_shared = !sites.empty() && 2 * sharing_sites.size() >= sites.size() && compatible_sites == sites;
  evidence.is_later_nearer = 2 * nearer_sites.size() > sites.size();
  return evidence;
}

std::vector<const ClockSession*> ClockMesh::list_voters(SiteId receiver_site) const {
  std::vector<const ClockSession*> voters;
  for (const auto& [site, voter] : voters_) {
    if (site != receiver_site && voters.size() < kVoterCount) voters.push_back(&sessions_.at(voter));
  }
  return voters;
}

// A session's first exchanges give a vote so wide that it also contains the offset of an asymmetric direct path.
bool ClockMesh::has_quorum(PeerId peer) const {
  const std::vector<const ClockSession*> voters = list_voters(sessions_.at(peer).get_site());
  const auto accurate_count = std::ranges::count_if(
      voters, [](const ClockSession* voter) { return voter->get_estimate().excess_error <= kAsymmetryMargin; });
  return 2 * accurate_count > std::ssize(voters) + 1;
}

ClockReport ClockMesh::make_report(TimePoint now, PeerId peer) const {
  const ClockSession& receiver = sessions_.at(peer);
  ClockReport report{.time = now, .path_history = receiver.get_path_history()};
  for (const ClockSession* voter : list_voters(receiver.get_site()))
    report.witnesses.push_back(voter->make_witness(now));
  if (receiver.get_estimate().is_established) return report;
  for (const auto& [third_peer, third] : sessions_) {
    const bool is_parallel = third_peer != peer && (third.is_sibling() || third.get_site() == receiver.get_site());
    if (is_parallel && third.has_report() && report.witnesses.size() < ClockReport::kMaxWitnessCount) {
      report.witnesses.push_back(third.make_parallel_witness(now));
    }
  }
  return report;
}

TimeStatus ClockMesh::get_status(const TimeReference& own_reference, bool has_time_source) const {
  TimeStatus status{.reference_state = own_reference.state,
                    .reference_error = own_reference.error,
                    .has_time_source = has_time_source};
  std::set<SiteId> sites;
  std::set<SiteId> unverified_sites;
  std::map<SiteId, Duration> errors;  // The largest among the gateways of each site that has a time source.
  if (has_time_source) errors[site_] = get_trusted_error(own_reference);
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    const SiteId site = *sites.insert(session.get_site()).first;
    if (!has_time_source || !session.has_time_source()) unverified_sites.insert(site);
    if (session.has_time_source())
      errors[site] = std::max(errors[site], get_trusted_error(session.get_report().reference));
    status.max_asymmetry =
        std::max(status.max_asymmetry, std::chrono::abs(session.get_corrected_delays().get_asymmetry()));
  }
  status.unverified_site_count = static_cast<uint32_t>(unverified_sites.size());
  status.verified_site_count = static_cast<uint32_t>(sites.size() - unverified_sites.size());
  Duration max_error{};
  Duration max_trusted_error{};
  for (const auto& [site, error] : errors) {
    if (error >= max_error) std::tie(status.coarsest_site, max_error) = std::pair(site, error);
    if (error == kMaxClockError) continue;
    status.window_error = std::max(status.window_error, max_trusted_error + error);
    max_trusted_error = std::max(max_trusted_error, error);
  }
  if (!has_time_source || !unverified_sites.empty()) return status;
  status.deadline_proof = max_error <= kMaxVerifyingReferenceError ? TimingProof::kPrecise : TimingProof::kCoarse;
  status.window_proof = max_error <= kMaxPreciseReferenceError ? TimingProof::kPrecise : TimingProof::kCoarse;
  return status;
}

std::vector<PeerClockBound> ClockMesh::list_relayed_bounds() const {
  std::map<uint32_t, PeerClockBound> relayed_bounds;
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    for (const PeerClockBound& third : session.get_details().relayed_clocks) {
      if (peers_by_clock_id_.contains(third.clock_id)) continue;
      const PeerClockBound bound = chain_bounds(third, session.make_bound());
      if (!bound.is_valid()) continue;
      PeerClockBound& best = relayed_bounds.try_emplace(bound.clock_id, bound).first->second;
      if (bound.error < best.error) best = bound;
    }
  }
  const auto bounds = std::views::values(relayed_bounds);
  return {bounds.begin(), bounds.end()};
}

std::vector<PeerClockBound> ClockMesh::list_peer_clocks(const TimeReference& own_reference) const {
  std::vector<PeerClockBound> bounds;
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    const auto references = session.compare_trusted_references(own_reference);
    if (!references || !session.get_estimate().causal_interval.contains(*references))
      bounds.push_back(session.make_bound());
  }
  std::ranges::copy(list_relayed_bounds(), std::back_inserter(bounds));
  return bounds;
}

// Once its sessions have opened, the receiver's witnesses name some of the sites that it reaches itself.
std::vector<PeerClockBound> ClockMesh::list_relayed_clocks(const ClockSession& receiver) const {
  if (receiver.is_sibling() || are_peers_precise_ || !receiver.get_estimate().is_established) return {};
  std::set<SiteId> reached_sites{site_, receiver.get_site()};
  for (const ClockWitness& witness : receiver.get_report().witnesses) {
    const auto entry = peers_by_clock_id_.find(witness.clock_id);
    if (entry != peers_by_clock_id_.end()) reached_sites.insert(sessions_.at(entry->second).get_site());
  }
  std::vector<PeerClockBound> bounds;
  for (const ClockSession& third : std::views::values(sessions_)) {
    const bool are_verifying =
        receiver.get_report().reference.is_verifying() && third.get_report().reference.is_verifying();
    if (third.has_report() && !are_verifying && !reached_sites.contains(third.get_site()) &&
        bounds.size() < ClockReport::kMaxWitnessCount)
      bounds.push_back(third.make_bound());
  }
  return bounds;
}

bool ClockMesh::has_other_time_source(SiteId site, PeerId peer) const {
  return std::ranges::any_of(sessions_, [&](const auto& entry) {
    return entry.first != peer && entry.second.get_site() == site && entry.second.has_time_source();
  });
}

std::optional<Duration> ClockMesh::estimate_reference_correction(const TimeReference& own_reference) const {
  if (own_reference.is_verifying()) return std::nullopt;
  Duration sum{};
  int count = 0;
  for (const ClockSession& session : std::views::values(sessions_)) {
    const auto references = session.compare_trusted_references(own_reference);
    if (session.is_sibling() || !references || !session.get_report().reference.is_verifying()) continue;
    sum += references->get_middle() - session.prove_offset(own_reference).get_middle();
    ++count;
  }
  return count == 0 ? std::nullopt : std::optional(sum / count);
}

std::map<SiteId, Duration> ClockMesh::compute_deadline_margins(const TimeReference& own_reference,
                                                               bool has_time_source) const {
  std::map<SiteId, Duration> margins;
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    Duration& margin = margins[session.get_site()];
    margin = std::max(margin, has_time_source && session.has_time_source()
                                  ? session.prove_offset(own_reference).maximum - session.get_corrected_offset()
                                  : kAsymmetryMargin);
  }
  return margins;
}

Duration ClockMesh::get_grid_correction(PeerId peer, const TimeReference& own_reference) const {
  const ClockSession& session = sessions_.at(peer);
  if (!is_remote_with_report(session)) return 0us;
  // Only the references' middles agree around every loop of sites.
  const auto references = session.compare_trusted_references(own_reference);
  const bool are_verifying =
      references && own_reference.is_verifying() && session.get_report().reference.is_verifying();
  return session.get_corrected_offset() -
         (are_verifying ? *references : session.prove_offset(own_reference)).get_middle();
}

}  // namespace viewcast

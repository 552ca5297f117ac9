#include "core/clock/clock_mesh.h"

#include <ranges>
#include <set>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Covers the reboot of a site's only gateway.
constexpr Duration kReferenceRetentionTime = 10min;
// A gateway whose clock has paused reports that within this time.
constexpr Duration kMaxPauseReportDelay = 10s;

bool is_remote_with_report(const ClockSession& session) {
  return !session.is_sibling() && session.has_report();
}

bool lacks_verifying_reference(const ClockSession& session) {
  return is_remote_with_report(session) && !session.get_report().reference.is_verifying();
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
  read_clock(now, peer, sessions_.try_emplace(peer, site, site == site_).first->second);
}

void ClockMesh::remove_peer(PeerId peer) {
  sessions_.erase(peer);
}

void ClockMesh::receive_report(TimePoint now, PeerId peer, ClockReport report, const TimeReference& own_reference) {
  ClockSession& session = sessions_.at(peer);
  VIEWCAST_ASSERT(report.is_valid());
  if (report.source_state == TimeSourceState::kOff && !has_other_time_source(session.get_site(), peer))
    known_references_.erase(session.get_site());
  session.record_report(std::move(report));
  read_clock(now, peer, session);
  correct_clock(peer, session, own_reference);
}

void ClockMesh::read_clock(TimePoint now, PeerId peer, ClockSession& session) {
  if (const PeerClock* clock = find_clock_(peer)) session.record_estimate(clock->get_packet_estimate(now));
}

void ClockMesh::read_clocks(TimePoint now) {
  for (auto& [peer, session] : sessions_) read_clock(now, peer, session);
  is_relaying_clocks_ = std::ranges::any_of(std::views::values(sessions_), lacks_verifying_reference);
  const auto is_expired = [now](const auto& entry) { return now > entry.second.time + kReferenceRetentionTime; };
  std::erase_if(known_references_, is_expired);
}

void ClockMesh::correct_clocks(const TimeReference& own_reference) {
  for (auto& [peer, session] : sessions_) correct_clock(peer, session, own_reference);
}

void ClockMesh::correct_clock(PeerId peer, ClockSession& session, const TimeReference& own_reference) {
  PeerClock* clock = find_clock_(peer);
  if (clock == nullptr || session.is_sibling()) return;
  clock->set_correction(session.update_correction(own_reference));
  remember_reference(session, own_reference);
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

std::optional<TimeInterval> ClockMesh::restore_reference_shift(const TimeReference& own_reference) const {
  if (has_compared_reference_) return std::nullopt;
  std::optional<TimeInterval> result;
  std::set<SiteId> agreeing_sites;
  std::set<SiteId> disagreeing_sites;
  for (const ClockSession& session : std::views::values(sessions_)) {
    const std::optional<TimeInterval> shift = session.restore_reference_shift(own_reference);
    if (!shift || session.is_sibling()) continue;
    const bool is_agreeing = shift->overlaps(TimeInterval::from_middle(0us, own_reference.error));
    (is_agreeing ? agreeing_sites : disagreeing_sites).insert(session.get_site());
    if (!is_agreeing) result = shift->intersect(result.value_or(*shift));
  }
  return disagreeing_sites.size() > agreeing_sites.size() ? result : std::nullopt;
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
    assessment.verdict = ReferenceVerdict::kConfirmed;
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
    const Duration peer_step = session.get_report().source_step;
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

TimeStatus ClockMesh::get_status(const TimeReference& own_reference, bool has_time_source) const {
  TimeStatus status{.reference_state = own_reference.state,
                    .reference_error = own_reference.error,
                    .has_time_source = has_time_source};
  std::set<SiteId> sites;
  std::map<SiteId, Duration> errors;  // The largest among the gateways of each site.
  errors[site_] = get_trusted_error(own_reference);
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    const SiteId site = *sites.insert(session.get_site()).first;
    if (session.has_time_source())
      errors[site] = std::max(errors[site], get_trusted_error(session.get_report().reference));
    status.max_asymmetry =
        std::max(status.max_asymmetry, std::chrono::abs(session.get_corrected_delays().get_asymmetry()));
  }
  status.connected_site_count = static_cast<uint32_t>(sites.size());
  for (const SiteId site : sites)
    status.sourceless_site_count += errors.try_emplace(site, kMaxClockError).second ? 1 : 0;
  Duration max_error{};
  Duration max_trusted_error{};
  for (const auto& [site, error] : errors) {
    if (error >= max_error) std::tie(status.coarsest_site, max_error) = std::pair(site, error);
    if (error == kMaxClockError) continue;
    status.window_error = std::max(status.window_error, max_trusted_error + error);
    max_trusted_error = std::max(max_trusted_error, error);
  }
  status.deadline_proof = max_error <= kMaxVerifyingReferenceError ? TimingProof::kPrecise : TimingProof::kCoarse;
  status.window_proof = max_error <= kMaxPreciseReferenceError ? TimingProof::kPrecise : TimingProof::kCoarse;
  return status;
}

std::map<uint32_t, PeerClockBound> ClockMesh::chain_relayed_bounds() const {
  std::map<uint32_t, PeerClockBound> relayed_bounds;
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    for (const PeerClockBound& third : session.get_report().relayed_clocks) {
      const PeerClockBound bound = chain_bounds(third, session.make_bound());
      if (!bound.is_valid()) continue;
      PeerClockBound& best = relayed_bounds.try_emplace(bound.clock_id, bound).first->second;
      if (bound.error < best.error) best = bound;
    }
  }
  return relayed_bounds;
}

std::vector<PeerClockBound> ClockMesh::list_relayed_bounds() const {
  std::map<uint32_t, PeerClockBound> relayed_bounds = chain_relayed_bounds();
  for (const ClockSession& session : std::views::values(sessions_)) relayed_bounds.erase(session.get_report().clock_id);
  const auto bounds = std::views::values(relayed_bounds);
  return {bounds.begin(), bounds.end()};
}

std::vector<PeerClockBound> ClockMesh::list_peer_clocks(const TimeReference& own_reference) const {
  std::vector<PeerClockBound> bounds;
  std::map<uint32_t, PeerClockBound> relayed_bounds = chain_relayed_bounds();
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    const auto relayed = relayed_bounds.extract(session.get_report().clock_id);
    const auto references = session.compare_trusted_references(own_reference);
    if (references && session.get_estimate().causal_interval.contains(*references)) continue;
    bounds.push_back(relayed.empty() ? session.make_bound() : session.select_bound(relayed.mapped()));
  }
  std::ranges::copy(std::views::values(relayed_bounds), std::back_inserter(bounds));
  return bounds;
}

ConnectedClocks ClockMesh::list_connected_clocks(const ClockSession& relay,
                                                 const std::function<bool(SiteId)>& is_routed_through_relay) const {
  std::map<uint32_t, Duration> relayed_errors;
  for (const PeerClockBound& third : relay.get_report().relayed_clocks)
    relayed_errors[third.clock_id] = chain_bounds(third, relay.make_bound()).error;
  ConnectedClocks connected;
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    // Routes follow one direction's estimated delay, so they may leave a relay whose bound is still much tighter.
    const auto error = relayed_errors.find(session.get_report().clock_id);
    const bool is_tighter = error != relayed_errors.end() && error->second < session.make_bound().error;
    const bool may_be_tighter = session.has_detour() && relay.make_bound().error < session.make_bound().error / 2;
    if (!is_tighter && !may_be_tighter && !is_routed_through_relay(session.get_site()))
      connected.clock_ids.push_back(session.get_report().clock_id);
  }
  std::ranges::sort(connected.clock_ids);
  return connected;
}

std::vector<PeerClockBound> ClockMesh::list_relayed_clocks(const ClockSession& receiver,
                                                           const ConnectedClocks& connected) const {
  if (!is_relaying_clocks_) return {};
  std::vector<PeerClockBound> bounds;
  for (const ClockSession& third : std::views::values(sessions_)) {
    if (!is_remote_with_report(third) || third.get_site() == receiver.get_site() ||
        std::ranges::binary_search(connected.clock_ids, third.get_report().clock_id))
      continue;
    if ((lacks_verifying_reference(receiver) || lacks_verifying_reference(third)) &&
        bounds.size() < ClockReport::kMaxRelayedClockCount)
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

std::map<SiteId, Duration> ClockMesh::compute_deadline_margins(const TimeReference& own_reference) const {
  return compute_offset_margins(own_reference, IntervalLimit::kMaximum);
}

std::set<SiteId> ClockMesh::list_unsettled_sites() const {
  std::set<SiteId> sites;
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (is_remote_with_report(session) && session.get_estimate().has_step_candidate) sites.insert(session.get_site());
  }
  return sites;
}

std::map<SiteId, Duration> ClockMesh::compute_delay_errors(const TimeReference& own_reference) const {
  return compute_offset_margins(own_reference, IntervalLimit::kMinimum);
}

std::map<SiteId, Duration> ClockMesh::compute_offset_margins(const TimeReference& own_reference,
                                                             IntervalLimit limit) const {
  std::map<SiteId, Duration> margins;
  const std::map<uint32_t, PeerClockBound> relayed_bounds = chain_relayed_bounds();
  for (const ClockSession& session : std::views::values(sessions_)) {
    if (!is_remote_with_report(session)) continue;
    // A larger margin may be that of a standby's session, and would refuse frames that the viewers can prove.
    const auto interval = session.prove_offset(own_reference);
    const Duration offset = session.get_corrected_offset();
    Duration margin = limit == IntervalLimit::kMaximum ? interval.maximum - offset : offset - interval.minimum;
    if (const auto relayed = relayed_bounds.find(session.get_report().clock_id); relayed != relayed_bounds.end())
      margin = std::min(margin, session.select_bound(relayed->second).error);
    Duration& least_margin = margins.try_emplace(session.get_site(), margin).first->second;
    least_margin = std::min(least_margin, margin);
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

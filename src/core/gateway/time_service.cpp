#include "core/gateway/time_service.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "core/privacy/access_control.h"

#include "core/wire/frame_envelope.h"

namespace viewcast {
namespace {

// An unknown skew of 250 ppm widens a relayed bound by 1 ms in this time.
constexpr Duration kMaxReportInterval = 4s;
// A viewer widens a PeerClockBound by 0.25 ms in this time.
constexpr Duration kPeerClockInterval = 1s;
// A PeerClockBound includes this much for noise.
constexpr Duration kBoundTolerance = 2ms;
constexpr double kMaxReportUplinkShare = 0.002;
constexpr double kReportWireSize = 250;  // With its acknowledgment.
constexpr double kBoundWireSize = 25;
// A holdover's error grows by 0.15 ms in this time.
constexpr Duration kStoreInterval = 10s;
// Every session has confirmed a ClockStep within this time.
constexpr Duration kMaxClockStepAge = 10s;

// What a published reference adds to the error, so that it stays true until its replacement has arrived. It is least
// where two such errors barely fit the sync window.
Duration get_error_slack(const TimeReference& reference) {
  const bool is_tight = reference.error > 14ms && reference.error < 16'500us;
  return is_tight ? 50us : std::max<Duration>(50us, reference.error / 40);
}

// No promise rests on another gateway's copy of the reference, so it may lag by this much.
Duration get_report_tolerance(const TimeReference& reference) {
  return std::max<Duration>(400us, reference.error / 5);
}

// Whether `published` has used half of its slack and `tolerance`, or has become needlessly wide.
bool is_outdated(const TimeReference& published, const TimeReference& current, Duration tolerance) {
  if (published.state != current.state) return true;
  if (current.state == ReferenceState::kNone) return false;
  const Duration slack = get_error_slack(current);
  const Duration deviation = std::chrono::abs(published.get_offset(current.time) - current.offset);
  return deviation + current.error + (slack / 2) > published.error + tolerance ||
         published.error > current.error + (3 * slack / 2) + tolerance;
}

// Whether `published` is of the same gateway as `current`, and both its ends are within kBoundTolerance.
bool is_same_bound(const PeerClockBound& published, const PeerClockBound& current) {
  const CaptureStamp stamp{.capture_time = current.peer_time};
  const TimeInterval first = published.translate_stamp(stamp);
  const TimeInterval second = current.translate_stamp(stamp);
  return published.clock_id == current.clock_id &&
         std::chrono::abs(first.minimum - second.minimum) <= kBoundTolerance &&
         std::chrono::abs(first.maximum - second.maximum) <= kBoundTolerance;
}

bool has_same_relayed_clocks(const ClockReport& first, const ClockReport& second) {
  return std::ranges::equal(first.relayed_clocks, second.relayed_clocks, {}, &PeerClockBound::clock_id,
                            &PeerClockBound::clock_id);
}

}  // namespace

TimeService::TimeService(GatewayContext& context, uint64_t random_bits)
    : context_(context),
      clock_id_(std::max(1U, static_cast<uint32_t>(random_bits))),
      mesh_(context.site, [&context](PeerId peer) { return context.transport.find_peer_clock(peer); }) {}

void TimeService::set_source_state(TimeSourceState state) {
  if (std::exchange(source_state_, state) != state) update_timer_.expire_now();
}

void TimeService::set_store(TimePoint now, ByteSpan stored_snapshot, std::function<void(ByteSpan)> store_snapshot) {
  store_snapshot_ = std::move(store_snapshot);
  if (stored_snapshot.empty()) return;
  const auto snapshot = decode_message<ReferenceSnapshot>(stored_snapshot);
  if (!snapshot || !snapshot->is_valid() || snapshot->source.time > now) return;
  tracker_.restore_snapshot(*snapshot);
  set_source_state(TimeSourceState::kPresent);
}

void TimeService::update_store(TimePoint now) {
  const std::optional<ReferenceSnapshot>& snapshot = tracker_.get_snapshot();
  if (!store_snapshot_ || !snapshot) return;
  const auto get_key = [](const ReferenceSnapshot& state) {
    return std::tuple(state.tracking_start_time, state.step.has_value(), state.step ? state.step->size : 0us,
                      state.invalid_end_time.has_value());
  };
  if (now < store_time_ + kStoreInterval && get_key(*snapshot) == get_key(stored_snapshot_)) return;
  store_time_ = now;
  stored_snapshot_ = *snapshot;
  store_snapshot_(encode_message(*snapshot));
}

void TimeService::record_reading(const ReferenceReading& reading) {
  set_source_state(TimeSourceState::kPresent);
  tracker_.record_reading(reading);
  if (clock_.reference.state == ReferenceState::kNone) update_timer_.expire_now();
}

void TimeService::add_peer(TimePoint now, PeerId peer) {
  const Peer& entry = context_.peers.at(peer);
  if (!entry.is_edge()) session_steps_[peer].start_time = now;
  if (entry.is_client()) return send_clock(now, peer);
  mesh_.add_peer(now, peer, entry.site);
  recipients_[peer].start_time = now;
  send_report(now, peer, make_report(now, peer), true);
}

void TimeService::remove_peer(PeerId peer) {
  mesh_.remove_peer(peer);
  recipients_.erase(peer);
  session_steps_.erase(peer);
}

void TimeService::receive_report(TimePoint now, PeerId peer, ByteSpan bytes) {
  std::optional<ClockReport> report = context_.parse_message<ClockReport>(bytes);
  if (!report || !report->is_valid() || !recipients_.contains(peer)) return;
  const SiteId site = context_.peers.at(peer).site;
  if (site == context_.site && report->source_state == TimeSourceState::kPresent &&
      source_state_ == TimeSourceState::kUnknown)
    set_source_state(TimeSourceState::kPresent);
  const ClockSession& session = mesh_.get_session(peer);
  const bool has_new_clock = !session.has_report() || !has_same_relayed_clocks(*report, session.get_report());
  mesh_.receive_report(now, peer, std::move(*report), clock_.reference);
  if (site == context_.site) return follow_sibling(peer);
  // The reference must cover a restored shift ahead of the first frames.
  if (session.restore_reference_shift(clock_.reference) &&
      !std::exchange(recipients_.at(peer).has_restored_reference, true))
    update_timer_.expire_now();
  // So must the viewers have the bound on a new gateway's clock.
  if (has_new_clock) update_clients(now, false);
}

void TimeService::receive_connected_clocks(TimePoint now, PeerId peer, ByteSpan bytes) {
  std::optional<ConnectedClocks> connected = context_.parse_message<ConnectedClocks>(bytes);
  if (!connected || !std::ranges::is_sorted(connected->clock_ids) || !recipients_.contains(peer)) return;
  recipients_.at(peer).received_clocks = std::move(connected);
  update_report(now, peer, get_current_reference(now));
}

void TimeService::follow_sibling(PeerId sibling) {
  if (!has_time_source()) return;
  const ClockSession& session = mesh_.get_session(sibling);
  const uint16_t gateway_index = context_.peers.at(sibling).identity.index;
  const std::optional<ReferenceSnapshot> snapshot = session.translate_snapshot();
  if (!snapshot || !session.get_report().reference.is_trusted()) return tracker_.invalidate_sibling(gateway_index);
  const bool is_first_snapshot = !std::exchange(recipients_.at(sibling).has_sent_snapshot, true);
  tracker_.record_sibling(gateway_index, *snapshot, is_first_snapshot);
  if (is_first_snapshot) update_timer_.expire_now();
}

void TimeService::update_session_steps(TimePoint now) {
  for (auto& [peer, steps] : session_steps_) {
    const PeerClock* clock = context_.transport.find_peer_clock(peer);
    if (clock == nullptr) continue;
    steps.detection_start_time = clock->can_detect_steps() ? std::min(steps.detection_start_time, now) : kNever;
    if (now >= steps.unexplained.time + kMaxClockStepAge) steps.unexplained = {};
    const ClockStep& step = clock->get_last_step();
    if (std::exchange(steps.last_step, step) == step) continue;
    if (step.size > 0us) steps.unexplained = add_clock_steps(steps.unexplained, step);
  }
}

PauseEvidence TimeService::collect_pause_evidence(TimePoint now, bool includes_suspected_steps) const {
  PauseEvidence evidence;
  std::set<SiteId> sites;
  std::set<SiteId> stepped_sites;
  TimePoint time_before_pause = now;
  for (const auto& [peer, steps] : session_steps_) {
    const PeerClock* clock = context_.transport.find_peer_clock(peer);
    if (clock == nullptr) continue;
    const Peer& entry = context_.peers.at(peer);
    const bool is_local = entry.kind != PeerKind::kRemoteGateway;
    if (is_local) evidence.local_start_time = std::min(evidence.local_start_time, steps.start_time);
    ClockStep step = steps.unexplained;
    if (const auto suspected = clock->get_suspected_step(); includes_suspected_steps && suspected)
      step = add_clock_steps(step, {.time = suspected->time, .size = std::max(0us, suspected->size)});
    if (step.size > 0us) (is_local ? evidence.local_steps : evidence.remote_steps).push_back(step);
    if (is_local || step.size <= 0us) continue;
    if (steps.unexplained.size > 0us || clock->is_suspected_step_matched()) stepped_sites.insert(entry.site);
    sites.insert(entry.site);
    time_before_pause = std::min({time_before_pause, step.time, clock->get_time_before_step()});
  }
  // A session without a step refutes only a pause that began after it could detect steps.
  for (const auto& [peer, steps] : session_steps_) {
    if (steps.detection_start_time >= time_before_pause || context_.transport.find_peer_clock(peer) == nullptr)
      continue;
    const Peer& entry = context_.peers.at(peer);
    if (entry.kind == PeerKind::kRemoteGateway) sites.insert(entry.site);
  }
  evidence.is_site_majority = 2 * stepped_sites.size() > sites.size();
  evidence.local_majority_step = find_local_majority_step();
  return evidence;
}

std::optional<ClockStep> TimeService::find_local_majority_step() const {
  std::vector<ClockStep> followed_steps;
  std::vector<TimePoint> stepless_start_times;
  for (const auto& [peer, steps] : session_steps_) {
    const PeerClock* clock = context_.transport.find_peer_clock(peer);
    const Peer& entry = context_.peers.at(peer);
    if (clock == nullptr || entry.kind == PeerKind::kRemoteGateway ||
        (entry.kind == PeerKind::kViewer && context_.access->is_outside(peer)))
      continue;
    if (steps.unexplained.size > clock->get_base_round_trip_time()) {
      followed_steps.push_back(steps.unexplained);
    } else {
      stepless_start_times.push_back(steps.detection_start_time);
    }
  }
  if (followed_steps.empty()) return std::nullopt;
  const ClockStep step = std::ranges::max(followed_steps, {}, &ClockStep::size);
  const auto stepless_count =
      std::ranges::count_if(stepless_start_times, [&](TimePoint time) { return time < step.time; });
  return std::ssize(followed_steps) > stepless_count ? std::optional(step) : std::nullopt;
}

void TimeService::detect_pause(TimePoint now) {
  update_session_steps(now);
  if (const std::optional<ClockStep> pause = tracker_.detect_pause(now, collect_pause_evidence(now, false))) {
    // The sum of a session that has yet to confirm `pause` is negative until it does.
    for (auto& [peer, steps] : session_steps_) {
      if (steps.start_time < pause->time)
        steps.unexplained = add_clock_steps(steps.unexplained, {.time = pause->time, .size = -pause->size});
    }
  }
  tracker_.suspect_pause(now, collect_pause_evidence(now, true));
}

bool TimeService::poll_suspected_steps(TimePoint now) {
  if (!suspected_step_timer_.poll_expiry(now)) return false;
  const bool sends_probes = step_probe_timer_.poll_expiry(now);
  size_t count = 0;
  for (const PeerId peer : std::views::keys(recipients_)) {
    const PeerClock* clock = context_.transport.find_peer_clock(peer);
    if (clock == nullptr || clock->get_suspected_step().value_or(ClockStep{}).size == 0us) continue;
    count += clock->is_suspected_step_matched() ? 2 : 1;
    // The few packets of an idle session may all wait for a busy process, which would refute the step.
    if (sends_probes) context_.transport.request_acknowledgement(now, peer);
  }
  return std::exchange(suspected_step_count_, count) != count;
}

void TimeService::advance(TimePoint now) {
  if (poll_suspected_steps(now)) update_timer_.expire_now();
  if (!update_timer_.poll_expiry(now)) return;
  mesh_.read_clocks(now);
  const bool has_new_reference = update_reference(now);
  mesh_.correct_clocks(clock_.reference);
  update_clients(now, has_new_reference);
  const TimeReference current_reference = get_current_reference(now);
  for (const PeerId peer : std::views::keys(recipients_)) {
    update_report(now, peer, current_reference);
    send_connected_clocks(now, peer);
  }
}

void TimeService::update_clients(TimePoint now, bool has_new_reference) {
  clock_.reference_correction = mesh_.estimate_reference_correction(clock_.reference);
  const bool has_new_peer_clocks = update_peer_clocks(now);
  for (const auto& [peer, entry] : context_.peers) {
    if ((has_new_reference && entry.is_client()) || (has_new_peer_clocks && entry.kind == PeerKind::kViewer)) {
      send_clock(now, peer);
    }
  }
  update_deadline_margins();
}

// Clients extrapolate the result until the next update, with a skew that is uncertain while the source converges.
TimeReference TimeService::get_current_reference(TimePoint now) const {
  TimeReference reference = tracker_.get_reference(now);
  reference.error = std::max(reference.error, tracker_.get_reference(now + kReferenceReadingInterval).error);
  return reference;
}

bool TimeService::update_reference(TimePoint now) {
  const std::optional<ReferenceSnapshot>& snapshot = tracker_.get_snapshot();
  detect_pause(now);
  if (const auto shift = mesh_.restore_reference_shift(tracker_.get_reference(now)))
    tracker_.record_restored_shift(now, *shift);
  StepEvidence evidence;
  if (snapshot && snapshot->step) {
    evidence = mesh_.assess_step(snapshot->source.extrapolate_to(now).make_reference(ReferenceState::kTracking),
                                 snapshot->step->size);
  }
  tracker_.update_trust(
      now, [&](const TimeReference& reference) { return mesh_.assess_reference(reference).verdict; }, evidence);
  update_store(now);
  const TimeReference current = get_current_reference(now);
  conflict_count_ = mesh_.assess_reference(current).conflict_count;
  if (!is_outdated(clock_.reference, current, 0us)) return false;
  clock_.reference = current;
  if (current.state != ReferenceState::kNone) clock_.reference.error += get_error_slack(current);
  return true;
}

Duration TimeService::compute_pending_pause() const {
  Duration detected_pause{};
  for (const PeerId peer : std::views::keys(recipients_))
    detected_pause = std::max(detected_pause, -session_steps_.at(peer).unexplained.size);
  return detected_pause + tracker_.get_suspected_pause();
}

bool TimeService::update_peer_clocks(TimePoint now) {
  std::vector<PeerClockBound> bounds = mesh_.list_peer_clocks(clock_.reference);
  const Duration pause = compute_pending_pause();
  for (PeerClockBound& bound : bounds) {
    bound.offset -= pause / 2;
    bound.error = std::min(bound.error + (pause / 2), kMaxClockError);
  }
  if (std::ranges::equal(clock_.peer_clocks, bounds, is_same_bound) &&
      (bounds.empty() || now < peer_clocks_time_ + kPeerClockInterval)) {
    return false;
  }
  clock_.peer_clocks = std::move(bounds);
  peer_clocks_time_ = now;
  return true;
}

void TimeService::update_deadline_margins() {
  context_.unsettled_clock_sites = mesh_.list_unsettled_sites();
  deadline_margins_ = mesh_.compute_deadline_margins(clock_.reference);
  std::vector<Duration> margins;
  margins.reserve(deadline_margins_.size());
  for (const auto& [site, margin] : deadline_margins_) margins.push_back(margin);
  std::ranges::sort(margins);
  deadline_margin_ = margins.empty() ? kAsymmetryMargin : margins[margins.size() / 2];
  // The neighbours' lack of references says nothing about a site without a session.
  if (clock_.reference.is_trusted())
    deadline_margin_ = std::min(deadline_margin_, std::max(2 * clock_.reference.error, kAsymmetryMargin));
  // It applies to the sites without a session. If a relay's packets prove their times, the error spans two links.
  for (const PeerClockBound& bound : mesh_.list_relayed_bounds())
    deadline_margin_ =
        std::max(deadline_margin_,
                 std::min(bound.error, clock_.reference.is_trusted() ? clock_.reference.error : kMaxClockError));
}

Duration TimeService::compute_detour_error(const Frame& frame) const {
  const FrameInfo& info = frame.get_info();
  const auto margin = deadline_margins_.find(info.track.site);
  if (margin == deadline_margins_.end() || margin->second <= kAsymmetryMargin) return 0us;
  const std::optional content = parse_enveloped_payload(frame.get_bytes());
  if (!content) return 0us;
  const CaptureStamp& stamp = content->envelope.site_stamp;
  for (const PeerId peer : std::views::keys(recipients_)) {
    const ClockSession& session = mesh_.get_session(peer);
    if (session.get_site() != info.track.site || session.get_report().clock_id != stamp.clock_id) continue;
    const PeerClock* clock = context_.transport.find_peer_clock(peer);
    const Duration error = clock == nullptr ? 0us : info.capture_time - clock->to_local_time(stamp.capture_time);
    return error > kAsymmetryMargin ? std::min(error, kMaxClockError) : 0us;
  }
  return 0us;
}

void TimeService::send_clock(TimePoint now, PeerId client) {
  const bool is_viewer = context_.peers.at(client).kind == PeerKind::kViewer;
  const GatewayClock without_lists{.reference = clock_.reference};
  context_.send_state(now, client, Topic::kTimeReference, is_viewer ? clock_ : without_lists);
}

ClockReport TimeService::make_report(TimePoint now, PeerId peer) const {
  const ClockSession& session = mesh_.get_session(peer);
  ClockReport report{.clock_id = clock_id_,
                     .send_time = now,
                     .reference = clock_.reference,
                     .source_state = source_state_,
                     .conflict_count = conflict_count_,
                     .source_step = tracker_.get_source_step(now),
                     .snapshot = session.is_sibling() ? tracker_.get_snapshot() : std::nullopt,
                     .earlier_delays = mesh_.find_earlier_delays(session),
                     .is_relaying_clocks = !session.is_sibling() && mesh_.is_relaying_clocks()};
  if (const std::optional<ConnectedClocks>& connected = recipients_.at(peer).received_clocks)
    report.relayed_clocks = mesh_.list_relayed_clocks(session, *connected);
  return report;
}

void TimeService::update_report(TimePoint now, PeerId peer, const TimeReference& current_reference) {
  const Recipient& recipient = recipients_.at(peer);
  const ClockReport& sent = recipient.sent_report;
  ClockReport report = make_report(now, peer);
  const bool is_urgent = sent.reference.state != current_reference.state ||
                         sent.conflict_count != report.conflict_count || sent.source_state != report.source_state ||
                         sent.source_step != report.source_step;
  // Viewers cannot prove a relayed site's frames without its bound, so a change of that list ignores the budget.
  const bool has_new_relay_state =
      sent.is_relaying_clocks != report.is_relaying_clocks || !has_same_relayed_clocks(sent, report);
  if (is_urgent || has_new_relay_state ||
      is_outdated(sent.reference, current_reference, get_report_tolerance(current_reference)) ||
      now >= recipient.report_time + get_report_interval(now, recipient)) {
    send_report(now, peer, std::move(report), is_urgent);
  }
}

void TimeService::send_report(TimePoint now, PeerId peer, ClockReport report, bool is_urgent) {
  Recipient& recipient = recipients_.at(peer);
  recipient.report_time = now;
  recipient.sent_report = std::move(report);
  context_.send_state(now, peer, Topic::kTimeReference, recipient.sent_report, is_urgent);
}

void TimeService::send_connected_clocks(TimePoint now, PeerId peer) {
  const ClockSession& session = mesh_.get_session(peer);
  if (!session.get_report().is_relaying_clocks) return;
  const ConnectedClocks connected = mesh_.list_connected_clocks(session, [&](SiteId site) {
    return context_.forest && context_.forest->get_route_relay(site) == session.get_site();
  });
  std::optional<ConnectedClocks>& sent = recipients_.at(peer).sent_clocks;
  if (sent == connected) return;
  sent = connected;
  context_.send_state(now, peer, Topic::kConnectedClocks, connected);
}

// Bounds and snapshots change most while a session is young.
Duration TimeService::get_report_interval(TimePoint now, const Recipient& recipient) const {
  const Duration session_age = now - recipient.start_time;
  const BitRate budget = context_.config.uplink_capacity * kMaxReportUplinkShare;
  return std::max(
      std::min(session_age / 4, kMaxReportInterval),
      budget.get_transfer_time(
          (kReportWireSize + (kBoundWireSize * static_cast<double>(recipient.sent_report.relayed_clocks.size()))) *
          static_cast<double>(recipients_.size())));
}

}  // namespace viewcast

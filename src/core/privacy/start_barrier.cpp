#include "core/privacy/start_barrier.h"

#include <algorithm>

namespace viewcast {

void StartBarrier::advance(TimePoint now) {
  if (start_time_ == kNever && air_switch_.is_refused()) last_peer_before_refusal_ = PeerId::kNone;
  start_time_ = std::min(start_time_, now);
  if (report_.revocation_version != security_.get_revocation_version()) {
    is_revoked_ = security_.is_revoked({security_.get_identity(), security_.get_serial()});
  }
  report_.revocation_version = security_.get_revocation_version();
  report_.site_count = directory_.get_entries().size();
  if (report_.awaits_revocations || report_.awaits_air_state) update_waits(now);
  report_.has_heard_every_site &= now < start_time_ + kAirStateTimeout;
  update_replacement(now);
  has_successor_ = is_replaced() && now < notice_time_ + kReplacementTimeout;
  // A replaced or refused gateway's state may be stale, so it reports the waits of a starting one.
  const StartReport waiting_report{
      .awaits_peers = true, .revocation_version = report_.revocation_version, .site_count = report_.site_count};
  const bool is_refused = is_replaced() || last_peer_before_refusal_.has_value();
  air_switch_.set_start_report(now, is_refused || is_revoked_ ? waiting_report : report_);
  air_switch_.set_refused(is_refused);
  air_switch_.set_replaced(is_refused || is_revoked_);
  const bool is_unverified = air_switch_.get_state_origin() == AirStateOrigin::kUnverified && !awaits_air_state();
  air_switch_.set_contact_required(is_contact_required());
  const bool lacks_answer = is_refused || is_unverified || has_lost_contact(now);
  // The stored list isolates the same credential again. A new one would wait for an answer that nobody can give.
  air_switch_.set_isolated(lacks_answer || is_revoked_,
                           /*is_stored=*/lacks_answer || air_switch_.knows_other_gateway());
}

bool StartBarrier::is_contact_required() const {
  const auto is_running_site = [&](const auto& entry) {
    return entry.first != context_.site && !entry.second.record.has_left;
  };
  return context_.config.site_gateways.size() >= 2 && std::ranges::any_of(directory_.get_entries(), is_running_site);
}

bool StartBarrier::has_lost_contact(TimePoint now) {
  if (now < contact_time_ + kIsolationTimeout || !is_contact_required()) return false;
  contact_time_ = air_switch_.update_contact_time();
  return contact_time_ != kDistantPast && now >= contact_time_ + kIsolationTimeout;
}

void StartBarrier::update_replacement(TimePoint now) {
  const auto& counters = context_.transport.get_session_table().get_counters();
  if (std::exchange(replacement_notice_count_, counters.replacement_notice_count) !=
      counters.replacement_notice_count) {
    notice_time_ = now;
    last_peer_before_notice_ = find_last_peer();
  }
  const uint64_t previous_count = std::exchange(credential_refusal_count_, counters.credential_refusal_count);
  if (previous_count != credential_refusal_count_) {
    const bool has_one_sender = credential_refusal_count_ == previous_count + 1 &&
                                (!last_peer_before_refusal_ || refusing_peer_ == counters.last_refusing_peer);
    refusing_peer_ = has_one_sender ? counters.last_refusing_peer : PeerId::kNone;
    refusal_time_ = now;
    last_peer_before_refusal_ = find_last_peer();
  }
  if (refusing_peer_ != PeerId::kNone &&
      context_.transport.get_acknowledged_send_time(refusing_peer_) > refusal_time_) {
    refusing_peer_ = PeerId::kNone;
    last_peer_before_refusal_.reset();
  }
  if (last_peer_before_notice_ && has_answer_after(*last_peer_before_notice_)) last_peer_before_notice_.reset();
  // A sibling may be revoked too, and have met no refusal.
  if (last_peer_before_refusal_ &&
      has_answer_after(*last_peer_before_refusal_, /*needs_other_site=*/knows_other_site()))
    last_peer_before_refusal_.reset();
}

bool StartBarrier::knows_other_site() const {
  return directory_.get_entries().size() > 1 ||
         !std::ranges::all_of(context_.config.peers, &PeerSiteConfig::is_sibling);
}

PeerId StartBarrier::find_last_peer() const {
  PeerId last_peer = PeerId::kNone;
  for (const auto& [peer, entry] : context_.peers) last_peer = std::max(last_peer, peer);
  return last_peer;
}

bool StartBarrier::has_answer_after(PeerId last_peer, bool needs_other_site) const {
  return std::ranges::any_of(air_switch_.list_start_reports(), [&](const auto& answer) {
    if (needs_other_site && context_.peers.at(answer.first).kind == PeerKind::kSibling) return false;
    return answer.first > last_peer && !answer.second.awaits_peers &&
           answer.second.revocation_version <= report_.revocation_version;
  });
}

void StartBarrier::update_waits(TimePoint now) {
  std::vector<PeerId> answered_peers;
  std::vector<PeerId> informed_peers;
  bool has_heard_other_site = false;
  bool covers_directory = false;
  bool has_sibling_without_report = false;
  for (const auto& [peer, answer] : air_switch_.list_start_reports()) {
    if (answer.revocation_version > report_.revocation_version || answer.site_count > report_.site_count) continue;
    answered_peers.push_back(peer);
    if (!answer.awaits_peers) informed_peers.push_back(peer);
    if (context_.peers.at(peer).kind == PeerKind::kSibling) {
      report_.awaits_revocations &= answer.awaits_revocations;
      report_.awaits_air_state &= answer.awaits_air_state;
      has_sibling_without_report |=
          (context_.transport.get_session_table().get_protocol(peer).capabilities & kAirGuardCapability) == 0;
    } else {
      has_heard_other_site = true;
      covers_directory |= answer.has_heard_every_site && answer.site_count == report_.site_count;
    }
  }
  if (covers_known_peers(covers_directory ? answered_peers : informed_peers, covers_directory)) {
    // A site that knows no other may yet be dialed by one.
    report_.awaits_revocations &= !has_heard_other_site && !context_.config.public_addresses.empty();
    report_.awaits_air_state &= !has_heard_other_site;
  }
  report_.awaits_revocations &= now < start_time_ + kRevocationTimeout;
  report_.awaits_air_state &= now < start_time_ + kAirStateTimeout;
  if (has_sibling_without_report && has_heard_other_site && !context_.role.is_active) {
    report_.awaits_air_state &= report_.awaits_revocations;
  }
  if (report_.awaits_peers) report_.has_heard_every_site = covers_known_peers(answered_peers);
  report_.awaits_peers &= report_.awaits_revocations && !report_.has_heard_every_site;
}

bool StartBarrier::covers_known_peers(const std::vector<PeerId>& peers, bool covers_directory) const {
  const GatewayConfig& config = context_.config;
  std::set<SiteId> sites{context_.site};
  std::set<size_t> gateway_indexes{config.gateway_index};
  std::set<SocketAddress> addresses;
  for (const PeerId peer : peers) {
    const Peer& gateway = context_.peers.at(peer);
    sites.insert(gateway.site);
    addresses.insert(context_.transport.get_session_table().get_address(peer));
    if (gateway.kind == PeerKind::kSibling) gateway_indexes.insert(gateway.identity.index);
  }
  if (covers_directory) {
    for (const auto& [site, entry] : directory_.get_entries()) sites.insert(site);
  }
  const auto covers_configured_site = [&](const PeerSiteConfig& peer) {
    if (!peer.site_name.empty()) return sites.contains(make_site_id(peer.site_name));
    return peer.is_sibling ||
           std::ranges::any_of(peer.addresses, [&](const auto& address) { return addresses.contains(address); });
  };
  const auto covers_announced_site = [&](const auto& entry) {
    return entry.second.record.has_left || sites.contains(entry.first);
  };
  return gateway_indexes.size() >= config.site_gateways.size() &&
         std::ranges::all_of(config.peers, covers_configured_site) &&
         std::ranges::all_of(directory_.get_entries(), covers_announced_site);
}

}  // namespace viewcast

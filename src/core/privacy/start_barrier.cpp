#include "core/privacy/start_barrier.h"

#include <algorithm>

namespace viewcast {

void StartBarrier::add_gateway(TimePoint now, PeerId peer) {
  contact_.add_gateway(peer);
  send_report(now, peer);
}

void StartBarrier::remove_peer(PeerId peer) {
  answers_.erase(peer);
  contact_.remove_peer(peer);
}

void StartBarrier::send_report(TimePoint now, PeerId peer) {
  StartReport report = sent_report_;
  if (ContactReport contact = contact_.make_report(peer); contact != ContactReport{})
    report.contact = std::move(contact);
  context_.send_state(now, peer, Topic::kStartReport, report);
}

void StartBarrier::receive_report(TimePoint now, PeerId peer, ByteSpan bytes) {
  const auto answer = context_.parse_message<StartReport>(bytes);
  if (!answer) return;
  answers_[peer] = *answer;
  contact_.record_report(now, peer, answer->contact.value_or(ContactReport{}));
}

void StartBarrier::advance(TimePoint now, bool is_stopping) {
  contact_.advance(now, air_switch_.get_announced_sources(), air_switch_.has_taken_on_command(), is_stopping);
  start_time_ = std::min(start_time_, now);
  report_.revocation_version = security_.get_revocation_version();
  report_.site_count = directory_.get_entries().size();
  if (report_.awaits_revocations) update_wait();
  if (report_.awaits_revocations) report_.awaits_revocations = now < start_time_ + get_wait_timeout();
  report_.awaits_peers &= report_.awaits_revocations && !report_.has_every_site_answered;
  report_.has_every_site_answered &= now < start_time_ + kJointStartWindow;
  update_replacement(now);
  // A replaced gateway's list may be stale, so it reports the wait of a starting one.
  const StartReport waiting_report{.revocation_version = report_.revocation_version, .site_count = report_.site_count};
  const StartReport& report = last_peer_before_notice_ ? waiting_report : report_;
  const bool is_unchanged = std::exchange(sent_report_, report) == report;
  for (const PeerId peer : contact_.take_stale_peers()) send_report(now, peer);
  if (is_unchanged) return;
  for (const auto& [peer, entry] : context_.peers) {
    if (!entry.is_client()) send_report(now, peer);
  }
}

Duration StartBarrier::get_wait_timeout() const {
  const auto is_sending_list = [this](const auto& entry) {
    return !entry.second.is_client() && context_.transport.awaits_revocation_list(entry.first);
  };
  return std::ranges::any_of(context_.peers, is_sending_list) ? kListTransferTimeout : kRevocationTimeout;
}

void StartBarrier::update_replacement(TimePoint now) {
  const uint64_t notice_count = context_.transport.get_session_table().get_counters().replacement_notice_count;
  if (std::exchange(replacement_notice_count_, notice_count) != notice_count) {
    notice_time_ = now;
    PeerId last_peer = PeerId::kNone;
    for (const auto& [peer, entry] : context_.peers) {
      if (!entry.is_in_process) last_peer = std::max(last_peer, peer);
    }
    last_peer_before_notice_ = last_peer;
  }
  const auto answers_notice = [&](const auto& answer) {
    return answer.first > last_peer_before_notice_ && !answer.second.awaits_peers &&
           answer.second.revocation_version <= report_.revocation_version;
  };
  if (last_peer_before_notice_ && std::ranges::any_of(answers_, answers_notice)) last_peer_before_notice_.reset();
  has_successor_ = last_peer_before_notice_ && now < notice_time_ + kReplacementTimeout;
}

void StartBarrier::update_wait() {
  std::vector<PeerId> answered_peers;
  std::vector<PeerId> informed_peers;
  bool has_other_site_answered = false;
  bool covers_directory = false;
  for (const auto& [peer, answer] : answers_) {
    if (answer.revocation_version > report_.revocation_version || answer.site_count > report_.site_count) continue;
    if (context_.peers.at(peer).kind == PeerKind::kSibling) {
      if (!air_switch_.has_report(peer)) continue;
      report_.awaits_revocations &= answer.awaits_revocations;
    } else {
      has_other_site_answered = true;
      covers_directory |= answer.has_every_site_answered && answer.site_count == report_.site_count;
    }
    answered_peers.push_back(peer);
    if (!answer.awaits_peers) informed_peers.push_back(peer);
  }
  if (covers_known_peers(covers_directory ? answered_peers : informed_peers, covers_directory)) {
    // A site that knows no other may yet be dialed by one.
    report_.awaits_revocations &= !has_other_site_answered && !context_.config.public_addresses.empty();
  }
  if (report_.awaits_peers) report_.has_every_site_answered = covers_known_peers(answered_peers);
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

#include "core/privacy/contact_monitor.h"

#include <algorithm>

#include "core/session/session_table.h"

namespace viewcast {

void ContactMonitor::add_gateway(PeerId peer) {
  const Peer& gateway = context_.peers.at(peer);
  std::map<uint16_t, GatewayEntry>& entries = gateways_[gateway.site];
  const auto site = directory_.get_entries().find(gateway.site);
  if (site != directory_.get_entries().end() && site->second.record.has_left && !site->second.is_removed)
    entries.clear();
  const SocketAddress& address = context_.transport.get_session_table().get_address(peer);
  GatewayEntry& entry = entries.try_emplace(gateway.identity.index, GatewayEntry{.address = address}).first->second;
  entry.is_replaced |= std::exchange(entry.address, address) != address;
  if (entry.is_replaced && gateway.kind == PeerKind::kSibling) status_.replaced_indexes.insert(gateway.identity.index);
}

void ContactMonitor::remove_peer(PeerId peer) {
  reporting_peers_.erase(peer);
}

void ContactMonitor::record_report(TimePoint now, PeerId peer, const std::vector<uint16_t>& replaced_indexes) {
  reporting_peers_.insert(peer);
  status_.replaced_indexes.insert(replaced_indexes.begin(), replaced_indexes.end());
  update_status(now);
}

void ContactMonitor::advance(TimePoint now) {
  if (update_timer_.poll_expiry(now)) update_status(now);
}

void ContactMonitor::update_status(TimePoint now) {
  TimePoint receive_time = kDistantPast;
  for (const PeerId peer : reporting_peers_)
    receive_time = std::max(receive_time, context_.transport.get_last_receive_time(peer));
  status_.last_contact_time = std::max(status_.last_contact_time, receive_time);
  status_.is_alone = receive_time < now - kContactTimeout;
  status_.knows_other_site = knows_other_site();
}

bool ContactMonitor::knows_other_site() const {
  const auto& entries = directory_.get_entries();
  if (entries.size() == 1) return !std::ranges::all_of(context_.config.peers, &PeerSiteConfig::is_sibling);
  return std::ranges::any_of(
      entries, [this](const auto& entry) { return entry.first != context_.site && !entry.second.record.has_left; });
}

std::vector<uint16_t> ContactMonitor::list_replaced_indexes(SiteId site) const {
  std::vector<uint16_t> indexes;
  for (const auto& [index, entry] : gateways_.at(site)) {
    if (entry.is_replaced) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace viewcast

#include "core/privacy/contact_monitor.h"

#include <algorithm>
#include <ranges>

#include "core/session/session_table.h"

namespace viewcast {
namespace {

void add_names(std::set<std::string>& names, const auto& new_names) {
  for (const std::string& name : new_names) {
    if (names.size() < ContactReport::kMaxSourceCount) names.insert(name);
  }
}

}  // namespace

void ContactMonitor::add_gateway(PeerId peer) {
  const Peer& gateway = context_.peers.at(peer);
  std::map<uint16_t, GatewayEntry>& entries = gateways_[gateway.site];
  const auto site = directory_.get_entries().find(gateway.site);
  if (site != directory_.get_entries().end() && site->second.record.has_left && !site->second.is_removed)
    entries.clear();
  const SocketAddress& address = context_.transport.get_session_table().get_address(peer);
  GatewayEntry& entry = entries.try_emplace(gateway.identity.index, GatewayEntry{.address = address}).first->second;
  entry.peer = peer;
  entry.requests_connected_indexes = false;
  std::vector<std::string> previous_names = std::exchange(entry.source_names, {});
  if (std::exchange(entry.address, address) != address) {
    entry.is_replaced = true;
    add_names(entry.replaced_source_names, previous_names);
    if (gateway.kind == PeerKind::kSibling) {
      status_.replaced_indexes.insert(gateway.identity.index);
      add_names(status_.replaced_source_names, previous_names);
    }
  }
  mark_site_stale(gateway.site);
}

void ContactMonitor::remove_peer(PeerId peer) {
  const Peer& gateway = context_.peers.at(peer);
  if (gateway.is_client()) return;
  connected_indexes_.erase(peer);
  stale_peers_.erase(peer);
  for (GatewayEntry& entry : std::views::values(gateways_.at(gateway.site))) {
    if (entry.peer == peer) entry.peer = PeerId::kNone;
  }
  mark_site_stale(gateway.site);
}

void ContactMonitor::mark_site_stale(SiteId site) {
  for (const GatewayEntry& entry : std::views::values(gateways_.at(site))) {
    if (entry.peer != PeerId::kNone) stale_peers_.insert(entry.peer);
  }
}

void ContactMonitor::record_report(TimePoint now, PeerId peer, const ContactReport& report) {
  connected_indexes_[peer] = report.connected_indexes;
  status_.replaced_indexes.insert(report.replaced_indexes.begin(), report.replaced_indexes.end());
  add_names(status_.replaced_source_names, report.replaced_source_names);
  add_names(status_.recorded_source_names, report.recorded_source_names);
  for (GatewayEntry& entry : std::views::values(gateways_.at(context_.peers.at(peer).site))) {
    if (entry.peer != peer || report.source_names.size() > ContactReport::kMaxSourceCount) continue;
    entry.source_names = report.source_names;
    entry.requests_connected_indexes = report.requests_connected_indexes;
    stale_peers_.insert(peer);
  }
  update_status(now);
}

void ContactMonitor::advance(TimePoint now, const std::set<std::string>& source_names,
                             bool requests_connected_indexes) {
  if (source_names.size() != own_report_.source_names.size() ||
      requests_connected_indexes != own_report_.requests_connected_indexes) {
    own_report_ = {.source_names = {source_names.begin(), source_names.end()},
                   .requests_connected_indexes = requests_connected_indexes};
    for (const SiteId site : std::views::keys(gateways_)) mark_site_stale(site);
  }
  if (update_timer_.poll_expiry(now)) update_status(now);
}

void ContactMonitor::update_status(TimePoint now) {
  TimePoint receive_time = kDistantPast;
  status_.remotely_connected_indexes.clear();
  for (const auto& [peer, indexes] : connected_indexes_) {
    const TimePoint time = context_.transport.get_last_receive_time(peer);
    receive_time = std::max(receive_time, time);
    if (context_.peers.at(peer).kind == PeerKind::kRemoteGateway && time >= now - kContactTimeout)
      status_.remotely_connected_indexes.insert(indexes.begin(), indexes.end());
  }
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

ContactReport ContactMonitor::make_report(PeerId peer) const {
  ContactReport report = own_report_;
  bool lists_connected_indexes = false;
  std::set<std::string> replaced_names;
  for (const auto& [index, entry] : gateways_.at(context_.peers.at(peer).site)) {
    if (entry.peer == peer) {
      report.recorded_source_names = entry.source_names;
      lists_connected_indexes = entry.requests_connected_indexes;
    }
    if (entry.peer != PeerId::kNone) report.connected_indexes.push_back(index);
    if (entry.is_replaced) report.replaced_indexes.push_back(index);
    add_names(replaced_names, entry.replaced_source_names);
  }
  if (!lists_connected_indexes) report.connected_indexes.clear();
  report.replaced_source_names.assign(replaced_names.begin(), replaced_names.end());
  return report;
}

}  // namespace viewcast

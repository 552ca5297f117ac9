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

// Of the last process that had a session, for each gateway index of `site`.
std::set<uint64_t> list_process_ids(const auto& gateways, SiteId site) {
  std::set<uint64_t> ids;
  if (const auto entries = gateways.find(site); entries != gateways.end()) {
    for (const auto& entry : std::views::values(entries->second)) ids.insert(entry.process_id);
  }
  return ids;
}

}  // namespace

void ContactMonitor::add_gateway(PeerId peer) {
  const Peer& gateway = context_.peers.at(peer);
  const SocketAddress& address = context_.transport.get_session_table().get_address(peer);
  const auto [position, is_new] = gateways_[gateway.site].try_emplace(gateway.identity.index);
  GatewayEntry& entry = position->second;
  if (is_new || entry.address != address) {
    if (!is_new) {
      merge_process(gateway.site,
                    {.process = {entry.process_id, gateway.identity.index, /*is_stopped=*/false, entry.source_names},
                     .is_replaced = true,
                     .address = entry.address});
    }
    entry = {.address = address,
             .process_id = context_.transport.get_session_table().get_own_instance_id() + static_cast<uint64_t>(peer)};
  }
  entry.peer = peer;
  entry.requests_connected_indexes = false;
  entry.source_names.clear();
  mark_site_stale(gateway.site);
  update_replacements();
}

// `entry` has a report of process_id, so every other process that had its address has ended.
void ContactMonitor::record_process(SiteId site, uint16_t gateway_index, GatewayEntry& entry, uint64_t process_id) {
  if (entry.process_id == process_id) return;
  std::vector<uint64_t> ended_ids{std::exchange(entry.process_id, process_id)};
  for (const auto& [id, previous] : previous_processes_[site]) {
    if (id != process_id && previous.address == entry.address && previous.process.gateway_index == gateway_index)
      ended_ids.push_back(id);
  }
  for (const uint64_t id : ended_ids) merge_process(site, {.process = {id, gateway_index, /*is_stopped=*/true}});
}

void ContactMonitor::merge_process(SiteId site, const ProcessEntry& update) {
  std::map<uint64_t, ProcessEntry>& entries = previous_processes_[site];
  ProcessEntry& entry = entries[update.process.id];
  const ProcessEntry old_entry = entry;
  std::set<std::string> names(entry.process.source_names.begin(), entry.process.source_names.end());
  add_names(names, update.process.source_names);
  entry.process = {update.process.id, update.process.gateway_index,
                   entry.process.is_stopped || update.process.is_stopped};
  if (!entry.process.is_stopped) entry.process.source_names.assign(names.begin(), names.end());
  entry.is_replaced |= update.is_replaced;
  if (update.address) entry.address = update.address;
  const bool has_report_changed = entry.is_replaced && (!old_entry.is_replaced || entry.process != old_entry.process);
  if (entries.size() > PreviousProcess::kMaxCountPerSite) {
    // Every gateway discards the replaced processes in the same order, so their records converge. The announced stop
    // of an index's current process is needed when the next process appears, so it outlasts the older stops.
    const std::set<uint64_t> current_ids = list_process_ids(gateways_, site);
    const auto discarded = std::ranges::min_element(entries, {}, [&](const auto& element) {
      const auto& [id, record] = element;
      return std::tuple(!record.process.is_stopped, current_ids.contains(id), record.is_replaced);
    });
    if (entries.extract(discarded).key() == update.process.id) return;
  }
  if (has_report_changed) site == context_.site ? mark_all_sites_stale() : mark_site_stale(site);
}

void ContactMonitor::mark_previous_processes_stopped(uint16_t gateway_index) {
  for (const PreviousProcess& process : list_unreachable_processes()) {
    if (process.gateway_index == gateway_index)
      merge_process(context_.site, {.process = {process.id, gateway_index, /*is_stopped=*/true}});
  }
  update_replacements();
}

std::vector<PreviousProcess> ContactMonitor::list_replaced_processes(SiteId site) const {
  std::vector<PreviousProcess> processes;
  if (const auto entries = previous_processes_.find(site); entries != previous_processes_.end()) {
    for (const ProcessEntry& entry : std::views::values(entries->second)) {
      if (entry.is_replaced) processes.push_back(entry.process);
    }
  }
  return processes;
}

// A process whose own address has changed, as behind a NAT, is this one or a sibling, and confirms commands as such.
std::vector<PreviousProcess> ContactMonitor::list_unreachable_processes() const {
  std::set<uint64_t> current_ids = list_process_ids(gateways_, context_.site);
  current_ids.insert(context_.transport.get_session_table().get_own_instance_id());
  std::vector<PreviousProcess> processes = list_replaced_processes(context_.site);
  std::erase_if(processes,
                [&](const PreviousProcess& process) { return process.is_stopped || current_ids.contains(process.id); });
  return processes;
}

void ContactMonitor::update_replacements() {
  status_.replaced_indexes.clear();
  status_.replaced_source_names.clear();
  for (const PreviousProcess& process : list_unreachable_processes()) {
    status_.replaced_indexes.insert(process.gateway_index);
    add_names(status_.replaced_source_names, process.source_names);
  }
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

void ContactMonitor::mark_all_sites_stale() {
  for (const SiteId site : std::views::keys(gateways_)) mark_site_stale(site);
}

void ContactMonitor::mark_site_stale(SiteId site) {
  for (const GatewayEntry& entry : std::views::values(gateways_.at(site))) {
    if (entry.peer != PeerId::kNone) stale_peers_.insert(entry.peer);
  }
}

void ContactMonitor::record_report(TimePoint now, PeerId peer, const ContactReport& report) {
  connected_indexes_[peer] = report.connected_indexes;
  add_names(status_.recorded_source_names, report.recorded_source_names);
  const Peer& gateway = context_.peers.at(peer);
  for (const PreviousProcess& process : report.sender_processes | std::views::take(PreviousProcess::kMaxCountPerSite))
    merge_process(gateway.site, {.process = process, .is_replaced = true});
  for (const PreviousProcess& process :
       report.recipient_processes | std::views::take(PreviousProcess::kMaxCountPerSite))
    merge_process(context_.site, {.process = process, .is_replaced = true});
  GatewayEntry& entry = gateways_.at(gateway.site).at(gateway.identity.index);
  if (entry.peer == peer && report.source_names.size() <= ContactReport::kMaxSourceCount) {
    record_process(gateway.site, gateway.identity.index, entry,
                   context_.transport.get_session_table().get_instance_id(peer));
    if (report.is_stopping)
      merge_process(gateway.site, {.process = {entry.process_id, gateway.identity.index, /*is_stopped=*/true}});
    entry.source_names = report.source_names;
    entry.requests_connected_indexes = report.requests_connected_indexes;
    stale_peers_.insert(peer);
  }
  update_replacements();
  update_status(now);
}

void ContactMonitor::advance(TimePoint now, const std::set<std::string>& source_names, bool requests_connected_indexes,
                             bool is_stopping) {
  if (source_names.size() != own_report_.source_names.size() ||
      requests_connected_indexes != own_report_.requests_connected_indexes || is_stopping != own_report_.is_stopping) {
    own_report_.source_names.assign(source_names.begin(), source_names.end());
    own_report_.requests_connected_indexes = requests_connected_indexes;
    own_report_.is_stopping = is_stopping;
    mark_all_sites_stale();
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
  const SiteId site = context_.peers.at(peer).site;
  for (const auto& [index, entry] : gateways_.at(site)) {
    if (entry.peer == peer) {
      report.recorded_source_names = entry.source_names;
      lists_connected_indexes = entry.requests_connected_indexes;
    }
    if (entry.peer != PeerId::kNone) report.connected_indexes.push_back(index);
  }
  if (!lists_connected_indexes) report.connected_indexes.clear();
  report.sender_processes = list_replaced_processes(context_.site);
  if (site != context_.site) report.recipient_processes = list_replaced_processes(site);
  return report;
}

}  // namespace viewcast

// What a gateway knows about processes of its site that an `air off` would not reach.
//
// A gateway that is replaced while it is cut off keeps running, and neither process can observe the other. The old one
// notices only that it has no contact with any gateway. The new one learns of the old one from any gateway that had a
// session with the same site and index at another address. Such a process counts as running until it has
// announced its stop, another process has started at its address, or an operator has stated that it is stopped.
//
// Each gateway deposits the names of its sources with its peers, which pass them to its replacement. A site and its
// peers exchange their records of the site's replaced processes, so any one of them restores the others' records.
#pragma once

#include <map>
#include <set>
#include <string>

#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/site_directory.h"

namespace viewcast {

// A gateway process whose site and index another process has taken. Two records of one process merge in any order.
struct PreviousProcess {
  static constexpr size_t kMaxCountPerSite = 32;

  uint64_t id = 0;  // SessionTable::get_instance_id.
  uint16_t gateway_index = 0;
  bool is_stopped = false;
  std::vector<std::string> source_names;  // Sorted. Empty if is_stopped.

  bool operator==(const PreviousProcess&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.gateway_index, self.is_stopped, self.source_names);
  }
};

// What one gateway tells another. Source names are those of AirConfirmation.
struct ContactReport {
  static constexpr size_t kMaxSourceCount = 512;

  std::vector<std::string> source_names;           // The sender's AirSwitch::get_announced_sources.
  std::vector<std::string> recorded_source_names;  // The recipient's last source_names.
  bool requests_connected_indexes = false;         // From the sender's first `air on`, which alone needs them.
  std::vector<uint16_t> connected_indexes;         // Of the recipient's site.
  bool is_stopping = false;
  // The replaced processes of the sender's site, and of the recipient's if that is another.
  std::vector<PreviousProcess> sender_processes;
  std::vector<PreviousProcess> recipient_processes;

  bool operator==(const ContactReport&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.source_names, self.recorded_source_names, self.requests_connected_indexes,
                    self.connected_indexes, self.is_stopping, self.sender_processes, self.recipient_processes);
  }
};

struct ContactStatus {
  TimePoint last_contact_time = kDistantPast;   // With a sibling or another site's gateway.
  bool is_alone = true;                         // No open session has had a packet within kContactTimeout.
  bool knows_other_site = false;                // One that is configured or announced, and has not left.
  std::set<uint16_t> replaced_indexes;          // The own site's gateways whose previous process may still run.
  std::set<std::string> replaced_source_names;  // Of those processes.
  std::set<std::string> recorded_source_names;  // This gateway's sources that a peer has recorded.
  // The own site's gateways with which another site has a session. Empty without a report from another site.
  std::set<uint16_t> remotely_connected_indexes;
};

class ContactMonitor {
 public:
  // Longer than a gateway's restart, or the loss of two keepalives.
  static constexpr Duration kContactTimeout = 3200ms;

  ContactMonitor(const GatewayContext& context, const SiteDirectory& directory)
      : context_(context), directory_(directory) {}

  void add_gateway(PeerId peer);
  void remove_peer(PeerId peer);
  // Contact counts from the first call.
  void record_report(TimePoint now, PeerId peer, const ContactReport& report);
  // These are as in ContactReport. source_names only grows.
  void advance(TimePoint now, const std::set<std::string>& source_names, bool requests_connected_indexes,
               bool is_stopping);
  // An operator's statement that every replaced process of the own site with gateway_index is stopped.
  void mark_previous_processes_stopped(uint16_t gateway_index);
  // The gateways for which make_report may have a new result.
  std::set<PeerId> take_stale_peers() { return std::exchange(stale_peers_, {}); }

  [[nodiscard]] ContactReport make_report(PeerId peer) const;
  [[nodiscard]] const ContactStatus& get_status() const { return status_; }

 private:
  struct GatewayEntry {
    SocketAddress address;
    PeerId peer = PeerId::kNone;  // Of its open session.
    uint64_t process_id = 0;      // A unique substitute until the first report from `address`.
    bool requests_connected_indexes = false;
    std::vector<std::string> source_names;
  };
  struct ProcessEntry {
    PreviousProcess process;
    bool is_replaced = false;  // Otherwise it has ended here, and is reported only once a peer reports it as replaced.
    std::optional<SocketAddress> address;  // Of its last session with this gateway.
  };

  void record_process(SiteId site, uint16_t gateway_index, GatewayEntry& entry, uint64_t process_id);
  void merge_process(SiteId site, const ProcessEntry& update);
  [[nodiscard]] std::vector<PreviousProcess> list_replaced_processes(SiteId site) const;
  // The own site's replaced processes that may still run.
  [[nodiscard]] std::vector<PreviousProcess> list_unreachable_processes() const;
  void update_replacements();
  void mark_all_sites_stale();
  void mark_site_stale(SiteId site);
  void update_status(TimePoint now);
  [[nodiscard]] bool knows_other_site() const;

  const GatewayContext& context_;
  const SiteDirectory& directory_;
  std::map<SiteId, std::map<uint16_t, GatewayEntry>> gateways_;            // One entry for each authenticated identity.
  std::map<SiteId, std::map<uint64_t, ProcessEntry>> previous_processes_;  // By id.
  std::map<PeerId, std::vector<uint16_t>> connected_indexes_;              // Of each peer that has reported.
  ContactReport own_report_;  // The fields that are the same for every recipient.
  std::set<PeerId> stale_peers_;
  ContactStatus status_;
  IntervalTimer update_timer_{50ms};
};

}  // namespace viewcast

// What a gateway knows about processes of its site that an `air off` would not reach.
//
// A gateway that is replaced while it is cut off keeps running, and neither process can observe the other. The old one
// notices only that it has no contact with any gateway. The new one learns of the old one from any gateway that had a
// session with the same site and index at another address. A restart at the same address proves that the previous
// process has ended, and so does a site's announcement that it leaves.
#pragma once

#include <map>
#include <set>

#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/site_directory.h"

namespace viewcast {

struct ContactStatus {
  TimePoint last_contact_time = kDistantPast;  // With a sibling or another site's gateway.
  bool is_alone = true;                        // No open session has had a packet within kContactTimeout.
  bool knows_other_site = false;               // One that is configured or announced, and has not left.
  std::set<uint16_t> replaced_indexes;         // The own site's gateways whose previous process may still run.
};

class ContactMonitor {
 public:
  // Longer than a gateway's restart, or the loss of two keepalives.
  static constexpr Duration kContactTimeout = 3200ms;

  ContactMonitor(const GatewayContext& context, const SiteDirectory& directory)
      : context_(context), directory_(directory) {}

  // Call it before the directory learns the new session's records.
  void add_gateway(PeerId peer);
  void remove_peer(PeerId peer);
  // replaced_indexes is the peer's result of list_replaced_indexes for this site. Contact counts from the first call.
  void record_report(TimePoint now, PeerId peer, const std::vector<uint16_t>& replaced_indexes);
  void advance(TimePoint now);

  [[nodiscard]] std::vector<uint16_t> list_replaced_indexes(SiteId site) const;
  [[nodiscard]] const ContactStatus& get_status() const { return status_; }

 private:
  struct GatewayEntry {
    SocketAddress address;
    bool is_replaced = false;
  };

  void update_status(TimePoint now);
  [[nodiscard]] bool knows_other_site() const;

  const GatewayContext& context_;
  const SiteDirectory& directory_;
  std::map<SiteId, std::map<uint16_t, GatewayEntry>> gateways_;  // One entry for each authenticated identity.
  std::set<PeerId> reporting_peers_;
  ContactStatus status_;
  IntervalTimer update_timer_{50ms};
};

}  // namespace viewcast

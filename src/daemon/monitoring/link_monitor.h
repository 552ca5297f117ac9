// Finds the changes of links that one moment's status cannot show: another route, and the failure of a direct path.
//
// A sender whose frames all take one link cannot tell a full uplink from a full link by that link's figures. But the
// uplink's queue delays its idle links too. A link that degrades during such a queue is therefore not at fault.
// The senders to a full downlink lower their links' estimates too, so a link is not at fault either while the
// receiver's total stays near the rate at which its downlink was found full.
#pragma once

#include <map>

#include "daemon/monitoring/space_status.h"

namespace viewcast {

struct LinkFindings {
  std::vector<Problem> problems;
  std::vector<Problem> events;  // Each has ended.
};

class LinkMonitor {
 public:
  LinkFindings record_status(const SpaceStatus& status);
  // Moves the refusals, the loss and the competing traffic that `status` attributes to such links to their uplinks.
  void attribute_faults_to_uplinks(SpaceStatus& status) const;
  // Moves the refusals that name a link into a full downlink to that downlink.
  void attribute_refusals_to_downlinks(SpaceStatus& status);

 private:
  struct Link {
    std::optional<Duration> route_delay;
    Duration candidate_delay{};  // The one-way delay has stayed near it since candidate_time.
    TimePoint candidate_time = kNever;
    TimePoint use_time = kDistantPast;
    BitRate capacity;
    float loss_ratio = 0;
    TimePoint uplink_queue_time = kDistantPast;  // When all links of the sender were last delayed.
    TimePoint uplink_fault_time = kDistantPast;  // When it last degraded during such a queue.
  };

  struct FullDownlink {
    BitRate capacity;
    TimePoint refusal_time;  // Of the last refusal that was attributed to it.
  };

  [[nodiscard]] bool has_uplink_queue(const GatewayStatus& gateway) const;
  static void record_degradation(TimePoint report_time, const LinkStatus& status, Link& link);

  static std::optional<Problem> find_route_change(TimePoint report_time, const std::string& site_name,
                                                  const std::string& peer_name, Duration delay, Link& link);

  std::map<std::pair<SiteId, SiteId>, Link> links_;  // By sender and receiver.
  std::map<SiteId, FullDownlink> full_downlinks_;
};

}  // namespace viewcast

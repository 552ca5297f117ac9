// Finds the changes of links that one moment's status cannot show: another route, and the failure of a direct path.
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

 private:
  struct Link {
    std::optional<Duration> route_delay;
    Duration candidate_delay{};  // The one-way delay has stayed near it since candidate_time.
    TimePoint candidate_time = kNever;
    TimePoint use_time = kDistantPast;
  };

  static std::optional<Problem> find_route_change(TimePoint report_time, const std::string& site_name,
                                                  const std::string& peer_name, Duration delay, Link& link);

  std::map<std::pair<SiteId, SiteId>, Link> links_;  // By sender and receiver.
};

}  // namespace viewcast

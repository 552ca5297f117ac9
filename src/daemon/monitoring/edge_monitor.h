// Misses the edges that an origin's file lists, or that have run recently, while no reporting gateway feeds them.
// Also reports an edge that is fed, but is full or has stalled.
//
// An edge whose origin sends no report has an unknown state, and that origin's own problem covers it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "daemon/monitoring/space_status.h"

namespace viewcast {

class EdgeMonitor {
 public:
  std::vector<Problem> record_status(const SpaceStatus& status);

 private:
  struct Edge {
    bool is_listed = false;
    std::string origin_name;             // The last site that fed it, or else one that lists it.
    TimePoint feed_time = kDistantPast;  // Of the last status with this edge.
    uint32_t viewer_count = 0;           // At feed_time.
    TimePoint absence_time = kNever;     // Of the origin's first report without it.
  };

  void update_edges(const SpaceStatus& status);

  std::map<std::string, Edge> edges_;   // By "SITE/INDEX".
  TimePoint feed_time_ = kDistantPast;  // Of the last status with any edge.
};

}  // namespace viewcast

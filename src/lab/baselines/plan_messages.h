// The messages of the `planned` policy, in which one site plans every tree.
#pragma once

#include <vector>

#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

struct PlanLink {
  SiteId receiver = SiteId::kNone;
  BitRate capacity;
  Duration delay{};  // From a frame's completion at the sender to its completion at the receiver.

  static auto tie_fields(auto& self) { return std::tie(self.receiver, self.capacity, self.delay); }
};

struct PlanDemand {
  TrackId track;
  float weight = 0;
  BitRate rate;

  static auto tie_fields(auto& self) { return std::tie(self.track, self.weight, self.rate); }
};

// From each site to the planner. Capacities count frame bytes.
struct PlanInput {
  static constexpr bool kIsCompact = true;

  BitRate uplink_capacity;
  BitRate downlink_capacity;
  std::vector<PlanLink> links;
  std::vector<PlanDemand> demands;

  static auto tie_fields(auto& self) {
    return std::tie(self.uplink_capacity, self.downlink_capacity, self.links, self.demands);
  }
};

struct PlannedParent {
  TrackId track;
  SiteId parent = SiteId::kNone;  // kNone if the plan has no capacity for the track.

  static auto tie_fields(auto& self) { return std::tie(self.track, self.parent); }
};

// From the planner to each site.
struct PlanOutput {
  static constexpr bool kIsCompact = true;

  std::vector<PlannedParent> parents;

  static auto tie_fields(auto& self) { return std::tie(self.parents); }
};

}  // namespace viewcast

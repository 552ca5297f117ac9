// The least round trip to each site that a session has recently measured.
//
// A new session cannot tell a standing queue in one direction from clock offset. An older session to the same site,
// such as that to its other gateway, knows the round trip without the queue. A longer one that the older session
// had last is no queue either: the new session inherits its asymmetry (ClockSession::recall_offset).
#pragma once

#include <map>

#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/capacity/recent_offsets.h"

namespace viewcast {

class SiteRoundTrips {
 public:
  void record_round_trip(TimePoint now, SiteId site, Duration round_trip_time, bool can_be_recalled) {
    Entry& entry = entries_[site];
    if (round_trip_time <= entry.round_trip_time + kTolerance || now - entry.time > kReplacementAge) {
      std::tie(entry.round_trip_time, entry.time, entry.latest_round_trip_time) = std::tuple(round_trip_time, now, 0us);
    }
    if (can_be_recalled) entry.latest_round_trip_time = round_trip_time;
  }

  void record_offset(SiteId site, const RecentOffsets::Measurement& measurement) {
    entries_[site].offsets.record_offset(measurement);
  }
  [[nodiscard]] bool confirms_estimate(SiteId site, const PacketEstimate& estimate) const {
    const auto entry = entries_.find(site);
    return entry != entries_.end() && entry->second.offsets.confirms_estimate(estimate);
  }

  void remove_site(SiteId site) { entries_.erase(site); }

  // How much of round_trip_time may be a queue that no paced uplink explains. 0 if none.
  [[nodiscard]] Duration compute_inflation(TimePoint now, SiteId site, Duration round_trip_time) {
    std::erase_if(entries_, [&](const auto& entry) { return now - entry.second.time > kLifetime; });
    const auto entry = entries_.find(site);
    if (entry == entries_.end()) return 0us;
    const Duration inflation = round_trip_time - entry->second.round_trip_time;
    const bool is_recalled = std::chrono::abs(round_trip_time - entry->second.latest_round_trip_time) <= 2 * kTolerance;
    return inflation > kMaxInflation && !is_recalled ? inflation : 0us;
  }

 private:
  // A longer round trip replaces one that no session confirms any more. Without sessions, an entry outlasts a reboot.
  static constexpr Duration kReplacementAge = 3s;
  static constexpr Duration kLifetime = 10min;
  static constexpr Duration kTolerance = 2ms;
  // Both uplinks' paced backlogs stay below it.
  static constexpr Duration kMaxInflation = 22ms;

  struct Entry {
    Duration round_trip_time{};
    TimePoint time = kDistantPast;
    Duration latest_round_trip_time{};
    RecentOffsets offsets;
  };

  std::map<SiteId, Entry> entries_;
};

}  // namespace viewcast

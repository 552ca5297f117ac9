// At a source: what the first copy of each own track is worth to all sites that request the track.
//
// The first copy serves every site, because the others can join it. A granted first copy bids for its whole subtree, so
// a waiting one must bid for the subtree that it would get, or the order of arrival would decide instead of rank. Each
// site therefore reports its viewers' values to a full source (DemandReport). The pooled bid is the highest of those
// values, plus each other one less the price of a relayed copy at its site.
//
// If every site values one track above another, so does the pooled bid. A site that stays refused beside a first copy,
// for example because no relayed path meets its deadline, has shown that its price exceeds that value. The highest
// recent price of each site counts, so a pooled bid that has proved too high does not win again.
#pragma once

#include <map>

#include "core/forest/site_state.h"

namespace viewcast {

class PooledBids {
 public:
  // Call it before each round of admission.
  void update_bids(const SiteState& site, TimePoint now);
  // 0 unless several sites gain from `track`.
  [[nodiscard]] float get_bid(TrackId track) const;

 private:
  struct Pool {
    float total_gain = 0;  // The sum of the sites' values, each less the price of a relayed copy.
    float max_value = 0;
    float max_gain = 0;
  };
  struct Member {
    std::map<TrackId, TimePoint> wait_start_times;  // Of the tracks that are refused to it beside a first copy.
    float relay_price = 0;                          // Per Mbit/s; the highest recent one.
    float expired_price = 0;                        // relay_price before its last decay.
    DecayTimer decay_timer;

    void record_price(TimePoint now, float price);
  };

  void add_report(const SiteState& site, TimePoint now, const DemandReport& report, Member& member);

  std::map<TrackId, Pool> pools_;
  std::map<SiteId, Member> members_;
};

}  // namespace viewcast

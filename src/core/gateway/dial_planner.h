// Chooses the sites to which this gateway keeps sessions.
//
// In a space of up to planned_link_count other sites it dials all. In a larger one it dials
// - a random subset of about that size, chosen by a hash of the pair, so that both sides choose alike;
// - up to kMaxDemandedSiteCount sites on demand, and sites whose link is in use;
// - the kNearestSiteCount nearest sites that it has met, and one further site at a time in order to meet more;
// - every site in turn while it has fewer links than that, because the subset may hold none of its few links.
// A standby dials the same subset, and the sites to which the active gateway has links.
// A site that has stopped is still dialed, because after its restart it may know no running member.
#pragma once

#include <map>
#include <set>

#include "core/base/random.h"
#include "core/failover/failover.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/gateway_context/site_directory.h"

namespace viewcast {

// Symmetric in its first two arguments. It holds for about `planned_count` of a site's `other_site_count` pairs.
bool is_pair_planned(SiteId first_site, SiteId second_site, size_t planned_count, size_t other_site_count);

class DialPlanner {
 public:
  DialPlanner(GatewayContext& context, const SiteDirectory& directory, NeighborTable& neighbors,
              const Failover& failover, uint64_t seed);

  void request_site(TimePoint now, SiteId site);
  void mark_addresses_changed() { plan_timer_.expire_now(); }
  void advance(TimePoint now);
  void stop_dialing();

  [[nodiscard]] std::vector<DialFailure> get_failures(TimePoint now) const;

 private:
  using AddressBook = std::map<SiteId, const std::vector<SocketAddress>*>;

  [[nodiscard]] AddressBook get_address_book() const;
  [[nodiscard]] std::set<SocketAddress> get_departed_addresses() const;
  [[nodiscard]] std::set<SiteId> get_needed_sites(TimePoint now) const;
  void explore_sites(TimePoint now, const AddressBook& address_book);
  void update_sessions(TimePoint now);
  void record_silent_addresses(TimePoint now);

  GatewayContext& context_;
  const SiteDirectory& directory_;
  NeighborTable& neighbors_;
  const Failover& failover_;
  Random random_;
  SiteId explored_site_;
  TimePoint serving_start_time_ = kNever;
  std::map<SiteId, TimePoint> trial_end_times_;
  std::set<SocketAddress> dialed_addresses_;
  std::map<SocketAddress, TimePoint> silence_start_times_;  // Of the dialed addresses that do not answer.
  DirectoryDigest planned_digest_;
  IntervalTimer plan_timer_;
  IntervalTimer exploration_timer_;
};

}  // namespace viewcast

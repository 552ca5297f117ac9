#include "gateway/dial_planner.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kPlanInterval = 1s;
constexpr Duration kDemandLifetime = 5s;
constexpr size_t kMaxDemandedSiteCount = 8;
constexpr size_t kNearestSiteCount = 12;
constexpr Duration kExplorationInterval = 3s;

}  // namespace

bool is_pair_planned(SiteId first_site, SiteId second_site, size_t other_site_count) {
  const auto [low, high] = std::minmax(first_site, second_site);
  Random pair_hash((uint64_t{static_cast<uint32_t>(low)} << 32) | static_cast<uint32_t>(high));
  return pair_hash.draw_uniform() * static_cast<double>(other_site_count) < kMaxPlannedSiteCount;
}

DialPlanner::DialPlanner(GatewayContext& context, const SiteDirectory& directory, NeighborTable& neighbors,
                         const Failover& failover, uint64_t seed)
    : context_(context),
      directory_(directory),
      neighbors_(neighbors),
      failover_(failover),
      random_(seed),
      plan_timer_(kPlanInterval),
      exploration_timer_(kExplorationInterval) {}

void DialPlanner::request_site(TimePoint now, SiteId site) {
  // A demand is not renewed, so a site that cannot be reached or is of no use yields its slot to the next one.
  if (demand_expiry_times_.size() >= kMaxDemandedSiteCount || dialed_sites_.contains(site)) return;
  if (demand_expiry_times_.try_emplace(site, now + kDemandLifetime).second) plan_timer_.expire_now();
}

void DialPlanner::advance(TimePoint now) {
  const bool is_directory_changed =
      std::exchange(planned_digest_, directory_.get_digest()).hash != planned_digest_.hash;
  // A new record is acted on at once only in a small space, where the plan is cheap.
  const bool is_small_change = is_directory_changed && directory_.get_entries().size() <= kNearestSiteCount;
  if (plan_timer_.poll_expiry(now) || is_small_change) update_sessions(now);
}

// Addresses in the configuration replace the announced ones.
DialPlanner::AddressBook DialPlanner::get_address_book() const {
  AddressBook address_book;
  for (const auto& [site, entry] : directory_.get_entries()) {
    if (!entry.record.has_left) address_book[site] = &entry.record.addresses;
  }
  for (const PeerSiteConfig& peer : context_.config.peers) {
    if (!peer.site_name.empty()) address_book[make_site_id(peer.site_name)] = &peer.addresses;
  }
  address_book.erase(context_.site);
  return address_book;
}

std::set<SiteId> DialPlanner::get_needed_sites() const {
  std::set<SiteId> sites;
  if (!context_.forest) {
    for (const ReplicatedPath& path : failover_.get_replicated_paths()) sites.insert(path.site);
    return sites;
  }
  for (const SiteId site : std::views::keys(demand_expiry_times_)) sites.insert(site);
  std::vector<std::pair<Duration, SiteId>> sites_by_delay;
  for (const SiteId site : neighbors_.get_linked_sites()) {
    if (context_.forest->is_neighbor_in_use(site)) sites.insert(site);
    sites_by_delay.emplace_back(context_.transport.get_path_status(neighbors_.get_link_peer(site)).one_way_delay, site);
  }
  std::ranges::sort(sites_by_delay);
  for (const auto& [delay, site] : std::views::take(sites_by_delay, kNearestSiteCount)) sites.insert(site);
  return sites;
}

void DialPlanner::explore_site(TimePoint now, const AddressBook& address_book) {
  if (address_book.size() <= kMaxPlannedSiteCount || !context_.is_serving() || !exploration_timer_.poll_expiry(now)) {
    return;
  }
  const auto index = static_cast<ptrdiff_t>(random_.draw_index(address_book.size()));
  demand_expiry_times_.try_emplace(std::next(address_book.begin(), index)->first, now + kExplorationInterval);
}

void DialPlanner::update_sessions(TimePoint now) {
  const AddressBook address_book = get_address_book();
  std::erase_if(demand_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  explore_site(now, address_book);
  const std::set<SiteId> needed_sites = get_needed_sites();

  std::set<SiteId> sites;
  std::set<SocketAddress> addresses;
  for (const auto& [site, site_addresses] : address_book) {
    if (!needed_sites.contains(site) && !is_pair_planned(context_.site, site, address_book.size())) continue;
    sites.insert(site);
    addresses.insert(site_addresses->begin(), site_addresses->end());
  }
  for (const PeerSiteConfig& peer : context_.config.peers) {
    if (peer.site_name.empty()) addresses.insert(peer.addresses.begin(), peer.addresses.end());
  }
  for (size_t index = 0; index < context_.config.site_gateways.size(); ++index) {
    if (index != context_.config.gateway_index) addresses.insert(context_.config.site_gateways[index]);
  }

  for (const SocketAddress& address : dialed_addresses_) {
    if (!addresses.contains(address)) context_.transport.stop_dialing(address);
  }
  for (const SocketAddress& address : addresses) {
    if (!dialed_addresses_.contains(address)) context_.transport.start_dialing(now, address);
  }
  dialed_addresses_ = std::move(addresses);
  // A site that needs the session dials it again, and this side closes only what it dialed.
  for (const SiteId site : std::exchange(dialed_sites_, std::move(sites))) {
    if (!dialed_sites_.contains(site) && address_book.contains(site)) neighbors_.disconnect_site(now, site);
  }
}

void DialPlanner::stop_dialing() {
  for (const SocketAddress& address : std::exchange(dialed_addresses_, {})) context_.transport.stop_dialing(address);
}

}  // namespace viewcast

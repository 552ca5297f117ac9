#include "core/gateway/dial_planner.h"

#include <algorithm>
#include <ranges>

#include "core/session/session_table.h"

namespace viewcast {
namespace {

constexpr Duration kPlanInterval = 1s;
constexpr size_t kNearestSiteCount = NeighborTable::kMinLinkCount;
// A trial gives the Forest time to start using a site. One that was of no use is not tried again for a while.
constexpr Duration kTrialDuration = 5s;
constexpr Duration kTrialMemory = 30s;
constexpr ptrdiff_t kMaxDemandedSiteCount = 8;
// Requests repeat every second. Acting on a share of them spreads the handshakes that a storm sends to one source.
constexpr double kDemandProbability = 0.2;
constexpr Duration kExplorationInterval = 5s;
// Every handshake begins with silence, so it is a failure only after this long.
constexpr Duration kResponseTimeout = 3s;

}  // namespace

bool is_pair_planned(SiteId first_site, SiteId second_site, size_t planned_count, size_t other_site_count) {
  const auto [low, high] = std::minmax(first_site, second_site);
  Random pair_hash((uint64_t{static_cast<uint32_t>(low)} << 32) | static_cast<uint32_t>(high));
  return pair_hash.draw_uniform() * static_cast<double>(other_site_count) < static_cast<double>(planned_count);
}

DialPlanner::DialPlanner(GatewayContext& context, const SiteDirectory& directory, NeighborTable& neighbors,
                         const Failover& failover, uint64_t seed)
    : context_(context),
      directory_(directory),
      neighbors_(neighbors),
      failover_(failover),
      random_(seed),
      explored_site_(static_cast<SiteId>(random_.draw_bits())),
      plan_timer_(kPlanInterval),
      exploration_timer_(kExplorationInterval) {}

void DialPlanner::request_site(TimePoint now, SiteId site) {
  if (neighbors_.is_site_dialed(site) || neighbors_.get_link_peer(site) != PeerId::kNone ||
      trial_end_times_.contains(site) || random_.draw_uniform() >= kDemandProbability) {
    return;
  }
  const auto is_running = [now](const auto& trial) { return trial.second > now; };
  if (std::ranges::count_if(trial_end_times_, is_running) >= kMaxDemandedSiteCount) return;
  trial_end_times_[site] = now + kTrialDuration;
  plan_timer_.expire_now();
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
  for (const auto& [site, entry] : directory_.get_entries()) address_book[site] = &entry.record.addresses;
  for (const PeerSiteConfig& peer : context_.config.peers) {
    if (!peer.site_name.empty()) address_book[make_site_id(peer.site_name)] = &peer.addresses;
  }
  address_book.erase(context_.site);
  return address_book;
}

std::set<SiteId> DialPlanner::get_needed_sites(TimePoint now) const {
  std::set<SiteId> sites;
  if (!context_.forest) {
    for (const ReplicatedPath& path : failover_.get_replicated_paths()) sites.insert(path.site);
    return sites;
  }
  for (const auto& [site, end_time] : trial_end_times_) {
    if (now < end_time) sites.insert(site);
  }
  std::vector<std::pair<Duration, SiteId>> sites_by_delay;
  for (const SiteId site : neighbors_.get_linked_sites()) {
    if (context_.forest->is_neighbor_in_use(site)) sites.insert(site);
    sites_by_delay.emplace_back(context_.transport.get_path_status(neighbors_.get_link_peer(site)).one_way_delay, site);
  }
  std::ranges::sort(sites_by_delay);
  for (const auto& [delay, site] : std::views::take(sites_by_delay, kNearestSiteCount)) sites.insert(site);
  return sites;
}

// Visits the sites in a cycle from a random start: one at a time, or many while this site has few links.
void DialPlanner::explore_sites(TimePoint now, const AddressBook& address_book) {
  const size_t planned_count = context_.config.planned_link_count;
  if (address_book.size() <= planned_count || !context_.is_serving()) return;
  serving_start_time_ = std::min(serving_start_time_, now);
  if (now < serving_start_time_ + kPlanInterval) return;
  const bool has_few_links = neighbors_.has_few_links();
  if (!has_few_links && !exploration_timer_.poll_expiry(now)) return;
  for (size_t count = has_few_links ? planned_count : 1; count > 0; --count) {
    const auto next = address_book.upper_bound(explored_site_);
    explored_site_ = (next == address_book.end() ? address_book.begin() : next)->first;
    trial_end_times_[explored_site_] = now + kTrialDuration;
  }
}

void DialPlanner::update_sessions(TimePoint now) {
  const AddressBook address_book = get_address_book();
  std::erase_if(trial_end_times_, [now](const auto& trial) { return trial.second + kTrialMemory <= now; });
  explore_sites(now, address_book);
  const std::set<SiteId> needed_sites = get_needed_sites(now);

  std::set<SiteId> sites;
  std::set<SocketAddress> addresses;
  for (const auto& [site, site_addresses] : address_book) {
    const bool is_planned =
        is_pair_planned(context_.site, site, context_.config.planned_link_count, address_book.size());
    if (!is_planned && !needed_sites.contains(site)) continue;
    sites.insert(site);
    addresses.insert(site_addresses->begin(), site_addresses->end());
  }
  for (const PeerSiteConfig& peer : context_.config.peers) {
    if (peer.site_name.empty()) addresses.insert(peer.addresses.begin(), peer.addresses.end());
  }
  for (size_t index = 0; index < context_.config.site_gateways.size(); ++index) {
    if (index != context_.config.gateway_index) addresses.insert(context_.config.site_gateways[index]);
  }
  addresses.erase(SocketAddress{});  // A sibling whose host name is unresolved.

  for (const SocketAddress& address : dialed_addresses_) {
    if (!addresses.contains(address)) context_.transport.stop_dialing(address);
  }
  for (const SocketAddress& address : addresses) {
    if (!dialed_addresses_.contains(address)) context_.transport.start_dialing(now, address);
  }
  dialed_addresses_ = std::move(addresses);
  neighbors_.set_dialed_sites(now, std::move(sites));
  record_silent_addresses(now);
}

void DialPlanner::record_silent_addresses(TimePoint now) {
  std::map<SocketAddress, TimePoint> previous_times = std::exchange(silence_start_times_, {});
  for (const SocketAddress& address : dialed_addresses_) {
    if (context_.transport.get_session_table().get_dial_status(address) != DialStatus::kNoResponse) continue;
    silence_start_times_[address] = previous_times.try_emplace(address, now).first->second;
  }
}

// The addresses of the sites that have left, except those that the configuration names.
std::set<SocketAddress> DialPlanner::get_departed_addresses() const {
  std::set<SocketAddress> addresses;
  for (const SiteDirectory::Entry& entry : std::views::values(directory_.get_entries())) {
    if (entry.record.has_left) addresses.insert(entry.record.addresses.begin(), entry.record.addresses.end());
  }
  for (const PeerSiteConfig& peer : context_.config.peers) {
    for (const SocketAddress& address : peer.addresses) addresses.erase(address);
  }
  return addresses;
}

std::vector<DialFailure> DialPlanner::get_failures(TimePoint now) const {
  std::vector<DialFailure> failures;
  const std::set<SocketAddress> departed_addresses = get_departed_addresses();
  const bool is_replaced = !context_.is_open_to_clients &&
                           context_.transport.get_session_table().get_counters().replacement_notice_count > 0;
  for (const SocketAddress& address : dialed_addresses_) {
    if (departed_addresses.contains(address)) continue;
    const DialStatus status = context_.transport.get_session_table().get_dial_status(address);
    if (status == DialStatus::kPeerNotTrusted) failures.push_back({address, "its credential is foreign or revoked"});
    if (status == DialStatus::kCredentialRefused) {
      failures.push_back({address, is_replaced
                                       ? "a newer gateway has replaced this one, which serves no client; stop it"
                                       : "it refuses this gateway's credential"});
    }
    if (status == DialStatus::kOwnAddress) failures.push_back({address, "it is this gateway's own address"});
    if (status == DialStatus::kPeerReplaced) failures.push_back({address, "a newer gateway has its credential"});
    const auto silence = silence_start_times_.find(address);
    if (status == DialStatus::kNoResponse && silence != silence_start_times_.end() &&
        now - silence->second >= kResponseTimeout) {
      failures.push_back({address, DialFailure::kNoAnswerReason});
    }
  }
  return failures;
}

void DialPlanner::stop_dialing() {
  for (const SocketAddress& address : std::exchange(dialed_addresses_, {})) context_.transport.stop_dialing(address);
}

}  // namespace viewcast

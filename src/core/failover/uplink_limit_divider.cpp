#include "core/failover/uplink_limit_divider.h"

#include <algorithm>
#include <ranges>

#include "core/base/error.h"

namespace viewcast {

void UplinkLimitDivider::advance(TimePoint now) {
  if (!context_.config.uplink_limit || !poll_timer_.poll_expiry(now)) return;
  election_.set_connected_sites(neighbors_.get_connected_sites());
  record_down_sites();
  const double share = context_.is_serving() && election_.is_any_sibling_silent() ? compute_share(now) : 1;
  VIEWCAST_ASSERT(share > 0 && share <= 1);
  if (std::exchange(share_, share) != share) apply_rates(now);
}

void UplinkLimitDivider::apply_rates(TimePoint now) {
  const GatewayConfig& config = context_.config;
  const auto limit = config.uplink_limit ? std::optional(*config.uplink_limit * share_) : std::nullopt;
  context_.transport.set_configured_rates(now, config.uplink_capacity, config.downlink_capacity, limit);
}

void UplinkLimitDivider::record_down_sites() {
  const bool is_in_contact = !election_.is_any_sibling_silent();
  if (is_in_contact) contact_duration_ += kPollInterval;
  if (is_in_contact && contact_duration_ >= kMinContactDuration) {
    down_sites_ = neighbors_.get_dialed_sites();
    for (const Election::Sibling& sibling : std::views::values(election_.get_siblings())) {
      for (const SiteId site : sibling.state.connected_sites) down_sites_.erase(site);
    }
  }
  for (const SiteId site : election_.get_state().connected_sites) down_sites_.erase(site);
}

double UplinkLimitDivider::compute_share(TimePoint now) const {
  const std::vector<SiteId> reached_sites = neighbors_.get_reached_sites(now);
  const auto follower_count =
      std::ranges::count_if(reached_sites, [this](SiteId site) { return !neighbors_.is_following_sibling(site); });
  auto site_count = std::ssize(reached_sites) + std::ranges::count_if(neighbors_.get_dialed_sites(), [&](SiteId site) {
                      return !down_sites_.contains(site) && !std::ranges::binary_search(reached_sites, site);
                    });
  if (contact_duration_ < kMinContactDuration)
    site_count = std::max(site_count, std::ranges::count(context_.config.peers, false, &PeerSiteConfig::is_sibling));
  if (site_count == 0) return 1;
  // Without followers, this gateway sends no frames to other sites, and only its outside viewers use the share.
  if (follower_count == 0) return 1 / static_cast<double>(context_.config.site_gateways.size());
  return static_cast<double>(follower_count) / static_cast<double>(site_count);
}

}  // namespace viewcast

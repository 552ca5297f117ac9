#include "core/forest/pooled_bids.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr Duration kPoolingTime = 1s;  // For a waiting site to learn of a first copy and join it.

}  // namespace

void PooledBids::Member::record_price(TimePoint now, float price) {
  if (price <= relay_price) return;
  if (relay_price < expired_price) decay_timer.record_rise(now);
  relay_price = price;
}

void PooledBids::update_bids(const SiteState& site, TimePoint now) {
  pools_.clear();
  std::erase_if(members_, [&](const auto& entry) { return !site.demand_reports.contains(entry.first); });
  for (const auto& [id, report] : site.demand_reports) add_report(site, now, report, members_[id]);
}

void PooledBids::add_report(const SiteState& site, TimePoint now, const DemandReport& report, Member& member) {
  const float reported_price = report.relay_price.get_value();
  if (member.decay_timer.poll_expiry(now)) member.expired_price = std::exchange(member.relay_price, reported_price);
  member.record_price(now, reported_price);
  const std::map<TrackId, TimePoint> wait_start_times = std::exchange(member.wait_start_times, {});
  for (const TrackValue& entry : report.values) {
    const TreeNode* node = site.find_node(entry.track.get_id(site.config.site));
    if (node == nullptr) continue;
    const float value = entry.value.get_value();
    if (entry.is_refused && std::ranges::any_of(node->child_requests, &ChildRequest::is_carried)) {
      const auto known = wait_start_times.find(node->track);
      const TimePoint start_time = known != wait_start_times.end() ? known->second : now;
      member.wait_start_times[node->track] = start_time;
      if (now - start_time > kPoolingTime) member.record_price(now, get_density(value, node->descriptor.rate));
    }
    const float gain = std::max(value - (member.relay_price * node->get_rate_mbps()), 0.F);
    Pool& pool = pools_[node->track];
    pool = {pool.total_gain + gain, std::max(pool.max_value, value), std::max(pool.max_gain, gain)};
  }
}

float PooledBids::get_bid(TrackId track) const {
  const auto entry = pools_.find(track);
  if (entry == pools_.end()) return 0;
  const Pool& pool = entry->second;
  return pool.total_gain > pool.max_gain ? pool.max_value + pool.total_gain - pool.max_gain : 0;
}

}  // namespace viewcast

#include "lab/checker/network_timeline.h"

#include <algorithm>

namespace viewcast::checker {
namespace {

using namespace scenario;

template <typename Value>
std::vector<Value> list_values(const std::map<Duration, Value>& timeline, const Interval& interval) {
  std::vector<Value> values;
  for (auto entry = std::prev(timeline.upper_bound(interval.start)); entry != timeline.upper_bound(interval.end);
       ++entry)
    values.push_back(entry->second);
  return values;
}

}  // namespace

NetworkTimeline::NetworkTimeline(const Scenario& scenario) : scenario_(scenario) {
  for (const Site& site : scenario.sites) {
    uplinks_mbps_.push_back({{Duration::min(), site.uplink_mbps}});
    downlinks_mbps_.push_back({{Duration::min(), site.downlink_mbps}});
  }
  for (const auto& [sites, settings] : scenario.links)
    links_[sites] = links_[{sites[1], sites[0]}] = {{Duration::min(), settings}};
  for (const Event& event : scenario.events) {
    event_intervals_.push_back(get_event_interval(scenario, event_intervals_.size()));
    const Duration time = event.get_start_time();
    if (const auto* change = std::get_if<SetSite>(&event.action)) {
      if (change->uplink_mbps) uplinks_mbps_[change->site_index][time] = *change->uplink_mbps;
      if (change->downlink_mbps) downlinks_mbps_[change->site_index][time] = *change->downlink_mbps;
    } else if (const auto* link = std::get_if<SetLink>(&event.action)) {
      const auto change_direction = [&](Timeline<LinkSettings>& timeline) {
        link->change.apply_to(timeline.try_emplace(time, timeline.rbegin()->second).first->second);
      };
      change_direction(links_.at(link->site_indexes));
      if (!link->is_one_way) change_direction(links_.at({link->site_indexes[1], link->site_indexes[0]}));
    }
  }
}

std::vector<LinkSettings> NetworkTimeline::list_link_settings(size_t sender, size_t receiver,
                                                              const Interval& interval) const {
  const auto link = links_.find({sender, receiver});
  return link == links_.end() ? std::vector<LinkSettings>() : list_values(link->second, interval);
}

double NetworkTimeline::get_min_uplink_mbps(size_t site_index, const Interval& interval) const {
  const bool is_shared = has_event(interval, [&](const Event& event) {
    const auto* traffic = std::get_if<CrossTraffic>(&event.action);
    const auto* transfer = std::get_if<TcpTransfer>(&event.action);
    return (traffic != nullptr && traffic->site_index == site_index) ||
           (transfer != nullptr && transfer->site_index == site_index && !transfer->is_download);
  });
  return is_shared ? 0 : std::ranges::min(list_values(uplinks_mbps_[site_index], interval)) * scenario_.rate_scale;
}

double NetworkTimeline::get_min_downlink_mbps(size_t site_index, const Interval& interval) const {
  const bool is_shared = has_event(interval, [&](const Event& event) {
    const auto* transfer = std::get_if<TcpTransfer>(&event.action);
    return transfer != nullptr && transfer->site_index == site_index && transfer->is_download;
  });
  return is_shared ? 0 : std::ranges::min(list_values(downlinks_mbps_[site_index], interval)) * scenario_.rate_scale;
}

bool NetworkTimeline::has_impaired_link(const Interval& interval, double percent) const {
  const auto is_impaired = [percent](const LinkSettings& link) {
    return link.mbps == 0 || link.loss_percent + link.corrupt_percent + link.reorder_percent >= percent;
  };
  return std::ranges::any_of(
      links_, [&](const auto& link) { return std::ranges::any_of(list_values(link.second, interval), is_impaired); });
}

}  // namespace viewcast::checker

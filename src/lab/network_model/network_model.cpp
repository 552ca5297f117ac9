#include "lab/network_model/network_model.h"

#include <algorithm>
#include <functional>

namespace viewcast::network_model {

NetworkModel::NetworkModel(const scenario::Scenario& scenario)
    : rate_scale_(scenario.rate_scale),
      queue_limit_(from_milliseconds(scenario.queue_ms)),
      random_(derive_seed(scenario, "network")),
      site_link_indexes_(scenario.sites.size() * scenario.sites.size(), kNoLink),
      last_hop_indexes_(scenario.viewers.size(), {kNoLink, kNoLink}),
      line_site_indexes_(scenario.viewers.size()) {
  for (const scenario::Site& site : scenario.sites) {
    const uint64_t seed = derive_seed(scenario, "access line " + site.name);
    sites_.push_back({Fifo(scale_rate(site.uplink_mbps), queue_limit_, site.uplink_queue, rate_scale_, seed),
                      Fifo(scale_rate(site.downlink_mbps), queue_limit_, site.downlink_queue, rate_scale_, ~seed)});
  }
  for (const scenario::Link& link : scenario.links) {
    const auto [first, second] = link.site_indexes;
    add_link(site_link_indexes_[(first * sites_.size()) + second], link.settings);
    add_link(site_link_indexes_[(second * sites_.size()) + first], link.settings);
  }
  for (size_t viewer_index = 0; viewer_index < scenario.viewers.size(); ++viewer_index) {
    const auto& last_hop = scenario.viewers[viewer_index].last_hop;
    if (!last_hop) continue;
    for (uint32_t& link_index : last_hop_indexes_[viewer_index]) add_link(link_index, *last_hop);
    if (scenario.viewers[viewer_index].uses_access_line)
      line_site_indexes_[viewer_index] = static_cast<uint32_t>(scenario.viewers[viewer_index].site_index);
  }
  for (const scenario::Event& event : scenario.events) {
    transitions_.push_back({event.get_start_time(), true, event.action});
    if (event.duration_s) transitions_.push_back({from_seconds(event.time_s + *event.duration_s), false, event.action});
  }
  std::ranges::stable_sort(transitions_, {}, &Transition::time);
}

void NetworkModel::add_link(uint32_t& link_index, const scenario::LinkSettings& settings) {
  link_index = static_cast<uint32_t>(links_.size());
  links_.emplace_back(settings, rate_scale_, queue_limit_, random_.draw_bits());
}

uint32_t NetworkModel::find_link_index(Route route) const {
  if (route.kind == Route::Kind::kToViewer) return last_hop_indexes_[route.destination_index][0];
  if (route.kind == Route::Kind::kFromViewer) return last_hop_indexes_[route.source_index][1];
  return site_link_indexes_[(route.source_index * sites_.size()) + route.destination_index];
}

const Link* NetworkModel::find_link(Route route) const {
  const uint32_t link_index = find_link_index(route);
  return link_index == kNoLink ? nullptr : &links_[link_index];
}

std::optional<NetworkModel::LineFlow> NetworkModel::find_line_flow(Route route, bool is_uplink) const {
  const uint32_t near_index = is_uplink ? route.source_index : route.destination_index;
  const uint32_t far_index = is_uplink ? route.destination_index : route.source_index;
  if (route.kind == Route::Kind::kBetweenSites) return LineFlow{near_index, far_index};
  if ((route.kind == Route::Kind::kToViewer) != is_uplink) return std::nullopt;
  const std::optional<uint32_t> site_index = line_site_indexes_[far_index];
  if (!site_index) return std::nullopt;
  return LineFlow{*site_index, static_cast<uint32_t>(sites_.size()) + far_index};
}

Transit NetworkModel::send_packet(Time now, Route route, size_t payload_size) {
  apply_events(now);
  const size_t size = payload_size + kIpAndUdpHeaderSize;
  std::optional<Time> link_entry_time = now;
  if (const auto flow = find_line_flow(route, true))
    link_entry_time = sites_[flow->site_index].uplink.enqueue_packet(now, size, flow->flow_id);
  const uint32_t link_index = find_link_index(route);
  if (!link_entry_time || link_index == kNoLink) return {};
  return links_[link_index].send_packet(*link_entry_time, size);
}

std::optional<Time> NetworkModel::receive_packet(Time arrival_time, Route route, size_t payload_size) {
  const std::optional<LineFlow> flow = find_line_flow(route, false);
  if (!flow) return arrival_time;
  apply_events(arrival_time);
  return sites_[flow->site_index].downlink.enqueue_packet(arrival_time, payload_size + kIpAndUdpHeaderSize,
                                                          flow->flow_id);
}

void flip_random_bit(MutableByteSpan payload, Random& random) {
  if (payload.empty()) return;
  const uint64_t bit_index = random.draw_index(payload.size() * 8);
  payload[bit_index / 8] ^= static_cast<uint8_t>(1U << (bit_index % 8));
}

void NetworkModel::apply_events(Time now) {
  while (next_transition_index_ < transitions_.size() && transitions_[next_transition_index_].time <= now) {
    apply_transition(transitions_[next_transition_index_++]);
  }
}

void NetworkModel::change_link(Time now, Route route, const scenario::LinkChange& change) {
  links_.at(find_link_index(route)).apply_change(now, change);
}

void NetworkModel::apply_partition(const scenario::Partition& partition, int count_change) {
  const auto update_route = [&](size_t source_index, size_t destination_index) {
    const uint32_t link_index = find_link_index(make_site_route(source_index, destination_index));
    if (link_index != kNoLink) links_[link_index].add_partitions(count_change);
  };
  for (const size_t first : partition.sides[0]) {
    for (const size_t second : partition.sides[1]) {
      update_route(first, second);
      if (!partition.is_one_way) update_route(second, first);
    }
  }
}

void NetworkModel::apply_transition(const Transition& transition) {
  const Time now = transition.time;
  const int sign = transition.is_start ? 1 : -1;
  if (const auto* set_link = std::get_if<scenario::SetLink>(&transition.action)) {
    const auto [first, second] = set_link->site_indexes;
    change_link(now, make_site_route(first, second), set_link->change);
    if (!set_link->is_one_way) change_link(now, make_site_route(second, first), set_link->change);
  } else if (const auto* set_site = std::get_if<scenario::SetSite>(&transition.action)) {
    Site& site = sites_[set_site->site_index];
    if (set_site->uplink_mbps) site.uplink.set_rate(now, scale_rate(*set_site->uplink_mbps));
    if (set_site->downlink_mbps) site.downlink.set_rate(now, scale_rate(*set_site->downlink_mbps));
  } else if (const auto* set_last_hop = std::get_if<scenario::SetLastHop>(&transition.action)) {
    for (const uint32_t link_index : last_hop_indexes_[set_last_hop->viewer_index]) {
      links_.at(link_index).apply_change(now, set_last_hop->change);
    }
  } else if (const auto* partition = std::get_if<scenario::Partition>(&transition.action)) {
    apply_partition(*partition, sign);
  } else if (const auto* gateway_partition = std::get_if<scenario::PartitionGateways>(&transition.action)) {
    sites_[gateway_partition->site_index].gateway_partition_count += sign;
  } else if (const auto* cross_traffic = std::get_if<scenario::CrossTraffic>(&transition.action)) {
    sites_[cross_traffic->site_index].uplink.add_cross_traffic(now, scale_rate(cross_traffic->mbps * sign));
  } else if (const auto* transfer = std::get_if<scenario::TcpTransfer>(&transition.action)) {
    Site& site = sites_[transfer->site_index];
    Fifo& line = transfer->is_download ? site.downlink : site.uplink;
    std::invoke(transition.is_start ? &Fifo::add_tcp_flow : &Fifo::remove_tcp_flow, line, now,
                from_milliseconds(transfer->round_trip_ms));
  } else if (const auto* rebind = std::get_if<scenario::RebindNat>(&transition.action)) {
    ++sites_[rebind->site_index].nat_generation;
  }
}

bool NetworkModel::are_gateways_partitioned(size_t site_index) const {
  return sites_[site_index].gateway_partition_count > 0;
}

void NetworkModel::reset_statistics(Time now) {
  apply_events(now);
  for (Site& site : sites_) {
    site.uplink.reset_statistics(now);
    site.downlink.reset_statistics(now);
  }
  for (Link& link : links_) link.reset_statistics(now);
}

}  // namespace viewcast::network_model

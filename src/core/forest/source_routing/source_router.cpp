#include "core/forest/source_routing/source_router.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "core/forest/demand.h"
#include "core/forest/routes.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// A plan is made this long before the site's next frames, so that a key frame which it needs is among them.
constexpr Duration kPlanLead = 20ms;
// After a takeover, a neighbour's messages arrive within its round trip and this time.
constexpr Duration kRestoreMargin = 200ms;
constexpr Duration kReportTimeout = 700ms;  // Beyond a round trip. A successor reports once it has those messages.
constexpr Duration kFrameTimeout = 3s;
constexpr double kMessageUplinkShare = 0.005;
constexpr Duration kMinMessageInterval = 30ms;
constexpr size_t kPacketOverhead = 100;
constexpr float kPriceGain = 0.08F;  // For each plan.
constexpr float kPriceShare = 0.55F;
constexpr double kMinReportedLossRatio = 0.1;

BitRate get_payload_rate(BitRate wire_rate, double wire_overhead) {
  return std::max(wire_rate / wire_overhead, kMinTrackRate);
}

// The site's queues, with a link to each of the other sites in `reports`.
LoadReport measure_queues(const SiteState& site, TimePoint now, const std::map<SiteId, LoadReport>& reports,
                          const FrameSizeEstimates& size_estimates) {
  std::map<SiteId, BitRate> link_rates;
  LoadReport report;
  for (const TreeNode& node : std::views::values(site.nodes)) {
    if (node.subscription.is_granted()) report.downlink.reserved_rate += node.descriptor.rate;
    const BitRate rate = node.descriptor.rate * get_size_estimate(size_estimates, node.track).growth_factor;
    for (const ChildRequest& child : node.child_requests) {
      const SubtreeDemand& demand = child.request.demand;
      if (!child.is_carried || (demand.is_speculative && !node.is_base_layer()) || site.yields_to_routed_copies(demand))
        continue;
      link_rates[child.child] += rate;
      report.uplink.reserved_rate += rate;
    }
  }
  double overhead_sum = 0;
  for (const auto& [id, neighbor] : site.neighbors) {
    const NeighborPath& path = neighbor.path;
    overhead_sum += path.wire_overhead;
    const auto delay = std::chrono::round<std::chrono::milliseconds>(path.one_way_delay + path.repair_delay);
    report.links.push_back({id,
                            {get_payload_rate(path.capacity, path.wire_overhead), link_rates[id]},
                            static_cast<uint16_t>(std::clamp<int64_t>(delay.count(), 0, UINT16_MAX)),
                            is_silent(neighbor, now),
                            static_cast<uint8_t>(path.loss_ratio < kMinReportedLossRatio ? 0 : 100 * path.loss_ratio)});
  }
  // The model's site indexes then hold in the report too.
  std::ranges::stable_partition(report.links, [&](const LinkReport& link) { return reports.contains(link.receiver); });
  const double wire_overhead = std::max(overhead_sum / static_cast<double>(site.neighbors.size()), 1.0);
  report.uplink.capacity = get_payload_rate(site.is_uplink_offered ? site.uplink_capacity : BitRate(), wire_overhead);
  report.downlink.capacity = get_payload_rate(site.downlink_capacity, wire_overhead);
  return report;
}

TimePoint get_next_send_time(const SiteState& site, TimePoint now, size_t sent_size) {
  const BitRate budget = std::max(site.uplink_capacity * kMessageUplinkShare, kMinTrackRate);
  return now + std::clamp<Duration>(budget.get_transfer_time(static_cast<double>(sent_size)), kMinMessageInterval, 1s);
}

void for_each_copy(const std::map<SiteId, LoadReport>& reports, const auto& visit) {
  for (const auto& [source, report] : reports) {
    for (const TreeReport& tree : report.trees) {
      for (const CopyReport& copy : tree.copies)
        visit(get_track(source, tree), report.get_site(source, copy.sender), report.get_site(source, copy.receiver));
    }
  }
}

template <typename Entry>
bool have_same_tracks(const std::vector<Entry>& first, const std::vector<Entry>& second) {
  const auto get_id = [](const Entry& entry) { return get_track(SiteId::kNone, entry); };
  return std::ranges::equal(first, second, {}, get_id, get_id);
}

}  // namespace

bool SourceRouter::is_enabled() const {
  const SiteCatalog* catalog = site_.catalog.find_site_catalog(site_.config.site);
  return site_.config.policy == Policy::kViewcast && !site_.neighbors.empty() &&
         std::max(site_.neighbors.size(), site_.routes.size()) < kMaxRoutedSiteCount &&
         (catalog == nullptr || catalog->streams.size() * (kMaxLayerCount - 1) <= kMaxRoutedTrackCount);
}

bool SourceRouter::receive_message(SiteId neighbor, Topic topic, ByteSpan message) {
  if (topic == Topic::kLayerPeering) {
    std::optional peering = decode_message<LayerPeering>(message);
    if (!peering || !is_valid(*peering)) return false;
    peerings_[neighbor] = std::move(*peering);
    return true;
  }
  std::optional report = decode_message<LoadReport>(message);
  if (!report || !is_valid(*report)) return false;
  reports_.erase(neighbor);
  report_expiry_times_.erase(neighbor);
  if (!report->links.empty()) reports_[neighbor] = std::move(*report);
  return true;
}

void SourceRouter::reset_neighbor(TimePoint now, SiteId neighbor) {
  if (reports_.contains(neighbor))
    report_expiry_times_[neighbor] = now + site_.neighbors.at(neighbor).path.get_round_trip_time() + kReportTimeout;
  if (const auto entry = channels_.find(neighbor); entry != channels_.end())
    entry->second = {.routing = entry->second.routing};
}

void SourceRouter::remove_neighbor(SiteId neighbor) {
  reports_.erase(neighbor);
  report_expiry_times_.erase(neighbor);
  peerings_.erase(neighbor);
  channels_.erase(neighbor);
}

void SourceRouter::record_frame(TimePoint now, const FrameInfo& info, bool is_typical) {
  if (const auto entry = receptions_.find(info.track); entry != receptions_.end())
    entry->second.meter.record_frame(now, info, is_typical);
}

std::vector<ChildEdge> SourceRouter::route_frame(TimePoint now, const FrameInfo& info, ByteSpan route,
                                                 bool is_resuming) {
  if (info.track.site != site_.config.site)
    return route.empty() ? std::vector<ChildEdge>() : split_route(decode_route(route));
  if (const Duration period = site_.config.frame_period; now - tick_time_ > period - kPlanLead) {
    tick_time_ = now;
    if (plan_time_ > now) plan_time_ = now + period - kPlanLead;
  }
  const float growth_factor = size_estimator_.record_frame(info).growth_factor;
  const TrackDescriptor* descriptor = site_.catalog.find_descriptor(info.track);
  if (growth_factor > 1 && descriptor != nullptr && growth_plan_time_ < tick_time_ &&
      planner_.exceeds_planned_rate(info.track, descriptor->rate * growth_factor) && !is_awaiting_neighbors(now)) {
    growth_plan_time_ = now;
    update_plan(now);
  }
  return split_route(planner_.route_frame(info, is_resuming));
}

// A plan without some neighbour's state would drop that neighbour from every tree, so the predecessor's plan holds.
bool SourceRouter::is_awaiting_neighbors(TimePoint now) const {
  return std::ranges::any_of(site_.neighbors, [&](const auto& entry) {
    const auto& [id, neighbor] = entry;
    return neighbor.routing.is_routing && now < restore_time_ + neighbor.path.get_round_trip_time() + kRestoreMargin &&
           !(reports_.contains(id) && peerings_.contains(id));
  });
}

bool SourceRouter::advance(TimePoint now) {
  update_receptions(now);
  const bool is_plan_due = now >= plan_time_;
  if (is_plan_due) {
    plan_time_ = now + site_.config.frame_period;
    if (is_awaiting_neighbors(now)) return false;
    update_plan(now);
    update_neighbors();
    send_reports(now);
  }
  send_peerings(now);
  for (const auto& [track, tree] : planner_.get_trees()) {
    const TrackDescriptor* descriptor = site_.catalog.find_descriptor(track);
    for (const PlannedEdge& edge : tree.edges) {
      if (descriptor != nullptr && descriptor->is_inter_coded && !edge.has_keyframe && edge.value.get_value() > 0)
        listener_.request_keyframe(now, track, edge.child, edge.value.get_value());
    }
  }
  return is_plan_due;
}

void SourceRouter::update_receptions(TimePoint now) {
  const auto is_requested = [this](const TreeNode* node) {
    return node != nullptr && node->routed_consumer.value > 0 && !node->subscription.is_granted() &&
           find_lower_refusal(site_, *node) == nullptr;
  };
  std::erase_if(receptions_, [&](const auto& entry) { return !is_requested(site_.find_node(entry.first)); });
  for (const auto& [track, node] : site_.nodes) {
    if (!is_requested(&node)) continue;
    Reception& reception = receptions_.try_emplace(track, Reception{.refusal_time = now}).first->second;
    reception.request = {
        track.camera_index, track.layer, CoarseNumber(node.routed_consumer.value),
        static_cast<uint16_t>(std::clamp<int64_t>(node.routed_consumer.deadline_delay / 1ms, 0, UINT16_MAX))};
    reception.status = derive_status(now, node, reception);
  }
}

TrackStatus SourceRouter::derive_status(TimePoint now, const TreeNode& node, Reception& reception) const {
  // The refusal that a predecessor got stands until the source has answered this gateway.
  if (is_refusal(reception.status.state) && !peerings_.contains(node.track.site) && is_awaiting_neighbors(now))
    return reception.status;
  if (const auto peering = peerings_.find(node.track.site); peering != peerings_.end()) {
    for (const LayerRefusal& refusal : peering->second.refusals) {
      if (get_track(node.track.site, refusal) != node.track) continue;
      reception.refusal_time = now;
      const bool lacks_bandwidth = refusal.status.state == StreamState::kNoBandwidth;
      return {lacks_bandwidth ? StreamState::kNoBandwidth : StreamState::kUnreachable, refusal.status.detail};
    }
  }
  if (node.descriptor.is_intermittent) return {StreamState::kFlowing};
  const TimePoint arrival_time = reception.meter.get_arrival_time();
  const Duration silence = now - std::max(arrival_time, reception.refusal_time);
  if (silence > kFrameTimeout + node.descriptor.period) {
    return {StreamState::kUnreachable,
            RefusalDetail::make_no_frames(node.track.site, site_.config.site,
                                          std::chrono::floor<std::chrono::seconds>(silence))};
  }
  const bool is_flowing =
      arrival_time > reception.refusal_time && silence < site_.config.deadline + (2 * node.descriptor.period);
  return {is_flowing ? StreamState::kFlowing : StreamState::kJoining};
}

void SourceRouter::update_plan(TimePoint now) {
  std::erase_if(report_expiry_times_, [&](const auto& entry) {
    const auto& [neighbor, expiry_time] = entry;
    if (now < expiry_time) return false;
    reports_.erase(neighbor);
    peerings_.erase(neighbor);
    return true;
  });
  const SiteId own_site = site_.config.site;
  const FrameSizeEstimates size_estimates = size_estimator_.estimate_sizes(site_.config.frame_period);
  std::map<SiteId, LoadReport> reports{{own_site, {}}};
  if (is_enabled() && site_.catalog.has_inter_coded_upper_layers()) {
    reports = reports_;
    LoadReport& report = reports[own_site] = measure_queues(site_, now, reports_, size_estimates);
    for (size_t index = 0; index <= report.links.size(); ++index)
      report.uplink_bids.emplace_back(
          planner_.get_uplink_bid(report.get_site(own_site, static_cast<SiteIndex>(index))));
  }
  // A silent neighbour relays nothing. It still gets its frames, because its standby may be taking over.
  for (auto& [id, report] : reports) {
    if (id != own_site && is_silent(site_.neighbors.at(id), now)) report.uplink.capacity = {};
  }
  model_.load_reports(own_site, reports, site_.catalog);
  planner_.update_plan(now, model_, site_.catalog, peerings_, size_estimates);
  (reports_[own_site] = std::move(reports.at(own_site))).trees = planner_.get_tree_reports();
}

void SourceRouter::update_neighbors() {
  for (const SiteId id : std::views::keys(site_.neighbors)) {
    if (!channels_.contains(id) && reports_.at(site_.config.site).links.empty()) continue;
    NeighborRouting& routing = channels_[id].routing;
    const std::optional index = model_.find_site_index(id);
    routing = {.is_routing = index.has_value(),
               .price = std::lerp(routing.price, kPriceShare * model_.estimate_inbound_price(id), kPriceGain),
               .viewer_rate = to_bit_rate(index ? model_.get_load().sum_link_rates(0, *index, kMaxEdgeValue) : 0)};
  }
  const auto mark_in_use = [this](SiteId first, SiteId second) {
    if (first != site_.config.site && second != site_.config.site) return;
    const auto channel = channels_.find(first == site_.config.site ? second : first);
    if (channel != channels_.end()) channel->second.routing.is_in_use = true;
  };
  // The source watches its relays, and each receiver its sender.
  for_each_copy(reports_, [&](TrackId track, SiteId sender, SiteId receiver) {
    mark_in_use(track.site, sender);
    mark_in_use(sender, receiver);
  });
}

void SourceRouter::send_reports(TimePoint now) {
  const ByteVector report = encode_message(reports_.at(site_.config.site));
  size_t sent_size = 0;
  for (auto& [id, channel] : channels_) {
    if (report == channel.sent_report || (now < report_time_ && !channel.sent_report.empty())) continue;
    channel.sent_report = report;
    listener_.send_state(now, id, Topic::kLoadReport, report, false);
    sent_size += report.size();
  }
  if (now >= report_time_) report_time_ = get_next_send_time(site_, now, sent_size);
}

// A new or withdrawn request or refusal leaves at once.
void SourceRouter::send_peerings(TimePoint now) {
  size_t sent_size = 0;
  for (auto& [id, channel] : channels_) {
    LayerPeering peering{.refusals = planner_.list_refusals(id)};
    for (auto entry = receptions_.lower_bound({id});
         entry != receptions_.end() && entry->first.site == id && peering.requests.size() < kMaxRoutedTrackCount;
         ++entry)
      peering.requests.push_back(entry->second.request);
    const std::optional<LayerPeering>& sent = channel.sent_peering;
    const bool is_urgent = !sent || !have_same_tracks(peering.requests, sent->requests) ||
                           !have_same_tracks(peering.refusals, sent->refusals);
    if (!is_urgent && (now < peering_time_ || peering == *sent)) continue;
    const ByteVector message = encode_message(peering);
    listener_.send_state(now, id, Topic::kLayerPeering, message, false);
    channel.sent_peering = std::move(peering);
    sent_size += message.size() + kPacketOverhead;
  }
  if (now >= peering_time_) peering_time_ = get_next_send_time(site_, now, sent_size);
}

NeighborRouting SourceRouter::describe_neighbor(SiteId neighbor) const {
  const auto entry = channels_.find(neighbor);
  return entry == channels_.end() ? NeighborRouting() : entry->second.routing;
}

bool SourceRouter::routes_for_viewers() const {
  const auto is_for_viewers = [](const LayerRequest& request) { return request.value.get_value() >= kMaxEdgeValue; };
  return std::ranges::any_of(channels_,
                             [](const auto& entry) { return entry.second.routing.viewer_rate > BitRate(); }) ||
         std::ranges::any_of(
             peerings_, [&](const auto& entry) { return std::ranges::any_of(entry.second.requests, is_for_viewers); });
}

const TrackStatus* SourceRouter::find_status(TrackId track) const {
  const auto entry = receptions_.find(track);
  return entry == receptions_.end() ? nullptr : &entry->second.status;
}

bool SourceRouter::is_awaiting_admission(TrackId track, SiteId site) const {
  const auto peering = peerings_.find(site);
  const PlannedEdge* edge = planner_.find_edge(track, site);
  if (peering == peerings_.end() || (edge != nullptr && edge->value.get_value() > 0)) return false;
  return std::ranges::any_of(peering->second.requests, [&](const LayerRequest& request) {
    return get_track(site_.config.site, request) == track;
  });
}

std::vector<ChildEdge> SourceRouter::list_keyframe_edges(const TreeNode& node) const {
  const auto entry = planner_.get_trees().find(node.track);
  if (entry == planner_.get_trees().end()) return {};
  return split_route(entry->second.make_route(node.descriptor.burst_size, true));
}

void SourceRouter::describe_trees(std::map<TrackId, TreeNodeStatus>& nodes) const {
  std::map<TrackId, SiteId> parents;
  for_each_copy(reports_, [&](TrackId track, SiteId sender, SiteId receiver) {
    if (receiver == site_.config.site) parents[track] = sender;
    const TrackDescriptor* descriptor = sender == site_.config.site ? site_.catalog.find_descriptor(track) : nullptr;
    if (descriptor == nullptr) return;
    const TreeNodeStatus relay{.track = track, .state = StreamState::kFlowing, .rate = descriptor->rate};
    TreeNodeStatus& node = nodes.try_emplace(track, relay).first->second;
    if (std::ranges::count(node.children, receiver) == 0) node.children.push_back(receiver);
  });
  // A report may be older than the end of this site's request.
  for (const auto& [track, parent] : parents) {
    const auto entry = nodes.find(track);
    if (entry == nodes.end() || (!receptions_.contains(track) && entry->second.children.empty())) continue;
    // It may also be older than the grants that have replaced its tree, as after the source's failure. For a site that
    // still has children from those, the routed parent therefore counts only while its frames arrive.
    const TrackStatus* status = find_status(track);
    const TreeNode* node = site_.find_node(track);
    if (status != nullptr && status->state != StreamState::kFlowing && node != nullptr && node->granted_edge_count > 0)
      continue;
    if (entry->second.parent == SiteId::kNone) entry->second.parent = parent;
  }
  for (const auto& [track, reception] : receptions_) {
    if (const auto entry = nodes.find(track); entry != nodes.end()) {
      entry->second.value += reception.request.value.get_value();
      entry->second.arrival_delay = reception.meter.get_delay().value_or(Duration());
    }
  }
}

std::vector<PlannedTree> SourceRouter::save_trees() const {
  const auto trees = std::views::values(planner_.get_trees());
  return {trees.begin(), trees.end()};
}

void SourceRouter::restore_trees(TimePoint now, std::vector<PlannedTree> trees) {
  restore_time_ = now;
  for (const auto& [track, node] : site_.nodes)
    receptions_[track] = {.refusal_time = now, .status = site_.get_status(node)};
  planner_.restore_trees(std::move(trees));
}

}  // namespace viewcast

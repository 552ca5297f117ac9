#include "core/forest/forest.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/error.h"
#include "core/forest/audience/audience_policy.h"
#include "core/forest/demand.h"
#include "core/forest/diagnosis.h"
#include "core/forest/inbox.h"
#include "core/forest/local_demand.h"
#include "core/forest/outbox.h"
#include "core/forest/routes.h"
#include "core/forest/snapshot.h"
#include "core/forest/source.h"
#include "core/forest/source_routing/source_router.h"
#include "core/forest/subscriber.h"

namespace viewcast {
namespace {

constexpr Duration kUpdateInterval = 20ms;
constexpr Duration kMinUpdateInterval = 2ms;
constexpr Duration kThrottledUpdateInterval = 90ms;
constexpr int kThrottledTopologyFactor = 4;
// An update visits every node and request, for about 3 us each. In a large space some message always requests
// one, so this interval keeps updates near a twentieth of a core. See journal/host-model.md.
constexpr Duration kUpdateIntervalPerEntry = 50us;
constexpr Duration kTopologyIntervalPerNeighbor = 6ms;
constexpr Duration kPathTimeout = 2s;  // For a neighbour that is known only from a snapshot.
constexpr size_t kMaxSessionRequestCount = 8;

void assert_invariants(const SiteState& site, const TreeNode& node) {
  const ParentRequest* request = node.subscription.get_request();
  VIEWCAST_ASSERT(request == nullptr || (!site.is_source(node) && node.surplus > 0));
  for (const ChildRequest& child : node.child_requests) {
    // Levels rise along every edge, and no edge leaves a node that is refused.
    VIEWCAST_ASSERT(!child.is_carried || request == nullptr || child.request.level > node.position.level);
    VIEWCAST_ASSERT(!child.is_carried || !is_refusal(site.get_status(node).state));
  }
}

std::unique_ptr<TreePolicy> make_tree_policy(const SiteState& site, ForestListener& listener) {
  if (!is_baseline(site.config.policy)) return std::make_unique<AudiencePolicy>(site, listener);
  VIEWCAST_ASSERT(site.config.baseline_factory != nullptr);
  return site.config.baseline_factory(site, listener);
}

}  // namespace

class Forest::Implementation {
 public:
  Implementation(const ForestConfig& config, ForestListener& listener) : site_(config), listener_(listener) {
    site_.policy = make_tree_policy(site_, listener);
  }

 private:
  friend class Forest;

  void request_update() { is_update_requested_ = true; }

  [[nodiscard]] TimePoint get_update_time() const {
    if (site_.is_throttled) return update_time_ + (kThrottledUpdateInterval * (is_update_requested_ ? 1 : 2));
    return std::min(update_time_ + (is_update_requested_ ? min_update_interval_ : kUpdateInterval),
                    router_.get_plan_time());
  }

  [[nodiscard]] Duration get_topology_interval() const {
    return is_topology_stale_
               ? kUpdateInterval
               : kTopologyIntervalPerNeighbor * std::clamp<int64_t>(std::ssize(site_.neighbors), 12, 50) *
                     (site_.is_throttled ? kThrottledTopologyFactor : 1);
  }

  void remove_neighbor(SiteId neighbor) {
    apply_neighbor_removal(site_, neighbor);
    outbox_.close_channel(neighbor);
    router_.remove_neighbor(neighbor);
    is_topology_stale_ = true;
    request_update();
  }

  // The only work that visits idle neighbours.
  void update_topology(TimePoint now) {
    topology_time_ = now;
    is_topology_stale_ = false;
    for (auto entry = site_.neighbors.begin(); entry != site_.neighbors.end();) {
      const auto& [id, neighbor] = *entry++;
      if (now - neighbor.path_time > kPathTimeout) remove_neighbor(id);
    }
    choose_preferred_neighbors(site_);
    const bool has_lost_route = update_routes(site_, now);
    outbox_.send_routes(now, has_lost_route);
    site_.catalog.remove_sites([&](SiteId source) {
      const auto node = site_.nodes.lower_bound({source});
      return source != site_.config.site && !site_.neighbors.contains(source) &&
             (node == site_.nodes.end() || node->first.site != source) && !site_.routes.contains(source);
    });
    local_demand_.invalidate_values();
    request_sessions(now);
    for (auto& [track, node] : site_.nodes) node.changes.decay_count(now);
  }

  void update_trees(TimePoint now) {
    update_time_ = now;
    is_update_requested_ = false;
    site_.catalog.set_site_catalog(describe_cameras(site_, now));
    if (std::exchange(catalog_revision_, site_.catalog.get_revision()) != site_.catalog.get_revision()) {
      for (auto& [track, node] : site_.nodes) site_.describe_node(node);
      local_demand_.invalidate_values();
    }
    local_demand_.update_consumers(now);
    for (const TrackId track : site_.policy->list_planned_tracks()) site_.get_or_add_node(track);
    for (auto& [track, node] : site_.nodes) {
      if (site_.is_source(node)) update_source(site_, now, node);
      update_demand(site_, now, node);
      site_.policy->adjust_demand(node);
    }
    site_.policy->exchange_state(now);
    update_subscriptions(site_, issuer_, now);
    auction_.admit_requests(now);
    if (router_.advance(now)) {
      for (auto& [id, neighbor] : site_.neighbors) neighbor.routing = router_.describe_neighbor(id);
      site_.routes_for_viewers = router_.routes_for_viewers();
    }
    outbox_.send_changes(now);
    int64_t entry_count = 0;
    outbox_.for_each_link_use([&](SiteId id, const LinkUse& use) {
      Neighbor& neighbor = site_.neighbors.at(id);
      neighbor.use_start_time = use.is_in_use ? std::min(neighbor.use_start_time, now) : kNever;
      neighbor.unquoted_rate = use.unquoted_rate;
    });
    for (auto& [track, node] : site_.nodes) {
      entry_count += 1 + std::ssize(node.child_requests);
      assert_invariants(site_, node);
      report_edges(now, node);
      report_status(now, node);
    }
    min_update_interval_ = !site_.is_large_space()
                               ? kMinUpdateInterval
                               : std::clamp(entry_count * kUpdateIntervalPerEntry, kMinUpdateInterval, kUpdateInterval);
    std::erase_if(site_.nodes, [&](const auto& entry) {
      const TreeNode& node = entry.second;
      return node.surplus <= 0 && node.local_consumers.empty() && node.child_requests.empty() &&
             node.routed_consumer.value <= 0 && node.camera_status.state != StreamState::kFlowing;
    });
  }

  void report_edges(TimePoint now, TreeNode& node) {
    node.edges.resize(node.granted_edge_count);
    previous_edges_.swap(node.edges);
    node.edges.clear();
    for (ChildRequest& child : node.child_requests) {
      if (!child.is_carried) continue;
      // After a brief displacement, the cache fills the gap.
      const bool is_resumed = now - std::exchange(child.edge_time, now) < site_.config.deadline / 2;
      const Request& request = child.request;
      node.edges.push_back({.child = child.child,
                            .priority = request.demand.value,
                            .deadline_delay = request.demand.deadline_delay,
                            .target_delay = std::min(request.demand.target_delay, request.demand.deadline_delay),
                            .is_speculative = !node.is_base_layer() &&
                                              (request.demand.is_speculative || request.demand.value < kMaxEdgeValue),
                            .is_continuation = is_resumed || (request.is_continuation && !child.has_waited),
                            .preferred_delay = request.demand.preferred_delay});
      if (std::erase_if(previous_edges_, [&](const ChildEdge& edge) { return edge.child == child.child; }) == 0) {
        const Duration requested_age = child.has_waited ? Duration() : request.max_cached_age;
        listener_.on_child_added(now, node.track, node.edges.back(),
                                 is_resumed ? site_.config.deadline : requested_age);
      }
    }
    for (const ChildEdge& edge : previous_edges_) listener_.on_child_removed(now, node.track, edge.child);
    node.granted_edge_count = node.edges.size();
    std::ranges::move(router_.list_keyframe_edges(node), std::back_inserter(node.edges));
  }

  void report_status(TimePoint now, TreeNode& node) {
    TrackStatus status = site_.get_status(node);
    if (node.descriptor.is_intermittent && node.subscription.get_state() == SubscriptionState::kGranted)
      status = {.state = StreamState::kFlowing};
    // That a prefetch is refused says nothing about a viewer's request.
    if (status.state == StreamState::kNoBandwidth && node.demand.is_speculative && node.is_pure_relay()) status = {};
    // Viewers do not hold back lower ranks for a new track whose parent was itself refused.
    const bool has_had_frames = node.subscription.get_meter().get_arrival_time() != kDistantPast;
    if (status.state == StreamState::kRejoining && !node.subscription.is_granted() && !has_had_frames &&
        !node.is_pure_relay())
      status.state = StreamState::kNoBandwidth;
    // A viewer with a longer deadline or a newer catalog has made the delay fit, and the node requests the track again.
    if (is_delay_cause(status.detail.cause) && node.subscription.is_active() && !find_path_fault(site_, node))
      status.detail = RefusalDetail::make_no_frames(node.track.site, site_.config.site, 0s);
    if (status.detail.cause == RefusalCause::kNone) status.detail = explain_poor_delivery(site_, node);
    const TrackStatus* routed_status = router_.find_status(node.track);
    node.routed_state = routed_status != nullptr ? routed_status->state : StreamState::kJoining;
    if (routed_status != nullptr && (node.is_pure_relay() || node.routed_state == StreamState::kFlowing))
      status = *routed_status;
    if (status == node.reported_status && node.descriptor == node.reported_descriptor) return;
    if (status.state != node.reported_status.state) {
      local_demand_.invalidate_values();
      if (is_refusal(status.state) != is_refusal(node.reported_status.state)) request_update();  // For the next layer.
    }
    node.reported_status = status;
    node.reported_descriptor = node.descriptor;
    listener_.on_track_state_changed(now, node.track, status.state);
  }

  void request_sessions(TimePoint now) {
    std::map<SiteId, float> values;
    for (const auto& [track, node] : site_.nodes) {
      if (site_.is_source(node) || node.demand.is_speculative || node.subscription.is_granted()) continue;
      if (node.surplus <= site_.market_price * node.get_rate_mbps()) continue;  // Any parent would probably refuse it.
      if (site_.get_holders(track).empty()) values[track.site] += node.surplus;
      for (const Referral& referral : node.search.referrals) values[referral.site] += node.surplus / 2;
    }
    std::vector<std::pair<float, SiteId>> sites;
    for (const auto& [id, value] : values) {
      if (!site_.neighbors.contains(id)) sites.emplace_back(value, id);
    }
    std::ranges::sort(sites, std::greater());
    sites.resize(std::min(sites.size(), kMaxSessionRequestCount));
    for (const auto& [value, id] : sites) listener_.request_neighbor(now, id);
  }

  SiteState site_;
  ForestListener& listener_;
  RequestIssuer issuer_{site_.config.seed};
  LocalDemand local_demand_{site_};
  UplinkAuction auction_{site_};
  SourceRouter router_{site_, listener_};
  Outbox outbox_{site_, auction_, listener_};
  std::vector<ChildEdge> previous_edges_;
  uint64_t catalog_revision_ = 0;
  bool is_update_requested_ = true;  // Something has changed that must not wait for the periodic update.
  TimePoint update_time_ = kDistantPast;
  Duration min_update_interval_ = kMinUpdateInterval;
  TimePoint topology_time_ = kDistantPast;
  bool is_topology_stale_ = false;
};

Forest::Forest(const ForestConfig& config, ForestListener& listener)
    : implementation_(std::make_unique<Implementation>(config, listener)) {}

Forest::~Forest() = default;

void Forest::set_views(TimePoint /*now*/, std::vector<ViewDemand> views) {
  implementation_->local_demand_.set_views(std::move(views));
  implementation_->request_update();
}

void Forest::set_edge_demands(std::vector<EdgeTrackDemand> demands) {
  implementation_->site_.edge_demands = std::move(demands);
  implementation_->local_demand_.invalidate_values();
  implementation_->request_update();
}

bool Forest::has_edge_demand(TrackId track) const {
  return std::ranges::binary_search(implementation_->site_.edge_demands, track, {}, &EdgeTrackDemand::track);
}

void Forest::set_camera_report(TimePoint now, uint16_t camera_index, const CameraReport& report) {
  implementation_->site_.cameras[camera_index].set_report(now, report);
}

void Forest::set_site_capacity(BitRate uplink_capacity, BitRate downlink_capacity) {
  SiteState& site = implementation_->site_;
  if (uplink_capacity < site.uplink.get_budget().admitted_rate) implementation_->request_update();
  site.uplink_capacity = uplink_capacity;
  site.downlink_capacity = downlink_capacity;
}

void Forest::set_uplink_offered(bool is_offered) {
  implementation_->site_.is_uplink_offered = is_offered;
}

void Forest::set_cpu_shortage(bool is_throttled, Duration allowance) {
  SiteState& site = implementation_->site_;
  site.is_throttled = is_throttled;
  // The parent is probably throttled too.
  site.timeout_allowance = allowance + (is_throttled ? 2 * kThrottledUpdateInterval : 0us);
}

void Forest::set_clock_margins(Duration margin, const std::map<SiteId, Duration>& source_margins) {
  implementation_->site_.source_clock_margins = source_margins;
  implementation_->site_.clock_margin = margin;
}

void Forest::set_deadline(Duration deadline) {
  implementation_->site_.config.deadline = deadline;
  implementation_->local_demand_.invalidate_values();
}

void Forest::set_neighbor_path(TimePoint now, SiteId neighbor_id, const NeighborPath& path) {
  const auto [entry, is_new] = implementation_->site_.neighbors.try_emplace(neighbor_id);
  entry->second.path = path;
  entry->second.path_time = now;
  implementation_->is_topology_stale_ |= has_fallen_silent(entry->second, now);
  if (is_new) reset_neighbor_session(now, neighbor_id);
}

void Forest::reset_neighbor_session(TimePoint now, SiteId neighbor) {
  SiteState& site = implementation_->site_;
  if (!site.neighbors.contains(neighbor)) return;
  apply_session_reset(site, now, neighbor);
  site.policy->reset_neighbor(neighbor);
  implementation_->outbox_.reset_channel(neighbor);
  implementation_->router_.reset_neighbor(now, neighbor);
  implementation_->is_topology_stale_ = true;
  implementation_->request_update();
}

void Forest::remove_neighbor(SiteId neighbor) {
  implementation_->remove_neighbor(neighbor);
}

bool Forest::receive_message(TimePoint now, SiteId neighbor, Topic topic, ByteSpan message) {
  if (topic == Topic::kLoadReport || topic == Topic::kLayerPeering)
    return implementation_->site_.neighbors.contains(neighbor) &&
           implementation_->router_.receive_message(neighbor, topic, message);
  const MessageResult result = apply_message(implementation_->site_, now, neighbor, topic, message);
  if (result == MessageResult::kRejected) return false;
  if (result == MessageResult::kUrgent) implementation_->request_update();
  if (topic == Topic::kForestPeering) implementation_->outbox_.open_channel(neighbor);
  if (topic == Topic::kForestRoutes)
    implementation_->is_topology_stale_ |= has_broken_route(implementation_->site_, now);
  return true;
}

void Forest::record_frame(TimePoint now, SiteId sender, const FrameInfo& info) {
  SiteState& site = implementation_->site_;
  const bool is_own = info.track.site == site.config.site;
  if (is_own ? sender != site.config.site || info.track.layer >= kMaxLayerCount : !site.nodes.contains(info.track))
    return;
  TreeNode& node = site.get_or_add_node(info.track);
  if (node.reported_status.state != StreamState::kFlowing) implementation_->request_update();
  site.capture_times[info.track.site] = info.capture_time;
  if (is_own) {
    site.cameras[info.track.camera_index].record_frame(now, info, site.config);
  } else {
    // A key frame takes longer than the others, and a new session starts with old frames.
    const Neighbor* parent = site.find_neighbor(sender);
    const bool is_typical = !(info.is_keyframe && node.descriptor.is_inter_coded) && parent != nullptr &&
                            info.capture_time > parent->session_time;
    node.subscription.record_frame(now, info, is_typical);
    implementation_->router_.record_frame(now, info, is_typical);
  }
}

TimePoint Forest::advance(TimePoint now) {
  Implementation& forest = *implementation_;
  if (now < forest.get_update_time()) return forest.get_update_time();
  if (now - forest.topology_time_ >= forest.get_topology_interval()) forest.update_topology(now);
  forest.update_trees(now);
  return forest.get_update_time();
}

std::span<const ChildEdge> Forest::get_children(TrackId track) const {
  const TreeNode* node = implementation_->site_.find_node(track);
  return node != nullptr ? std::span(node->edges) : std::span<const ChildEdge>();
}

std::vector<ChildEdge> Forest::list_requested_edges(TrackId track) const {
  const std::span children = get_children(track);
  std::vector<ChildEdge> edges(children.begin(), children.end());
  std::ranges::move(implementation_->router_.list_refused_edges(track), std::back_inserter(edges));
  const TreeNode* node = implementation_->site_.find_node(track);
  if (node == nullptr) return edges;
  for (const ChildRequest& child : node->child_requests) {
    const SubtreeDemand& demand = child.request.demand;
    if (!child.is_carried)
      edges.push_back({child.child, demand.value, demand.deadline_delay, demand.target_delay, demand.is_speculative});
  }
  return edges;
}

std::vector<ChildEdge> Forest::route_frame(TimePoint now, const FrameInfo& info, ByteSpan route, bool is_resuming) {
  return implementation_->router_.route_frame(now, info, route, is_resuming);
}

std::span<const ChildEdge> Forest::get_granted_children(TrackId track) const {
  const TreeNode* node = implementation_->site_.find_node(track);
  return node != nullptr ? std::span(node->edges).first(node->granted_edge_count) : std::span<const ChildEdge>();
}

StreamState Forest::get_track_state(TrackId track) const {
  const TreeNode* node = implementation_->site_.find_node(track);
  return node != nullptr ? node->reported_status.state : StreamState::kJoining;
}

RefusalDetail Forest::get_refusal_detail(TrackId track) const {
  const TreeNode* node = implementation_->site_.find_node(track);
  return node != nullptr ? node->reported_status.detail : RefusalDetail();
}

Duration Forest::get_clock_margin(SiteId source) const {
  return implementation_->site_.get_clock_margin(source);
}

bool Forest::has_neighbor(SiteId site) const {
  return implementation_->site_.neighbors.contains(site);
}

void Forest::set_delay_errors(std::map<SiteId, Duration> errors) {
  implementation_->site_.delay_errors = std::move(errors);
}

Duration Forest::get_delay_uncertainty(SiteId source) const {
  return implementation_->site_.get_delay_uncertainty(source);
}

Duration Forest::get_route_delay(SiteId source) const {
  return get_min_delay(implementation_->site_, source, {}).value_or(Duration());
}

SiteId Forest::get_route_relay(SiteId source) const {
  const auto& routes = implementation_->site_.routes;
  const auto entry = routes.find(source);
  return entry != routes.end() && entry->second.route.hop_count == 2 ? entry->second.last_hop : SiteId::kNone;
}

Duration Forest::get_route_delay_error(SiteId source) const {
  return viewcast::get_route_delay_error(implementation_->site_, source);
}

Duration Forest::get_route_delay_increase(SiteId source) const {
  return viewcast::get_route_delay_increase(implementation_->site_, source);
}

std::span<const TrackDescriptor> Forest::get_layers(StreamId stream) const {
  return implementation_->site_.catalog.get_layers(stream);
}

void Forest::append_published_streams(SiteId site, std::vector<StreamId>& streams) const {
  const SiteCatalog* catalog = implementation_->site_.catalog.find_site_catalog(site);
  if (catalog == nullptr) return;
  for (const StreamDescription& description : catalog->streams) {
    if (description.has_recent_frames) streams.push_back({site, description.camera_index});
  }
}

bool Forest::has_recent_source_frames(StreamId stream) const {
  const StreamDescription* description = implementation_->site_.catalog.find_stream(stream);
  return description != nullptr && description->has_recent_frames &&
         get_min_delay(implementation_->site_, stream.site, {}).has_value();
}

const TrackDescriptor* Forest::find_descriptor(TrackId track) const {
  return implementation_->site_.catalog.find_descriptor(track);
}

SiteId Forest::get_parent(TrackId track) const {
  if (const TrackStatus* status = implementation_->router_.find_status(track);
      status != nullptr && !is_refusal(status->state))
    return track.site;
  const TreeNode* node = implementation_->site_.find_node(track);
  return node != nullptr && node->subscription.is_active() ? node->subscription.get_request()->parent : SiteId::kNone;
}

std::optional<QuotedBottleneck> Forest::find_parent_bottleneck(TrackId track) const {
  return find_bottleneck(implementation_->site_, get_parent(track));
}

bool Forest::is_awaiting_admission(TrackId track, SiteId site) const {
  return implementation_->router_.is_awaiting_admission(track, site);
}

float Forest::get_keyframe_cost(TrackId track) const {
  const TreeNode* node = implementation_->site_.find_node(track);
  if (node == nullptr || !node->descriptor.is_inter_coded) return 0;
  const TrackDescriptor& descriptor = node->descriptor;
  const double size_ratio = descriptor.burst_size / descriptor.rate.get_byte_count(descriptor.period);
  return (get_tree_cost(implementation_->site_, *node) + implementation_->router_.get_tree_cost(track)) *
         static_cast<float>(std::max(size_ratio - 1, 0.0));
}

bool Forest::is_neighbor_in_use(SiteId neighbor_id) const {
  const Neighbor* neighbor = implementation_->site_.find_neighbor(neighbor_id);
  return neighbor != nullptr && neighbor->use_start_time != kNever;
}

bool Forest::is_neighbor_preferred(SiteId neighbor_id) const {
  const Neighbor* neighbor = implementation_->site_.find_neighbor(neighbor_id);
  return neighbor != nullptr && neighbor->receives_adverts;
}

std::vector<TreeNodeStatus> Forest::get_tree_nodes() const {
  const SiteState& site = implementation_->site_;
  std::map<TrackId, TreeNodeStatus> statuses;
  for (const auto& [track, node] : site.nodes) {
    const TrackStatus& track_status =
        implementation_->router_.find_status(track) != nullptr ? node.reported_status : site.get_status(node);
    TreeNodeStatus& status = statuses[track] = {
        .track = track,
        .state = track_status.state,
        .parent = node.subscription.is_granted() ? node.subscription.get_request()->parent : SiteId::kNone,
        .level = node.position.level,
        .value = node.surplus,
        .arrival_delay = node.position.arrival_delay,
        .rate = node.descriptor.rate,
        .detail = track_status.detail};
    for (const ChildEdge& edge : node.edges) status.children.push_back(edge.child);
  }
  implementation_->router_.describe_trees(statuses);
  const auto values = std::views::values(statuses);
  return {values.begin(), values.end()};
}

ByteVector Forest::save_snapshot() const {
  return encode_snapshot(implementation_->site_, implementation_->issuer_, implementation_->router_.save_trees());
}

bool Forest::load_snapshot(TimePoint now, ByteSpan snapshot) {
  std::optional trees = apply_snapshot(implementation_->site_, implementation_->issuer_, now, snapshot);
  if (trees) implementation_->router_.restore_trees(now, std::move(*trees));
  return trees.has_value();
}

}  // namespace viewcast

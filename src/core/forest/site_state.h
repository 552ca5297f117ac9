// The state that the parts of a Forest share: the site's neighbours, and its node in each track's tree.
//
// Only these parts may write it; every other one takes it as const:
//
//   Forest          the inputs of forest.h, and the results of the parts that only read
//   inbox           what the neighbours' messages say
//   routes          routes, preferred_neighbors, advert_receivers, market_price and routed_price
//   LocalDemand     the nodes' local consumers, and turnover_per_second
//   subscriber      the nodes' subscriptions, and the downlink
//   UplinkAuction   the verdicts on child requests, the uplink and the links
//   snapshot        all of it, once, before the first update
#pragma once

#include <map>
#include <span>
#include <unordered_map>

#include "core/forest/catalog.h"
#include "core/forest/holder_index.h"
#include "core/forest/local_camera.h"
#include "core/forest/parameters.h"
#include "core/forest/resource.h"
#include "core/forest/tree_node.h"
#include "core/forest/tree_policy.h"

namespace viewcast {

// What the SourceRouter knows about a neighbour.
struct NeighborRouting {
  bool is_routing = false;  // Both sites route their own upper layers.
  bool is_in_use = false;   // A routed tree depends on packets in both directions.
  float price = 0;          // The value per Mbit/s that routed tracks lose to a copy from the neighbour.
  BitRate viewer_rate;      // Of the routed copies that this site sends to the neighbour, without those for edges only.
};

struct Neighbor {
  NeighborPath path;
  TimePoint path_time = kDistantPast;
  TimePoint session_time = kDistantPast;        // Of the newest session to it.
  TimePoint silence_start_time = kDistantPast;  // path.last_packet_time when the link was last found down.
  Resource link;                                // Toward the neighbour.

  NeighborRouting routing;

  // From its messages.
  std::optional<bool> requests_adverts;
  std::optional<Quote> quote;
  std::unordered_map<SiteId, Route> routes;
  std::vector<SiteId> requested_catalogs;
  BitRate last_uplink_capacity;
  float last_uplink_price = 0;               // Both are of its last quote,
  TimePoint last_quote_time = kDistantPast;  // which ended at this time.

  BitRate unquoted_rate;  // Requested from the neighbour, and not yet answered. A new quote comes with each answer.
  bool is_preferred = false;
  bool receives_routes = false;       // It prefers this site, and may have no other way to learn a route.
  bool receives_adverts = false;      // It is among the nearest kMaxAdvertReceiverCount of those.
  TimePoint use_start_time = kNever;  // Since when both sides need fast heartbeats.

  [[nodiscard]] BitRate get_spare_uplink_rate() const {
    return BitRate::from_mbps(quote ? quote->spare_uplink_mbps.get_value() : 0);
  }
  [[nodiscard]] bool can_pool_copies(BitRate rate) const {
    return quote && get_spare_uplink_rate() >= rate * forest_parameters::kMinPooledCopyCount;
  }
};

struct RouteEntry {
  Route route;
  SiteId last_hop = SiteId::kNone;
  TimePoint change_time;         // Of route.delay, unless it is that of the same two hops.
  TimePoint hold_down_end_time;  // Until then, the route is not advertised.
  // The link from the source, if it is up and `route` avoids it. It is advertised to last_hop instead of `route`.
  std::optional<Route> direct_route;
  // The least delay that coarse clocks allow for a route that measures faster than `route`, but has more hops.
  std::optional<Duration> min_detour_delay;
  // The least route.delay of about the last 2 s, and when it was last measured. A standing queue may add the rest.
  Duration least_delay = route.delay;
  TimePoint least_delay_time = change_time;
};

struct SiteState {
  explicit SiteState(const ForestConfig& forest_config) : config(forest_config) {}

  TreeNode& get_or_add_node(TrackId track);
  // Copies the node's descriptor from the catalog.
  void describe_node(TreeNode& node) const;
  [[nodiscard]] const TreeNode* find_node(TrackId track) const;
  [[nodiscard]] const Neighbor* find_neighbor(SiteId site) const;
  [[nodiscard]] std::span<const Holder> get_holders(TrackId track) const { return holders.get_holders(track); }
  [[nodiscard]] bool is_source(const TreeNode& node) const { return node.track.site == config.site; }
  [[nodiscard]] const TrackStatus& get_status(const TreeNode& node) const {
    return is_source(node) ? node.camera_status : node.subscription.get_status();
  }
  // Whether some neighbours send this site no adverts.
  [[nodiscard]] bool is_large_space() const { return neighbors.size() > forest_parameters::kPreferredNeighborCount; }
  // What the uncertainty of the capture times of `source` takes from the deadline.
  [[nodiscard]] Duration get_clock_margin(SiteId source) const {
    const auto margin = source_clock_margins.find(source);
    return margin != source_clock_margins.end() ? margin->second : clock_margin;
  }
  [[nodiscard]] Duration get_delay_uncertainty(SiteId source) const {
    const auto error = delay_errors.find(source);
    return std::max(get_clock_margin(source), error != delay_errors.end() ? error->second : 0us);
  }
  // By when a frame from `source` must be at the gateway for a viewer with `deadline`.
  [[nodiscard]] Duration get_arrival_limit(Duration deadline, SiteId source = SiteId::kNone) const {
    return deadline - get_clock_margin(source) - forest_parameters::kPlayoutMargin;
  }

  // The auction's copies are served before routed ones, except those that serve only edges.
  [[nodiscard]] bool yields_to_routed_copies(const SubtreeDemand& demand) const {
    return routes_for_viewers && !demand.is_speculative && demand.value < kMaxEdgeValue;
  }

  ForestConfig config;
  std::unique_ptr<TreePolicy> policy = std::make_unique<TreePolicy>();

  Duration clock_margin = 10500us;
  std::map<SiteId, Duration> source_clock_margins;  // They replace clock_margin.
  std::map<SiteId, Duration> delay_errors;          // As in Forest::set_delay_errors.
  bool is_uplink_offered = true;
  bool routes_for_viewers = false;  // As SourceRouter::routes_for_viewers.
  bool is_throttled = false;        // These two are the arguments of Forest::set_cpu_shortage.
  Duration timeout_allowance{};
  BitRate uplink_capacity;
  BitRate downlink_capacity;
  Resource uplink;
  Resource downlink;
  BitRate optional_downlink_rate;  // What is left for second copies and older cached frames.
  float market_price = 0;          // The median of the preferred neighbours' uplink prices.
  float routed_price = 0;          // The mean of their NeighborRouting::price.
  float turnover_per_second = 0;   // The share of the viewers' weight that moves to other streams, smoothed.

  std::map<SiteId, TimePoint> capture_times;  // Of the newest frame from each source.
  std::map<uint16_t, LocalCamera> cameras;
  std::vector<EdgeTrackDemand> edge_demands;
  Catalog catalog;
  std::map<TrackId, TreeNode> nodes;
  std::map<SiteId, Neighbor> neighbors;
  std::vector<SiteId> preferred_neighbors;
  std::vector<SiteId> advert_receivers;
  std::map<SiteId, RouteEntry> routes;  // By source.
  HolderIndex holders;
  std::map<SiteId, DemandReport> demand_reports;  // Those that are not empty, by sender.
};

}  // namespace viewcast

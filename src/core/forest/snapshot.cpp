#include "core/forest/snapshot.h"

#include "core/forest/message_validation.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// Rises only with a change that a reader of the previous version would misread. Appended fields need none.
constexpr uint32_t kSnapshotVersion = 1;

struct SavedNeighbor {
  SiteId site = SiteId::kNone;
  Duration one_way_delay{};
  BitRate capacity;
  float wire_overhead = 1;
  bool is_routing = false;
  std::optional<Quote> quote;

  static auto tie_fields(auto& self) {
    return std::tie(self.site, self.one_way_delay, self.capacity, self.wire_overhead, self.is_routing, self.quote);
  }
};

struct SavedCamera {
  uint16_t index = 0;
  LocalCamera camera;

  static auto tie_fields(auto& self) { return std::tie(self.index, self.camera); }
};

struct SavedNode {
  TrackId track;
  TrackStatus status;
  CoarseNumber change_count;
  std::optional<ParentRequest> request;
  std::vector<ChildRequest> children;
  float change_count_remainder = 0;  // Rounding it off would lower the cost of the next move.

  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.status, self.change_count, self.request, self.children,
                    self.change_count_remainder);
  }
};

struct Snapshot {
  static constexpr bool kIsCompact = true;

  uint32_t version = kSnapshotVersion;
  uint32_t newest_request_id = 0;
  std::vector<SavedNeighbor> neighbors;
  std::vector<SavedCamera> cameras;
  std::vector<SiteCatalog> catalogs;  // Of the streams in `nodes`.
  std::vector<SavedNode> nodes;
  CoarseNumber uplink_price;
  std::vector<PlannedTree> routed_trees;

  static auto tie_fields(auto& self) {
    return std::tie(self.version, self.newest_request_id, self.neighbors, self.cameras, self.catalogs, self.nodes,
                    self.uplink_price, self.routed_trees);
  }
};

bool is_valid_node(const SavedNode& node) {
  return node.track.layer < kMaxLayerCount &&
         (!node.request || (is_valid(node.request->request) && is_valid(node.request->answer))) &&
         std::ranges::all_of(node.children, [](const ChildRequest& child) { return is_valid(child.request); });
}

void restore_node(SiteState& site, TimePoint now, SavedNode saved) {
  TreeNode& node = site.get_or_add_node(saved.track);
  if (saved.status.state > StreamState::kOffline) saved.status = {};
  node.demand_time = now;
  if (site.is_source(node) || (saved.request && !site.neighbors.contains(saved.request->parent))) saved.request.reset();
  if (saved.request) {
    normalize_answer(saved.request->answer);
    saved.request->request.track = node.track;
    saved.request->request_time = now;
    // The parent sends to this gateway one round trip from now.
    saved.request->verdict_time = now + site.neighbors.at(saved.request->parent).path.get_round_trip_time();
    node.review = {.fallback_bid = saved.request->request.bid,
                   .upstream_fallback_bid = std::max(saved.request->request.upstream_bid, saved.request->request.bid)};
  }
  node.changes = ChangeHistory(saved.change_count.get_value() + std::clamp(saved.change_count_remainder, 0.F, 1.F),
                               saved.request ? saved.request->verdict_time : kDistantPast);
  if (site.is_source(node)) {
    node.camera_status = saved.status;
  } else {
    node.subscription = Subscription(std::move(saved.request), saved.status);
  }
  for (ChildRequest& child : saved.children) {
    if (!site.neighbors.contains(child.child)) continue;
    child.verdict = child.is_carried ? Verdict::kGranted : Verdict::kUnanswered;
    child.request.max_cached_age = site.config.deadline;
    child.request.is_continuation = true;
    child.has_waited = !child.is_carried;
    node.child_requests.push_back(child);
  }
}

void add_description(std::vector<SiteCatalog>& catalogs, StreamId stream, const StreamDescription* description) {
  if (description == nullptr || description->layers.empty()) return;
  if (catalogs.empty() || catalogs.back().site != stream.site) catalogs.push_back({stream.site});
  std::vector<StreamDescription>& streams = catalogs.back().streams;
  if (streams.empty() || streams.back().camera_index != stream.camera_index) streams.push_back(*description);
}

}  // namespace

ByteVector encode_snapshot(const SiteState& site, const RequestIssuer& issuer, std::vector<PlannedTree> routed_trees) {
  Snapshot snapshot{.newest_request_id = issuer.get_newest_id(),
                    .uplink_price = CoarseNumber(site.uplink.get_price()),
                    .routed_trees = std::move(routed_trees)};
  for (const auto& [id, neighbor] : site.neighbors) {
    if (neighbor.use_start_time == kNever) continue;  // Other requests are made again.
    snapshot.neighbors.push_back({id, neighbor.path.one_way_delay, neighbor.path.capacity,
                                  static_cast<float>(neighbor.path.wire_overhead), neighbor.routing.is_routing,
                                  neighbor.is_preferred ? neighbor.quote : std::nullopt});
  }
  for (const auto& [index, camera] : site.cameras) snapshot.cameras.push_back({index, camera});
  for (const auto& [track, node] : site.nodes) {
    const ParentRequest* request = node.subscription.get_request();
    const float change_count = node.changes.get_change_count();
    snapshot.nodes.push_back({track, node.reported_status, CoarseNumber(change_count),
                              request != nullptr ? std::optional(*request) : std::nullopt, node.child_requests,
                              change_count - CoarseNumber(change_count).get_value()});
    add_description(snapshot.catalogs, track.get_stream(), site.catalog.find_stream(track.get_stream()));
  }
  return encode_message(snapshot);
}

std::optional<std::vector<PlannedTree>> apply_snapshot(SiteState& site, RequestIssuer& issuer, TimePoint now,
                                                       ByteSpan bytes) {
  std::optional snapshot = decode_message<Snapshot>(bytes);
  if (!snapshot || snapshot->version != kSnapshotVersion || !are_valid(snapshot->catalogs) ||
      !std::ranges::all_of(snapshot->nodes, is_valid_node) ||
      !std::ranges::all_of(snapshot->routed_trees, &PlannedTree::is_valid))
    return std::nullopt;
  issuer.restore_id(snapshot->newest_request_id);
  site.uplink.restore_price(now, snapshot->uplink_price.get_value());
  for (const SavedNeighbor& saved : snapshot->neighbors) {
    site.neighbors.try_emplace(saved.site,
                               Neighbor{.path = {.one_way_delay = std::clamp<Duration>(saved.one_way_delay, {}, 1min),
                                                 .capacity = saved.capacity,
                                                 .wire_overhead = std::clamp(saved.wire_overhead, 1.F, 10.F),
                                                 .last_receive_time = now,
                                                 .last_packet_time = kDistantPast},
                                        .path_time = now,
                                        .routing = {.is_routing = saved.is_routing},
                                        .quote = saved.quote && is_valid(*saved.quote) ? saved.quote : std::nullopt});
  }
  for (const SavedCamera& saved : snapshot->cameras) (site.cameras[saved.index] = saved.camera).resume_at(now);
  for (SiteCatalog& catalog : snapshot->catalogs) site.catalog.set_site_catalog(std::move(catalog));
  for (SavedNode& saved : snapshot->nodes) restore_node(site, now, std::move(saved));
  return std::move(snapshot->routed_trees);
}

}  // namespace viewcast

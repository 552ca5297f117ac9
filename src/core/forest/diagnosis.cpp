#include "core/forest/diagnosis.h"

#include <algorithm>

#include "core/forest/objective.h"
#include "core/forest/routes.h"
#include "core/wire/time_reference.h"

namespace viewcast {
namespace {

// At 15 frames per second, this is 3 frames in 10 s.
constexpr double kMinFrameLossRatio = 0.02;
constexpr double kMinDroppedFrameRatio = 0.2;
// The loss estimate of a slow link also counts the few packets that an outage or a full queue drops at its start, and
// loss repair delivers nearly every frame below this figure. The dashboard has the same threshold.
constexpr uint8_t kMinHarmfulLossPercent = 5;
// A quote states its spare rate without headers, so an idle uplink seems to be used by up to a quarter. Copies that
// occupy it for less than a further quarter of a period do not explain a late frame.
constexpr double kMinBusyUplinkShare = 0.5;
constexpr Duration kLastQuoteLifetime = 10s;       // For about this long, its price keeps a site from asking again.
constexpr Duration kCapacityRefusalLifetime = 4s;  // A sender's estimate follows its line within 5 s.
constexpr Duration kRouteSendDelay = 100ms;        // For the neighbour's next update of the topology.
constexpr Duration kRouteSettlingTime = 700ms;     // Two updates of the topology in a large space.
// After the last packet of the relay that offers the route. An idle link has a heartbeat every second, and is polled
// 1.5 s after the last one.
constexpr Duration kRouteLifetime = 1450ms;

RefusalDetail describe_silence(const SiteState& site, TimePoint now, const TreeNode& node) {
  const TimePoint start_time = std::max(node.subscription.get_meter().get_arrival_time(), node.request_start_time);
  return RefusalDetail::make_no_frames(node.track.site, site.config.site, now - std::min(start_time, now));
}

// A site is down only if no neighbour has a route from it. A new neighbour's routes take a round trip to arrive.
RefusalDetail describe_missing_route(const SiteState& site, const TreeNode& node) {
  for (const auto& [id, neighbor] : site.neighbors) {
    const bool are_routes_due =
        neighbor.routes.empty() &&
        neighbor.path_time < neighbor.session_time + neighbor.path.get_round_trip_time() + kRouteSendDelay;
    const bool is_link_up = neighbor.path.last_packet_time > neighbor.silence_start_time;
    // A relay whose uplink is full delays its heartbeats, which says nothing about the source.
    const bool is_route_fresh = is_link_up || neighbor.path_time < neighbor.path.last_packet_time + kRouteLifetime;
    if (!neighbor.path.is_following_sibling &&
        ((is_link_up && are_routes_due) || (is_route_fresh && neighbor.routes.contains(node.track.site))))
      return describe_silence(site, neighbor.path_time, node);
  }
  return RefusalDetail::make_site_down(node.track.site);
}

// The link from `parent` to this site, or else its uplink, with the capacity that `quote` states.
RefusalDetail describe_resource(const SiteState& site, SiteId parent, const Quote& quote, bool is_link) {
  return is_link ? RefusalDetail::make_link_full(parent, site.config.site, quote.link_capacity)
                 : RefusalDetail::make_uplink_full(parent, quote.uplink_capacity);
}

RefusalDetail describe_bottleneck(const SiteState& site, SiteId parent, const Quote& quote) {
  return describe_resource(site, parent, quote, quote.link_capacity < quote.uplink_capacity);
}

const Quote* find_quote(const SiteState& site, SiteId parent) {
  const Neighbor* neighbor = site.find_neighbor(parent);
  return neighbor != nullptr && neighbor->quote ? &*neighbor->quote : nullptr;
}

std::optional<RefusalDetail> find_link_loss(const SiteState& site, const TreeNode& node, SiteId parent) {
  const Quote* quote = find_quote(site, parent);
  if (quote == nullptr || quote->loss_percent < kMinHarmfulLossPercent) return std::nullopt;
  if (node.descriptor.rate > quote->get_capacity()) return std::nullopt;  // The track itself causes the loss.
  return RefusalDetail::make_path_lossy(parent, site.config.site, quote->loss_percent);
}

// The resource on which, by the quote of `parent`, the track would have to displace another.
std::optional<RefusalDetail> find_full_resource(const SiteState& site, const TreeNode& node, SiteId parent) {
  const Quote* quote = find_quote(site, parent);
  if (quote == nullptr) {
    // A distant site quotes only while it has a request.
    const Neighbor* neighbor = site.find_neighbor(parent);
    if (neighbor == nullptr || neighbor->last_uplink_price <= 0 ||
        neighbor->path_time > neighbor->last_quote_time + kLastQuoteLifetime)
      return std::nullopt;
    return RefusalDetail::make_uplink_full(parent, neighbor->last_uplink_capacity);
  }
  const BitRate rate = site.neighbors.at(parent).unquoted_rate + node.descriptor.rate;
  if (rate > quote->get_capacity()) return describe_bottleneck(site, parent, *quote);
  if (quote->prices.get_price(rate / quote->get_capacity()) <= 0) return std::nullopt;
  return describe_resource(site, parent, *quote, quote->is_link_fuller);
}

// In a large space, the price of a site without a quote is the market's, which full preferred neighbours set.
std::optional<RefusalDetail> find_full_neighbor(const SiteState& site, const TreeNode& node) {
  if (!site.is_large_space() || site.market_price <= 0) return std::nullopt;
  for (const Holder& holder : site.get_holders(node.track)) {
    if (const std::optional resource = find_full_resource(site, node, holder.site)) return resource;
  }
  for (const SiteId id : site.preferred_neighbors) {
    if (const std::optional resource = find_full_resource(site, node, id)) return resource;
  }
  return std::nullopt;
}

// For a min_delay above `limit`.
TrackStatus describe_excess_delay(const SiteState& site, const TreeNode& node, Duration min_delay, Duration limit) {
  const Duration publish_delay = node.descriptor.publish_delay;
  const Duration uncertainty = site.get_delay_uncertainty(node.track.site);
  // `limit` lacks the clock margin. A route that would fit with exact clocks is not too long.
  if (const Duration margin = site.get_clock_margin(node.track.site);
      margin > kAsymmetryMargin && min_delay - uncertainty <= limit + margin)
    return {StreamState::kUnreachable, RefusalDetail::make_clock_error(node.track.site, uncertainty)};
  return {StreamState::kUnreachable, explain_excess_delay(node.track.site, site.config.site,
                                                          {.publish_delay = publish_delay,
                                                           .route_delay = min_delay - publish_delay,
                                                           .uncertainty = uncertainty,
                                                           .route_error = get_route_delay_error(site, node.track.site)},
                                                          limit)};
}

// The refusal if frames that `parent` has at parent_position would be late only for their transfer time on its hop.
std::optional<TrackStatus> find_slow_transfer(const SiteState& site, const TreeNode& node, SiteId parent,
                                              const TreePosition& parent_position) {
  const Quote* quote = find_quote(site, parent);
  if (quote == nullptr) return std::nullopt;
  const Neighbor& neighbor = site.neighbors.at(parent);
  const Duration limit = node.demand.deadline_delay;
  const TreePosition position = predict_position(site, node.descriptor, neighbor, parent_position);
  const Duration fixed_delay = parent_position.path_delay + parent_position.burst_delay + neighbor.path.inbound_delay;
  if (is_timely(node, position) || fixed_delay > limit) return std::nullopt;
  const Duration delay = position.arrival_delay + position.burst_delay;
  if (delay - fixed_delay - quote->repair_delay >= node.descriptor.period / 4)
    return TrackStatus{StreamState::kNoBandwidth,
                       RefusalDetail::make_slow_transfer(describe_bottleneck(site, parent, *quote), delay, limit)};
  // A hop that carries the largest frame in a quarter of a period is ample, so the distance is the cause.
  const Duration min_delay = get_min_delay(site, node.track.site, node.descriptor).value_or(fixed_delay);
  if (min_delay + (delay - fixed_delay) <= limit) return std::nullopt;
  return describe_excess_delay(site, node, min_delay, limit - (delay - fixed_delay));
}

// The uplink of the granting parent, if the track's frames are late once they wait behind that parent's other
// copies. Cameras capture on the same ticks, so those copies occupy its uplink at once, for its used share of a period.
// The parent drops such frames without sending them.
std::optional<RefusalDetail> find_slow_queue(const SiteState& site, const TreeNode& node,
                                             const ParentRequest& request) {
  const Quote* quote = find_quote(site, request.parent);
  if (quote == nullptr || !request.is_granted() || quote->uplink_capacity <= BitRate()) return std::nullopt;
  const double used_share = 1 - (BitRate::from_mbps(quote->spare_uplink_mbps.get_value()) / quote->uplink_capacity);
  const TreePosition position =
      predict_position(site, node.descriptor, site.neighbors.at(request.parent), request.answer.position);
  // `position` already includes the transfer of this copy.
  const double other_share = std::max(used_share - (node.descriptor.rate / quote->uplink_capacity), 0.0);
  const Duration delay = position.arrival_delay + position.burst_delay +
                         std::chrono::round<Duration>(node.descriptor.period * other_share);
  if (other_share < kMinBusyUplinkShare || delay <= node.demand.deadline_delay) return std::nullopt;
  return describe_resource(site, request.parent, *quote, /*is_link=*/false);
}

// The link from the source, if the source has granted the track and many of its frames are missing, although the link
// takes at most half of the deadline and has no harmful loss. Only a full queue drops those frames, and the receiver
// observes that before the sender's estimate falls.
std::optional<RefusalDetail> find_dropping_link(const SiteState& site, const TreeNode& node) {
  const SiteId source = node.track.site;
  const Quote* quote = find_quote(site, source);
  if (quote == nullptr || quote->loss_percent >= kMinHarmfulLossPercent || !node.subscription.is_granted() ||
      node.subscription.get_request()->parent != source || find_last_hop(site, source) != source ||
      node.subscription.get_meter().get_loss_ratio() < kMinDroppedFrameRatio ||
      get_min_delay(site, source, node.descriptor).value_or(kMaxTrackDelay) > node.demand.deadline_delay / 2)
    return std::nullopt;
  return describe_resource(site, source, *quote, /*is_link=*/true);
}

// The neighbours of a failed source notice it one by one, and until the last has, their routes replace each other.
bool has_unsettled_route(const SiteState& site, TimePoint now, SiteId source) {
  const auto entry = site.routes.find(source);
  return entry != site.routes.end() && entry->second.route.hop_count > 1 &&
         now < entry->second.change_time + kRouteSettlingTime;
}

// The result of find_slow_transfer for the last hop of the fastest route, and for the direct link.
std::optional<TrackStatus> find_slow_route(const SiteState& site, const TreeNode& node, SiteId last_hop) {
  for (const SiteId parent : {last_hop, node.track.site}) {
    const Neighbor* neighbor = site.find_neighbor(parent);
    if (neighbor == nullptr || is_silent(*neighbor, kNever)) continue;
    const auto route = neighbor->routes.find(node.track.site);
    const Duration delay =
        node.descriptor.publish_delay + (route == neighbor->routes.end() ? Duration() : route->second.delay);
    if (auto refusal = find_slow_transfer(site, node, parent, {.path_delay = delay, .arrival_delay = delay}))
      return refusal;
  }
  return std::nullopt;
}

// The refusal if a coarse clock margin leaves the fastest route less than a period, and less than the margin itself,
// for transfers and queues.
std::optional<TrackStatus> find_tight_clock_margin(const SiteState& site, const TreeNode& node) {
  const Duration margin = site.get_clock_margin(node.track.site);
  const std::optional min_delay = get_min_delay(site, node.track.site, node.descriptor);
  if (!min_delay || margin <= kAsymmetryMargin ||
      node.demand.deadline_delay - *min_delay >= std::min(margin, node.descriptor.period))
    return std::nullopt;
  return TrackStatus{StreamState::kUnreachable, RefusalDetail::make_clock_error(node.track.site, margin)};
}

}  // namespace

RefusalDetail explain_excess_delay(SiteId source, SiteId receiver, const MeasuredDelay& delay, Duration limit) {
  const Duration uncertainty = delay.uncertainty > kAsymmetryMargin ? delay.uncertainty : 0us;
  const Duration path_delay = std::max(delay.route_delay - std::max(uncertainty, delay.route_error), 0us);
  if (uncertainty > 0us && delay.publish_delay + path_delay <= std::max(limit, uncertainty))
    return RefusalDetail::make_clock_error(source, uncertainty);
  if (delay.route_error > 0us && delay.publish_delay + path_delay <= limit)
    return RefusalDetail::make_no_frames(source, receiver, 0s);
  return RefusalDetail::make_excess_delay(source, receiver, delay.publish_delay, path_delay, limit);
}

std::optional<QuotedBottleneck> find_bottleneck(const SiteState& site, SiteId parent) {
  const Quote* quote = find_quote(site, parent);
  if (quote == nullptr) return std::nullopt;
  return QuotedBottleneck{describe_bottleneck(site, parent, *quote), quote->get_capacity()};
}

std::optional<TrackStatus> find_path_fault(const SiteState& site, const TreeNode& node) {
  const std::optional min_delay = get_min_delay(site, node.track.site, node.descriptor);
  if (!min_delay) return TrackStatus{StreamState::kUnreachable, describe_missing_route(site, node)};
  if (*min_delay <= node.demand.deadline_delay) return std::nullopt;
  // A recent increase may be a queue, so it counts only if the route was fast enough without it.
  const Duration least_delay = *min_delay - get_route_delay_increase(site, node.track.site);
  const Duration limit = node.demand.deadline_delay;
  return describe_excess_delay(site, node, least_delay > limit ? least_delay : *min_delay, limit);
}

std::optional<TrackStatus> find_camera_fault(const TreeNode& node) {
  const ParentRequest* request = node.subscription.get_request();
  // A relay's answer may be stale, and counts only while the source does not describe the track.
  if (request == nullptr || (request->parent != node.track.site && node.descriptor.rate > BitRate()))
    return std::nullopt;
  const bool is_too_slow = request->parent == node.track.site && request->is_refused_as(StreamState::kUnreachable);
  return is_too_slow || request->is_refused_as(StreamState::kOffline) ? request->answer.status : std::nullopt;
}

std::optional<TrackStatus> explain_failed_request(const SiteState& site, const TreeNode& node,
                                                  const ParentRequest& request) {
  const std::optional<TrackStatus>& status = request.answer.status;
  if (request.answer.verdict == Verdict::kRefused && status) {
    // A parent's outages and delays prove nothing about this site's other paths. A camera's fault is left to
    // find_camera_fault, because relays would otherwise repeat it to each other long after its end.
    const RefusalCause cause = status->detail.cause;
    // A parent of a later release may lack bandwidth for a cause that this one does not know.
    const bool is_unknown = cause == RefusalCause::kNone || cause > kLastRefusalCause;
    const bool is_evidence = is_capacity_cause(cause) || cause == RefusalCause::kPathLossy ||
                             (is_unknown && status->state == StreamState::kNoBandwidth);
    return is_evidence ? status : std::nullopt;
  }
  if (is_silent(site.neighbors.at(request.parent), kNever)) return std::nullopt;
  if (const std::optional loss = find_link_loss(site, node, request.parent))
    return TrackStatus{StreamState::kUnreachable, *loss};
  // A parent that is reachable drops the frames that full uplinks have made late.
  if (const RefusalDetail detail = explain_poor_delivery(site, node);
      site.is_large_space() && is_capacity_cause(detail.cause))
    return TrackStatus{StreamState::kNoBandwidth, detail};
  if (auto refusal = find_slow_transfer(site, node, request.parent, request.answer.position)) return refusal;
  const std::optional uplink = find_slow_queue(site, node, request);
  return uplink ? std::optional(TrackStatus{StreamState::kNoBandwidth, *uplink}) : std::nullopt;
}

RefusalDetail explain_poor_delivery(const SiteState& site, const TreeNode& node) {
  const ArrivalMeter& meter = node.subscription.get_meter();
  // Frames that are nearly late on average are late often. A new parent has not yet shown that its frames are in time.
  const bool is_timely = meter.get_delay().value_or(kMaxTrackDelay) + (2 * forest_parameters::kDelayDeviation) <=
                         node.demand.deadline_delay;
  const bool has_had_frames = meter.get_arrival_time() != kDistantPast;
  if (!(has_had_frames ? node.subscription.is_active() : node.subscription.is_granted()) ||
      (meter.get_loss_ratio() < kMinFrameLossRatio && is_timely))
    return {};
  const SiteId parent = node.subscription.get_request()->parent;
  if (is_silent(site.neighbors.at(parent), kNever)) return {};
  if (const std::optional fault = find_path_fault(site, node)) return fault->detail;
  if (const std::optional loss = find_link_loss(site, node, parent)) return *loss;
  // Either the frames wait at a full parent, or a full site has forced them onto a slower path.
  for (const SiteId sender : {parent, node.track.site}) {
    if (const std::optional resource = find_full_resource(site, node, sender)) return *resource;
  }
  for (const ParentBackoff& backoff : node.search.backoffs) {
    if (backoff.refusal && backoff.refusal->state == StreamState::kNoBandwidth) return backoff.refusal->detail;
  }
  const TreePosition& parent_position = node.subscription.get_request()->answer.position;
  if (const std::optional refusal = find_slow_transfer(site, node, parent, parent_position)) return refusal->detail;
  return parent == node.track.site ? RefusalDetail() : find_full_neighbor(site, node).value_or(RefusalDetail());
}

TrackStatus explain_price(const SiteState& site, TimePoint now, const TreeNode& node, const Candidate& parent) {
  const auto backoff = std::ranges::find(node.search.backoffs, parent.site, &ParentBackoff::parent);
  if (backoff != node.search.backoffs.end() && backoff->refusal && backoff->refusal->state == StreamState::kNoBandwidth)
    return *backoff->refusal;
  std::optional detail = find_full_resource(site, node, parent.site);
  // The price of a transit includes that of the source's uplink.
  const Quote* source_quote = find_quote(site, node.track.site);
  if (!detail && parent.is_transit && source_quote != nullptr && !source_quote->is_link_fuller)
    detail = find_full_resource(site, node, node.track.site);
  if (!detail) detail = find_full_neighbor(site, node);
  return {StreamState::kNoBandwidth, detail.value_or(describe_silence(site, now, node))};
}

TrackStatus explain_silence(const SiteState& site, TimePoint now, const TreeNode& node, TrackStatus refusal) {
  const SiteId last_hop = find_last_hop(site, node.track.site);
  if (refusal.detail.cause != RefusalCause::kNoFrames || last_hop == SiteId::kNone ||
      is_silent(site.neighbors.at(last_hop), kNever) || has_unsettled_route(site, now, node.track.site))
    return refusal;
  // A grant that delivers no frame does not disprove a lack of capacity, since the parent's estimate may be too high.
  const JoinSearch& search = node.search;
  const bool is_still_full = search.full_resource.site == last_hop &&
                             now < search.full_resource_time + kCapacityRefusalLifetime &&
                             node.subscription.get_meter().get_arrival_time() < search.full_resource_time;
  if (is_still_full) refusal.detail = search.full_resource;
  refusal.detail =
      find_full_resource(site, node, last_hop).value_or(find_dropping_link(site, node).value_or(refusal.detail));
  return refusal;
}

TrackStatus diagnose_refusal(const SiteState& site, TimePoint now, const TreeNode& node, const Candidate* cheapest) {
  const bool is_unsettled = has_unsettled_route(site, now, node.track.site);
  const TrackStatus silence{StreamState::kUnreachable, describe_silence(site, now, node)};
  if (const std::optional fault = find_path_fault(site, node))
    return fault->detail.cause == RefusalCause::kPathTooLong && is_unsettled ? silence : *fault;
  const Quote* source_quote = find_quote(site, node.track.site);
  if (source_quote != nullptr && !source_quote->is_link_fuller &&
      CoarseNumber(node.get_rate_mbps()) > source_quote->capacity_mbps) {
    return {StreamState::kNoBandwidth, describe_bottleneck(site, node.track.site, *source_quote)};
  }
  const SiteId last_hop = find_last_hop(site, node.track.site);
  if (cheapest == nullptr) {
    for (const ParentBackoff& backoff : node.search.backoffs) {
      if (backoff.min_bid >= kInfiniteCost && backoff.refusal) return *backoff.refusal;
    }
    // Neighbours that receive the track, though too late for this site, do so through full uplinks.
    if (const std::optional resource = find_full_neighbor(site, node);
        resource && !is_unsettled && !site.get_holders(node.track).empty())
      return {StreamState::kNoBandwidth, *resource};
    if (is_unsettled) return silence;
    if (const std::optional refusal = find_slow_route(site, node, last_hop)) return *refusal;
    return find_tight_clock_margin(site, node).value_or(silence);
  }
  // A failure on the fastest route is the cause, unless a site that holds the track would serve a higher bid.
  const auto failure = std::ranges::find(node.search.backoffs, last_hop, &ParentBackoff::parent);
  if (failure != node.search.backoffs.end() && failure->min_bid >= kInfiniteCost &&
      (cheapest->min_bid <= 0 || cheapest->is_transit))
    return failure->refusal.value_or(is_unsettled ? silence : find_tight_clock_margin(site, node).value_or(silence));
  const ParentRequest* request = node.subscription.get_request();
  if (request != nullptr && request->is_refused_as(StreamState::kNoBandwidth)) {
    if (const std::optional refusal = explain_failed_request(site, node, *request)) return *refusal;
  }
  const TrackStatus refusal = explain_price(site, now, node, *cheapest);
  return is_unsettled && cheapest->is_transit ? silence : refusal;
}

}  // namespace viewcast

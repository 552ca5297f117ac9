#include "core/forest/outbox.h"

#include <algorithm>
#include <cmath>

#include "core/forest/advert_format.h"
#include "core/forest/demand.h"
#include "core/forest/objective.h"
#include "core/forest/routes.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kMinPeeringInterval = 100ms;
constexpr float kUrgentBidFactor = 1.4F;
constexpr Duration kMinSendInterval = 30ms;
constexpr Duration kMaxSendInterval = 4s;
constexpr int kThrottledIntervalFactor = 16;
// Idle sessions' heartbeats grow with the space. Above this many neighbours, the topics' share of the uplink shrinks to
// make room for them. See journal/control-bytes.md.
constexpr size_t kFullShareNeighborCount = 64;
constexpr size_t kPacketOverhead = 100;  // Headers and the acknowledgement.

bool is_urgent_change(const Request& request, const Request& sent) {
  return request.bid > sent.bid * kUrgentBidFactor || request.demand.is_speculative != sent.demand.is_speculative ||
         request.demand.target_delay < sent.demand.target_delay - kDelayDeviation ||
         request.demand.deadline_delay > sent.demand.deadline_delay + kDelayDeviation;
}

// Nothing waits for a standing request to be placed or withdrawn.
bool has_urgent_change(const std::vector<Request>& requests, const std::vector<Request>& sent_requests) {
  const auto is_urgent = [&](const Request& request) {
    const auto sent = std::ranges::find(sent_requests, request.id, &Request::id);
    return sent == sent_requests.end() ? !request.is_standing : is_urgent_change(request, *sent);
  };
  const auto is_released = [&](const Request& sent) {
    return !sent.is_standing && std::ranges::find(requests, sent.id, &Request::id) == requests.end();
  };
  return std::ranges::any_of(requests, is_urgent) || std::ranges::any_of(sent_requests, is_released);
}

// Whether `state` of `node` says that the camera is offline, or that its own gateway gets no frames from it.
bool is_camera_fault(const SiteState& site, const TreeNode& node, StreamState state) {
  return state == StreamState::kOffline || (state == StreamState::kUnreachable && site.is_source(node));
}

// The start, a change and the end of a camera's fault count too, even next to another refusal.
bool has_new_verdict(const SiteState& site, const TreeNode& node, const ChildRequest& child,
                     const std::vector<Answer>& sent_answers) {
  const StreamState state = site.get_status(node).state;
  const auto sent = std::ranges::find(sent_answers, child.request.id, &Answer::request_id);
  if (sent == sent_answers.end())
    return child.verdict != Verdict::kRefused || !child.request.is_standing || is_camera_fault(site, node, state);
  const StreamState sent_state = sent->status.value_or(TrackStatus()).state;
  return child.verdict != sent->verdict ||
         (state != sent_state && (is_camera_fault(site, node, state) || is_camera_fault(site, node, sent_state)));
}

// Whether the sent grant lists a waiting relay that has withdrawn its request. A child that moved below it would
// displace another track with its double bid, and free no copy.
bool lists_withdrawn_relay(const TreeNode& node, const ChildRequest& child, const std::vector<Answer>& sent_answers) {
  const auto sent = std::ranges::find(sent_answers, child.request.id, &Answer::request_id);
  return sent != sent_answers.end() && sent->verdict == Verdict::kGranted &&
         std::ranges::any_of(sent->referrals, [&](const Referral& relay) {
           return std::ranges::count(node.child_requests, relay.site, &ChildRequest::child) == 0;
         });
}

// In a small space, a site gets the adverts of every site to which it has a link.
bool is_advertised_to(const SiteState& site, SiteId holder, SiteId receiver) {
  const auto& routes = site.neighbors.at(receiver).routes;
  const auto route = routes.find(holder);
  return site.neighbors.size() <= kPreferredNeighborCount && route != routes.end() && route->second.hop_count == 1;
}

// The granted children that are nearest to this site, and so hold the track earliest.
std::vector<Referral> make_referrals(const SiteState& site, const TreeNode& node, SiteId receiver) {
  std::vector<Referral> referrals;
  for (const ChildRequest& child : node.child_requests) {
    if (child.verdict != Verdict::kGranted || is_advertised_to(site, child.child, receiver)) continue;
    const Duration hop_delay = predict_hop_delay(site, node.descriptor, site.neighbors.at(child.child)) /
                               (2 * kDelayResolution) * (2 * kDelayResolution);
    referrals.push_back({child.child,
                         {child.request.level, node.position.path_delay + hop_delay,
                          node.position.arrival_delay + hop_delay, node.position.burst_delay}});
  }
  std::ranges::stable_sort(referrals, {}, [](const Referral& referral) { return referral.position.path_delay; });
  referrals.resize(std::min(referrals.size(), kMaxReferralCount));
  return referrals;
}

// The children with an idle uplink whose requests the full uplink of the source refuses. A granted child that moves
// below one of them frees the capacity that it needs.
std::vector<Referral> list_waiting_relays(const SiteState& site, const TreeNode& node) {
  std::vector<Referral> relays;
  for (const ChildRequest& child : node.child_requests) {
    if (child.full_resource.cause == RefusalCause::kUplinkFull && !child.request.demand.is_speculative &&
        site.neighbors.at(child.child).can_pool_copies(node.descriptor.rate) && relays.size() < kMaxReferralCount)
      relays.push_back({child.child});
  }
  return relays;
}

Answer make_answer(const SiteState& site, const TreeNode& node, const ChildRequest& child) {
  Answer answer{.request_id = child.request.id,
                .verdict = child.verdict,
                .position = node.position,
                .cost = CoarseNumber(child.cost),
                .is_sole_consumer = node.is_pure_relay() && node.child_requests.size() == 1};
  const TrackStatus& status = site.get_status(node);
  if (is_refusal(status.state) || status.state == StreamState::kRejoining) answer.status = status;
  if (child.full_resource.cause != RefusalCause::kNone && status.state <= StreamState::kNoBandwidth) {
    answer.status = {StreamState::kNoBandwidth, child.full_resource};
    answer.referrals = make_referrals(site, node, child.child);
  }
  if (child.verdict == Verdict::kGranted && site.is_source(node) && !site.is_large_space())
    answer.referrals = list_waiting_relays(site, node);
  return answer;
}

std::vector<AdvertEntry> list_held_tracks(const SiteState& site) {
  std::vector<AdvertEntry> entries;
  for (const auto& [track, node] : site.nodes) {
    if (!node.subscription.is_granted() || is_refusal(node.subscription.get_status().state)) continue;
    entries.push_back(
        {track, node.position, node.subscription.get_request()->parent, CoarseNumber(get_deficit(node, node.surplus))});
  }
  return entries;
}

}  // namespace

void Outbox::send_changes(TimePoint now) {
  collect_peerings();
  // A site believes a relay's `offline` only once the catalog lacks the stream.
  const uint64_t withdrawal_count = site_.catalog.get_withdrawal_count();
  if (std::exchange(catalog_withdrawal_count_, withdrawal_count) != withdrawal_count) catalog_time_ = now;
  const std::vector<AdvertEntry> entries = now >= advert_time_ ? list_held_tracks(site_) : std::vector<AdvertEntry>();
  size_t peering_size = 0;
  size_t offer_size = 0;
  size_t advert_size = 0;
  size_t catalog_size = 0;
  for (auto& [id, channel] : channels_) {
    catalog_size += send_catalogs(now, id, channel);
    peering_size += send_peering(now, id, channel);
    if (now >= offer_time_ || channel.has_new_verdict) offer_size += send_offer(now, id, channel);
    if (now >= advert_time_) advert_size += send_advert(now, id, channel, entries);
  }
  if (now >= peering_time_) peering_time_ = get_next_send_time(now, peering_size);
  if (now >= offer_time_) offer_time_ = get_next_send_time(now, offer_size);
  if (now >= advert_time_) advert_time_ = get_next_send_time(now, advert_size);
  if (now >= catalog_time_) catalog_time_ = get_next_send_time(now, catalog_size);
}

void Outbox::collect_peerings() {
  std::set<SiteId> sources;
  for (auto& [id, channel] : channels_) {
    channel.peering.requests.clear();
    channel.peering.answers.clear();
    channel.peering.requested_catalogs.clear();
    channel.peering.demand_report = {};
    const Neighbor& neighbor = site_.neighbors.at(id);
    channel.use = {.is_in_use = neighbor.routing.is_in_use};
    channel.has_new_verdict = false;
    sources.insert(neighbor.requested_catalogs.begin(), neighbor.requested_catalogs.end());
  }
  // A request that stands at a preferred neighbour also keeps the link in use, so that its loss is noticed soon.
  for (const auto& [track, node] : site_.nodes) {
    sources.insert(track.site);
    report_demand(node);
    const BitRate rate = node.descriptor.rate;
    node.subscription.for_each_request([&](const ParentRequest& request) {
      Channel& channel = channels_[request.parent];
      channel.peering.requests.push_back(request.request);
      const Neighbor& parent = site_.neighbors.at(request.parent);
      if (request.answer.verdict == Verdict::kUnanswered) channel.use.unquoted_rate += rate;
      channel.use.is_in_use = channel.use.is_in_use || !request.is_refused() || parent.is_preferred;
    });
    for (const ChildRequest& child : node.child_requests) {
      Channel& channel = channels_[child.child];
      const std::vector<Answer>& sent_answers = channel.sent_peering.answers;
      channel.peering.answers.push_back(make_answer(site_, node, child));
      channel.has_new_verdict = channel.has_new_verdict || has_new_verdict(site_, node, child, sent_answers) ||
                                lists_withdrawn_relay(node, child, sent_answers);
      channel.use.is_in_use = channel.use.is_in_use || child.is_admitted() ||
                              site_.neighbors.at(child.child).requests_adverts.value_or(true);
    }
  }
  request_catalogs(std::move(sources));
}

void Outbox::report_demand(const TreeNode& node) {
  const Neighbor* source = site_.find_neighbor(node.track.site);
  if (source == nullptr || !source->quote || source->quote->uplink_price == CoarseNumber()) return;
  // A first copy is of no use to a site that lacks a timely path, downlink capacity or the lower layer.
  const TrackStatus& status = node.subscription.get_status();
  if (node.is_pure_relay() || node.surplus <= 0 || status.state > StreamState::kNoBandwidth ||
      status.detail.cause == RefusalCause::kDownlinkFull)
    return;
  DemandReport& report = channels_[node.track.site].peering.demand_report;
  report.relay_price = CoarseNumber(site_.market_price);
  report.values.push_back({.track = {node.track.camera_index, node.track.layer},
                           .value = CoarseNumber(std::min(node.get_local_value(), node.surplus)),
                           .is_refused = is_refusal(status.state)});
}

void Outbox::request_catalogs(std::set<SiteId> sources) {
  sources.erase(site_.config.site);
  for (const SiteId source : sources) {
    const SiteId provider = site_.neighbors.contains(source) ? source : find_last_hop(site_, source);
    if (provider != SiteId::kNone) channels_[provider].peering.requested_catalogs.push_back(source);
  }
}

size_t Outbox::send_peering(TimePoint now, SiteId neighbor, Channel& channel) {
  const PeeringMessage& peering = channel.peering;
  const PeeringMessage& sent = channel.sent_peering;
  const bool is_urgent = has_urgent_change(peering.requests, sent.requests) || channel.has_new_verdict;
  const bool is_first = channel.is_new_session && channel.peering_time == kDistantPast;
  const bool is_due = (now >= peering_time_ && now - channel.peering_time >= kMinPeeringInterval) ||
                      peering.requested_catalogs != sent.requested_catalogs;
  if (!is_urgent && !is_first && (!is_due || peering == sent)) return 0;
  channel.peering_time = now;
  channel.sent_peering = peering;
  const ByteVector message = encode_message(peering);
  listener_.send_state(now, neighbor, Topic::kForestPeering, message, is_urgent);
  return (message.size() / 3) + kPacketOverhead;  // The link sends only the difference from the last value.
}

size_t Outbox::send_offer(TimePoint now, SiteId id, Channel& channel) {
  const Neighbor& neighbor = site_.neighbors.at(id);
  OfferMessage offer{.requests_adverts = neighbor.is_preferred};
  if (neighbor.receives_adverts || !channel.peering.answers.empty()) offer.quote = auction_.make_quote(id);
  return send_value(now, id, channel, Topic::kForestOffer, encode_message(offer),
                    !offer.requests_adverts && !offer.quote);
}

// A newly requested catalog leaves at once.
size_t Outbox::send_catalogs(TimePoint now, SiteId id, Channel& channel) {
  const Neighbor& neighbor = site_.neighbors.at(id);
  std::vector<SiteId> sites = neighbor.requested_catalogs;
  if (neighbor.receives_adverts && std::ranges::count(sites, site_.config.site) == 0)
    sites.push_back(site_.config.site);
  std::erase_if(sites, [&](SiteId site) { return site_.catalog.find_site_catalog(site) == nullptr; });
  const uint64_t revision = site_.catalog.get_revision();
  if (sites == channel.catalog_sites && (now < catalog_time_ || channel.catalog_revision == revision)) return 0;
  CatalogMessage message;
  for (const SiteId site : sites) message.catalogs.push_back(*site_.catalog.find_site_catalog(site));
  channel.catalog_sites = std::move(sites);
  channel.catalog_revision = revision;
  if (message.catalogs.empty()) return 0;  // The receiver keeps the last ones.
  return send_value(now, id, channel, Topic::kForestCatalog, encode_message(message), false);
}

size_t Outbox::send_advert(TimePoint now, SiteId id, Channel& channel, std::span<const AdvertEntry> entries) {
  const Neighbor& neighbor = site_.neighbors.at(id);
  AdvertMessage advert;
  for (const AdvertEntry& entry : entries.first(neighbor.receives_adverts ? entries.size() : 0)) {
    const bool is_in_time = can_meet_deadline(entry.position, neighbor, site_.config.deadline);
    if (entry.track.site != id && is_in_time) advert.entries.push_back(entry);
  }
  return send_value(now, id, channel, Topic::kForestAdvert, encode_advert(advert), advert.entries.empty());
}

// Also closes each channel that has nothing left to tell, after sending it the empty values.
void Outbox::send_routes(TimePoint now, bool has_lost_route) {
  for (const auto& [id, neighbor] : site_.neighbors) {
    if (neighbor.is_preferred || neighbor.receives_routes) open_channel(id);
  }
  if (now < routes_time_ && !has_lost_route) return;
  size_t sent_size = 0;
  for (auto entry = channels_.begin(); entry != channels_.end();) {
    auto& [id, channel] = *entry;
    const Neighbor& neighbor = site_.neighbors.at(id);
    const RoutesMessage message = neighbor.receives_routes ? make_routes_message(site_, now, id) : RoutesMessage();
    sent_size += send_value(now, id, channel, Topic::kForestRoutes, encode_message(message), message.routes.empty());
    const bool is_idle = !neighbor.is_preferred && !neighbor.receives_routes && neighbor.requested_catalogs.empty() &&
                         channel.sent_peering == PeeringMessage() &&
                         (!channel.is_new_session || channel.peering_time != kDistantPast);
    if (is_idle) sent_size += send_offer(now, id, channel) + send_advert(now, id, channel, {});
    entry = is_idle ? channels_.erase(entry) : std::next(entry);
  }
  routes_time_ = get_next_send_time(now, sent_size);
}

size_t Outbox::send_value(TimePoint now, SiteId id, Channel& channel, Topic topic, ByteVector value, bool is_empty) {
  const auto sent = channel.sent_values.find(topic);
  if (sent != channel.sent_values.end() ? sent->second == value : is_empty && !channel.is_new_session) return 0;
  listener_.send_state(now, id, topic, value, false);
  return (channel.sent_values[topic] = std::move(value)).size() + kPacketOverhead;
}

TimePoint Outbox::get_next_send_time(TimePoint now, size_t sent_size) const {
  const double size_ratio = std::max(static_cast<double>(site_.neighbors.size()) / kFullShareNeighborCount, 1.0);
  const BitRate budget = std::max(site_.uplink_capacity * (kTopicUplinkShare / std::sqrt(size_ratio)), kMinTrackRate);
  return now + std::min(std::max(budget.get_transfer_time(static_cast<double>(sent_size)), kMinSendInterval) *
                            (site_.is_throttled ? kThrottledIntervalFactor : 1),
                        kMaxSendInterval);
}

}  // namespace viewcast

#include "core/forest/inbox.h"

#include <utility>

#include "core/forest/advert_format.h"
#include "core/forest/message_validation.h"
#include "core/forest/routes.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// Returns whether a request has begun or ended.
bool apply_requests(SiteState& site, SiteId child, std::vector<Request> requests) {
  bool has_changed = false;
  std::ranges::sort(requests, {}, &Request::track);
  for (auto& [track, node] : site.nodes) {
    has_changed |= 0 < std::erase_if(node.child_requests, [&, track = track](const ChildRequest& each) {
                     return each.child == child && !std::ranges::binary_search(requests, track, {}, &Request::track);
                   });
  }
  for (const Request& request : requests) {
    std::vector<ChildRequest>& child_requests = site.get_or_add_node(request.track).child_requests;
    auto known = std::ranges::find(child_requests, child, &ChildRequest::child);
    const bool is_new = known == child_requests.end() || known->request.id != request.id;
    if (known == child_requests.end()) known = child_requests.insert(known, {.child = child});
    if (is_new && !known->is_admitted()) *known = {.child = child};
    known->request = request;
    has_changed |= is_new;
  }
  return has_changed;
}

// Returns whether a verdict has changed.
bool apply_answers(SiteState& site, TimePoint now, SiteId parent, std::vector<Answer> answers) {
  bool has_changed = false;
  std::ranges::for_each(answers, normalize_answer);
  for (auto& [track, node] : site.nodes) {
    Subscription& subscription = node.subscription;
    subscription.for_each_request([&](const ParentRequest& request) {
      if (request.parent != parent) return;
      const auto answer = std::ranges::find(answers, request.request.id, &Answer::request_id);
      if (answer == answers.end()) return;
      has_changed |= answer->verdict != request.answer.verdict;
      subscription.apply_answer(now, parent, *answer);
    });
  }
  return has_changed;
}

bool has_duplicates(std::vector<SiteId> sites) {
  std::ranges::sort(sites);
  return std::ranges::adjacent_find(sites) != sites.end();
}

MessageResult apply_peering(SiteState& site, TimePoint now, SiteId sender, ByteSpan message) {
  std::optional peering = decode_message<PeeringMessage>(message);
  if (!peering || !are_valid(peering->requests) || !are_valid(peering->answers) ||
      !are_valid(peering->demand_report.values) || peering->requested_catalogs.size() > kMaxTracksPerMessage ||
      has_duplicates(peering->requested_catalogs))
    return MessageResult::kRejected;
  const bool has_new_request = apply_requests(site, sender, std::move(peering->requests));
  const bool has_new_verdict = apply_answers(site, now, sender, std::move(peering->answers));
  site.neighbors.at(sender).requested_catalogs = std::move(peering->requested_catalogs);
  site.demand_reports.erase(sender);
  if (!peering->demand_report.values.empty()) site.demand_reports[sender] = std::move(peering->demand_report);
  return has_new_request || has_new_verdict ? MessageResult::kUrgent : MessageResult::kApplied;
}

bool apply_offer(SiteState& site, TimePoint now, SiteId sender, ByteSpan message) {
  std::optional offer = decode_message<OfferMessage>(message);
  if (!offer || (offer->quote && !is_valid(*offer->quote))) return false;
  Neighbor& neighbor = site.neighbors.at(sender);
  if (neighbor.quote) {
    neighbor.last_uplink_price = neighbor.quote->uplink_price.get_value();
    neighbor.last_uplink_capacity = neighbor.quote->uplink_capacity;
    neighbor.last_quote_time = now;
  }
  neighbor.requests_adverts = offer->requests_adverts;
  neighbor.quote = std::move(offer->quote);
  return true;
}

// A site that refused the track for lack of its own copy has got one.
void remove_price_backoff(SiteState& site, TrackId track, SiteId holder) {
  const auto node = site.nodes.find(track);
  if (node == site.nodes.end()) return;
  std::erase_if(node->second.search.backoffs, [&](const ParentBackoff& backoff) {
    return backoff.parent == holder && backoff.min_bid < kInfiniteCost;
  });
}

bool apply_advert(SiteState& site, SiteId sender, ByteSpan message) {
  const std::optional advert = decode_advert(message);
  if (!advert || !are_valid(advert->entries)) return false;
  for (const TrackId track : site.holders.replace_advert(sender, *advert)) remove_price_backoff(site, track, sender);
  return true;
}

// A relayed catalog counts only for a source that is no neighbour, and once the sender has a route from it.
void store_catalogs(SiteState& site, SiteId sender, std::vector<SiteCatalog> catalogs) {
  std::vector<SiteCatalog> deferred_catalogs;
  for (SiteCatalog& catalog : catalogs) {
    const bool is_relayed = catalog.site != site.config.site && !site.neighbors.contains(catalog.site);
    if (catalog.site == sender || (is_relayed && site.neighbors.at(sender).routes.contains(catalog.site))) {
      site.catalog.set_site_catalog(std::move(catalog));
    } else if (is_relayed) {
      deferred_catalogs.push_back(std::move(catalog));
    }
  }
  site.catalog.set_deferred_catalogs(sender, std::move(deferred_catalogs));
}

// `relay` has a route from `source` again. Its outage explains each failed request that has no other known cause.
void clear_outage_backoffs(SiteState& site, SiteId relay, SiteId source) {
  for (auto node = site.nodes.lower_bound({source}); node != site.nodes.end() && node->first.site == source; ++node) {
    std::erase_if(node->second.search.backoffs,
                  [&](const ParentBackoff& backoff) { return backoff.parent == relay && !backoff.refusal; });
  }
}

bool apply_routes(SiteState& site, SiteId sender, ByteSpan message) {
  const std::optional routes = decode_message<RoutesMessage>(message);
  if (!routes || !are_valid(routes->routes)) return false;
  Neighbor& neighbor = site.neighbors.at(sender);
  const auto previous_routes = std::exchange(neighbor.routes, {});
  for (const Route& route : routes->routes) {
    neighbor.routes[route.source] = route;
    if (!previous_routes.contains(route.source)) clear_outage_backoffs(site, sender, route.source);
  }
  store_catalogs(site, sender, site.catalog.take_deferred_catalogs(sender));
  return true;
}

bool apply_catalogs(SiteState& site, SiteId sender, ByteSpan message) {
  std::optional catalogs = decode_message<CatalogMessage>(message);
  if (!catalogs || !are_valid(catalogs->catalogs)) return false;
  store_catalogs(site, sender, std::move(catalogs->catalogs));
  return true;
}

}  // namespace

MessageResult apply_message(SiteState& site, TimePoint now, SiteId sender, Topic topic, ByteSpan message) {
  if (!site.neighbors.contains(sender)) return MessageResult::kRejected;
  const auto make_result = [](bool is_valid) { return is_valid ? MessageResult::kApplied : MessageResult::kRejected; };
  switch (topic) {
    case Topic::kForestPeering:
      return apply_peering(site, now, sender, message);
    case Topic::kForestOffer:
      return make_result(apply_offer(site, now, sender, message));
    case Topic::kForestAdvert:
      return make_result(apply_advert(site, sender, message));
    case Topic::kForestRoutes:
      return make_result(apply_routes(site, sender, message));
    case Topic::kForestCatalog:
      return make_result(apply_catalogs(site, sender, message));
    default:
      return make_result(site.policy->receive_message(sender, topic, message));
  }
}

void apply_session_reset(SiteState& site, TimePoint now, SiteId neighbor) {
  site.neighbors.at(neighbor).session_time = now;
  for (auto& [track, node] : site.nodes) {
    std::erase_if(node.search.backoffs, [&](const ParentBackoff& backoff) { return backoff.parent == neighbor; });
    node.subscription.restart_timeout(now, neighbor);
  }
}

void apply_neighbor_removal(SiteState& site, SiteId neighbor) {
  if (!site.neighbors.contains(neighbor)) return;
  apply_requests(site, neighbor, {});
  site.holders.replace_advert(neighbor, {});
  for (auto& [track, node] : site.nodes) node.subscription.remove_parent(neighbor);
  site.neighbors.erase(neighbor);
  site.catalog.set_deferred_catalogs(neighbor, {});
  site.demand_reports.erase(neighbor);
  std::erase(site.preferred_neighbors, neighbor);
  std::erase(site.advert_receivers, neighbor);
}

}  // namespace viewcast

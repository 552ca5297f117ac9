#include "core/forest/join.h"

#include <algorithm>
#include <cmath>

#include "core/forest/diagnosis.h"
#include "core/forest/objective.h"
#include "core/forest/parent_requests.h"

namespace viewcast {
namespace {

using namespace forest_parameters;

constexpr Duration kSearchInterval = 40ms;
constexpr Duration kMaxRetryInterval = 1s;  // Also the least time for which a request stands at one parent.
// A request does not stand at a site beyond the preferred ones whose min_bid is this many times its bid. Otherwise
// every site that lacks a popular track would stand at its source, whose answers would fill its uplink.
constexpr float kMaxStandingBidFactor = 8;

bool is_search_due(TimePoint now, const TreeNode& node) {
  const ParentRequest* request = node.subscription.get_request();
  return !is_refusal(node.subscription.get_status().state) || node.surplus > node.search.surplus * (1 + kHoldBonus) ||
         now - node.search.time >= kSearchInterval || (request != nullptr && request->verdict_time > node.search.time);
}

const Candidate* choose_parent(const SiteState& site, const TreeNode& node, std::span<const Candidate> candidates) {
  const ParentRequest* request = node.subscription.get_request();
  const Candidate* best = nullptr;
  float best_cost = 0;
  for (const Candidate& candidate : candidates) {
    if ((request != nullptr && request->parent == candidate.site) ||
        candidate.min_bid >= get_full_bid(node, candidate.position))
      continue;
    const float cost =
        candidate.min_bid + candidate.overhead_cost + get_interruption_cost(site, node, candidate.round_trip_time);
    if (best == nullptr || cost < best_cost) std::tie(best, best_cost) = std::pair(&candidate, cost);
  }
  return best;
}

// Each failed attempt doubles the wait for the next one, so that waiting sites do not all try each parent in turn.
bool begin_attempt(RequestIssuer& issuer, TimePoint now, TreeNode& node) {
  JoinSearch& search = node.search;
  if (search.attempt_count > 0 && !issuer.has_budget(now)) return false;
  if (node.surplus > search.attempt_surplus * (1 + 2 * kHoldBonus)) search.attempt_count = 0;
  if (search.attempt_count > 0 && now < search.retry_time) return false;
  const double scale = (std::exp2(std::min(search.attempt_count++, 16U)) - 1) * issuer.draw_retry_jitter() /
                       std::max(node.surplus / node.rate_share, 0.25F);
  search.retry_time = now + std::min(kMaxRetryInterval, std::chrono::round<Duration>(kSearchInterval * scale));
  search.attempt_surplus = node.surplus;
  return true;
}

// Requests that stand at one relay with spare capacity add up, and together may outbid what none could alone. A parent
// reduces its headroom only for a request that stands there. At any other site that does not hold the track, a request
// stands only as a last resort. Lower is better.
std::pair<int, float> get_standing_rank(const SiteState& site, const Candidate& candidate) {
  if (candidate.spare_relay_rate > std::max(site.uplink.get_budget().get_spare_rate(), BitRate())) {
    return {0, static_cast<float>(-candidate.spare_relay_rate.to_mbps())};
  }
  if (candidate.is_transit) return {3, candidate.min_bid + candidate.overhead_cost};
  return {candidate.is_near_fit ? 1 : 2, candidate.min_bid + candidate.overhead_cost};
}

// `candidates` is not empty.
void place_standing_request(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node,
                            std::span<const Candidate> candidates, const TrackStatus& refusal) {
  const auto get_rank = [&](const Candidate& candidate) { return get_standing_rank(site, candidate); };
  const Candidate& best = *std::ranges::min_element(candidates, {}, get_rank);
  if (node.demand.is_speculative ||
      (best.min_bid > node.surplus * kMaxStandingBidFactor && !site.neighbors.at(best.site).is_preferred)) {
    return node.subscription.release();
  }
  // A granted request whose frames have stopped is always replaced.
  if (!node.subscription.is_active() && !issuer.has_budget(now)) return;
  const ParentRequest* request = node.subscription.get_request();
  const auto standing =
      std::ranges::find(candidates, request != nullptr ? request->parent : SiteId::kNone, &Candidate::site);
  if (request != nullptr && standing != candidates.end()) {
    const auto [best_class, best_cost] = get_rank(best);
    const float min_gain =
        std::abs(best_cost) * (std::exp2(std::min(node.changes.get_change_count(), 16.F)) - 1 + kHoldBonus);
    if (get_rank(*standing) <= std::pair(best_class, best_cost + min_gain) ||
        now - request->request_time < kMaxRetryInterval)
      return;
    node.changes.record_change(now);
  }
  ParentRequest new_request = make_parent_request(site, issuer, now, node, best);
  new_request.answer.verdict = Verdict::kRefused;
  new_request.answer.cost = CoarseNumber(best.min_bid);
  new_request.answer.status =
      refusal.state == StreamState::kNoBandwidth ? refusal : explain_price(site, now, node, best);
  node.subscription.join(std::move(new_request));
}

void wait_for_capacity(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node,
                       std::span<const Candidate> candidates) {
  node.search.time = now;
  node.search.surplus = node.surplus;
  if (node.subscription.is_granted() && !is_stalled(now, node)) {
    return node.subscription.set_failed(false);  // A lossy parent is better than none.
  }
  const Candidate* cheapest =
      candidates.empty() ? nullptr : &*std::ranges::min_element(candidates, {}, &Candidate::min_bid);
  const TrackStatus refusal = diagnose_refusal(site, now, node, cheapest);
  node.subscription.report_refusal(now, explain_silence(site, now, node, refusal));
  if (is_capacity_cause(refusal.detail.cause)) {
    node.search.full_resource = refusal.detail;
    node.search.full_resource_time = now;
  }
  node.search.min_bid = cheapest != nullptr ? cheapest->min_bid : kInfiniteCost;
  if (cheapest != nullptr) place_standing_request(site, issuer, now, node, candidates, refusal);
}

}  // namespace

void join_tree(const SiteState& site, RequestIssuer& issuer, TimePoint now, TreeNode& node) {
  if (!is_search_due(now, node)) return;
  Subscription& subscription = node.subscription;
  if (const std::optional fault = find_camera_fault(node)) return subscription.report_refusal(now, *fault);
  if (subscription.get_status().state == StreamState::kOffline) subscription.clear_status();
  if (const ParentRequest* request = subscription.get_request()) {
    back_off_from_parent(site, now, node, *request);
    // Viewers are told of the first refusal, instead of waiting for a second round trip.
    if (node.search.attempt_count > 0 && request->answer.status && request->is_refused_as(StreamState::kNoBandwidth) &&
        subscription.get_meter().get_arrival_time() < request->request_time &&
        !is_refusal(subscription.get_status().state)) {
      subscription.report_refusal(now, *request->answer.status);
    }
    if (request->answer.verdict > Verdict::kRefused) subscription.release();
  }

  const std::vector<Candidate> candidates = find_candidates(site, now, node);
  const Candidate* parent = choose_parent(site, node, candidates);
  if (parent == nullptr || !begin_attempt(issuer, now, node)) {
    wait_for_capacity(site, issuer, now, node, candidates);
  } else if (subscription.is_granted()) {
    subscription.begin_move(
        make_parent_request(site, issuer, now, node, *parent));  // The failed parent may yet recover.
  } else {
    subscription.join(make_parent_request(site, issuer, now, node, *parent));
  }
}

}  // namespace viewcast

#include "core/forest/message_validation.h"

namespace viewcast {
namespace {

template <typename... Durations>
bool are_valid_delays(Durations... delays) {
  return ((std::chrono::abs(delays) <= 24h) && ...);
}

template <typename... Floats>
bool are_valid_costs(Floats... costs) {
  return ((costs >= 0 && costs <= kInfiniteCost) && ...);
}

}  // namespace

bool is_valid(const TreePosition& position) {
  return position.level <= kMaxLevel &&
         are_valid_delays(position.path_delay, position.arrival_delay, position.burst_delay) &&
         position.burst_delay >= Duration();
}

bool is_valid(const Request& request) {
  const SubtreeDemand& demand = request.demand;
  return request.track.layer < kMaxLayerCount && request.level <= kMaxLevel &&
         are_valid_costs(request.bid, request.upstream_bid, demand.value, demand.target_value,
                         demand.latency_cost_per_second) &&
         are_valid_delays(request.max_cached_age, demand.deadline_delay, demand.target_delay, demand.preferred_delay);
}

bool is_valid(const Referral& referral) {
  return is_valid(referral.position);
}

bool is_valid(const Answer& answer) {
  return is_valid(answer.position) && are_valid(answer.referrals, kMaxReferralCount);
}

bool is_valid(const TrackValue& value) {
  return value.track.layer < kMaxLayerCount;
}

bool is_valid(const Quote& quote) {
  return quote.prices.is_valid() && quote.firm_prices.is_valid() && are_valid_delays(quote.repair_delay);
}

bool is_valid(const AdvertEntry& entry) {
  return is_valid(entry.position);
}

bool is_valid(const Route& route) {
  return route.delay >= Duration() && are_valid_delays(route.delay);
}

bool is_valid(const StreamDescription& stream) {
  return stream.layers.size() <= kMaxLayerCount && std::ranges::all_of(stream.layers, is_valid_descriptor);
}

bool is_valid(const SiteCatalog& catalog) {
  return are_valid(catalog.streams) && std::ranges::is_sorted(catalog.streams, {}, &StreamDescription::camera_index);
}

void normalize_answer(Answer& answer) {
  if (answer.verdict > Verdict::kLevelConflict) answer.verdict = Verdict::kRefused;
  if (answer.verdict != Verdict::kRefused) return;
  if (!answer.status || !is_refusal(answer.status->state) || answer.status->state > StreamState::kOffline) {
    answer.status = {.state = StreamState::kUnreachable, .detail = answer.status.value_or(TrackStatus()).detail};
  }
}

}  // namespace viewcast

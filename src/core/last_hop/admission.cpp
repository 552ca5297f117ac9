#include "core/last_hop/admission.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr double kLinkHysteresisFactor = 1.07;
// A shared cutoff stays while the admitted rate is between this share of the budget and all of it.
constexpr double kMinBudgetUse = 0.9;
constexpr double kTargetBudgetUse = 0.97;

// A layer that no capacity would bring here takes none.
BitRate get_claimed_rate(const LayerStatus& layer) {
  return layer.state >= StreamState::kUnreachable ? BitRate() : layer.descriptor.rate;
}

// Whether some frames of the stream are better than none: each stands alone, and is in time on an idle link.
bool is_useful_at_lower_frame_rate(const ViewerSession& session, const LayerClaim& claim) {
  constexpr Duration kDeliveryMargin = 20ms;
  const StreamSource& source = *claim.entry->source;
  const size_t layer_count = session.accepts_partial_frames() ? 1 : source.status.layers.size();
  double size = 0;
  for (const LayerStatus& layer : std::span(source.status.layers).first(layer_count)) {
    if (layer.descriptor.is_inter_coded) return false;
    size += layer.descriptor.rate.get_byte_count(layer.descriptor.period);
  }
  const BitRate rate = session.link.budget.get_capacity() - session.link_demand.packet_rate;
  const Duration time_left = session.deadline - source.tracks[0].get_arrival_delay() -
                             session.link.model.get_round_trip_time() - kDeliveryMargin;
  return session.is_stream() && rate > BitRate() && size < rate.get_byte_count(time_left);
}

}  // namespace

void list_claims(ViewerSession& session, std::vector<LayerClaim>& claims) {
  const size_t start_index = claims.size();
  for (ViewEntry& entry : session.entries) {
    const std::vector<LayerStatus>& layers = entry.source->status.layers;
    for (size_t layer = 0; layer < std::min<size_t>(layers.size(), entry.requested_count); ++layer) {
      if (layer == 0 || session.accepts_partial_frames()) {
        const size_t class_index = entry.is_ranked ? (layer * kMaxRankingLength) + entry.rank_index
                                                   : (kMaxLayerCount * kMaxRankingLength) + layer;
        claims.push_back({.entry = &entry, .layer = static_cast<uint8_t>(layer), .class_index = class_index});
      }
      claims.back().rate += get_claimed_rate(layers[layer]);
    }
  }
  std::ranges::sort(claims.begin() + static_cast<ptrdiff_t>(start_index), claims.end(), {},
                    [](const LayerClaim& claim) { return std::pair(claim.class_index, claim.entry); });
}

void admit_to_link(ViewerSession& session, std::span<const LayerClaim> claims, std::optional<BitRate> budget) {
  BitRate total_rate;
  size_t admitted_count = budget ? 0 : claims.size();
  for (; admitted_count < claims.size(); ++admitted_count) {
    const LayerClaim& claim = claims[admitted_count];
    const bool was_admitted = claim.layer < claim.entry->layer_count;
    const bool fits = total_rate + claim.rate <= budget.value() * (was_admitted ? kLinkHysteresisFactor : 1);
    const bool is_first = total_rate == BitRate();
    if (!fits && claim.rate > BitRate() && !(is_first && is_useful_at_lower_frame_rate(session, claim))) break;
    total_rate += claim.rate;
  }
  for (ViewEntry& entry : session.entries) entry.link_limit = kMaxLayerCount;
  for (const LayerClaim& claim : claims.subspan(admitted_count))
    claim.entry->link_limit = std::min(claim.entry->link_limit, claim.layer);
}

double SharedLimit::get_key(const ViewerSession& session, const LayerClaim& claim) const {
  const bool is_deferred = prefers_inside_ && session.is_outside() && claim.class_index > 0;
  return static_cast<double>(claim.class_index + (is_deferred ? kClaimClassCount : 0)) + session.tie_breaker;
}

void SharedLimit::add_claims(const ViewerSession& session, std::span<const LayerClaim> claims) {
  for (const LayerClaim& claim : claims) {
    claims_.emplace_back(get_key(session, claim), claim.rate);
    if (claim.class_index < kFirstUpperLayerClass) added_base_rate_ += claim.rate;
  }
}

bool SharedLimit::update_cutoff(const std::optional<SharedBudget>& shared_budget) {
  std::optional<BitRate> budget;
  if (shared_budget) {
    // The second term just admits every claim of layer 0.
    const BitRate base_budget = std::min(shared_budget->base_rate, added_base_rate_ / (kTargetBudgetUse - 0.01));
    budget = std::max({shared_budget->rate, base_budget, BitRate()});
  }
  BitRate total_rate;
  BitRate admitted_rate;
  for (const auto& [key, rate] : claims_) {
    total_rate += rate;
    if (key < cutoff_) admitted_rate += rate;
  }
  double cutoff = cutoff_;
  if (!budget || total_rate <= *budget * (refuses_claims() ? kTargetBudgetUse : 1)) {
    cutoff = kNoCutoff;
  } else if (admitted_rate > *budget || admitted_rate < *budget * kMinBudgetUse) {
    std::ranges::sort(claims_);
    BitRate remaining_rate = *budget * kTargetBudgetUse;
    const auto refused = std::ranges::find_if(claims_, [&](const auto& claim) {
      remaining_rate -= claim.second;
      return remaining_rate < BitRate();
    });
    cutoff = refused == claims_.end() ? kNoCutoff : refused->first;
    if (admitted_rate <= *budget) cutoff = std::max(cutoff, cutoff_);
  }
  admitted_rate_ = {};
  for (const auto& [key, rate] : claims_) admitted_rate_ += key < cutoff ? rate : BitRate();
  claims_.clear();
  added_base_rate_ = {};
  return std::exchange(cutoff_, cutoff) != cutoff;
}

}  // namespace viewcast

#include "core/forest/admission.h"

#include <algorithm>
#include <functional>
#include <unordered_map>

#include "core/forest/parameters.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {
namespace {

bool fits_budget(const Claim& claim, const Budget& budget) {
  constexpr double kRateNoiseFactor = 1.1;
  if (claim.was_admitted) return claim.rate <= budget.capacity + budget.dip_allowance - budget.admitted_rate;
  if (claim.is_optional &&
      budget.admitted_rate + claim.rate > budget.capacity * forest_parameters::kOptionalClaimUtilization)
    return false;
  return claim.rate <= std::max(budget.get_spare_rate(), BitRate()) &&
         (!budget.min_skipped_rate || claim.rate * kRateNoiseFactor < *budget.min_skipped_rate);
}

}  // namespace

Budget make_budget(BitRate capacity, double overload_share) {
  const BitRate overload_rate = capacity * overload_share;
  return {.capacity = capacity + overload_rate,
          .headroom = (capacity * forest_parameters::kHeadroomShare) + overload_rate};
}

void admit_claims(std::span<Claim> claims) {
  std::ranges::stable_sort(claims, std::greater(), &Claim::density);
  std::unordered_map<uint64_t, const Budget*> full_budgets_by_group;
  for (Claim& claim : claims) {
    const auto budgets = std::span(claim.budgets).first(claim.budgets[1] == nullptr ? 1 : 2);
    const auto full_budget =
        std::ranges::find_if(budgets, [&](const Budget* budget) { return !fits_budget(claim, *budget); });
    claim.full_budget = full_budget == budgets.end() ? nullptr : *full_budget;
    if (full_budget != budgets.end() && !claim.is_tentative && !claim.is_optional) {
      (*full_budget)->min_skipped_rate = std::min((*full_budget)->min_skipped_rate.value_or(claim.rate), claim.rate);
    }
    if (claim.group) {
      const Budget*& group_budget = full_budgets_by_group[*claim.group];
      if (group_budget == nullptr) group_budget = claim.full_budget;
      claim.full_budget = group_budget;
    }
    if (claim.full_budget != nullptr || claim.is_tentative) continue;
    for (Budget* budget : budgets) budget->admitted_rate += claim.rate;
  }
}

float get_density(float value, BitRate rate) {
  return value / static_cast<float>(std::max(rate, kMinTrackRate).to_mbps());
}

}  // namespace viewcast

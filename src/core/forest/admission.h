// Admission, written once for uplinks, links, downlinks and last hops.
//
// Claims are taken in order of value per bit. Each is admitted if it fits all of its budgets, and skipped otherwise. A
// claim does not overtake a skipped one whose rate differs only by the noise of its measurement.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "core/base/units.h"

namespace viewcast {

struct Budget {
  BitRate capacity;
  BitRate headroom;       // A claim that is not yet admitted must leave this much of `capacity` free.
  BitRate dip_allowance;  // By which admitted claims may exceed a capacity that has just fallen.
  BitRate admitted_rate;
  std::optional<BitRate> min_skipped_rate;

  // What a new claim may take. Negative if admitted claims use the headroom.
  [[nodiscard]] BitRate get_spare_rate() const { return capacity - headroom - admitted_rate; }
};

// The headroom rule: a new claim must leave kHeadroomShare of the estimated `capacity` free, and admitted ones stay
// until they exceed it by overload_share. The difference covers the noise of rates and estimates, so that no claim is
// admitted and dropped in turn.
Budget make_budget(BitRate capacity, double overload_share = 0);

struct Claim {
  size_t index = 0;   // For the caller.
  float density = 0;  // Value per Mbit/s.
  BitRate rate;
  std::array<Budget*, 2> budgets{};  // The second may be null.
  bool was_admitted = false;
  bool is_tentative = false;  // It is only tested, and takes no capacity.
  // It is newly admitted only up to kOptionalClaimUtilization. Its refusal shows no scarcity, and blocks no other
  // claim.
  bool is_optional = false;
  // The layers of one stream for one receiver share a group. After a claim that does not fit, its group is skipped.
  std::optional<uint64_t> group;
  const Budget* full_budget = nullptr;  // The result: the first budget that it does not fit, or null if it is admitted.
};

// Sorts `claims` by falling density, and adds the admitted ones to their budgets.
void admit_claims(std::span<Claim> claims);

// Value per Mbit/s. Finite also at a `rate` of 0.
float get_density(float value, BitRate rate);

}  // namespace viewcast

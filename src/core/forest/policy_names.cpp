#include <algorithm>
#include <array>

#include "core/forest/forest_types.h"

namespace viewcast {
namespace {

// In the order of Policy.
constexpr std::array<std::string_view, 7> kPolicyNames{"viewcast",         "direct",  "hub",    "unranked",
                                                       "viewcast_classic", "planned", "auction"};

}  // namespace

std::optional<Policy> parse_policy(std::string_view name) {
  const auto* entry = std::ranges::find(kPolicyNames, name);
  return entry == kPolicyNames.end() ? std::nullopt : std::optional(static_cast<Policy>(entry - kPolicyNames.begin()));
}

std::string_view get_policy_name(Policy policy) {
  return kPolicyNames.at(static_cast<size_t>(policy));
}

}  // namespace viewcast

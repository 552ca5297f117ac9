// The policies by name, and the baselines that need no state.
#include <algorithm>
#include <array>

#include "core/base/random.h"
#include "core/forest/audience/audience_policy.h"
#include "core/forest/baselines/hub_policy.h"
#include "core/forest/baselines/planned_policy.h"
#include "core/forest/candidates.h"

namespace viewcast {
namespace {

// In the order of Policy.
constexpr std::array<std::string_view, 7> kPolicyNames{"viewcast",         "direct",  "hub",    "unranked",
                                                       "viewcast_classic", "planned", "auction"};

// Only the source sends.
class MeshPolicy final : public TreePolicy {
  void adjust_candidates(const TreeNode& node, std::vector<Candidate>& candidates) override {
    std::erase_if(candidates, [&](const Candidate& candidate) { return candidate.site != node.track.site; });
  }
};

// Every stream has the same value.
class UnrankedPolicy final : public TreePolicy {
  void adjust_demand(TreeNode& node) override {
    if (node.demand.is_speculative) return;
    node.demand.value = node.descriptor.utility;
    node.surplus = node.demand.value * (node.subscription.is_granted() ? 1 + forest_parameters::kHoldBonus : 1);
  }
};

// In the style of ViewCast: a random parent among those with room, no repacking, and no prefetch.
class ClassicPolicy final : public TreePolicy {
 public:
  explicit ClassicPolicy(uint64_t seed) : random_(seed) {}

  void adjust_demand(TreeNode& node) override {
    if (node.demand.is_speculative) node.surplus = 0;
  }

  void adjust_candidates(const TreeNode& node, std::vector<Candidate>& candidates) override {
    if (node.subscription.get_state() == SubscriptionState::kFlowing) candidates.clear();
    if (!std::ranges::all_of(candidates, &Candidate::is_transit)) {
      std::erase_if(candidates, [](const Candidate& candidate) { return candidate.is_transit; });
    }
    for (Candidate& candidate : candidates) {
      candidate.overhead_cost =
          (1 + node.demand.value) * ((candidate.min_bid > 0 ? 1.F : 0.F) + static_cast<float>(random_.draw_uniform()));
    }
  }

 private:
  Random random_;
};

}  // namespace

std::optional<Policy> parse_policy(std::string_view name) {
  const auto* entry = std::ranges::find(kPolicyNames, name);
  return entry == kPolicyNames.end() ? std::nullopt : std::optional(static_cast<Policy>(entry - kPolicyNames.begin()));
}

std::string_view get_policy_name(Policy policy) {
  return kPolicyNames.at(static_cast<size_t>(policy));
}

std::unique_ptr<TreePolicy> make_tree_policy(const SiteState& site, ForestListener& listener) {
  switch (site.config.policy) {
    case Policy::kDirect:
      return std::make_unique<MeshPolicy>();
    case Policy::kHub:
      return std::make_unique<HubPolicy>(site, listener);
    case Policy::kUnranked:
      return std::make_unique<UnrankedPolicy>();
    case Policy::kViewcastClassic:
      return std::make_unique<ClassicPolicy>(site.config.seed);
    case Policy::kPlanned:
      return std::make_unique<PlannedPolicy>(site, listener);
    case Policy::kViewcast:
    case Policy::kAuction:
      break;
  }
  return std::make_unique<AudiencePolicy>(site, listener);
}

}  // namespace viewcast

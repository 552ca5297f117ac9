#include "lab/baselines/baseline_policies.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/base/random.h"
#include "core/forest/candidates.h"
#include "lab/baselines/hub_policy.h"
#include "lab/baselines/planned_policy.h"

namespace viewcast {
namespace {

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

std::unique_ptr<TreePolicy> make_baseline_policy(const SiteState& site, ForestListener& listener) {
  switch (site.config.policy) {
    case Policy::kDirect:
      return std::make_unique<MeshPolicy>();
    case Policy::kHub:
      return std::make_unique<HubPolicy>(site, listener);
    case Policy::kUnranked:
      return std::make_unique<UnrankedPolicy>();
    case Policy::kViewcastClassic:
      return std::make_unique<ClassicPolicy>(site.config.seed);
    default:
      VIEWCAST_ASSERT(site.config.policy == Policy::kPlanned);
      return std::make_unique<PlannedPolicy>(site, listener);
  }
}

}  // namespace viewcast

// The tree policies that the product is compared with. They run on the product's transport, and only in viewcast-lab.
#pragma once

#include "core/forest/tree_policy.h"

namespace viewcast {

// A BaselineFactory. site.config.policy must be a baseline.
std::unique_ptr<TreePolicy> make_baseline_policy(const SiteState& site, ForestListener& listener);

}  // namespace viewcast

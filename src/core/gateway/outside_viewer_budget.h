// The part of the uplink that viewers outside the studio may use.
//
// For base layers, these viewers together get what one more site would get if the uplink were split evenly. The
// Forest's uplink capacity is reduced by the part that they use. Any further layers use only capacity that the Forest
// leaves idle, and stop as soon as the Forest grants that capacity to a site.
#pragma once

#include <algorithm>

#include "core/forest/admission.h"
#include "core/forest/forest_types.h"

namespace viewcast {

// All rates count frame bytes.
struct OutsideViewerBudget {
  // previous_base_rate is base_layers.admitted_rate of the previous round.
  OutsideViewerBudget(BitRate uplink_capacity, std::span<const TreeNodeStatus> tree_nodes, size_t other_site_count,
                      BitRate previous_base_rate)
      : capacity(uplink_capacity), entitled_rate(uplink_capacity / static_cast<double>(other_site_count + 1)) {
    BitRate idle_rate = make_budget(uplink_capacity).get_spare_rate();
    for (const TreeNodeStatus& node : tree_nodes) idle_rate -= node.rate * static_cast<double>(node.children.size());
    base_layers = make_budget(std::max(entitled_rate, idle_rate));
    upper_layers = make_budget(std::max(idle_rate - previous_base_rate, BitRate()));
  }

  // The part of the uplink that the Forest must leave free.
  [[nodiscard]] double get_reserved_share() const {
    return std::min(base_layers.admitted_rate, entitled_rate) / capacity;
  }

  BitRate capacity;
  BitRate entitled_rate;
  Budget base_layers;
  Budget upper_layers;
};

}  // namespace viewcast

#include "core/forest/source_routing/routing_messages.h"

#include <algorithm>

namespace viewcast {

bool is_valid(const LoadReport& report) {
  const auto is_valid_tree = [&](const TreeReport& tree) {
    return tree.copies.size() <= report.links.size() && std::ranges::all_of(tree.copies, [&](const CopyReport& copy) {
             return std::max(copy.sender, copy.receiver) <= report.links.size();
           });
  };
  return report.links.size() < kMaxRoutedSiteCount && report.uplink_bids.size() <= report.links.size() + 1 &&
         report.trees.size() <= kMaxRoutedTrackCount && std::ranges::all_of(report.trees, is_valid_tree);
}

bool is_valid(const LayerPeering& peering) {
  return std::max(peering.requests.size(), peering.refusals.size()) <= kMaxRoutedTrackCount;
}

}  // namespace viewcast

// A tree over the sites of a small space, as each site's parent.
#pragma once

#include <array>

#include "core/forest/source_routing/queue_model.h"

namespace viewcast {

class SiteTree {
 public:
  SiteTree() : SiteTree(0) {}
  explicit SiteTree(SiteIndex root) : root_(root) {
    parents_.fill(kNoParent);
    parents_[root] = root;
  }

  [[nodiscard]] SiteIndex get_root() const { return root_; }
  [[nodiscard]] bool contains(SiteIndex site) const { return parents_[site] != kNoParent; }
  // The root is its own parent.
  [[nodiscard]] SiteIndex get_parent(SiteIndex site) const { return parents_[site]; }
  // `site` is in the tree. A subtree includes its own root.
  [[nodiscard]] bool is_in_subtree(SiteIndex site, SiteIndex subtree_root) const {
    while (site != subtree_root && site != root_) site = parents_[site];
    return site == subtree_root;
  }

  // `parent` is in the tree, and not in the subtree of `site`.
  void set_parent(SiteIndex site, SiteIndex parent) { parents_[site] = parent; }
  // The paths from the root to the sites of the tree for which is_kept holds.
  [[nodiscard]] SiteTree select_paths(const auto& is_kept) const {
    SiteTree paths(root_);
    for (SiteIndex site = 0; site < kMaxRoutedSiteCount; ++site) {
      if (!contains(site) || !is_kept(site)) continue;
      for (SiteIndex node = site; !paths.contains(node); node = parents_[node]) paths.parents_[node] = parents_[node];
    }
    return paths;
  }

  bool operator==(const SiteTree&) const = default;

 private:
  static constexpr SiteIndex kNoParent = UINT8_MAX;

  std::array<SiteIndex, kMaxRoutedSiteCount> parents_{};
  SiteIndex root_;
};

}  // namespace viewcast

// One track as its source plans it: what each site gains from it, its tree, and the copies that a tree implies.
#pragma once

#include <optional>

#include "core/forest/source_routing/site_tree.h"
#include "core/forest/source_routing/space_load.h"

namespace viewcast {

struct RoutedTrack {
  uint16_t index = 0;  // Among its source's tracks.
  float rate = 0;
  float unconfirmed_rate = 0;
  float frame_size = 0;
  float keyframe_excess = 0;
  // Whether the site also requests the layer below, which is the track at index - 1. If not, the auction delivers that.
  PerSite<bool> needs_previous_track{};
  PerSite<float> values{};      // 0 for a site that does not request the track.
  PerSite<float> join_costs{};  // Negative for a site that shows the track.
  PerSite<float> budgets_ms{};  // From the frame's publication to the site's deadline.
  PerSite<bool> is_reviewed{};  // Whether the search considers changing the site's position.
  SiteTree tree;
};

// The edges of one tree.
class TreeCopies {
 public:
  TreeCopies() = default;
  TreeCopies(const SpaceLoad& load, const RoutedTrack& track, const SiteTree& tree);

  // Null for the root, and for a site outside the tree.
  [[nodiscard]] const RoutedCopy* find_copy(SiteIndex receiver) const {
    return copies_[receiver].rate > 0 ? &copies_[receiver] : nullptr;
  }
  // The receivers' values, less the costs of their latency, packet loss and joins, and less get_uplink_cost.
  [[nodiscard]] float get_net_value() const { return value_ - uplink_cost_; }
  // The copies' rates at the prices of their senders' uplinks.
  [[nodiscard]] float get_uplink_cost() const { return uplink_cost_; }

 private:
  PerSite<RoutedCopy> copies_{};
  float value_ = 0;
  float uplink_cost_ = 0;
};

// From the source's uplink to `site`, which is in `tree`, for the first byte of an urgent frame.
float get_path_delay_ms(const SpaceLoad& load, const SiteTree& tree, SiteIndex site);
// The share of a receiver's value that the packet loss on its path costs.
float get_path_loss_cost(const SpaceLoad& load, const SiteTree& tree, SiteIndex site);
// The share of a receiver's value that the delay, transfer time and packet loss of one link cost.
float get_link_cost(const SpaceLoad& load, const RoutedTrack& track, SiteIndex sender, SiteIndex receiver);

}  // namespace viewcast

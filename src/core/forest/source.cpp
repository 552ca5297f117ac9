#include "core/forest/source.h"

#include <algorithm>

namespace viewcast {

SiteCatalog describe_cameras(const SiteState& site, TimePoint now) {
  SiteCatalog catalog{.site = site.config.site};
  for (const auto& [index, camera] : site.cameras) {
    const TrackStatus status = camera.get_status(now, 0, site.config);
    if (is_refusal(status.state) && status.detail.cause != RefusalCause::kNoFrames) continue;

    catalog.streams.push_back({index, camera.describe_layers(), status.state == StreamState::kFlowing});
  }
  return catalog;
}

void update_source(const SiteState& site, TimePoint now, TreeNode& node) {
  const auto camera = site.cameras.find(node.track.camera_index);
  TrackStatus status = camera != site.cameras.end() ? camera->second.get_status(now, node.track.layer, site.config)
                                                    : LocalCamera().get_status(now, node.track.layer, site.config);
  // If no camera's frames arrive, this gateway may have been stalled.
  const auto is_flowing = [&](const auto& entry) {
    return entry.second.get_status(now, 0, site.config).state == StreamState::kFlowing;
  };
  if (status.detail.cause == RefusalCause::kNoFrames && std::ranges::none_of(site.cameras, is_flowing)) status = {};
  // Children keep their grants while the camera reconnects, as after a takeover.
  if (status.state != StreamState::kJoining || node.camera_status.state != StreamState::kFlowing)
    node.camera_status = status;
  node.position = {.path_delay = node.descriptor.publish_delay, .arrival_delay = node.descriptor.publish_delay};
}

}  // namespace viewcast

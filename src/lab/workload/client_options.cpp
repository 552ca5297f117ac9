#include "lab/workload/client_options.h"

#include <array>

namespace viewcast::workload {

PublisherOptions::PublisherOptions(const scenario::Scenario& scenario, size_t site_index)
    : frames_per_second_(scenario.stream.fps) {
  if (const auto& rig = scenario.sites[site_index].rig) sensor_frames_per_second_ = rig->sensor_fps;
  for (const scenario::LayerSettings& layer : scenario.stream.layers) layer_utilities_.push_back(layer.utility);
}

viewcast_publisher_options PublisherOptions::get_options() const {
  return {.frames_per_second = frames_per_second_,
          .sensor_frames_per_second = sensor_frames_per_second_,
          .layer_utilities = layer_utilities_.data(),
          .layer_count = layer_utilities_.size()};
}

viewcast_viewer_options make_viewer_options(const scenario::Viewer& viewer) {
  // Indexed by scenario::SyncScope.
  constexpr std::array kSyncScopes{VIEWCAST_SYNC_SCOPE_SPACE, VIEWCAST_SYNC_SCOPE_SITE,
                                   VIEWCAST_SYNC_SCOPE_INDEPENDENT};
  return {.ranker = viewer.ranker.c_str(),
          .deadline_us = from_milliseconds(viewer.deadline_ms.value_or(0)).count(),
          .sync_scope = kSyncScopes.at(static_cast<size_t>(viewer.sync_scope)),
          .accepts_partial_frames = viewer.accepts_partial_frames};
}

}  // namespace viewcast::workload

#include "core/viewer/missing_layer.h"

#include <algorithm>

namespace viewcast {

RefusalDetail explain_missing_layer(const PlayoutFrame& frame, uint8_t layer_limit,
                                    std::span<const StreamStatus> statuses, SiteId viewer_site) {
  const size_t layer_index = frame.get_layer_count();
  if (layer_index >= frame.published_layer_count) return {};
  if (layer_index >= layer_limit) return RefusalDetail::make_layer_limit();
  const auto status = std::ranges::find(statuses, frame.stream, &StreamStatus::stream);
  if (status != statuses.end() && layer_index < status->layers.size()) {
    const LayerStatus& layer = status->layers[layer_index];
    if (layer.detail.cause != RefusalCause::kNone) return layer.detail;
    // Whatever broke the chain of a granted layer, only a key frame can restart it.
    if (layer.state == StreamState::kFlowing && layer.descriptor.is_inter_coded)
      return RefusalDetail::make_keyframe_wait(frame.stream.site);
  }
  return RefusalDetail::make_no_frames(frame.stream.site, viewer_site, {});
}

}  // namespace viewcast

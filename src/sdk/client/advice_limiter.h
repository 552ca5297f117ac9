// Limits a gateway's advice to what the link from the camera to that gateway carries. Only the camera measures that
// link. Each layer may use the rate that the layers below it leave.
#pragma once

#include <vector>

#include "core/link/rate_meter.h"
#include "core/wire/camera_messages.h"

namespace viewcast {

class AdviceLimiter {
 public:
  explicit AdviceLimiter(size_t layer_count) : layers_(layer_count) {}

  void record_frame(TimePoint now, size_t layer_index, size_t size) {
    layers_[layer_index].meter.add_bytes(now, static_cast<double>(size));
  }
  // `capacity` counts frame bytes.
  void update_limits(TimePoint now, BitRate capacity, Duration frame_period, Duration deadline);
  [[nodiscard]] LayerAdvice limit_advice(size_t layer_index, LayerAdvice advice) const;

 private:
  struct Layer {
    RateMeter meter;
    // 0 means no limit.
    BitRate max_rate;
    uint32_t max_size = 0;
  };

  std::vector<Layer> layers_;
};

}  // namespace viewcast

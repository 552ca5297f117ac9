// Control messages between a camera and the gateways of its site.
#pragma once

#include <optional>
#include <vector>

#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/wire/frame_receipt.h"

namespace viewcast {

// A TimePoint is on the camera's clock.
struct CameraState {
  bool is_publishing = false;          // A frame was published recently, in time or not.
  TimePoint start_time;                // Of the publisher. Among those with one credential, the latest wins.
  std::vector<float> layer_utilities;  // Cumulative, one for each layer.
  Duration publish_delay{};            // From capture to publication. Frames past the deadline are not sent.
  // Of a camera that cannot follow a jump of the ticks: a recent exposure, and the period. Otherwise the period is 0.
  TimePoint exposure_time;
  float sensor_period_s = 0;
  bool is_capturing = false;  // The camera captures, and its frames may still be in its pipeline.
  bool needs_receipt = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.is_publishing, self.start_time, self.layer_utilities, self.publish_delay, self.exposure_time,
                    self.sensor_period_s, self.is_capturing, self.needs_receipt);
  }
};

// What the encoder of one layer should produce. Rates and sizes count frame bytes, and 0 means that no limit is known.
struct LayerAdvice {
  bool is_requested = true;        // A viewer or another site requests the layer, or is predicted to.
  BitRate target_rate;             // The mean rate, including key frames, that the layer's tree can carry.
  uint32_t max_frame_size = 0;     // The largest frame, other than a key frame, that reaches the viewers in time.
  uint32_t max_keyframe_size = 0;  // The largest key frame that does.

  bool operator==(const LayerAdvice&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.is_requested, self.target_rate, self.max_frame_size, self.max_keyframe_size);
  }
};

struct CameraGrant {
  bool is_replaced = false;  // A newer publisher has the same credential.
  // From layer 0. Only the active gateway gives advice. A layer without an entry has the default LayerAdvice.
  std::vector<LayerAdvice> layer_advice;
  std::optional<FrameReceipt> receipt;  // Only for CameraState::needs_receipt.

  static auto tie_fields(auto& self) { return std::tie(self.is_replaced, self.layer_advice, self.receipt); }
};

}  // namespace viewcast

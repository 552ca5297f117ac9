// Stands in for a camera's encoders: decides each layer's key frames, and draws its sizes.
#pragma once

#include <vector>

#include "lab/scenario/scenario.h"
#include "lab/workload/payload.h"
#include "viewcast/viewcast.h"

namespace viewcast::workload {

class SyntheticEncoder {
 public:
  // `scenario` and `publisher` must outlive the encoder.
  SyntheticEncoder(const scenario::Scenario& scenario, viewcast_publisher* publisher, Random random);

  // Takes the publisher's key-frame requests.
  std::vector<LayerRequest> plan_next_frame(double rate_factor);

 private:
  struct Layer {
    scenario::LayerSettings settings;
    int frames_until_keyframe = 0;
  };

  bool decide_keyframe(size_t layer_index);

  const scenario::Scenario& scenario_;
  viewcast_publisher* publisher_;
  Random random_;
  std::vector<Layer> layers_;
  size_t previous_layer_count_ = 0;
};

}  // namespace viewcast::workload

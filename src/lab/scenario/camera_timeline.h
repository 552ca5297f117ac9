// How one camera behaves over a run: its site's rig and its set_camera events, accumulated.
#pragma once

#include <string_view>
#include <vector>

#include "lab/scenario/scenario.h"

namespace viewcast::scenario {

struct CameraSettings {
  Duration start_time = Duration::min();  // A true time.
  Duration publish_delay{};               // Includes that of the rig.
  Duration phase{};
  bool ignores_grid = false;
  double rate_factor = 1;
  double fps = 0;       // Of published frames.
  int tick_stride = 1;  // The camera publishes one tick in this many.
};

class CameraTimeline {
 public:
  CameraTimeline(const Scenario& scenario, std::string_view stream_name);

  [[nodiscard]] const CameraSettings& get_settings(Duration true_time) const;
  // The largest publish_delay of the frames that may be in the camera's pipeline, which keeps their order.
  [[nodiscard]] Duration get_pipeline_delay(Duration true_time) const;
  // In time order. The first starts at Duration::min().
  [[nodiscard]] const std::vector<CameraSettings>& get_entries() const { return entries_; }

 private:
  std::vector<CameraSettings> entries_;
};

}  // namespace viewcast::scenario

// Decides what to log about a camera whose frames have had no point since it started. An empty stage causes that, but
// so does a wrong depth unit, pose or capture volume.
#pragma once

#include <string>

#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

class EmptyFrameLog {
 public:
  // Returns the text to log, if any. `has_points` tells whether extraction left a point of `frame`.
  std::optional<std::string> record_frame(const DepthFrame& frame, bool has_points);

 private:
  enum class State : uint8_t { kNoFrame, kOnlyEmptyFrames, kHadPoints };

  State state_ = State::kNoFrame;
};

}  // namespace viewcast::capture

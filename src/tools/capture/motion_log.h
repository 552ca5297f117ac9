// Decides what to log about a camera that may have been bumped. One measurement is not enough, because a dancer may
// pass the lens.
#pragma once

#include <string>

#include "tools/marker_calibration/bump_detector.h"

namespace viewcast::capture {

class MotionLog {
 public:
  // In measurements, of which there is one a second.
  static constexpr int kConfirmationCount = 3;
  static constexpr int kReminderInterval = 60;

  // Returns the text to log, if any.
  std::optional<std::string> record_motion(const CameraMotion& motion);

 private:
  CameraMotion::Kind latest_kind_ = CameraMotion::Kind::kNone;
  int repeat_count_ = 0;  // Of latest_kind_.
  CameraMotion::Kind reported_kind_ = CameraMotion::Kind::kNone;
};

}  // namespace viewcast::capture

#include "tools/capture/motion_log.h"

#include <fmt/format.h>

#include <utility>

namespace viewcast::capture {

std::optional<std::string> MotionLog::record_motion(const CameraMotion& motion) {
  using Kind = CameraMotion::Kind;
  repeat_count_ = std::exchange(latest_kind_, motion.kind) == motion.kind ? repeat_count_ + 1 : 1;
  if (repeat_count_ < kConfirmationCount) return std::nullopt;
  const bool is_reminder = motion.kind != Kind::kNone && repeat_count_ % kReminderInterval == 0;
  if (std::exchange(reported_kind_, motion.kind) == motion.kind && !is_reminder) return std::nullopt;
  if (motion.kind == Kind::kNone) return "the camera's view matches its room again";
  const std::string finding =
      motion.kind == Kind::kMoved
          ? fmt::format("the camera has moved or its depths have drifted, which displaces the room by {:.0f} mm",
                        motion.distance_meters * 1000)
          : "the camera is covered or has moved far, because most of its view differs from its room";
  return fmt::format("warning: {}; after a move, calibrate and learn the room again", finding);
}

}  // namespace viewcast::capture

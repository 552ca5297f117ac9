// Detects that a publisher has lost a frame or a message for lack of a session.
//
// Publishing succeeds without an active gateway, and the library sends the payload if one answers within the deadline.
// So a short interruption, as in a graceful handover, loses nothing.
#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace viewcast::recording {

class SessionLossDetector {
 public:
  void record_publication(TimePoint now, bool is_connected) {
    if (!is_connected) first_unsent_time_ = std::min(first_unsent_time_, now);
    record_state(now, is_connected);
  }
  // Call it several times a second while is_undecided.
  void record_state(TimePoint now, bool is_connected) {
    if (is_connected) first_unsent_time_ = kNever;
    has_loss_ |= first_unsent_time_ <= now - kMaxSendDelay;
  }
  [[nodiscard]] bool has_loss() const { return has_loss_; }
  [[nodiscard]] bool is_undecided() const { return !has_loss_ && first_unsent_time_ != kNever; }

 private:
  static constexpr Duration kMaxSendDelay = 300ms;  // The default deadline.

  TimePoint first_unsent_time_ = kNever;
  bool has_loss_ = false;
};

}  // namespace viewcast::recording

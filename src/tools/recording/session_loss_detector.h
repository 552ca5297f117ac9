// Detects that a publisher has lost a frame or a message for lack of a session.
//
// Publishing succeeds without an active gateway, and the library sends the payload if one answers within the deadline.
// So a short interruption, as in a graceful handover, loses nothing. A session outlasts a silence of more than the
// deadline, so a payload is also lost if no packet of the active gateway follows it in that time, or if that gateway
// is too distant for the deadline.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/units.h"
#include "sdk/client/publisher_inspection.h"

namespace viewcast::recording {

class SessionLossDetector {
 public:
  void record_publication(TimePoint now, bool is_connected) {
    if (!is_connected) first_unsent_time_ = std::min(first_unsent_time_, now);
    publication_time_ = now;
    record_state(now, is_connected);
  }
  // Call it several times a second while is_undecided.
  void record_state(TimePoint now, bool is_connected) {
    if (is_connected) first_unsent_time_ = kNever;
    has_loss_ |= first_unsent_time_ <= now - kMaxSendDelay;
  }
  // Call it after each publication, and several times a second while is_undecided.
  void record_silence(TimePoint now, const GatewaySilence& silence) {
    has_loss_ |= silence.arrival_age > silence.deadline && publication_time_ != kDistantPast;
    const TimePoint receive_time = now - silence.duration;
    if (receive_time >= first_unanswered_time_) first_unanswered_time_ = kNever;
    if (receive_time < publication_time_) first_unanswered_time_ = std::min(first_unanswered_time_, publication_time_);
    const bool was_suspended = now - std::exchange(poll_time_, now) > kMaxPollInterval;
    if (first_unanswered_time_ == kNever) return;
    if (was_suspended) first_unanswered_time_ = now;  // The answer may be waiting in the socket.
    has_loss_ |= now - first_unanswered_time_ > std::max(silence.deadline, kMaxSendDelay);
  }
  [[nodiscard]] bool has_loss() const { return has_loss_; }
  [[nodiscard]] bool is_undecided() const {
    return !has_loss_ && std::min(first_unsent_time_, first_unanswered_time_) != kNever;
  }

 private:
  static constexpr Duration kMaxSendDelay = 300ms;  // The default deadline.
  static constexpr Duration kMaxPollInterval = 250ms;

  TimePoint first_unsent_time_ = kNever;
  TimePoint first_unanswered_time_ = kNever;
  TimePoint publication_time_ = kDistantPast;
  TimePoint poll_time_ = kDistantPast;
  bool has_loss_ = false;
};

}  // namespace viewcast::recording

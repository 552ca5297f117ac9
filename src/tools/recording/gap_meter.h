// Measures the longest interval in which a recording has no capture of one stream or track, whatever the cause.
//
// Between two captures it uses their capture times. After the last one it uses the time since its delivery, because the
// newest captures are still in transit when the recording ends.
#pragma once

#include <algorithm>
#include <string>

#include "core/base/units.h"

namespace viewcast::recording {

struct Gap {
  Duration duration{};
  std::string cause;             // May be empty.
  bool follows_capture = false;  // Otherwise it starts kJoinTime after a request.
};

class GapMeter {
 public:
  // Connecting and subscribing may take this long before a gap begins.
  static constexpr Duration kJoinTime = 1s;

  // Captures are expected from request_time on. Does nothing if they already are.
  void start_interval(TimePoint request_time) {
    if (!is_expected()) capture_time_ = delivery_time_ = request_time + kJoinTime;
  }
  void end_interval(TimePoint now) {
    longest_gap_ = get_longest_gap(now);
    capture_time_ = delivery_time_ = kNever;
    has_capture_ = false;
  }
  void record_capture(TimePoint now, TimePoint capture_time) {
    if (!is_expected()) return;
    if (capture_time - capture_time_ > longest_gap_.duration)
      longest_gap_ = {capture_time - capture_time_, cause_, has_capture_};
    has_capture_ = true;
    capture_time_ = capture_time;
    delivery_time_ = now;
    cause_.clear();
  }
  // Of the gap since the last capture.
  void set_cause(std::string cause) { cause_ = std::move(cause); }

  [[nodiscard]] const std::string& get_cause() const { return cause_; }
  [[nodiscard]] bool is_expected() const { return capture_time_ != kNever; }
  [[nodiscard]] Gap get_longest_gap(TimePoint now) const {
    if (!is_expected() || now - delivery_time_ <= longest_gap_.duration) return longest_gap_;
    return {now - delivery_time_, cause_, has_capture_};
  }

 private:
  TimePoint capture_time_ = kNever;
  TimePoint delivery_time_ = kNever;
  bool has_capture_ = false;  // In the current interval.
  std::string cause_;
  Gap longest_gap_;
};

}  // namespace viewcast::recording

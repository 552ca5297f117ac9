// Tells a command's user about its views, refusals and the verification of its timing.
#pragma once

#include <set>
#include <string>

#include "viewcast/viewcast.h"

namespace viewcast {

// The reason, and the detail if there is one.
std::string format_refusal(const viewcast_event& event);
// Whether `event` refuses a healthy stream only until the next frame of its slower camera.
bool is_between_captures(const viewcast_event& event);

class ViewLog {
 public:
  void record_event(const viewcast_event& event);

 private:
  void record_timing(const viewcast_event& instant);
  void record_status(const viewcast_event& status);

  std::set<std::string> streams_between_captures_;
  std::string_view timing_;
  std::string_view reported_timing_;
  uint64_t repeat_count_ = 0;
};

}  // namespace viewcast

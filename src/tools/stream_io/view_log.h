// Tells a command's user about its views, refusals and the verification of its timing.
#pragma once

#include <set>
#include <string>

#include "tools/stream_io/transient_refusal.h"

namespace viewcast {

// The reason, and the detail if there is one.
std::string format_refusal(const viewcast_event& event);

class ViewLog {
 public:
  void record_event(const viewcast_event& event);

 private:
  void record_timing(const viewcast_event& instant);
  void record_status(const viewcast_event& status);

  std::set<std::string> transient_streams_;
  std::string_view timing_;
  std::string_view reported_timing_;
  uint64_t repeat_count_ = 0;
};

}  // namespace viewcast

// What the synthetic camera and viewer need from the process or simulator that runs them.
#pragma once

#include <functional>
#include <string_view>

#include "base/units.h"

namespace viewcast::workload {

struct WorkloadHost {
  // True time since time 0 of the run, unaffected by site clocks. Negative during the lead time.
  std::function<Duration()> get_true_time;
  // Appends one line, which ends in a newline, to the client's history. A camera's line must survive a SIGKILL that
  // follows the call.
  std::function<void(std::string_view line)> append_history;
};

}  // namespace viewcast::workload

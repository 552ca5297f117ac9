// Prints how often a wait with a timeout of 0 reports a PollTimer that is due as not due.
#include <cstdio>

#include "platform/runtime/poll_timer.h"
#include "platform/runtime/process_clock.h"

int main() {
  using namespace viewcast;
  PollTimer timer;
  int miss_count = 0;
  for (int index = 0; index < 200; ++index) {
    const TimePoint time = read_process_clock() + (index % 2 == 0 ? -1ms : 1300us);
    timer.set_time(time);
    while (read_process_clock() < time) {
    }
    if (!timer.wait_until_readable(0us)) ++miss_count;
  }
  std::printf("%d\n", miss_count);
}

#include "core/link/send_forecast.h"

#include <algorithm>
#include <functional>

#include "core/link/transfer_timing.h"

namespace viewcast {

double count_late_bytes(std::vector<SendJob> jobs, BitRate rate) {
  std::ranges::sort(jobs, {}, &SendJob::release_time);
  std::vector<SendJob> heap;  // Of the released jobs, with the earliest due_time first.
  double late_byte_count = 0;
  for (size_t index = 0; index < jobs.size(); ++index) {
    heap.push_back(jobs[index]);
    std::ranges::push_heap(heap, std::greater(), &SendJob::due_time);
    const TimePoint next_release_time = index + 1 < jobs.size() ? jobs[index + 1].release_time : kNever;
    for (TimePoint time = jobs[index].release_time; time < next_release_time && !heap.empty();) {
      SendJob& job = heap.front();
      const TimePoint finish_time = time + get_send_duration(rate, static_cast<size_t>(job.byte_count));
      const TimePoint end_time = std::min({finish_time, std::max(job.due_time, time), next_release_time});
      job.byte_count =
          end_time == finish_time ? 0 : std::max(job.byte_count - rate.get_byte_count(end_time - time), 0.0);
      time = end_time;
      if (job.byte_count > 0 && time < job.due_time) break;
      late_byte_count += job.byte_count;
      std::ranges::pop_heap(heap, std::greater(), &SendJob::due_time);
      heap.pop_back();
    }
  }
  return late_byte_count;
}

}  // namespace viewcast

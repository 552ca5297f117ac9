#include "core/link/send_forecast.h"

#include <algorithm>
#include <functional>

#include "core/link/transfer_timing.h"

namespace viewcast {

double count_late_bytes(std::vector<SendJob> jobs, BitRate rate) {
  if (!std::ranges::is_sorted(jobs, {}, &SendJob::release_time)) std::ranges::sort(jobs, {}, &SendJob::release_time);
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

void SendForecast::add_jobs(std::vector<SendJob> jobs) {
  for (SendJob& job : jobs) {
    // The interval is rounded up, so that rounding makes no job late by itself.
    const Duration interval = (job.due_time - job.release_time + kResolution - 1us) / kResolution * kResolution;
    job.release_time -= job.release_time.time_since_epoch() % kResolution;
    job.due_time = job.release_time + interval;
  }
  const auto get_times = [](const SendJob& job) { return std::pair(job.release_time, job.due_time); };
  std::ranges::sort(jobs, {}, get_times);
  std::vector<SendJob> all_jobs(jobs_.size() + jobs.size());
  std::ranges::merge(jobs_, jobs, all_jobs.begin(), {}, get_times, get_times);
  jobs_.clear();
  for (const SendJob& job : all_jobs) {
    if (!jobs_.empty() && get_times(jobs_.back()) == get_times(job)) {
      jobs_.back().byte_count += job.byte_count;
    } else {
      jobs_.push_back(job);
    }
  }
  std::erase_if(jobs_, [](const SendJob& job) { return job.byte_count < 1; });
  late_byte_count_ = count_late_bytes(jobs_, rate_);
}

}  // namespace viewcast

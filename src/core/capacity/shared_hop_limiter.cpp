#include "core/capacity/shared_hop_limiter.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "core/capacity/sample_interval.h"

namespace viewcast {
namespace {

// Leaves the rest of kEvidenceLifetime for the steps back to the full rate.
constexpr Duration kIncreaseDelay = kEvidenceLifetime / 2;

// The trains since start_time whose losses have been reported.
std::vector<UplinkTrain> list_reported_trains(const SendLog& log, TimePoint start_time) {
  std::vector<UplinkTrain> trains;
  const uint64_t end_index = log.find_train_index(log.get_acknowledged_send_time());
  for (uint64_t index = log.find_train_index(start_time); index < end_index; ++index)
    trains.push_back(log.get_trains()[index]);
  return trains;
}

// A queue grows past `deadline` gradually. A longer route or a pause of the link raises the delay in one step.
bool has_queue_grown_past(const Path& path, Duration deadline) {
  const auto& samples = path.log.get_samples();
  if (samples.empty()) return false;
  const Duration base_time = path.delays.get_base_transit_time();
  if (samples.back().transit_time - base_time <= deadline) return false;
  const Duration max_increase = deadline / 6;  // Between two samples.
  bool was_below_deadline = false;
  for (uint64_t index = samples.get_end_index() - 1; index > samples.get_begin_index(); --index) {
    const DelaySample& previous = samples[index - 1];
    was_below_deadline |= previous.transit_time - base_time <= deadline;
    if (was_below_deadline && samples[index].transit_time - previous.transit_time > max_increase) return false;
  }
  return was_below_deadline;
}

// Whether other traffic has kept a queue below `deadline` for `duration`, in which `path` has sent no frames.
bool has_queue_without_frames(TimePoint now, const Path& path, Duration duration, Duration deadline) {
  const TimePoint start_time = now - duration;
  if (path.log.get_frame_send_time() >= start_time || !path.delays.get_transit_times().has_varying_queue())
    return false;
  const std::optional<SampleInterval> interval = find_interval(path, start_time, kNever);
  // get_min_queue_delay would subtract a serialization time that the low estimate overstates.
  return interval && interval->get_send_span() >= duration / 2 && interval->get_max_queue_delay() <= deadline &&
         interval->get_min_transit_time() - path.delays.get_base_transit_time() >= kCongestedDelay / 2;
}

}  // namespace

void SharedHopLimiter::update_limits(TimePoint now, std::span<Path* const> local_paths) {
  if (now - update_time_ < kShortWindow) return;
  update_time_ = now;
  detect_shared_queue(now, local_paths);
  const TimePoint start_time = std::max(overflow_time_, now - kSettlingTime);
  std::vector<Path*> paths;
  std::vector<Path*> lossless_paths;
  std::set<TimePoint> overflow_times;
  for (Path* path : local_paths) {
    raise_limit(now, *path);
    detect_other_traffic(now, *path);
    if (path->log.get_frame_send_time() < start_time) continue;
    const auto limit = limits_.find(path->peer);
    if (has_loss_ratio(list_reported_trains(path->log, start_time), kRepairableLossRatio)) {
      paths.push_back(path);
      if (limit != limits_.end()) overflow_times.insert(limit->second.overflow_time);
    } else if (limit != limits_.end()) {
      lossless_paths.push_back(path);
    }
  }
  const size_t lossy_count = paths.size();
  if (lossy_count < 2) return;
  // The path whose burst enters the queue first may lose nothing.
  std::ranges::copy_if(lossless_paths, std::back_inserter(paths),
                       [&](const Path* path) { return overflow_times.contains(limits_.at(path->peer).overflow_time); });
  if (!divide_link(now, start_time, paths) && paths.size() > lossy_count)
    divide_link(now, start_time, std::span(paths).first(lossy_count));
}

bool SharedHopLimiter::divide_link(TimePoint now, TimePoint start_time, std::span<Path* const> paths) {
  std::vector<UplinkTrain> trains;
  for (const Path* path : paths) {
    // Some of the paths have not yet reported the newest trains.
    std::ranges::copy_if(list_reported_trains(path->log, start_time), std::back_inserter(trains),
                         [now](const UplinkTrain& train) { return now - train.send_time >= kReportInterval; });
  }
  std::ranges::stable_sort(trains, {}, &UplinkTrain::send_time);
  const std::optional<DropFit> fit = fit_overflow(trains);
  if (!fit) return false;
  overflow_time_ = now;
  const BitRate share = std::max(fit->rate / static_cast<double>(paths.size()), kMinCapacity);
  for (Path* path : paths) {
    limits_[path->peer] = {.rate = share, .overflow_time = now};
    CapacityArbiter& arbiter = path->link.arbiter;
    path->link.drops.withdraw_recent_fits(now, arbiter);
    arbiter.set_fair_rates(share, share);
    arbiter.set_paced_backlog(BottleneckModel{.drop_backlog = fit->drop_backlog}.get_backlog_limit());
  }
  return true;
}

void SharedHopLimiter::detect_shared_queue(TimePoint now, std::span<Path* const> local_paths) const {
  auto queued_paths =
      local_paths | std::views::filter([&](const Path* path) {
        return path->log.get_frame_send_time() >= now - kSettlingTime && has_queue_grown_past(*path, deadline_);
      });
  if (std::ranges::distance(queued_paths) < 2) return;
  for (Path* path : queued_paths) path->link.arbiter.suspend_competition(now);
}

void SharedHopLimiter::detect_other_traffic(TimePoint now, Path& path) const {
  CapacityArbiter& arbiter = path.link.arbiter;
  if (!arbiter.is_measured() || arbiter.has_responsive_traffic()) return;
  // During a suspension, the queue of the overload that caused it may still be draining.
  const Duration duration = arbiter.is_competition_suspended(now) ? kLogRetention : kSettlingTime;
  if (has_queue_without_frames(now, path, duration, deadline_)) arbiter.start_competition(now);
}

void SharedHopLimiter::raise_limit(TimePoint now, Path& path) {
  const auto entry = limits_.find(path.peer);
  if (entry == limits_.end() || now - entry->second.overflow_time < kIncreaseDelay) return;
  BitRate rate = entry->second.rate = entry->second.rate * kRateStepRatio;
  if (rate > path.link.arbiter.get_peak_rate(now)) {
    limits_.erase(entry);
    rate = kMaxCapacity;
    path.link.arbiter.set_paced_backlog(kPacedBacklog);
  }
  path.link.arbiter.set_fair_rates(rate, rate);
}

}  // namespace viewcast

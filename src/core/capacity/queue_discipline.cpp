#include "core/capacity/queue_discipline.h"

#include <algorithm>
#include <cmath>

namespace viewcast {

DisciplineFit fit_queue_discipline(TimePoint now, const Uplink& uplink, std::span<const LinkFit* const> fits,
                                   TimePoint start_time) {
  UplinkSchedule schedule;
  BottleneckModel model{.rate = uplink.arbiter.get_line_rate(now), .burst_time = uplink.arbiter.get_model().burst_time};
  const auto evaluate_count = [&](std::optional<double> count) {
    model.competing_flow_count = count;
    schedule.replay_log(uplink.log, start_time, model, {});
    DisciplineFit result{.competing_flow_count = count};
    for (const LinkFit* fit : fits) result.path_errors_us.push_back(fit->measure_least_error(now, schedule));
    result.error_us = sum_errors(result.path_errors_us);
    return result;
  };
  DisciplineFit best = evaluate_count(0);
  // A transfer that has just started is backlogged for only part of the time.
  for (const double count : {0.25, 0.5, 1.0, 2.0, 3.0, 4.0, 6.0, 8.0}) {
    const DisciplineFit candidate = evaluate_count(count);
    if (candidate.error_us * kMaxAlternativeErrorRatio > best.error_us) break;
    if (candidate.error_us < best.error_us) best = candidate;
  }
  // A token bucket that has not been found yet must not pass for a queue per flow.
  for (const Duration burst_time : {model.burst_time, kPacedBacklog, 2 * kPacedBacklog, kMaxBurstTime}) {
    model.burst_time = burst_time;
    best = std::ranges::min(evaluate_count(std::nullopt), best, {}, &DisciplineFit::error_us);
    if (!best.competing_flow_count) break;
  }
  return best;
}

void assign_fair_rates(TimePoint now, Uplink& uplink) {
  const BottleneckModel& model = uplink.arbiter.get_model();
  // A flow that takes only part of its share may take all of it at any time.
  const double competing_count = std::ceil(model.competing_flow_count.value_or(0));
  const auto carries_frames = [&](const Path& path) { return now - path.log.get_frame_send_time() < kLongWindow; };
  std::vector<BitRate> rates;
  bool has_unused_path = false;
  for (Path* path : uplink.paths) {
    path->link.arbiter.set_fair_rates(kMaxCapacity, kMaxCapacity);
    if (competing_count > 0 && carries_frames(*path)) rates.push_back(path->log.get_mean_rate(now));
    has_unused_path |= !carries_frames(*path) && path->probes.is_enabled();
  }
  // One more path would get a share of its own.
  const double own_count = std::max(1.0, static_cast<double>(rates.size()) + (has_unused_path ? 1 : 0));
  const BitRate equal_rate = model.rate / (own_count + competing_count);
  uplink.arbiter.set_fair_rates(kMaxCapacity, competing_count > 0 ? equal_rate * own_count : kMaxCapacity);
  if (competing_count == 0) return;
  std::ranges::sort(rates);
  for (Path* path : uplink.paths) {
    std::vector<BitRate> other_rates = rates;
    if (carries_frames(*path)) {
      other_rates.erase(std::ranges::find(other_rates, path->log.get_mean_rate(now)));
    }
    const BitRate rate = compute_fair_rate(model.rate, competing_count, other_rates);
    // With equal loads the uplink's budget must bind before the links', so that admission gives up the lowest rank.
    path->link.arbiter.set_fair_rates(rate, std::max(rate, equal_rate * kRateStepRatio));
  }
}

}  // namespace viewcast

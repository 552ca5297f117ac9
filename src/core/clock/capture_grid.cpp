#include "core/clock/capture_grid.h"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>
#include <numeric>
#include <vector>

namespace viewcast {
namespace {

// Ages are compared across clocks, so they count only when they differ by more than any translation error.
constexpr Duration kAgeTolerance = 1s;
// Grids older than this are equally old, which keeps clock drift out of the comparison.
constexpr Duration kMaxAge = 60s;
constexpr Duration kMinCreationTimeStep = 100ms;

// With kSteerInterval, a time constant of 1 s: stable with the 0.5 s by which a neighbour's phase may be outdated.
constexpr int kSteerGainDivisor = 4;
constexpr Duration kMaxSteerStep = 2ms;
constexpr Duration kMinStallTime = 1s;
// Long enough to steer by half of the default period.
constexpr Duration kCircularSteeringTime = 5s;

Duration get_age(TimePoint now, const GridPhase& phase) {
  return std::clamp(now - phase.creation_time, Duration{0}, kMaxAge);
}

}  // namespace

CaptureGrid::CaptureGrid(TimePoint now, float frames_per_second, uint32_t grid_id)
    : phase_{.grid_id = grid_id, .creation_time = now, .tick_time = now, .frames_per_second = frames_per_second} {}

bool CaptureGrid::merge_phase(TimePoint now, const GridPhase& phase) {
  const Duration age_difference = get_age(now, phase) - get_age(now, phase_);
  const bool has_precedence =
      std::chrono::abs(age_difference) > kAgeTolerance ? age_difference > Duration{0} : phase.grid_id < phase_.grid_id;
  const bool is_adopted = has_precedence && phase.grid_id != phase_.grid_id;
  if (is_adopted) {
    phase_.grid_id = phase.grid_id;
    phase_.tick_time = phase.tick_time;
  }
  // The tolerance is not transitive. Spreading the earliest creation time makes all ages equal, and then ids decide.
  const bool is_older = age_difference > kMinCreationTimeStep;
  if (is_older) phase_.creation_time = now - get_age(now, phase);
  return is_adopted || is_older;
}

Duration CaptureGrid::steer_phase(TimePoint now, std::span<const GridPhase> neighbor_phases) {
  const Duration period = from_seconds(1.0 / static_cast<double>(phase_.frames_per_second));
  const auto to_angle = [period](Duration offset) {
    return 2 * std::numbers::pi * to_seconds(offset) / to_seconds(period);
  };
  std::vector<Duration> offsets;
  std::complex<double> resultant = 1;
  Duration max_distance{};
  for (const GridPhase& phase : neighbor_phases) {
    const Duration offset = get_tick_offset(phase.tick_time);
    max_distance = std::max(max_distance, std::chrono::abs(offset));
    if (phase.grid_id != phase_.grid_id) continue;
    offsets.push_back(offset);
    resultant += std::polar(1.0, to_angle(offset));
  }
  // Offsets that each holder wraps around its own phase cancel if the phases are spread around the period. The circular
  // mean is the same for all holders, so those that have come to rest apart wrap the offsets around that.
  Duration offset_sum = std::reduce(offsets.begin(), offsets.end());
  Duration wrap_sum{};
  for (const Duration offset : offsets)
    wrap_sum += period * std::lround((to_angle(offset) - std::arg(resultant)) / (2 * std::numbers::pi));
  const bool is_stalled =
      max_distance > period / 4 && std::chrono::abs(offset_sum) < std::ssize(offsets) * kMaxSteerStep;
  stall_time_ = is_stalled ? std::min(stall_time_, now) : kNever;
  if (is_stalled && now >= stall_time_ + kMinStallTime) circular_end_time_ = now + kCircularSteeringTime;
  if (now < circular_end_time_) offset_sum -= wrap_sum;
  if (!offsets.empty()) {
    const Duration step = offset_sum / (std::ssize(offsets) * kSteerGainDivisor);
    phase_.tick_time = get_phase(now).tick_time + std::clamp(step, -kMaxSteerStep, kMaxSteerStep);
  }
  return max_distance;
}

GridPhase CaptureGrid::get_phase(TimePoint now) const {
  GridPhase phase = phase_;
  phase.tick_time = find_nearest_tick(phase_.tick_time, phase_.frames_per_second, now);
  return phase;
}

Duration CaptureGrid::get_tick_offset(TimePoint time) const {
  return time - find_nearest_tick(phase_.tick_time, phase_.frames_per_second, time);
}

}  // namespace viewcast

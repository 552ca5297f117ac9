#include "platform/runtime/process_clock.h"

#ifndef _WIN32
#include <pthread.h>
#endif

#include <atomic>
#include <cmath>
#include <ctime>
#include <mutex>
#include <optional>
#include <random>

#include "platform/runtime/clock_history.h"

namespace viewcast {
namespace {

#ifdef _WIN32
constexpr clockid_t kUnadjustedClock = CLOCK_MONOTONIC;  // QueryPerformanceCounter, which no time service adjusts.
constexpr const char* kRandomDevice = "rand_s";
#else
constexpr clockid_t kUnadjustedClock = CLOCK_MONOTONIC_RAW;
constexpr const char* kRandomDevice = "/dev/urandom";
#endif

// A sample with a larger error was interrupted, and is taken again.
constexpr Duration kMaxSampleError = 2us;
constexpr int kMaxSampleAttempts = 4;

struct ClockState {
  std::optional<SimulatedClocks> simulated;
  std::mutex history_mutex;
  ClockHistory history;  // Of CLOCK_MONOTONIC.
};

// Never destroyed: an application may exit while the library's threads run.
ClockState& get_state() {
  static union Storage {
    Storage() : state() {}
    ~Storage() {}  // NOLINT(modernize-use-equals-default): the default would be deleted.
    ClockState state;
  } storage;
  return storage.state;
}

#ifndef _WIN32
// A child must not inherit history_mutex, or the lock of the state's initialization, from another thread.
[[maybe_unused]] const bool kHasForkHandlers =
    pthread_atfork([] { get_state().history_mutex.lock(); }, [] { get_state().history_mutex.unlock(); },
                   [] { get_state().history_mutex.unlock(); }) == 0;
#endif

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

// For how long the machine has been suspended, which kUnadjustedClock does not count.
Duration read_suspended_time() {
#ifdef _WIN32
  return {};  // QueryPerformanceCounter counts it.
#else
  constexpr Duration kMinSuspension = 1ms;
  static std::atomic<Duration> suspended_time;
  // In this order, a preemption between the two readings can only make their difference too small.
  const Duration boot_time = read_clock(CLOCK_BOOTTIME);
  const Duration difference = boot_time - read_clock(CLOCK_MONOTONIC);
  if (difference > suspended_time.load() + kMinSuspension) suspended_time = difference;
  return suspended_time;
#endif
}

ClockSample sample_clock(clockid_t clock) {
  ClockSample best{.error = Duration::max()};
  for (int attempt = 0; attempt < kMaxSampleAttempts && best.error > kMaxSampleError; ++attempt) {
    const TimePoint start_time = read_process_clock();
    const Duration value = read_clock(clock);
    const Duration half_span = (read_process_clock() - start_time) / 2;
    if (half_span + 1us < best.error) best = {.time = start_time + half_span, .value = value, .error = half_span + 1us};
  }
  return best;
}

Duration scale_duration(Duration duration, double factor) {
  return Duration{std::llrint(static_cast<double>(duration.count()) * factor)};
}

bool is_api_clock_slewed() {
  return kUnadjustedClock != CLOCK_MONOTONIC && !get_state().simulated;
}

auto convert_with_history(auto convert_time, auto time) {
  ClockState& state = get_state();
  const std::scoped_lock lock(state.history_mutex);
  state.history.add_sample(sample_clock(CLOCK_MONOTONIC));
  return std::invoke(convert_time, state.history, time);
}

}  // namespace

TimePoint read_process_clock() {
  const auto& simulated = get_state().simulated;
  if (!simulated) {
    const TimePoint running_time(read_clock(kUnadjustedClock));
    return running_time + read_suspended_time();
  }
  const Duration host_time = read_host_monotonic_clock();
  return TimePoint(host_time + scale_duration(host_time, simulated->skew_ppm / 1e6) + simulated->offset);
}

Duration read_host_monotonic_clock() {
  return read_clock(CLOCK_MONOTONIC);
}

Duration to_host_monotonic(TimePoint time) {
  const auto& simulated = get_state().simulated;
  if (!simulated) return time.time_since_epoch() + sample_clock(CLOCK_MONOTONIC).get_offset();
  const Duration skewed_time = time.time_since_epoch() - simulated->offset;
  return skewed_time - scale_duration(skewed_time, simulated->skew_ppm / (1e6 + simulated->skew_ppm));
}

TimePoint from_api_time(Duration api_time) {
  return is_api_clock_slewed() ? convert_with_history(&ClockHistory::from_slewed_time, api_time) : TimePoint(api_time);
}

Duration to_api_time(TimePoint time) {
  return is_api_clock_slewed() ? convert_with_history(&ClockHistory::to_slewed_time, time) : time.time_since_epoch();
}

Duration read_api_clock() {
  return get_state().simulated ? read_process_clock().time_since_epoch() : read_host_monotonic_clock();
}

ClockSample sample_wall_clock() {
  ClockSample sample = sample_clock(CLOCK_REALTIME);
  const auto& simulated = get_state().simulated;
  if (simulated && simulated->get_wall_clock_error) sample.value += simulated->get_wall_clock_error();
  return sample;
}

void set_simulated_clocks(SimulatedClocks clocks) {
  get_state().simulated = std::move(clocks);
}

uint64_t generate_seed() {
  std::random_device device(kRandomDevice);
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace viewcast

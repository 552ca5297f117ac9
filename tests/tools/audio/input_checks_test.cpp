#include "tools/audio/input_checks.h"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>

#include "core/base/error.h"
#include "core/base/random.h"

namespace viewcast::audio {
namespace {

// Returns the number of reported packets in one second of mono input.
int count_reported_packets(const std::function<double(int sample_index)>& get_sample) {
  NoiseGuard guard(1);
  int reported_count = 0;
  for (int index = 0; index < 48'000;) {
    std::vector<int16_t> packet(960);
    for (int16_t& sample : packet) sample = static_cast<int16_t>(std::clamp(get_sample(index++), -32768.0, 32767.0));
    reported_count += guard.detect_noise(packet) ? 1 : 0;
  }
  return reported_count;
}

TEST(NoiseGuardTest, PassesSilenceFullScaleTonesClippingAndLoudNoise) {
  Random random(1);
  EXPECT_EQ(count_reported_packets([](int) { return 0; }), 0);
  EXPECT_EQ(count_reported_packets([](int index) { return 32767 * std::sin(2 * index); }), 0);
  EXPECT_EQ(count_reported_packets([](int index) { return 2e5 * std::sin(0.1 * index); }), 0);
  EXPECT_EQ(count_reported_packets([&](int) { return random.draw_uniform(-1e4, 1e4); }), 0);
}

TEST(NoiseGuardTest, PassesCymbalsThatPeakAtFullScale) {
  Random random(1);
  const auto get_sample = [&](int index) {
    const double noise = random.draw_uniform(-1, 1) + random.draw_uniform(-1, 1) + random.draw_uniform(-1, 1);
    return 32767 * noise / 3 * std::exp(-(index % 12'000) / 20'000.0);
  };
  EXPECT_EQ(count_reported_packets(get_sample), 0);
}

TEST(NoiseGuardTest, PassesWhiteNoiseThatStaysBelowFullScale) {
  Random random(1);
  EXPECT_EQ(count_reported_packets([&](int) { return random.draw_uniform(-29'000, 29'000); }), 0);
}

TEST(NoiseGuardTest, ReportsRandomBytesButNotABurstOfWhiteNoiseAtFullScale) {
  Random random(1);
  EXPECT_GT(count_reported_packets([&](int) { return random.draw_uniform(-32768, 32767); }), 0);
  EXPECT_EQ(count_reported_packets([&](int index) { return index < 960 ? random.draw_uniform(-32768, 32767) : 0; }), 0);
}

// Each block takes 10 ms, and is written with a delay of up to max_delay.
void feed_monitor(int samples_per_block, int gap_block_count, Duration max_delay) {
  SampleRateMonitor monitor;
  for (int64_t index = 0; index < 2000; ++index) {
    const Duration time = 10ms * (index + (index < 500 ? 0 : gap_block_count));
    monitor.record_block(index * samples_per_block, {time - max_delay, time});
  }
}

TEST(SampleRateMonitorTest, RefusesAWrongRateOrChannelCountButNotAGap) {
  for (const Duration max_delay : {0ms, 60ms, 1000ms}) {
    EXPECT_NO_THROW(feed_monitor(480, 100, max_delay));
    EXPECT_THAT([&] { feed_monitor(441, 0, max_delay); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("44.1 kHz")));
    for (const int samples_per_block : {80, 240, 960})
      EXPECT_THROW(feed_monitor(samples_per_block, 0, max_delay), InputError);
  }
}

TEST(SampleRateMonitorTest, AcceptsRegularPauses) {
  for (const auto& [block_count, pause] : {std::pair(5, 600ms), {1, 480ms}, {5, 60ms}, {2, 40ms}, {90, 200ms}}) {
    SampleRateMonitor monitor;
    for (int64_t index = 0; index < 2000; ++index) {
      const Duration time = (20ms * index) + (pause * (index / block_count));
      ASSERT_NO_THROW(monitor.record_block(index * 960, {time, time})) << block_count;
    }
  }
}

TEST(SampleRateMonitorTest, AcceptsABacklogAtTwiceRealTimeOrFaster) {
  // The reader stalls from 3 to 33 s. The earliest time of a write then advances at twice real time, as in
  // CaptureClock.
  for (const double speed : {2.0, 2.2, 5.0}) {
    SampleRateMonitor monitor;
    for (int64_t index = 0; index < 10'000; ++index) {
      const Duration time = 10ms * index;
      const Duration read_time = time < 3s ? time : std::max(time, 33s + from_seconds(to_seconds(time - 3s) / speed));
      const Duration earliest_time = time < 3s ? time : std::min(read_time, 3s + (2 * (read_time - 33s)));
      ASSERT_NO_THROW(monitor.record_block(index * 480, {earliest_time - 60ms, read_time})) << speed;
    }
  }
}

}  // namespace
}  // namespace viewcast::audio

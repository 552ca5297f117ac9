#include "tools/audio/pipe_regulator.h"

#include <gtest/gtest.h>

#include <utility>

namespace viewcast::audio {
namespace {

constexpr Duration kWriteInterval = 5ms;

// A pipe to aplay. It reads one period at a time, and blocks until its card's buffer of four periods has room. The card
// starts when the buffer is full, also after an underrun. Counts are in samples.
struct Player {
  void run_for(Duration duration, bool is_stalled = false) {
    const std::vector<int16_t> samples(to_sample_count(kWriteInterval));
    for (Duration time{}; time < duration; time += kWriteInterval) {
      pipe_count += std::ssize(regulator.regulate_samples(samples, pipe_count));
      if (is_playing) card_count -= static_cast<double>(samples.size()) * (1 + drift);
      if (card_count < 0) {
        card_count = 0;
        is_playing = false;
        ++underrun_count;
      }
      if (!is_stalled) read_periods();
    }
  }

  void read_periods() {
    while (true) {
      const int64_t count = std::min(pipe_count, period - held_count);
      pipe_count -= count;
      held_count += count;
      if (held_count < period || card_count > static_cast<double>(3 * period)) return;
      card_count += static_cast<double>(std::exchange(held_count, 0));
      is_playing |= card_count >= static_cast<double>(4 * period);
    }
  }

  [[nodiscard]] double get_latency_ms() const {
    return (static_cast<double>(pipe_count + held_count) + card_count) * 1000 / kSamplesPerSecond;
  }

  double drift = 0;
  int64_t period = to_sample_count(10ms);
  PipeRegulator regulator{1};
  int64_t pipe_count = 0;
  int64_t held_count = 0;
  double card_count = 0;
  bool is_playing = false;
  int underrun_count = 0;
};

TEST(PipeRegulatorTest, LatencyStaysConstantWithoutUnderrunsOnAFastOrSlowCard) {
  for (const double drift : {-300e-6, 0.0, 300e-6}) {
    Player player{.drift = drift};
    player.run_for(1min);
    for (int minute = 0; minute < 10; ++minute) {
      player.run_for(1min);
      // Five periods and the target queue, less half a write interval.
      ASSERT_NEAR(player.get_latency_ms(), 57.5, 6) << drift;
    }
    EXPECT_EQ(player.underrun_count, 0) << drift;
  }
}

TEST(PipeRegulatorTest, ACardAtTheStatedLimitOfItsRateNeitherDrainsNorLags) {
  for (const double drift : {-1000e-6, 1000e-6}) {
    Player player{.drift = drift};
    for (int minute = 0; minute < 10; ++minute) {
      player.run_for(1min);
      ASSERT_NEAR(player.get_latency_ms(), 57.5, 6) << drift;
    }
    EXPECT_EQ(player.underrun_count, 0) << drift;
  }
}

TEST(PipeRegulatorTest, AFastCardWithLongPeriodsDoesNotDrain) {
  for (const Duration period : {40ms, 85ms, 125ms}) {
    for (const double drift : {100e-6, 1000e-6}) {
      Player player{.drift = drift, .period = to_sample_count(period)};
      player.run_for(10min);
      player.run_for(1s, /*is_stalled=*/true);
      player.run_for(2s);
      const int stall_underrun_count = player.underrun_count;
      player.run_for(60min);
      EXPECT_EQ(stall_underrun_count, 1) << period.count() << " " << drift;
      EXPECT_EQ(player.underrun_count, 1) << period.count() << " " << drift;
    }
  }
}

TEST(PipeRegulatorTest, AReaderWithoutAClockThatStallsRegularlyGetsRealTime) {
  for (const Duration stall_interval : {100ms, 350ms, 1000ms}) {
    PipeRegulator regulator(1);
    const std::vector<int16_t> samples(to_sample_count(kWriteInterval));
    int64_t sample_count = 0;
    for (Duration time{}; time < 5min; time += kWriteInterval) {
      const Duration queue = time % stall_interval < 30ms ? time % stall_interval : 0ms;
      sample_count += std::ssize(regulator.regulate_samples(samples, to_sample_count(queue)));
    }
    EXPECT_EQ(sample_count, to_sample_count(5min + 30ms)) << stall_interval.count();
  }
}

TEST(PipeRegulatorTest, LatencyReturnsWithinTwoSecondsOfAStall) {
  for (const Duration stall : {100ms, 300ms, 700ms, 5000ms}) {
    Player player;
    player.run_for(1min);
    const double latency_ms = player.get_latency_ms();
    player.run_for(stall, /*is_stalled=*/true);
    player.run_for(2s);
    EXPECT_NEAR(player.get_latency_ms(), latency_ms, 6) << stall.count();
  }
}

TEST(PipeRegulatorTest, AReaderWithoutAClockGetsRealTime) {
  PipeRegulator regulator(2);
  const std::vector<int16_t> samples(2 * to_sample_count(kWriteInterval));
  int64_t sample_count = 0;
  for (Duration time{}; time < 5min; time += kWriteInterval)
    sample_count += std::ssize(regulator.regulate_samples(samples, 0)) / 2;
  EXPECT_EQ(sample_count, to_sample_count(5min + 30ms));
}

}  // namespace
}  // namespace viewcast::audio

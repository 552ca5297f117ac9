#include "tools/audio/sample_clock.h"

#include <gtest/gtest.h>

#include <functional>

namespace viewcast::audio {
namespace {

// Reads 100 chunks. Returns the capture time that the end of each one gets.
std::vector<Duration> date_chunks(Duration chunk_duration, const std::function<Duration(int)>& get_read_time,
                                  bool is_pipe_full = false) {
  SampleClock clock;
  std::vector<Duration> end_times;
  for (int index = 0; index < 100; ++index) {
    clock.record_read(TimePoint(get_read_time(index)), (index + 1) * chunk_duration, is_pipe_full);
    if (const auto end_time = clock.get_hold_end_time()) {
      if (TimePoint(get_read_time(index + 1)) < *end_time) continue;
      clock.finish_hold();
    }
    while (std::ssize(end_times) <= index)
      end_times.push_back(clock.get_end_time().time_since_epoch() - ((index - std::ssize(end_times)) * chunk_duration));
  }
  return end_times;
}

TEST(SampleClockTest, TheFirstSamplesAfterAPauseAreNew) {
  for (const Duration chunk_duration : {2ms, 10ms, 125ms}) {
    const auto get_time = [&](int index) { return (index * chunk_duration) + (index / 35 * 800ms); };
    const std::vector<Duration> end_times = date_chunks(chunk_duration, get_time);
    for (int index = 0; index < 100; ++index) ASSERT_EQ(end_times.at(index), get_time(index)) << index;
  }
}

TEST(SampleClockTest, AChunkThatIsWrittenInPartsAfterAPauseIsNew) {
  const auto get_time = [](int index) { return (index / 5 * 125ms) + (index < 50 ? 0ms : 800ms); };
  EXPECT_EQ(date_chunks(25ms, get_time).at(50), get_time(50) - 100ms);
}

TEST(SampleClockTest, SamplesOfAStalledSourceKeepTheirAge) {
  for (const Duration read_interval : {0ms, 2ms, 7ms}) {
    const auto get_time = [&](int index) -> Duration {
      return index < 20 ? index * 10ms : std::max<Duration>(index * 10ms, 700ms + ((index - 20) * read_interval));
    };
    const std::vector<Duration> end_times = date_chunks(10ms, get_time);
    for (int index = 0; index < 100; ++index) ASSERT_EQ(end_times.at(index), index * 10ms) << index;
  }
}

TEST(SampleClockTest, LongChunksOfAStalledSourceKeepTheirAge) {
  for (const Duration read_interval : {42ms, 62ms, 100ms}) {
    const auto get_time = [&](int index) -> Duration {
      return index < 20 ? index * 125ms : std::max<Duration>(index * 125ms, 3500ms + ((index - 20) * read_interval));
    };
    const std::vector<Duration> end_times = date_chunks(125ms, get_time);
    for (int index = 0; index < 100; ++index) ASSERT_EQ(end_times.at(index), index * 125ms) << index;
  }
}

// A known issue: expect 200ms once it is fixed.
TEST(SampleClockTest, ExpectedFailureSamplesThatCatchUpSlowlyAreDatedAsNew) {
  const auto get_time = [](int index) { return index < 20 ? index * 10ms : 700ms + ((index - 20) * 9ms); };
  EXPECT_GT(date_chunks(10ms, get_time).at(20), 600ms);
}

TEST(SampleClockTest, SamplesOfAFullPipeKeepTheirAge) {
  const auto get_time = [](int index) { return (index * 340ms) + (index < 50 ? 0s : 5s); };
  EXPECT_EQ(date_chunks(340ms, get_time, /*is_pipe_full=*/true).at(50), 50 * 340ms);
}

}  // namespace
}  // namespace viewcast::audio

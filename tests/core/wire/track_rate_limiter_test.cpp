#include "core/wire/track_rate_limiter.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// In one hour of a track that declares 200 kbit/s and 30 messages a second.
int count_rejections(double messages_per_second, size_t payload_size) {
  const DataTrackDescriptor descriptor{"a", "skeleton", "", 200'000, 30};
  TrackRateLimiter limiter;
  int rejection_count = 0;
  for (int index = 0; index < 3600 * messages_per_second; ++index) {
    const TimePoint now(from_seconds(index / messages_per_second));
    rejection_count += limiter.charge_message(now, descriptor, payload_size) ? 0 : 1;
  }
  return rejection_count;
}

TEST(TrackRateLimiterTest, AcceptsASourceWhoseClockIsSlightlyFast) {
  EXPECT_EQ(count_rejections(30.02, 800), 0);
  EXPECT_GT(count_rejections(31, 100), 0);
}

TEST(TrackRateLimiterTest, NeverExceedsTheWireRateThatGatewaysEnforce) {
  EXPECT_EQ(count_rejections(30, 833), 0);
  EXPECT_GT(count_rejections(30.3, 833), 0);
}

}  // namespace
}  // namespace viewcast

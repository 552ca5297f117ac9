#include "core/data_tracks/data_link_limiter.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

class DataLinkLimiterTest : public testing::Test {
 protected:
  // Sends 3 Mbps for 3 s, and returns the last window's new estimate.
  std::optional<BitRate> exceed_estimate(int64_t lost_count_per_window, bool is_peer_heard = true) {
    std::optional<BitRate> estimate;
    for (int window = 0; window < 6; ++window) {
      now_ += 500ms;
      limiter_.record_packet(187'500);
      path_.lost_packet_count += lost_count_per_window;
      if (is_peer_heard) path_.last_receive_time = now_;
      estimate = limiter_.update_limit(now_, path_);
    }
    return estimate;
  }

  DataLinkLimiter limiter_;
  PathStatus path_{.capacity = BitRate::from_mbps(2), .mtu = 1500};
  TimePoint now_;
};

TEST_F(DataLinkLimiterTest, AnExcessWithoutLossRaisesTheEstimateAndLimitsNothing) {
  EXPECT_NEAR(exceed_estimate(0).value_or(BitRate()).to_mbps(), 4, 0.01);
  EXPECT_FALSE(limiter_.get_limit());
}

TEST_F(DataLinkLimiterTest, AnExcessWithLossSetsALimit) {
  EXPECT_FALSE(exceed_estimate(40));
  EXPECT_NEAR(limiter_.get_limit().value_or(BitRate()).to_mbps(), 1.5, 0.01);
}

TEST_F(DataLinkLimiterTest, AnOutageChangesNothing) {
  EXPECT_FALSE(exceed_estimate(0, /*is_peer_heard=*/false));
  EXPECT_FALSE(limiter_.get_limit());
}

}  // namespace
}  // namespace viewcast

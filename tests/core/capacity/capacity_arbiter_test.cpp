// A link falls from 100 to 3 Mbps behind a large token bucket, so that an increase fails.
#include "core/capacity/capacity_arbiter.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr TimePoint kFailureTime{100s};
constexpr BitRate kLowRate = BitRate::from_mbps(3);
constexpr SearchResult kIncrease{.verdict = SearchResult::Verdict::kChanged, .capacity = BitRate::from_mbps(12)};

class CapacityArbiterTest : public testing::Test {
 protected:
  CapacityArbiterTest() {
    arbiter_.record_seed(kFailureTime - 10s, BitRate::from_mbps(100));
    arbiter_.record_delivery_rate(kFailureTime - 5s, kLowRate, kFailureTime - 5s);
    arbiter_.record_delay_fit(kFailureTime - 1s, kIncrease, kFailureTime - 2s);
    arbiter_.record_drops(kFailureTime, kLowRate, kMaxDropBacklog);
    arbiter_.record_drop_trial_result(kFailureTime + 1s, /*is_confirmed=*/true);
  }

  // Returns the rate after lossless probes that suggest kIncrease.
  BitRate apply_probes(TimePoint now) {
    arbiter_.record_lossless_backlog(now, kPacedBacklog);
    if (arbiter_.is_delay_informative()) arbiter_.record_delay_fit(now, kIncrease, now - kShortWindow);
    return arbiter_.get_rate();
  }

  CapacityArbiter arbiter_{BitRate::from_mbps(100)};
};

TEST_F(CapacityArbiterTest, AnIdleLinkRepeatsAFailedIncreaseAfterTheRetryInterval) {
  arbiter_.set_idle(true);
  EXPECT_EQ(apply_probes(kFailureTime + 1s), kLowRate);
  EXPECT_EQ(apply_probes(kFailureTime + 2s), kIncrease.capacity);
}

TEST_F(CapacityArbiterTest, ALinkWithFramesHoldsItsRateAfterAFailedIncrease) {
  EXPECT_EQ(apply_probes(kFailureTime + kEvidenceLifetime - 1s), kLowRate);
}

}  // namespace
}  // namespace viewcast

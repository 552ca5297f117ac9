#include "core/last_hop/link_budget.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// A budget that a link of 2 Mbps has limited, in its first probe.
class LinkBudgetProbe : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(record_drop(2));
    now_ += 1s;
    budget_.advance(now_, demand_, /*may_probe=*/true);
  }

  // Drops a frame while the model's rate is link_mbps. Returns whether the budget has changed.
  bool record_drop(double link_mbps) {
    LinkModel link;
    TimePoint time = now_ - 1s;
    for (uint32_t token = 1; token <= 3; ++token) {
      const size_t size = token == 1 ? 0 : 10000;
      link.record_message(time, size, token);
      time += BitRate::from_mbps(link_mbps).get_transfer_time(static_cast<double>(size));
      link.record_acknowledgment(time, token, time);
    }
    return budget_.record_drop(now_, link, demand_);
  }

  // Drops a frame every 100 ms. Returns how many it takes to change the budget, or 0 if ten do not.
  int count_drops_until_reduction(double link_mbps) {
    for (int count = 1; count <= 10; ++count) {
      now_ += 100ms;
      if (record_drop(link_mbps)) return count;
    }
    return 0;
  }

  void deliver_phase(double mbps) {
    ASSERT_TRUE(budget_.is_probing()) << mbps;
    budget_.record_delivery(now_, {now_, now_, delivered_size_}, demand_);
    now_ += 200ms;
    delivered_size_ += static_cast<uint64_t>(BitRate::from_mbps(mbps).get_byte_count(200ms));
    budget_.record_delivery(now_, {now_, now_, delivered_size_}, demand_);
  }

  LinkDemand demand_{
      .requested_rate = BitRate::from_mbps(15), .admitted_rate = BitRate::from_mbps(15), .usable_share = 0.88};
  LinkBudget budget_;
  TimePoint now_{10s};
  uint64_t delivered_size_ = 0;
};

TEST_F(LinkBudgetProbe, ContinuesPastSlowPhasesWhileTheCongestionWindowGrows) {
  for (const double mbps : {5.0, 7.4, 10.0, 12.4, 11.5, 14.3, 14.0, 13.9, 16.3, 17.7}) deliver_phase(mbps);
  EXPECT_EQ(budget_.get_rate(), std::nullopt);
}

TEST_F(LinkBudgetProbe, ALinkThatJustFitsEverythingCountsAsFullForTenSeconds) {
  for (const double mbps : {10.0, 18.0}) deliver_phase(mbps);
  ASSERT_EQ(budget_.get_rate(), std::nullopt);
  EXPECT_FALSE(budget_.advance(now_ + 9s, demand_, /*may_probe=*/true));
  EXPECT_TRUE(budget_.was_recently_full());
  EXPECT_TRUE(budget_.advance(now_ + 10s, demand_, /*may_probe=*/true));
  EXPECT_FALSE(budget_.was_recently_full());
}

TEST_F(LinkBudgetProbe, EndsAfterThreePhasesAtTheRateOfAFasterLink) {
  for (const double mbps : {2.5, 4.0, 6.0, 6.1, 5.9, 6.0}) deliver_phase(mbps);
  EXPECT_FALSE(budget_.is_probing());
  EXPECT_NEAR(budget_.get_capacity().to_mbps(), 6, 0.01);
}

TEST_F(LinkBudgetProbe, EndsAfterTwoPhasesOnAnUnchangedLink) {
  for (const double mbps : {2.0, 2.0}) deliver_phase(mbps);
  EXPECT_FALSE(budget_.is_probing());
}

TEST_F(LinkBudgetProbe, TheDropsBehindItsQueueLowerNothing) {
  for (const double mbps : {2.0, 2.0}) deliver_phase(mbps);
  EXPECT_EQ(count_drops_until_reduction(1), 4);
}

TEST_F(LinkBudgetProbe, AfterItOnlyASecondDropLowersTheBudget) {
  for (const double mbps : {2.0, 2.0}) deliver_phase(mbps);
  now_ += 1s;
  EXPECT_EQ(count_drops_until_reduction(1), 2);
  EXPECT_NEAR(budget_.get_capacity().to_mbps(), 1, 0.02);
}

TEST_F(LinkBudgetProbe, ItsResultOutweighsTheModelForOneReduction) {
  for (const double mbps : {2.5, 4.0, 6.0, 6.1, 5.9, 6.0}) deliver_phase(mbps);
  demand_.admitted_rate = BitRate::from_mbps(5);
  ASSERT_GT(count_drops_until_reduction(3), 0);
  EXPECT_NEAR(budget_.get_capacity().to_mbps(), 5.1, 0.02);
  ASSERT_GT(count_drops_until_reduction(3), 0);
  EXPECT_NEAR(budget_.get_capacity().to_mbps(), 3, 0.05);
}

TEST_F(LinkBudgetProbe, ADeepFallAfterARaiseTakesOneReductionAndDelaysTheNextProbe) {
  for (const double mbps : {2.5, 4.0, 6.0, 6.1, 5.9, 6.0}) deliver_phase(mbps);
  demand_.admitted_rate = BitRate::from_mbps(5);
  ASSERT_GT(count_drops_until_reduction(1), 0);
  EXPECT_NEAR(budget_.get_capacity().to_mbps(), 1, 0.02);
  budget_.advance(now_ + 7s, demand_, /*may_probe=*/true);
  EXPECT_FALSE(budget_.is_probing());
  budget_.advance(now_ + 8s, demand_, /*may_probe=*/true);
  EXPECT_TRUE(budget_.is_probing());
}

TEST_F(LinkBudgetProbe, IsRepeatedEveryTwoSecondsWhileNothingIsAdmitted) {
  const LinkDemand blank_demand{.requested_rate = demand_.requested_rate, .usable_share = demand_.usable_share};
  for (int count = 0; count < 5; ++count) {
    for (const double mbps : {2.0, 2.0}) deliver_phase(mbps);
    now_ += 2s;
    budget_.advance(now_, blank_demand, /*may_probe=*/true);
    ASSERT_TRUE(budget_.is_probing()) << count;
  }
}

}  // namespace
}  // namespace viewcast

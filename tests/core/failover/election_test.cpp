#include "core/failover/election.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr PeerId kSibling{1};
constexpr SiblingState kActiveState{.role = {.is_active = true, .term = 4}, .highest_term = 4};

class ElectionTest : public testing::Test {
 protected:
  void run_for(Duration duration, std::initializer_list<PeerId> live_siblings = {}) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += Election::kPollInterval;
      for (const PeerId peer : live_siblings) election.set_last_receive_time(peer, now);
      election.advance(now);
    }
  }

  void follow_active_sibling() {
    election.set_sibling_state(now, kSibling, 0, kActiveState);
    run_for(1s, {kSibling});
  }

  [[nodiscard]] bool is_active() const { return election.get_state().role.is_active; }

  TimePoint now;
  Election election{1, 2};
};

TEST_F(ElectionTest, SoleGatewayIsActiveAtOnce) {
  election = Election(0, 1);
  election.advance(now);
  EXPECT_TRUE(is_active());
}

TEST_F(ElectionTest, StartingGatewayWaitsForAnAbsentSiblingUntilTheTimeout) {
  run_for(Election::kStartTimeout - 20ms);
  EXPECT_FALSE(is_active());
  run_for(40ms);
  EXPECT_TRUE(is_active());
}

TEST_F(ElectionTest, TakeoverDoesNotWaitForTheNextPeriodicPoll) {
  follow_active_sibling();
  const TimePoint last_receive_time = now + 3ms;
  election.set_last_receive_time(kSibling, last_receive_time);
  for (TimePoint next_time = now + Election::kPollInterval; !is_active();) {
    now = next_time;
    next_time = election.advance(now);
  }
  EXPECT_EQ(now - last_receive_time, Election::kActiveTimeout);
}

TEST_F(ElectionTest, TheFirstStopByACpuQuotaCausesNoTakeover) {
  SiblingState state = kActiveState;
  state.cpu_quota_period = 100ms;
  election.set_sibling_state(now, kSibling, 0, state);
  run_for(1s, {kSibling});
  run_for(Election::kActiveTimeout + state.cpu_quota_period - Election::kPollInterval);
  EXPECT_FALSE(is_active());
  run_for(Election::kPollInterval);
  EXPECT_TRUE(is_active());
}

TEST_F(ElectionTest, StandbyTakesOverAfterTheTimeoutWithAHigherTerm) {
  follow_active_sibling();
  run_for(Election::kActiveTimeout - Election::kPollInterval);
  EXPECT_FALSE(is_active());
  run_for(Election::kPollInterval);
  EXPECT_EQ(election.get_state().role, (GatewayRole{.is_active = true, .term = 5}));
}

TEST_F(ElectionTest, SingleStallLeavesTheTimeout) {
  follow_active_sibling();
  run_for(40ms);
  run_for(1s, {kSibling});
  run_for(Election::kActiveTimeout);
  EXPECT_TRUE(is_active());
}

TEST_F(ElectionTest, RecurringStallsRaiseTheTimeoutUpToItsLimitAndForALimitedTime) {
  for (const auto& [quiet_time, timeout] : {std::pair<Duration, Duration>(1s, ElectionTimeout::kMaxTimeout),
                                            {2 * ElectionTimeout::kWindow, ElectionTimeout::kMinTimeout}}) {
    election = Election(1, 2);
    follow_active_sibling();
    for (const Duration silence : {30ms, 30ms, 70ms, 90ms, 150ms, 180ms}) {
      run_for(silence);
      run_for(500ms, {kSibling});
    }
    run_for(quiet_time, {kSibling});
    run_for(timeout - Election::kPollInterval);
    EXPECT_FALSE(is_active());
    run_for(Election::kPollInterval);
    EXPECT_TRUE(is_active());
  }
}

TEST_F(ElectionTest, DescheduledStandbyReadsItsSocketBeforeJudging) {
  follow_active_sibling();
  for (const Duration stall : {100ms, 5000ms}) {
    now += stall;
    election.advance(now);
    run_for(20ms);
    EXPECT_FALSE(is_active());
    run_for(100ms, {kSibling});
  }
}

TEST_F(ElectionTest, ActiveGatewayStepsDownOnlyForAClaimThatOutranksIt) {
  run_for(1s);
  election.set_sibling_state(now, kSibling, 2, {.role = {.is_active = true, .term = 1}});
  run_for(20ms, {kSibling});
  EXPECT_TRUE(is_active());
  election.set_sibling_state(now, kSibling, 2, kActiveState);
  election.advance(now);
  EXPECT_FALSE(is_active());
}

TEST_F(ElectionTest, ActiveGatewayStepsDownAfterALongStallBeforeItHearsAnything) {
  run_for(1s);
  election.set_sibling_state(now, kSibling, 0, {});
  run_for(100ms, {kSibling});
  now += 3s;
  election.advance(now);
  EXPECT_FALSE(is_active());
}

TEST_F(ElectionTest, ActiveGatewayStepsDownAfterAStallThatOutlastsItsSiblingsSession) {
  run_for(1s);
  election.set_sibling_state(now, kSibling, 0, {});
  run_for(100ms, {kSibling});
  now += 9s;
  election.remove_sibling(kSibling);
  election.advance(now);
  election.record_lost_claimant(2);
  run_for(Election::kStartTimeout - 40ms);
  EXPECT_EQ(election.get_state().role, (GatewayRole{.is_active = false, .term = 1}));
  run_for(60ms);
  EXPECT_TRUE(is_active());
}

TEST_F(ElectionTest, CaughtUpStandbyPrecedesOneWithALowerIndex) {
  constexpr PeerId kOtherStandby{2};
  election = Election(1, 3);
  follow_active_sibling();
  election.set_sibling_state(now, kOtherStandby, 2, {.is_caught_up = true});
  run_for(1s, {kOtherStandby});
  EXPECT_FALSE(is_active());
  run_for(Election::kStandbyTimeout);
  EXPECT_TRUE(is_active());
}

TEST_F(ElectionTest, HandoverNeedsNoTimeout) {
  follow_active_sibling();
  election.accept_handover(kSibling, 4);
  election.advance(now);
  EXPECT_EQ(election.get_state().role, (GatewayRole{.is_active = true, .term = 5, .is_handover = true}));
}

TEST_F(ElectionTest, StoppingGatewayNeverTakesOver) {
  follow_active_sibling();
  election.set_stopping();
  run_for(2s);
  EXPECT_FALSE(is_active());
}

}  // namespace
}  // namespace viewcast

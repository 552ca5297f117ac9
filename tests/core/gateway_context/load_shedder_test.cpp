#include "core/gateway_context/load_shedder.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

class LoadShedderTest : public testing::Test {
 protected:
  LoadShedderTest() { shedder_.record_turn(now_); }

  void add_samples(int count, double busy_share, Duration turn_interval) {
    for (int index = 0; index < count; ++index) {
      shedder_.record_turn(now_ += turn_interval);
      shedder_.record_load({.busy_share = busy_share});
    }
  }

  TimePoint now_{1s};
  LoadShedder shedder_;
};

TEST_F(LoadShedderTest, RepeatedStallsShedNothing) {
  for (int index = 0; index < 20; ++index) {
    add_samples(4, 1, 300ms);
    EXPECT_FALSE(shedder_.is_shedding());
    add_samples(1, 0.5, 5ms);
  }
}

TEST_F(LoadShedderTest, NeitherShortTurnsNorALoopWithIdleTimeShed) {
  add_samples(50, 1, 5ms);
  EXPECT_FALSE(shedder_.is_shedding());
  add_samples(50, 0.95, 100ms);
  EXPECT_FALSE(shedder_.is_shedding());
}

TEST_F(LoadShedderTest, ShedsUpperLayersFromTheLowestRank) {
  add_samples(5, 1, 20ms);
  EXPECT_TRUE(shedder_.is_shedding());
  EXPECT_EQ(shedder_.get_layer_limit(9), kMaxLayerCount);
  add_samples(1, 1, 20ms);
  EXPECT_EQ(shedder_.get_layer_limit(2), kMaxLayerCount);
  EXPECT_EQ(shedder_.get_layer_limit(3), 1);
}

TEST_F(LoadShedderTest, OnlyVeryLongTurnsShedRelayingAndThenLowRanks) {
  add_samples(50, 1, 20ms);
  EXPECT_EQ(shedder_.get_layer_limit(0), 1);
  EXPECT_TRUE(shedder_.is_relaying_allowed());
  add_samples(3, 1, 60ms);
  EXPECT_FALSE(shedder_.is_relaying_allowed());
  EXPECT_EQ(shedder_.get_layer_limit(9), 1);
  add_samples(50, 1, 60ms);
  EXPECT_EQ(shedder_.get_layer_limit(0), 1);
  EXPECT_EQ(shedder_.get_layer_limit(1), 0);
}

TEST_F(LoadShedderTest, AThrottledLoopOnFullSharedCoresShedsBeforeItIsSaturated) {
  const auto add_sample = [this](double core_idle_share) {
    shedder_.record_turn(now_ += 30ms, 10ms);
    shedder_.record_load({.busy_share = 0.3, .queue_share = 0.25, .core_idle_share = core_idle_share}, true);
  };
  for (int index = 0; index < 20; ++index) add_sample(0.3);
  EXPECT_FALSE(shedder_.is_shedding());
  add_sample(0.02);
  add_sample(0.02);
  EXPECT_EQ(shedder_.get_layer_limit(3), 1);
}

TEST_F(LoadShedderTest, AThrottledLoopThatMostlyWaitsForACoreKeepsTheUpperLayersOfTwoRanks) {
  const CpuLoad load{.busy_share = 0.6, .queue_share = 0.5, .core_idle_share = 0.3};
  shedder_.record_load(load, /*is_throttled=*/false);
  EXPECT_FALSE(shedder_.is_shedding());
  shedder_.record_load(load, /*is_throttled=*/true);
  EXPECT_EQ(shedder_.get_layer_limit(1), kMaxLayerCount);
  EXPECT_EQ(shedder_.get_layer_limit(2), 1);
  EXPECT_TRUE(shedder_.is_relaying_allowed());
}

TEST_F(LoadShedderTest, IdleTimeUndoesEveryStep) {
  add_samples(50, 1, 60ms);
  add_samples(40, 0.5, 5ms);
  EXPECT_FALSE(shedder_.is_shedding());
}

}  // namespace
}  // namespace viewcast

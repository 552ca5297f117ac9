#include "core/clock/peer_clock.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "core/base/random.h"

namespace viewcast {
namespace {

// Exchanges one packet in each direction per interval with a peer whose clock has an offset and a skew.
class PeerClockTest : public ::testing::Test {
 protected:
  [[nodiscard]] TimePoint get_peer_time(double time_s) const {
    return TimePoint{from_seconds(time_s + offset_s_ + (skew_ * (time_s - time_s_)))};
  }

  void exchange_packets() {
    const double arrival_s = time_s_ + ((outbound_ms_ + random_.draw_uniform(0, outbound_noise_ms_)) / 1e3);
    const double return_s = arrival_s + ((inbound_ms_ + random_.draw_uniform(0, inbound_noise_ms_)) / 1e3);
    clock_.record_outbound_packet(TimePoint{from_seconds(time_s_)}, get_peer_time(arrival_s));
    clock_.record_inbound_packet(TimePoint{from_seconds(return_s)}, get_peer_time(arrival_s));
    time_s_ += interval_s_;
    offset_s_ += skew_ * interval_s_;
  }

  [[nodiscard]] double get_error_ms() const {
    return std::abs(to_milliseconds(clock_.to_local_time(get_peer_time(time_s_)) - TimePoint{from_seconds(time_s_)}));
  }

  [[nodiscard]] double get_excess_bound_ms() const {
    return to_milliseconds(clock_.get_excess_error_bound(get_receive_time()));
  }
  [[nodiscard]] TimePoint get_receive_time() const {
    return TimePoint{from_seconds(time_s_ + ((outbound_ms_ + inbound_ms_) / 1e3))};
  }

  // Returns the greatest error.
  double run_exchanges(double duration_s) {
    double max_error_ms = 0;
    for (const double end_s = time_s_ + duration_s; time_s_ < end_s;) {
      exchange_packets();
      max_error_ms = std::max(max_error_ms, get_error_ms());
    }
    return max_error_ms;
  }

  PeerClock clock_;
  Random random_{7};
  double time_s_ = 50;
  double offset_s_ = -86'400'000;
  double skew_ = 100e-6;
  double interval_s_ = 0.05;
  double outbound_ms_ = 40;
  double inbound_ms_ = 40;
  double outbound_noise_ms_ = 1;
  double inbound_noise_ms_ = 1;
};

TEST_F(PeerClockTest, IsReadyAfterOneRoundTrip) {
  clock_.record_inbound_packet(TimePoint{from_seconds(time_s_)}, get_peer_time(time_s_ - 0.04));
  EXPECT_FALSE(clock_.is_ready());
  exchange_packets();
  ASSERT_TRUE(clock_.is_ready());
  EXPECT_LT(get_error_ms(), 0.6);
}

TEST_F(PeerClockTest, CorrectsAFirstExchangeThatQueued) {
  outbound_ms_ = 90;
  exchange_packets();
  EXPECT_GT(get_error_ms(), 20);
  outbound_ms_ = 40;
  exchange_packets();
  EXPECT_LT(get_error_ms(), 1);
}

TEST_F(PeerClockTest, CorrectsAOneWayQueueThatStoodDuringTheFirstSeconds) {
  outbound_ms_ = 90;
  run_exchanges(4);
  outbound_ms_ = 40;
  run_exchanges(0.6);
  EXPECT_LT(run_exchanges(20), 1.5);
}

TEST_F(PeerClockTest, ExchangesThatStraddleAStepDoNotMoveAYoungEstimate) {
  outbound_ms_ = inbound_ms_ = 190;
  run_exchanges(0.5);
  inbound_ms_ = 5;
  EXPECT_LT(run_exchanges(0.2), 1);
  outbound_ms_ = 5;
  EXPECT_LT(run_exchanges(5), 1);
}

TEST_F(PeerClockTest, TracksOppositeSkewsOf400PpmForHours) {
  interval_s_ = 1;
  outbound_noise_ms_ = inbound_noise_ms_ = 5;
  skew_ = 800e-6;
  EXPECT_LT(run_exchanges(60), 5);
  for (int minute = 0; minute < 240; ++minute) {
    skew_ = 790e-6 + (10e-6 * std::cos(2 * std::numbers::pi * minute / 30));
    ASSERT_LT(run_exchanges(60), 2) << "minute " << minute;
  }
  EXPECT_NEAR(clock_.get_skew_ppm(), 800, 30);
}

TEST_F(PeerClockTest, IgnoresQueueingInOneDirection) {
  run_exchanges(10);
  outbound_noise_ms_ = 50;
  EXPECT_LT(run_exchanges(600), 1.5);
}

// A paced uplink holds 8 ms for minutes, and an idle session meets an empty one only now and then.
TEST_F(PeerClockTest, StandingQueuesTeachNoSkew) {
  for (const double interval_s : {0.1, 1.2}) {
    for (const double idle_s : {0.0, 3.0}) {
      clock_ = {};
      interval_s_ = interval_s;
      skew_ = -200e-6;
      outbound_ms_ = inbound_ms_ = 40;
      run_exchanges(idle_s);
      for (int index = 0; index < 3000; ++index) {
        outbound_ms_ = random_.draw_uniform() < 0.9 ? 48.5 : random_.draw_uniform(42, 48);
        inbound_ms_ = index % 500 < 250 ? 40 : random_.draw_uniform(44, 49);
        ASSERT_LT(run_exchanges(interval_s / 2), 6) << interval_s << " s interval, " << idle_s << " s idle, " << index;
      }
    }
  }
}

TEST_F(PeerClockTest, IgnoresAPausedProcess) {
  run_exchanges(10);
  inbound_ms_ = 3000;
  EXPECT_LT(run_exchanges(0.05), 0.5);
  inbound_ms_ = 40;
  time_s_ += 3;
  offset_s_ += 3 * skew_;
  EXPECT_LT(run_exchanges(10), 0.5);
}

TEST_F(PeerClockTest, DelayStepsDoNotMoveTheOffset) {
  run_exchanges(10);
  const std::vector<std::pair<double, double>> delays_ms{{190, 190}, {40, 40}, {190, 40}, {40, 40}, {20, 40},
                                                         {60, 20},   {46, 40}, {40, 140}, {40, 40}};
  for (const auto& [outbound_ms, inbound_ms] : delays_ms) {
    outbound_ms_ = outbound_ms;
    inbound_ms_ = inbound_ms;
    EXPECT_LT(run_exchanges(20), 1) << outbound_ms << " ms out, " << inbound_ms << " ms in";
  }
}

TEST_F(PeerClockTest, ErrorsDoNotAccumulateOverHoursOfRouteChanges) {
  interval_s_ = 0.2;
  run_exchanges(10);
  double late_error_sum_ms = 0;
  for (int step = 0; step < 1500; ++step) {
    outbound_ms_ = random_.draw_uniform(40, 100);
    inbound_ms_ = outbound_ms_ + (step % 3 == 0 ? random_.draw_uniform(-20, 20) : 0);
    const double error_ms = run_exchanges(random_.draw_uniform(1, 15));
    // The midpoint of the round trip would err by up to 10 ms.
    ASSERT_LT(error_ms, 5.5) << "step " << step;
    if (step >= 1000) late_error_sum_ms += error_ms;
  }
  EXPECT_LT(late_error_sum_ms / 500, 1.5);
}

TEST_F(PeerClockTest, FollowsAClockThatStoppedDuringSuspend) {
  run_exchanges(10);
  offset_s_ -= 600;
  run_exchanges(0.3);
  EXPECT_LT(run_exchanges(10), 1);
}

TEST_F(PeerClockTest, FollowsAClockStepThatLeavesBothDelaysPositive) {
  outbound_ms_ = inbound_ms_ = 150;
  run_exchanges(10);
  for (const double step_s : {0.12, -0.12, 0.012, -0.04}) {
    offset_s_ += step_s;
    for (int index = 0; index < 20; ++index) {
      exchange_packets();
      ASSERT_LE(get_error_ms(), get_excess_bound_ms() + 1) << step_s;
    }
    EXPECT_LT(run_exchanges(20), 1) << step_s;
  }
}

// The local clock pauses between an outbound packet and its acknowledgment. A queue prevents the step's confirmation.
TEST_F(PeerClockTest, CausalIntervalContainsTheOffsetAfterAStepAboveTheOneWayDelay) {
  for (const double queue_ms : {0, 30}) {
    for (const double step_s : {0.05, 0.07, 0.2}) {
      clock_ = {};
      outbound_ms_ = 40;
      run_exchanges(10);
      clock_.record_outbound_packet(TimePoint{from_seconds(time_s_)}, get_peer_time(time_s_ + 0.04));
      offset_s_ += step_s;
      clock_.record_inbound_packet(TimePoint{from_seconds(time_s_ + 0.08)}, get_peer_time(time_s_ + 0.04));
      time_s_ += 0.1;
      outbound_ms_ += queue_ms;
      const Duration old_offset = get_peer_time(time_s_) - TimePoint{from_seconds(time_s_ + step_s)};
      EXPECT_TRUE(clock_.get_packet_estimate(get_receive_time()).causal_interval.contains({old_offset, old_offset}));
      for (int index = 0; index < 120; ++index) {
        const Duration offset = get_peer_time(time_s_) - TimePoint{from_seconds(time_s_)};
        ASSERT_TRUE(clock_.get_packet_estimate(get_receive_time()).causal_interval.contains({offset, offset}))
            << "queue_ms " << queue_ms << ", step_s " << step_s << ", exchange " << index;
        exchange_packets();
      }
    }
  }
}

TEST_F(PeerClockTest, FollowedStepStaysCoveredUntilTheNextCorrection) {
  run_exchanges(10);
  offset_s_ += 0.03;
  for (int index = 0; index < 20 && clock_.get_last_step().size == 0us; ++index) exchange_packets();
  ASSERT_LT(get_error_ms(), 1);
  EXPECT_GT(get_excess_bound_ms(), 29);
  clock_.set_correction(std::nullopt);
  EXPECT_LT(get_excess_bound_ms(), 5);
}

TEST_F(PeerClockTest, FollowsASecondClockStepBeforeTheFirstIsConfirmed) {
  outbound_ms_ = inbound_ms_ = 150;
  run_exchanges(10);
  for (const double step_s : {0.06, -0.06}) {
    offset_s_ += step_s;
    run_exchanges(0.38);
    offset_s_ += step_s;
    run_exchanges(3);
    EXPECT_LT(run_exchanges(20), 1) << step_s;
  }
}

TEST_F(PeerClockTest, ErrorBoundCoversTheErrorAndShrinks) {
  outbound_noise_ms_ = inbound_noise_ms_ = 5;
  for (int index = 0; index < 2000; ++index) {
    exchange_packets();
    ASSERT_LE(get_error_ms(), get_excess_bound_ms()) << "exchange " << index;
  }
  EXPECT_LT(get_excess_bound_ms(), 2);
}

TEST_F(PeerClockTest, ErrorBoundCoversStallsInOneDirectionAndRecoversAfterThem) {
  inbound_noise_ms_ = 200;
  int large_error_count = 0;
  int uncovered_count = 0;
  for (int session = 0; session < 100; ++session) {
    clock_ = {};
    for (int index = 0; index < 200; ++index) {
      exchange_packets();
      if (get_error_ms() > 10) ++large_error_count;
      if (get_error_ms() > get_excess_bound_ms()) ++uncovered_count;
    }
  }
  EXPECT_GT(large_error_count, 1000);
  // A few stalls of equal length cannot be told from a longer path.
  EXPECT_LT(uncovered_count, large_error_count / 50);
  inbound_noise_ms_ = 1;
  run_exchanges(2);
  EXPECT_LT(run_exchanges(10), 1);
  EXPECT_LT(get_excess_bound_ms(), 2);
}

TEST_F(PeerClockTest, ErrorBoundGrowsWhileNoPacketArrives) {
  run_exchanges(10);
  EXPECT_LT(get_excess_bound_ms(), 1);
  time_s_ += 20;
  EXPECT_GT(get_excess_bound_ms(), 4);
}

TEST_F(PeerClockTest, AbsoluteErrorBoundCoversAConstantDelayInOneDirection) {
  outbound_ms_ = 0;
  inbound_ms_ = 30;
  run_exchanges(5);
  EXPECT_GT(get_error_ms(), 14);
  const double bound_ms = to_milliseconds(clock_.get_absolute_error_bound(get_receive_time()));
  EXPECT_GE(bound_ms, get_error_ms());
  EXPECT_LT(bound_ms, 16);
}

// Only the losses of its overflow tell a constant queue from the routes of
// OneDirectionThatGetsShorterNeverMovesTheOffset.
TEST_F(PeerClockTest, CorrectsAConstantOneWayQueueThatStoodForTheFirstMinute) {
  outbound_ms_ = 90;
  for (int second = 0; second < 60; ++second) {
    clock_.record_outbound_losses(20, 1);
    run_exchanges(1);
  }
  outbound_ms_ = 40;
  run_exchanges(1.1);
  EXPECT_LE(get_error_ms(), get_excess_bound_ms());
  run_exchanges(1.1);
  EXPECT_LT(run_exchanges(20), 1.5);
}

TEST_F(PeerClockTest, LossInBothDirectionsIsNoEvidenceOfAQueue) {
  outbound_ms_ = inbound_ms_ = 90;
  clock_.record_outbound_losses(200, 12);
  clock_.record_inbound_losses(200, 8);
  run_exchanges(20);
  outbound_ms_ = 40;
  EXPECT_LT(run_exchanges(20), 1.5);
}

// The queue rises and falls as a TCP transfer's does.
TEST_F(PeerClockTest, CorrectsAOneWayQueueThatStoodForTheFirstMinute) {
  for (double* delay_ms : {&outbound_ms_, &inbound_ms_}) {
    for (const double period_s : {3.0, 7.0, 15.0}) {
      clock_ = {};
      for (int step = 0; step < 600; ++step) {
        *delay_ms = 80 + (20 * std::fmod(step / (10 * period_s), 1));
        run_exchanges(0.099);
      }
      *delay_ms = 40;
      run_exchanges(1.1);
      EXPECT_LE(get_error_ms(), get_excess_bound_ms()) << period_s;
      run_exchanges(1.1);
      EXPECT_LT(run_exchanges(20), 1.5) << period_s;
    }
  }
}

// The session opens on delays of 130 and 30 ms, so its offset is 50 ms wrong when both are 130 ms.
class HealedRouteTest : public PeerClockTest {
 protected:
  HealedRouteTest() {
    outbound_ms_ = 130;
    run_with_inbound_delays({30}, 10);
  }

  void run_with_inbound_delays(const std::vector<double>& delays_ms, double duration_s) {
    for (const double delay_ms : delays_ms) {
      inbound_ms_ = delay_ms;
      run_exchanges(duration_s);
    }
  }
  [[nodiscard]] double get_bias_ms() const {
    return std::abs(to_milliseconds(clock_.get_packet_estimate(get_receive_time()).healed_route_bias));
  }
};

TEST_F(HealedRouteTest, QueueBeforeTheRouteHasRestedDoesNotHideIt) {
  run_with_inbound_delays({130, 150, 170}, 2.1);
  run_with_inbound_delays({130}, 7);
  EXPECT_NEAR(get_bias_ms(), get_error_ms(), 2);
  EXPECT_GT(get_error_ms(), 45);
}

TEST_F(HealedRouteTest, QueueInTheOtherDirectionDoesNotEndTheBias) {
  run_with_inbound_delays({130}, 7);
  for (const double delay_ms : {170, 230, 270, 300, 330, 260, 130}) {
    outbound_ms_ = delay_ms;
    run_exchanges(2.1);
    EXPECT_NEAR(get_bias_ms(), 50, 2) << delay_ms;
  }
}

TEST_F(HealedRouteTest, BiasReturnsAfterALongQueueInTheOtherDirectionAndEndsWithTheRoute) {
  run_with_inbound_delays({130}, 7);
  outbound_ms_ = 230;
  run_exchanges(7);
  EXPECT_EQ(get_bias_ms(), 0);
  outbound_ms_ = 130;
  run_exchanges(1.2);
  EXPECT_NEAR(get_bias_ms(), 50, 2);
  run_with_inbound_delays({30}, 1.2);
  EXPECT_EQ(get_bias_ms(), 0);
}

TEST_F(HealedRouteTest, QueueThatGrowsGraduallyAndRestsIsNoRoute) {
  run_with_inbound_delays({60, 80, 100, 115}, 1.1);
  run_with_inbound_delays({130}, 10);
  EXPECT_EQ(get_bias_ms(), 0);
}

TEST_F(PeerClockTest, ReturnDelayCoversTheErrorAfterTheSlowerDirectionGetsShorter) {
  outbound_ms_ = 20;
  inbound_ms_ = 200;
  run_exchanges(10);
  inbound_ms_ = 110;
  for (int count = 0; count < 40; ++count) {
    run_exchanges(0.5);
    EXPECT_NEAR(get_error_ms(), 90, 2);
    EXPECT_NEAR(to_milliseconds(clock_.get_return_delay(get_receive_time())), 112, 3);
  }
}

TEST_F(PeerClockTest, OneDirectionThatGetsShorterNeverMovesTheOffset) {
  for (const double step_ms : {25.0, 60.0, 100.0}) {
    for (const double duration_s : {5.0, 3600.0}) {
      clock_ = {};
      outbound_ms_ = inbound_ms_ = 180;
      run_exchanges(6);
      inbound_ms_ -= step_ms;
      EXPECT_LT(run_exchanges(duration_s), 1.5) << step_ms << " ms for " << duration_s << " s";
      inbound_ms_ += step_ms;
      EXPECT_LT(run_exchanges(60), 1.5) << "after " << step_ms << " ms for " << duration_s << " s";
    }
  }
}

}  // namespace
}  // namespace viewcast

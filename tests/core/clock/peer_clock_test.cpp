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

  [[nodiscard]] double get_bound_ms() const {
    return to_milliseconds(clock_.get_absolute_error_bound(get_receive_time()));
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

  // Returns whether the causal interval has contained the true offset after every exchange.
  bool run_within_bounds(double duration_s) {
    for (const double end_s = time_s_ + duration_s; time_s_ < end_s;) {
      exchange_packets();
      const Duration offset = get_peer_time(time_s_) - TimePoint{from_seconds(time_s_)};
      if (!clock_.get_packet_estimate(get_receive_time()).causal_interval.contains({offset, offset})) return false;
    }
    return true;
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
  run_exchanges(12);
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
  EXPECT_NEAR(clock_.get_packet_estimate(get_receive_time()).skew * 1e6, 800, 30);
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

TEST_F(PeerClockTest, BoundsContainTheOffsetOverHoursOfAsymmetricRouteChanges) {
  interval_s_ = 0.2;
  for (int step = 0; step < 1500; ++step) {
    if (step % 3 != 1) outbound_ms_ = random_.draw_uniform(20, 100);
    if (step % 3 != 2) inbound_ms_ = random_.draw_uniform(20, 100);
    ASSERT_TRUE(run_within_bounds(random_.draw_uniform(1, 15))) << "step " << step;
  }
  outbound_ms_ = inbound_ms_ = 20;
  run_exchanges(20);
  EXPECT_LT(run_exchanges(20), 1);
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
      ASSERT_LE(get_error_ms(), get_bound_ms() + 1) << step_s;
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

TEST_F(PeerClockTest, BoundsCoverStallsInOneDirectionAndShrinkAfterThem) {
  inbound_noise_ms_ = 200;
  for (int session = 0; session < 100; ++session) {
    clock_ = {};
    ASSERT_TRUE(run_within_bounds(10)) << "session " << session;
  }
  inbound_noise_ms_ = 1;
  run_exchanges(10);
  EXPECT_LT(run_exchanges(10), 1);
  EXPECT_LT(get_bound_ms(), 42);
}

TEST_F(PeerClockTest, ErrorBoundGrowsWhileNoPacketArrives) {
  run_exchanges(10);
  EXPECT_LT(get_bound_ms(), 41);
  time_s_ += 20;
  EXPECT_GT(get_bound_ms(), 44);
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

// The queue rises and falls as a TCP transfer's does.
TEST_F(PeerClockTest, BoundsCoverAOneWayQueueThatStoodForTheFirstMinute) {
  for (double* delay_ms : {&outbound_ms_, &inbound_ms_}) {
    for (const double period_s : {3.0, 7.0, 15.0}) {
      clock_ = {};
      for (int step = 0; step < 600; ++step) {
        *delay_ms = 80 + (20 * std::fmod(step / (10 * period_s), 1));
        ASSERT_TRUE(run_within_bounds(0.099)) << period_s;
      }
      *delay_ms = 40;
      EXPECT_TRUE(run_within_bounds(12)) << period_s;
      EXPECT_LT(run_exchanges(20), 1.5) << period_s;
    }
  }
}

}  // namespace
}  // namespace viewcast

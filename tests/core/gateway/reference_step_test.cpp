// What a viewer is told about true time after clocks pause or step. Site 0 has two gateways, and two others have one.
#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/clock/peer_clock.h"
#include "core/clock/reference_reading.h"
#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

class ReferenceStepTest : public testing::Test {
 protected:
  static constexpr Duration kEpoch = 1'800'000'000s;

  ReferenceStepTest() {
    network_.site_delay = 150ms;
    for (size_t index = 0; index < gateways_.size(); ++index) start_gateway(index);
    run_for(8s);
  }

  // With an empty disk.
  void start_gateway(size_t index) {
    const size_t site_index = std::max<size_t>(index, 1) - 1;
    GatewayConfig config = index < 2 ? make_config(0, static_cast<uint16_t>(index), 2) : make_config(site_index);
    if (site_index > 0) config.peers = {{make_site_name(0), make_config(0, 0, 2).public_addresses}};
    if (site_index == 0) config.peers = {{make_site_name(1), make_config(1).public_addresses}};
    gateways_.at(index) = &network_.start_gateway(site_index, config);
    if (index == 0) viewer_ = &network_.connect_peer(*gateways_[0], {Role::kViewer, make_site_name(0), 0, "wall"});
  }

  void run_for(Duration duration) {
    for (; duration > 0us; duration -= kReferenceReadingInterval) {
      for (size_t index = 0; GatewayNode * node : gateways_) {
        if (const auto error = source_errors_.at(index++))
          node->gateway.record_reference_reading({node->get_time(), kEpoch + node->true_time + *error, 1ms});
      }
      network_.run_for(kReferenceReadingInterval);
    }
  }

  // The clocks of the gateway and of `client` stand still, and the gateway's packets are lost.
  void pause_clock(Duration duration, size_t index = 0, Node* client = nullptr) {
    const SocketAddress address = index == 0 ? make_address(0, 0) : make_address(index - 1, 0);
    const auto is_reachable =
        std::exchange(network_.is_reachable, [address](const SocketAddress& source, const SocketAddress& destination) {
          return source != address && destination != address;
        });
    for (; duration > 0us; duration -= 1ms) {
      network_.run_for(1ms);
      gateways_.at(index)->clock_offset -= 1ms;
      if (client != nullptr) client->clock_offset -= 1ms;
    }
    network_.is_reachable = is_reachable;
  }

  // Site 1 has one gateway.
  ScriptedPeer& connect_viewer_at_site_1() {
    return network_.connect_peer(*gateways_[2], {Role::kViewer, make_site_name(1), 0, "wall"});
  }

  // Returns the stated error.
  Duration expect_true_reference_at_site_1(const ScriptedPeer& viewer) {
    const GatewayNode& node = *gateways_[2];
    const TimeReference reference =
        viewer.find_message<GatewayClock>(Topic::kTimeReference).value_or(GatewayClock{}).reference;
    EXPECT_TRUE(reference.is_trusted());
    EXPECT_LE(std::abs((reference.get_offset(node.get_time()) + node.clock_offset - kEpoch).count()),
              reference.error.count());
    return reference.error;
  }

  // Returns the stated error.
  Duration expect_true_reference(Duration leap = 0s) {
    const TimeReference reference =
        viewer_->find_message<GatewayClock>(Topic::kTimeReference).value_or(GatewayClock{}).reference;
    const Duration deviation =
        reference.get_offset(gateways_[0]->get_time()) + gateways_[0]->clock_offset - kEpoch - leap;
    EXPECT_TRUE(reference.is_trusted());
    EXPECT_LE(std::abs(deviation.count()), reference.error.count());
    return reference.error;
  }

  GatewayNetwork network_;
  std::array<GatewayNode*, 4> gateways_{};
  std::array<std::optional<Duration>, 4> source_errors_{0ms, 0ms, 0ms, 0ms};
  ScriptedPeer* viewer_ = nullptr;
};

TEST_F(ReferenceStepTest, PauseOfTheMachineIsNoFaultOfTheSource) {
  for (const Duration pause : {120ms, 15ms, 400ms}) {
    pause_clock(pause);
    run_for(3s);
    EXPECT_LT(expect_true_reference(), 2ms) << pause.count();
    run_for(10s);
    EXPECT_LT(expect_true_reference(), 2ms) << pause.count();
  }
}

TEST_F(ReferenceStepTest, SourceThatPausesWithTheMachineIsCorrected) {
  pause_clock(120ms);
  source_errors_[0] = -120ms;
  run_for(6s);
  expect_true_reference();
  source_errors_[0] = 0ms;
  run_for(1s);
  EXPECT_LT(expect_true_reference(), 2ms);
}

TEST_F(ReferenceStepTest, PauseBesideALongerRouteIsCovered) {
  network_.site_delay += 10ms;
  pause_clock(60ms);
  source_errors_[0] = -60ms;
  run_for(4s);
  for (int count = 0; count < 30; ++count) {
    run_for(500ms);
    expect_true_reference();
  }
  source_errors_[0] = 0ms;
  run_for(1s);
  EXPECT_LT(expect_true_reference(), 2ms);
}

TEST_F(ReferenceStepTest, TwoPausesAddUp) {
  for (const bool is_source_paused : {true, false}) {
    for (const Duration interval : {250ms, 500ms, 1000ms, 2000ms, 4000ms}) {
      SCOPED_TRACE(testing::Message() << is_source_paused << " " << interval.count());
      for (const Duration total_pause : {60ms, 120ms}) {
        pause_clock(60ms);
        if (is_source_paused) source_errors_[0] = -total_pause;
        run_for(interval);
      }
      run_for(4s);
      expect_true_reference();
      source_errors_[0] = 0ms;
      run_for(12s);
      ASSERT_LT(expect_true_reference(), 2ms);
    }
  }
}

TEST_F(ReferenceStepTest, PauseWithoutLocalPeersIsCovered) {
  GatewayNode& node = *gateways_[2];
  pause_clock(120ms, 2);
  source_errors_[2] = -120ms;
  run_for(5s);
  ScriptedPeer& viewer = network_.connect_peer(node, {Role::kViewer, make_site_name(1), 0, "wall"});
  run_for(2s);
  const TimeReference reference =
      viewer.find_message<GatewayClock>(Topic::kTimeReference).value_or(GatewayClock{}).reference;
  EXPECT_LE(std::chrono::abs(reference.get_offset(node.get_time()) + node.clock_offset - kEpoch), reference.error);
  source_errors_[2] = 0ms;
  run_for(1s);
  EXPECT_EQ(node.get_status().time.reference_state, ReferenceState::kTracking);
}

TEST_F(ReferenceStepTest, PauseThatTheClientsShareIsCovered) {
  ScriptedPeer& viewer = connect_viewer_at_site_1();
  run_for(5s);
  pause_clock(120ms, 2, &viewer);
  source_errors_[2] = -120ms;
  run_for(15s);
  expect_true_reference_at_site_1(viewer);
  source_errors_[2] = 0ms;
  run_for(1s);
  EXPECT_LT(expect_true_reference_at_site_1(viewer), 2ms);
}

// On an overloaded machine, some packets wait for their process.
class StalledPacketsTest : public ReferenceStepTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(StalledPacketsTest, PauseThatTheClientsShareIsCovered) {
  Random random(GetParam());
  network_.enqueue_packet = [&](Duration, const SocketAddress&, size_t) {
    return random.draw_uniform(0, 1) < 0.2 ? from_milliseconds(random.draw_uniform(0, 40)) : 0us;
  };
  ScriptedPeer& viewer = connect_viewer_at_site_1();
  run_for(5s);
  pause_clock(120ms, 2, &viewer);
  source_errors_[2] = -120ms;
  run_for(4s);
  for (int count = 0; count < 12 && !HasFailure(); ++count) {
    SCOPED_TRACE(count);
    run_for(1s);
    expect_true_reference_at_site_1(viewer);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StalledPacketsTest, testing::Range<uint64_t>(1, 41));
// With these seeds, several consecutive packets of one session wait.
INSTANTIATE_TEST_SUITE_P(RareSeeds, StalledPacketsTest, testing::Values(262, 377, 447));

// The viewer's own error bound covers a step of its session for at least 400 ms.
TEST_F(ReferenceStepTest, PauseIsCoveredBeforeTheClientsFollowIt) {
  for (const bool is_source_paused : {true, false}) {
    pause_clock(120ms);
    if (is_source_paused) source_errors_[0] = -120ms;
    for (int index = 0; index < 20; ++index) {
      for (int step = 0; step < 5; ++step) {
        viewer_->transport.request_acknowledgement(viewer_->get_time(), viewer_->gateway);
        network_.run_for(10ms);
      }
      run_for(kReferenceReadingInterval);
      SCOPED_TRACE(testing::Message() << is_source_paused << " " << index);
      const PeerClock& clock = *viewer_->transport.find_peer_clock(viewer_->gateway);
      if (clock.get_absolute_error_bound(viewer_->get_time()) < 60ms) expect_true_reference();
    }
    source_errors_[0] = 0ms;
    run_for(12s);
    EXPECT_LT(expect_true_reference(), 2ms);
  }
}

// A viewer intersects the references with these bounds. Idle sessions notice the pause at different times.
TEST_F(ReferenceStepTest, PeerClockBoundsCoverAPauseAboveTheOneWayDelay) {
  network_.site_delay = 60ms;
  size_t bound_count = 0;
  for (int pause_count = 0; pause_count < 4; ++pause_count) {
    run_for(12250ms);
    pause_clock(120ms);
    for (int index = 0; index < 16; ++index) {
      viewer_->transport.request_acknowledgement(viewer_->get_time(), viewer_->gateway);
      run_for(kReferenceReadingInterval);
      const GatewayClock clock = viewer_->find_message<GatewayClock>(Topic::kTimeReference).value_or(GatewayClock{});
      const Duration time = gateways_[0]->get_time().time_since_epoch();
      for (const PeerClockBound& bound : clock.peer_clocks) {
        // The gateways' clocks are seconds apart.
        const auto is_bounded = [&](const GatewayNode* node) {
          return bound.translate_stamp({.capture_time = node->get_time()}).contains({time, time});
        };
        EXPECT_TRUE(is_bounded(gateways_[2]) || is_bounded(gateways_[3])) << pause_count << " " << index;
        ++bound_count;
      }
    }
  }
  EXPECT_GT(bound_count, 0);
}

TEST_F(ReferenceStepTest, OtherSitesRestoreAStepForAGatewayWithAnEmptyDisk) {
  for (const Duration step : {60ms, -15ms}) {
    source_errors_[2] = step;
    run_for(3s);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      start_gateway(2);
      run_for(10s);
      expect_true_reference_at_site_1(connect_viewer_at_site_1());
    }
    source_errors_[2] = 0ms;
    run_for(2s);
    EXPECT_LT(expect_true_reference_at_site_1(connect_viewer_at_site_1()), 2ms);
  }
}

TEST_F(ReferenceStepTest, OtherSitesRestoreAPauseJustBeforeARestart) {
  for (const Duration delay : {250ms, 1000ms, 2000ms}) {
    SCOPED_TRACE(delay.count());
    pause_clock(120ms, 2);
    source_errors_[2] = -120ms;
    run_for(delay);
    start_gateway(2);
    run_for(12s);
    expect_true_reference_at_site_1(connect_viewer_at_site_1());
    source_errors_[2] = 0ms;
    run_for(12s);
  }
}

TEST_F(ReferenceStepTest, RestartOnAnotherRouteRestoresNoStep) {
  for (const Duration delay : {150ms, 100ms, 104ms, 150ms}) {
    network_.site_delay = delay;
    start_gateway(2);
    run_for(15s);
    EXPECT_LT(expect_true_reference_at_site_1(connect_viewer_at_site_1()), 2ms) << delay.count();
  }
}

TEST_F(ReferenceStepTest, StepAfterAPossiblePauseLeavesTheTimeBetweenThemCovered) {
  pause_clock(60ms, 2);
  source_errors_[2] = -60ms;
  run_for(8s);
  source_errors_[2] = 40ms;
  run_for(2s);
  EXPECT_GE(expect_true_reference_at_site_1(connect_viewer_at_site_1()), 50ms);
}

TEST_F(ReferenceStepTest, RebootedGatewayCoversItsSiblingEvenAfterThatStops) {
  source_errors_[0] = 9ms;
  start_gateway(0);
  run_for(3s);
  expect_true_reference();
  network_.is_reachable = [](const SocketAddress& source, const SocketAddress&) {
    return source != make_address(0, 1);
  };
  run_for(15s);
  expect_true_reference();
  source_errors_[0] = 0ms;
  run_for(1s);
  EXPECT_LT(expect_true_reference(), 2ms);
}

TEST_F(ReferenceStepTest, LeapSecondIsAccepted) {
  source_errors_.fill(-1s);
  run_for(4s);
  EXPECT_LT(expect_true_reference(-1s), 2ms);
}

TEST_F(ReferenceStepTest, StepThatOneSiteNeitherSharesNorWouldNoticeIsNotAccepted) {
  source_errors_ = {60ms, 60ms, 60ms, 0ms};
  run_for(10s);
  expect_true_reference();
}

TEST_F(ReferenceStepTest, InheritedHoldoverHasAMeasuredSkew) {
  source_errors_[0] = source_errors_[1] = std::nullopt;
  start_gateway(0);
  run_for(60s);
  EXPECT_LT(expect_true_reference(), 5ms);
}

}  // namespace
}  // namespace viewcast::gateway_test

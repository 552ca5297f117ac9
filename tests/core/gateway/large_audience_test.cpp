// A gateway with more than kLargeAudienceSize native viewers.
#include <gtest/gtest.h>

#include "core/gateway/cpu_admission.h"
#include "core/gateway/gateway_network.h"
#include "core/gateway_context/gateway_context.h"
#include "core/wire/view_messages.h"

namespace viewcast::gateway_test {
namespace {

constexpr size_t kViewerCount = 80;
constexpr Duration kTickPeriod = 67ms;
constexpr SocketAddress kOutsideHost = SocketAddress::from_ipv4(0xCB007105, 0);

GatewayConfig make_large_config(uint16_t gateway_index = 0, size_t gateway_count = 1) {
  GatewayConfig config = make_config(0, gateway_index, gateway_count);
  config.uplink_capacity = BitRate::from_mbps(10'000);
  return config;
}

// The outside viewers come first, and then one inside the studio. All rank the same four streams of two layers.
class LargeAudienceTest : public testing::Test {
 protected:
  LargeAudienceTest() {
    network_.site_delay = 2ms;
    for (uint16_t index = 0; index < 4; ++index) {
      cameras_.push_back(&network_.connect_peer(node_, {Role::kCamera, "site0", index}));
      request_.ranking.push_back(make_stream(0, index));
    }
    request_.accepts_partial_frames = true;
    for (size_t count = 0; count < kViewerCount; ++count)
      viewers_.push_back(&network_.connect_peer(node_, {Role::kViewer, "site0"}, kOutsideHost));
    viewers_.push_back(&network_.connect_peer(node_, {Role::kViewer, "site0"}));
    network_.run_for(1s);
    for (ScriptedPeer* viewer : viewers_) viewer->send_state(Topic::kViewRequest, request_);
    run_ticks(30);
  }

  // The layers differ in size, and the cameras are 1 ms apart.
  void run_ticks(int tick_count) {
    for (int count = 0; count < tick_count; ++count) {
      for (size_t index = 0; index < cameras_.size(); ++index) {
        ScriptedPeer& camera = *cameras_[index];
        const TimePoint now = camera.get_time();
        for (const uint8_t layer : {0, 1}) {
          const FrameInfo info{make_track_id(request_.ranking[index], layer), camera.next_frame_number, now,
                               static_cast<uint32_t>(13'000 + (layer * 1000) + (index * 100)), true};
          camera.transport.send_frame(now, camera.gateway,
                                      camera.transport.create_frame(info, {}, ByteVector(info.size)),
                                      {1, now + 300ms, now + 300ms});
        }
        ++camera.next_frame_number;
        network_.run_for(1ms);
      }
      network_.run_for(kTickPeriod - 4ms);
    }
  }

  void run_with_load(double busy_share, int sample_count) {
    for (int count = 0; count < sample_count; ++count) {
      node_.gateway.record_cpu_load({.busy_share = busy_share});
      run_ticks(3);
    }
  }

  void count_frames_of_three_ticks() {
    for (ScriptedPeer* viewer : viewers_) viewer->layer_frame_counts = {};
    run_ticks(3);
  }

  static StreamStatus get_top_status(const ScriptedPeer& viewer) {
    return viewer.find_message<ViewStatus>(Topic::kViewStatus).value().streams.at(0);
  }

  GatewayNetwork network_;
  GatewayNode& node_ = network_.start_gateway(0, make_large_config());
  ViewRequest request_{.view_id = 1};
  std::vector<ScriptedPeer*> cameras_;
  std::vector<ScriptedPeer*> viewers_;
};

TEST_F(LargeAudienceTest, SendsTheLayersOfAViewerInFewTrains) {
  size_t train_count = 0;
  std::pair<SocketAddress, size_t> train;
  network_.enqueue_packet = [&](Duration, const SocketAddress& destination, size_t wire_size) {
    const bool is_new_train = std::exchange(train, {destination, wire_size}) != std::pair(destination, wire_size);
    if (is_new_train && destination.ip == kOutsideHost.ip && wire_size > 1000) ++train_count;
    return 0us;
  };
  count_frames_of_three_ticks();
  for (const ScriptedPeer* viewer : viewers_) {
    EXPECT_EQ(viewer->layer_frame_counts[0], 12);
    EXPECT_EQ(viewer->layer_frame_counts[1], 12);
  }
  // Each of the 24 frames would be a train by itself.
  EXPECT_LE(train_count, kViewerCount * 12);
}

TEST_F(LargeAudienceTest, AViewChangeExaminesNoOtherView) {
  const auto count_examined_views = [&](bool are_views_changing) {
    const uint64_t start_count = node_.gateway.get_examined_view_count();
    for (ScriptedPeer* viewer : viewers_) {
      ViewRequest request = request_;
      ++request.view_id;
      std::ranges::reverse(request.ranking);
      if (are_views_changing) viewer->send_state(Topic::kViewRequest, request);
      network_.run_for(5ms);
    }
    return node_.gateway.get_examined_view_count() - start_count;
  };
  // In these 405 ms, each view is polled and given to the Forest at most three times, and admitted once for its change.
  EXPECT_LE(count_examined_views(false), viewers_.size() * 6);
  EXPECT_LE(count_examined_views(true), viewers_.size() * 7);
  network_.run_for(20ms);
  for (const ScriptedPeer* viewer : viewers_) EXPECT_EQ(get_top_status(*viewer).stream, request_.ranking.back());
}

TEST_F(LargeAudienceTest, ASaturatedGatewayShedsUpperLayersAndThenRefusesTheLastViewers) {
  const ScriptedPeer& first = *viewers_.front();
  const ScriptedPeer& last = *viewers_[kViewerCount - 1];
  const ScriptedPeer& inside = *viewers_.back();
  run_with_load(1, CpuAdmission::kMaxBusySampleCount);
  count_frames_of_three_ticks();
  EXPECT_EQ(last.layer_frame_counts[1], 12);

  run_with_load(1, 6);
  count_frames_of_three_ticks();
  EXPECT_EQ(last.layer_frame_counts[0], 12);
  EXPECT_LT(first.layer_frame_counts[1], 12);

  run_with_load(1, CpuAdmission::kMaxRefusingSampleCount - CpuAdmission::kMaxBusySampleCount);
  count_frames_of_three_ticks();
  EXPECT_EQ(first.layer_frame_counts[0], 12);
  EXPECT_EQ(get_top_status(first).layers.at(1).detail.cause, RefusalCause::kCpuFull);
  EXPECT_EQ(last.layer_frame_counts[0], 0);
  EXPECT_EQ(get_top_status(last).state, StreamState::kNoBandwidth);
  EXPECT_EQ(get_top_status(last).detail.cause, RefusalCause::kCpuFull);
  EXPECT_EQ(inside.layer_frame_counts[1], 12);

  run_with_load(0.5, 6);
  count_frames_of_three_ticks();
  EXPECT_EQ(last.layer_frame_counts[1], 12);
  EXPECT_EQ(get_top_status(last).state, StreamState::kFlowing);
}

TEST_F(LargeAudienceTest, AGatewayThatRefusesViewersStartsNoHandshakeWithAnotherOutsideOne) {
  run_with_load(1, CpuAdmission::kMaxRefusingSampleCount + 6);
  const ScriptedPeer& outside = network_.connect_peer(node_, {Role::kViewer, "site0"}, kOutsideHost);
  const ScriptedPeer& inside = network_.connect_peer(node_, {Role::kViewer, "site0"});
  const ScriptedPeer& camera = network_.connect_peer(node_, {Role::kCamera, "site0", 5}, kOutsideHost);
  run_with_load(1, 3);
  EXPECT_EQ(outside.transport.get_session_table().get_dial_status(node_.address), DialStatus::kOverloaded);
  EXPECT_NE(inside.gateway, PeerId::kNone);
  EXPECT_NE(camera.gateway, PeerId::kNone);
  run_with_load(0.5, 12);
  EXPECT_NE(outside.gateway, PeerId::kNone);
}

// Every viewer has a session with both gateways.
class LargeAudienceFailoverTest : public testing::Test {
 protected:
  LargeAudienceFailoverTest() {
    network_.run_for(1s);
    for (size_t count = 0; count < kViewerCount; ++count) {
      ScriptedPeer& viewer = network_.connect_peer(active_, {Role::kViewer, "site0"});
      viewer.transport.start_dialing(viewer.get_time(), standby_.address);
      viewers_.push_back(&viewer);
    }
    network_.run_for(200ms);
    for (ScriptedPeer* viewer : viewers_) {
      // Each Transport numbers its peers from 1.
      for (const PeerId peer : {PeerId{1}, PeerId{2}}) viewer->transport.set_heartbeat_interval(peer, 500ms);
    }
    network_.run_for(3s);
  }

  void cut_viewers_from_active_gateway(size_t viewer_count) {
    ASSERT_TRUE(active_.gateway.is_active());
    std::set<SocketAddress> addresses;
    for (size_t index = 0; index < viewer_count; ++index) addresses.insert(viewers_[index]->address);
    network_.is_reachable = [this, addresses](const SocketAddress& source, const SocketAddress& destination) {
      return source != active_.address || !addresses.contains(destination);
    };
  }

  GatewayNetwork network_;
  GatewayNode& active_ = network_.start_gateway(0, make_large_config(0, 2));
  GatewayNode& standby_ = network_.start_gateway(0, make_large_config(1, 2));
  std::vector<ScriptedPeer*> viewers_;
};

// The active gateway falls silent, except for the notices that its host would send.
TEST_F(LargeAudienceFailoverTest, LivenessNoticesDelayATakeoverOnlyForALimitedTime) {
  const std::vector<LivenessNotice> notices = active_.liveness_notices;
  ASSERT_EQ(notices.size(), 1);
  const SocketAddress address = active_.address;
  network_.kill_node(active_);
  const auto send_notices = [&](Duration duration) {
    for (Duration time{}; time < duration; time += kLivenessInterval) {
      ByteVector datagram = notices[0].datagram;
      standby_.gateway.receive_datagram(standby_.get_time(), address, datagram);
      network_.run_for(kLivenessInterval);
    }
  };
  send_notices(kMaxLivenessTime);
  EXPECT_FALSE(standby_.gateway.is_active());
  send_notices(70ms);
  EXPECT_TRUE(standby_.gateway.is_active());
}

TEST_F(LargeAudienceFailoverTest, AFewUnreachedViewersCauseNoTakeover) {
  cut_viewers_from_active_gateway(5);
  network_.run_for(4s);
  EXPECT_FALSE(standby_.gateway.is_active());
}

TEST_F(LargeAudienceFailoverTest, MoreSessionsAtTheStandbyCauseNoTakeover) {
  for (size_t count = 0; count < kViewerCount; ++count) {
    ScriptedPeer& viewer = network_.connect_peer(standby_, {Role::kViewer, "site0"});
    viewer.transport.set_heartbeat_interval(viewer.gateway, 500ms);
  }
  network_.run_for(4s);
  EXPECT_FALSE(standby_.gateway.is_active());
}

TEST_F(LargeAudienceFailoverTest, TheStandbyReplacesAGatewayThatReachesHalfOfTheViewers) {
  cut_viewers_from_active_gateway(kViewerCount / 2);
  network_.run_for(3s);
  EXPECT_TRUE(standby_.gateway.is_active());
}

TEST_F(LargeAudienceFailoverTest, TheStandbyQuicklyReplacesAGatewayThatReachesNoViewer) {
  cut_viewers_from_active_gateway(kViewerCount);
  network_.run_for(550ms);
  EXPECT_TRUE(standby_.gateway.is_active());
}

}  // namespace
}  // namespace viewcast::gateway_test

// A starting gateway of site 0 with an empty disk. Sites 1 and 2 run, and the tests make them unreachable.
#include "core/gateway/start_barrier.h"

#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

class StartBarrierTest : public testing::Test {
 protected:
  StartBarrierTest() {
    network_.is_reachable = [this](const SocketAddress& source, const SocketAddress& /*destination*/) {
      return std::ranges::none_of(silent_site_indexes_,
                                  [&](size_t site_index) { return source.ip == make_address(site_index, 0).ip; });
    };
    for (const size_t site_index : {1, 2}) {
      network_.start_gateway(site_index, make_config(site_index));
      config_.peers.push_back({make_site_name(site_index), {make_address(site_index, 0)}});
    }
    network_.run_for(StartBarrier::kAirStateTimeout);
  }

  void start_studio() {
    studio_ = &network_.start_gateway(0, config_);
    studio_->gateway.get_air_switch().mark_state_missing();
    camera_ = &network_.connect_peer(*studio_, {Role::kCamera, "site0"});
    inside_viewer_ = &network_.connect_peer(*studio_, {Role::kViewer, "site0", 0, "wall"});
    guest_ = &network_.connect_peer(*studio_, {Role::kViewer, "site0", 0, "guest", {.site_names = {"site0"}}});
    for (ScriptedPeer* viewer : {inside_viewer_, guest_}) {
      viewer->send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}});
    }
  }

  void publish_frames(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      camera_->publish_frame(make_stream(0, 0));
      network_.run_for(50ms);
    }
  }

  GatewayNetwork network_;
  GatewayConfig config_ = make_config(0);
  std::vector<size_t> silent_site_indexes_;
  GatewayNode* studio_ = nullptr;
  ScriptedPeer* camera_ = nullptr;
  ScriptedPeer* inside_viewer_ = nullptr;
  ScriptedPeer* guest_ = nullptr;
};

TEST_F(StartBarrierTest, EndsOnceEverySiteHasAnswered) {
  start_studio();
  publish_frames(1500ms);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, LastsUntilItsTimeoutsIfOneOfTwoSitesAnswers) {
  silent_site_indexes_ = {2};
  start_studio();
  publish_frames(1700ms);
  EXPECT_TRUE(inside_viewer_->frame_counts.empty());
  publish_frames(3s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  publish_frames(1s);
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, ASiteWithoutPeersWaitsForItsSibling) {
  config_ = make_config(0, 0, 2);
  config_.public_addresses.clear();
  start_studio();
  publish_frames(1700ms);
  EXPECT_TRUE(inside_viewer_->frame_counts.empty());
  publish_frames(1s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
}

TEST_F(StartBarrierTest, AnIsolatedGatewayWithAnEmptyDiskIsOffTheAirUntilASiteAnswers) {
  silent_site_indexes_ = {1, 2};
  start_studio();
  publish_frames(10s);
  EXPECT_FALSE(inside_viewer_->frame_counts.empty());
  EXPECT_TRUE(guest_->frame_counts.empty());
  EXPECT_TRUE(studio_->get_status().is_off_air);
  silent_site_indexes_ = {2};
  publish_frames(5s);
  EXPECT_FALSE(guest_->frame_counts.empty());
}

TEST_F(StartBarrierTest, ASiteThatMissedAnOffPassesItOnFromAThirdSite) {
  silent_site_indexes_ = {2};
  start_studio();
  network_.run_for(2s);
  studio_->gateway.get_air_switch().apply_command(studio_->get_time(), /*is_off_air=*/true, {});
  network_.run_for(1s);
  silent_site_indexes_ = {0};
  GatewayConfig relay_config = make_config(2);
  relay_config.peers = {config_.peers[0]};
  network_.start_gateway(2, relay_config);
  network_.run_for(2s);
  silent_site_indexes_ = {1};
  const GatewayNode& restarted_node = network_.start_gateway(0, config_);
  network_.run_for(1s);
  EXPECT_TRUE(restarted_node.get_status().is_off_air);
}

TEST_F(StartBarrierTest, AnOnEndsTheOffOfAnEmptyDiskOnlyForItsSources) {
  silent_site_indexes_ = {1, 2};
  start_studio();
  publish_frames(6s);
  studio_->gateway.get_air_switch().apply_command(studio_->get_time(), /*is_off_air=*/false, 0);
  publish_frames(2s);
  EXPECT_FALSE(guest_->frame_counts.empty());
  EXPECT_TRUE(studio_->get_status().is_off_air);
}

}  // namespace
}  // namespace viewcast::gateway_test

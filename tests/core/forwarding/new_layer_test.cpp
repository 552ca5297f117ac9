// The first frames of a layer that a camera adds, at a relay and at the site behind it.
#include <gmock/gmock.h>

#include "core/clock/reference_reading.h"
#include "core/gateway/gateway_network.h"
#include "core/wire/view_messages.h"

namespace viewcast::gateway_test {
namespace {

class NewLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    network_.site_delay = 120ms;
    network_.is_reachable = [](const SocketAddress& source, const SocketAddress& destination) {
      const auto relay_ip = make_address(1, 0).ip;
      return source.ip == destination.ip || source.ip == relay_ip || destination.ip == relay_ip;
    };
    for (size_t site_index = 0; site_index < 3; ++site_index) {
      GatewayConfig config = make_config(site_index);
      if (site_index != 1) config.peers = {{.addresses = {make_address(1, 0)}}};
      nodes_.push_back(&network_.start_gateway(site_index, config));
    }
    // Packets alone cannot prove a round trip of 480 ms. The references are held over after these readings.
    for (int count = 0; count < 20; ++count) {
      for (GatewayNode* node : nodes_) node->gateway.record_reference_reading({node->get_time(), node->true_time, 2ms});
      network_.run_for(kReferenceReadingInterval);
    }
    camera_ = &network_.connect_peer(*nodes_[0], {.role = Role::kCamera, .site_name = "site0"});
  }

  ScriptedPeer& add_viewer(size_t site_index, ViewRequest request) {
    ScriptedPeer& viewer = network_.connect_peer(
        *nodes_[site_index], {.role = Role::kViewer, .site_name = make_site_name(site_index), .viewer_name = "wall"});
    request.view_id = 1;
    request.ranking = {stream_};
    viewer.send_state(Topic::kViewRequest, request);
    return viewer;
  }

  void publish_frames(size_t frame_count, size_t layer_count) {
    for (size_t index = 0; index < frame_count; ++index) {
      camera_->publish_layers(stream_, std::vector(layer_count, true));
      network_.run_for(67ms);
    }
  }

  GatewayNetwork network_;
  std::vector<GatewayNode*> nodes_;
  ScriptedPeer* camera_ = nullptr;
  StreamId stream_ = make_stream(0, 0);
};

TEST_F(NewLayerTest, EveryFrameOfALayerArrivesWhenItBeginsAndWhenItReturns) {
  const ScriptedPeer& viewer = add_viewer(2, {});
  publish_frames(60, 1);
  for (const size_t expected_count : {30, 60}) {
    publish_frames(30, 2);
    publish_frames(90, 1);
    EXPECT_EQ(viewer.layer_frame_counts[1], expected_count);
  }
}

TEST_F(NewLayerTest, ASiteThatDoesNotRequestTheLayerGetsOnlyItsFirstFrames) {
  add_viewer(1, {.accepts_partial_frames = true, .layer_limits = {1}});
  publish_frames(60, 1);
  publish_frames(15, 2);
  size_t upper_frame_count = 0;
  nodes_[1]->gateway.set_frame_observer(
      [&](TimePoint /*now*/, const FrameInfo& info) { upper_frame_count += info.track.layer; });
  publish_frames(30, 2);
  EXPECT_EQ(upper_frame_count, 0);
}

}  // namespace
}  // namespace viewcast::gateway_test

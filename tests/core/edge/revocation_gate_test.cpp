// The RevocationGate between a studio's gateway, which has the list, and the gateways and edges of other sites.
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/edge/edge.h"
#include "core/gateway/gateway_network.h"
#include "core/wire/data_messages.h"

namespace viewcast::gateway_test {
namespace {

constexpr size_t kLongListSize = 20'000;
constexpr size_t kFrameCount = 60;

struct ViewerEdgeNode final : Node {
  ViewerEdgeNode(const SocketAddress& node_address, const std::string& site_name, const EdgeParentConfig& parent,
                 uint64_t seed)
      : Node(node_address, {.role = Role::kEdge, .site_name = site_name}, seed * 7919ms),
        edge({.parents = {parent}, .has_host_last_hops = false}, *security, *this, seed) {}

  Endpoint& get_endpoint() override { return edge; }

  Edge edge;
};

class RevocationGateTest : public testing::Test {
 protected:
  RevocationGateTest() {
    publisher_.send_state(Topic::kDataPublication, DataPublication{descriptor_});
    network_.run_for(2s);
  }

  static Identity make_viewer(const std::string& site_name, const std::string& name) {
    return {Role::kViewer, site_name, 0, name};
  }

  // Revokes the viewer "lost" of the site, and serial_count - 1 other credentials.
  static ByteVector make_list(const std::string& site_name, size_t serial_count) {
    std::vector serials{get_simulated_serial(make_viewer(site_name, "lost"))};
    for (Random random(1); serials.size() < serial_count;) serials.push_back(CredentialSerial{random.draw_bits()});
    return make_simulated_revocation_list(1, serials);
  }

  void revoke_viewer(const std::string& site_name, size_t serial_count) {
    ASSERT_TRUE(studio_.gateway.update_revocation_list(studio_.get_time(), make_list(site_name, serial_count)));
  }

  GatewayNode& start_second_gateway() {
    GatewayConfig config = make_config(1);
    config.peers = {{make_site_name(0), {make_address(0, 0)}}};
    return network_.start_gateway(1, config);
  }

  Node& start_edge(size_t site_index, size_t parent_site_index) {
    return network_.add_node<ViewerEdgeNode>(
        make_address(site_index, 0), make_site_name(site_index),
        EdgeParentConfig{make_site_name(parent_site_index), {make_address(parent_site_index, 0)}});
  }

  void connect_viewers(const Node& server) {
    for (auto [viewer, name] : {std::pair(&valid_, "foyer"), std::pair(&revoked_, "lost")}) {
      *viewer = &network_.connect_peer(server, make_viewer(server.security->get_identity().site_name, name));
      if (server.security->get_identity().role == Role::kEdge)
        (*viewer)->send_state(Topic::kEdgeSelection, EdgeSelection{.term = 1});
      (*viewer)->send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}});
      (*viewer)->send_state(Topic::kDataRequest, DataRequest{{descriptor_.get_id()}});
    }
  }

  // Publishes as many frames as messages. The viewers' counts then cover only this call.
  void publish_data(size_t count = kFrameCount) {
    for (ScriptedPeer* viewer : {valid_, revoked_}) {
      viewer->frame_counts.clear();
      viewer->data_packets.clear();
    }
    for (size_t index = 0; index < count; ++index) {
      camera_.publish_frame(make_stream(0, 0));
      const DataPacket packet{
          .track = descriptor_.get_id(), .packet_number = ++packet_number_, .capture_time = publisher_.get_time()};
      publisher_.transport.send_event(publisher_.get_time(), publisher_.gateway, Topic::kDataPacket,
                                      encode_message(packet));
      network_.run_for(67ms);
    }
  }

  void expect_only_valid_viewer_served() {
    publish_data(2 * kFrameCount);
    EXPECT_THAT(revoked_->frame_counts, testing::IsEmpty());
    EXPECT_EQ(revoked_->data_packets.size(), 0);
    publish_data();
    EXPECT_EQ(valid_->frame_counts[make_stream(0, 0)], kFrameCount);
    EXPECT_EQ(valid_->data_packets.size(), kFrameCount);
  }

  // The cut lasts for 15 frames before the revocation, and for later_frame_count after it.
  void revoke_during_cut(size_t later_frame_count) {
    publish_data();
    ASSERT_GT(revoked_->frame_counts[make_stream(0, 0)], 0);
    network_.is_reachable = [](const SocketAddress& source, const SocketAddress& destination) {
      return source.ip == destination.ip;
    };
    publish_data(15);
    revoke_viewer(make_site_name(1), 1);
    publish_data(later_frame_count);
    network_.is_reachable = [](const SocketAddress& /*source*/, const SocketAddress& /*destination*/) { return true; };
  }

  DataTrackDescriptor descriptor_{"site0", "cues", "", 64'000, 20};
  uint64_t packet_number_ = 0;
  GatewayNetwork network_;
  GatewayNode& studio_ = network_.start_gateway(0, make_config(0));
  ScriptedPeer& camera_ = network_.connect_peer(studio_, {Role::kCamera, "site0"});
  ScriptedPeer& publisher_ = network_.connect_peer(studio_, {Role::kTrack, "site0", 0, "cues"});
  ScriptedPeer* valid_ = nullptr;
  ScriptedPeer* revoked_ = nullptr;
};

// The parameter is the number of frames from the revocation to the end of the cut.
class RevocationDuringCutTest : public RevocationGateTest, public testing::WithParamInterface<size_t> {};

TEST_P(RevocationDuringCutTest, AGatewayGetsNoDataBeforeTheList) {
  GatewayNode& gateway = start_second_gateway();
  network_.run_for(2s);
  connect_viewers(gateway);
  revoke_during_cut(GetParam());
  expect_only_valid_viewer_served();
}

TEST_P(RevocationDuringCutTest, AnEdgeGetsNoDataBeforeTheList) {
  connect_viewers(start_edge(1, 0));
  revoke_during_cut(GetParam());
  expect_only_valid_viewer_served();
}

INSTANTIATE_TEST_SUITE_P(Cuts, RevocationDuringCutTest, testing::Values(9, 26, 60));

TEST_F(RevocationGateTest, AStartingEdgeGetsNoDataBeforeALongList) {
  revoke_viewer(make_site_name(1), kLongListSize);
  connect_viewers(start_edge(1, 0));
  expect_only_valid_viewer_served();
}

TEST_F(RevocationGateTest, AnEdgeBelowAStartingEdgeGetsNoDataBeforeALongList) {
  revoke_viewer(make_site_name(2), kLongListSize);
  start_edge(1, 0);
  connect_viewers(start_edge(2, 1));
  expect_only_valid_viewer_served();
}

TEST_F(RevocationGateTest, AStartingEdgeThatHasTheListDoesNotWaitForItsTransfer) {
  revoke_viewer(make_site_name(1), 4 * kLongListSize);
  Node& edge = start_edge(1, 0);
  ASSERT_TRUE(edge.security->update_revocation_list(make_list(make_site_name(1), 4 * kLongListSize)));
  connect_viewers(edge);
  publish_data(20);
  EXPECT_GT(valid_->frame_counts[make_stream(0, 0)], 0);
}

TEST_F(RevocationGateTest, ALongListOnARunningSessionCostsAValidViewerNothing) {
  GatewayNode& gateway = start_second_gateway();
  network_.run_for(2s);
  connect_viewers(gateway);
  publish_data();
  revoke_viewer(make_site_name(1), kLongListSize);
  publish_data();
  EXPECT_EQ(valid_->frame_counts[make_stream(0, 0)], kFrameCount);
  EXPECT_EQ(valid_->data_packets.size(), kFrameCount);
  EXPECT_EQ(revoked_->gateway, PeerId::kNone);
}

TEST_F(RevocationGateTest, ExpectedFailureARevokedViewerGetsDataWhileALongListIsInTransfer) {
  GatewayNode& gateway = start_second_gateway();
  network_.run_for(2s);
  connect_viewers(gateway);
  publish_data();
  revoke_viewer(make_site_name(1), kLongListSize);
  publish_data();
  EXPECT_GT(revoked_->frame_counts[make_stream(0, 0)], 0);
  EXPECT_GT(revoked_->data_packets.size(), 0);
  expect_only_valid_viewer_served();
}

}  // namespace
}  // namespace viewcast::gateway_test

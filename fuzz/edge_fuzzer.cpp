// An edge's parent, its child and a native viewer send it arbitrary control messages and frames, after valid ones that
// make it serve.
#include "core/base/error.h"
#include "core/edge/edge.h"
#include "peer_messages.h"

namespace viewcast::gateway_test {
namespace {

constexpr SocketAddress kParentAddress = make_address(0, 51);

Identity make_edge_identity(uint16_t index) {
  return {.role = Role::kEdge, .site_name = "eu", .index = index};
}

struct EdgeNode final : Node {
  EdgeNode(const SocketAddress& node_address, const EdgeConfig& config, uint64_t seed)
      : Node(node_address, make_edge_identity(0), 0ms), edge(config, *security, *this, seed) {}

  Endpoint& get_endpoint() override { return edge; }

  Edge edge;
};

void run_input(ByteSpan input) {
  GatewayNetwork network;
  auto& parent = network.add_node<ScriptedPeer>(kParentAddress, make_edge_identity(1), ProtocolSupport{});
  auto& node = network.add_node<EdgeNode>(make_address(0, 50), EdgeConfig{.parents = {{"eu", {kParentAddress}}}});
  ScriptedPeer& child = network.connect_peer(node, make_edge_identity(2));
  ScriptedPeer& viewer = network.connect_peer(node, {.role = Role::kViewer, .site_name = "eu", .viewer_name = "guest"});
  const std::array<ScriptedPeer*, 3> peers{&parent, &child, &viewer};
  for (ScriptedPeer* peer : peers) peer->transport.set_heartbeat_interval(peer->gateway, kEdgeHeartbeatInterval);
  // A peer cannot create a frame that it has received.
  child.next_frame_number = 1000;
  viewer.next_frame_number = 2000;
  parent.send_state(Topic::kGatewayRole, GatewayRole{.is_active = true, .term = 1});
  parent.send_state(Topic::kEdgeOffer,
                    EdgeOffer{.is_available = true, .origin_name = "hub", .path = {{make_site_id("eu"), 1}}});
  child.send_state(Topic::kEdgeDemand,
                   EdgeDemand{.is_selected = true, .deadline = 600ms, .streams = {{make_stream(0, 0), {1, 1}}}});
  viewer.send_state(Topic::kEdgeSelection, EdgeSelection{.term = 1});
  viewer.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {make_stream(0, 0)}});
  network.run_for(50ms);
  VIEWCAST_ASSERT(node.edge.get_state() == EdgeState::kServing);
  send_peer_messages(network, peers, input);
  network.run_for(300ms);
  std::ignore = node.edge.get_status(node.get_time());
}

}  // namespace
}  // namespace viewcast::gateway_test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::gateway_test::run_input({data, size});
  return 0;
}

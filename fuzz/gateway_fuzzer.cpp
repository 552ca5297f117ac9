// Authenticated peers of every role send arbitrary control messages to a gateway.
#include "core/gateway/status_exchange.h"
#include "peer_messages.h"

namespace viewcast::gateway_test {
namespace {

void run_input(ByteSpan input) {
  GatewayNetwork network;
  GatewayNode& node = network.start_gateway(0, make_config(0));
  const std::array<ScriptedPeer*, 4> peers = {
      &network.connect_peer(node, {.site_name = "site0", .index = 1}),
      &network.connect_peer(node, {.site_name = "site1"}),
      &network.connect_peer(node, {.role = Role::kCamera, .site_name = "site0"}),
      &network.connect_peer(node, {.role = Role::kViewer, .site_name = "site0", .viewer_name = "viewer"})};
  peers[1]->send_state(Topic::kGatewayRole, GatewayRole{.is_active = true, .term = 1});
  send_peer_messages(network, peers, input);
  node.gateway.get_status_exchange().request_statuses(node.get_time());
  network.run_for(300ms);
  encode_message(node.get_status());
}

}  // namespace
}  // namespace viewcast::gateway_test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::gateway_test::run_input({data, size});
  return 0;
}

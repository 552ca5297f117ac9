// Decodes a fuzzer's input into the messages of scripted peers.
#pragma once

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {

// `input` is a sequence of: peer and milliseconds to wait (1 byte), topic (1 byte), message size (1 byte), message.
// Topic 0 publishes a frame.
inline void send_peer_messages(GatewayNetwork& network, std::span<ScriptedPeer* const> peers, ByteSpan input) {
  constexpr size_t kMaxMessageCount = 40;
  for (size_t count = 0; input.size() >= 3 && count < kMaxMessageCount; ++count) {
    ScriptedPeer& peer = *peers[input[0] % peers.size()];
    const ByteSpan message = input.subspan(3, std::min<size_t>(input[2], input.size() - 3));
    if (input[1] == 0) {
      peer.publish_frame(make_stream(message.size() % 2, 0), message.size() % 3 == 0);
    } else {
      peer.transport.set_state(peer.get_time(), peer.gateway, Topic{input[1]}, message);
    }
    network.run_for(Duration(2ms) + (input[0] / peers.size() * 1ms));
    input = input.subspan(3 + message.size());
  }
}

}  // namespace viewcast::gateway_test

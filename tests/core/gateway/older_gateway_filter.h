// Makes gateways of a GatewayNetwork exchange the messages of release 0.3.0. In both directions, it resets the fields
// that PathHealth and SiblingState have gained since, and those of AirLedgers that describe the initial `off`.
#pragma once

#include <cstring>

#include "core/base/xxhash.h"
#include "core/gateway/gateway_network.h"
#include "core/link/control_format.h"
#include "core/link/delta_codec.h"
#include "core/session/session_packets.h"
#include "core/wire/air_ledger.h"

namespace viewcast::gateway_test {

// Assign it to GatewayNetwork::rewrite_datagram before the sessions of the gateways in older_addresses start.
class OlderGatewayFilter {
 public:
  explicit OlderGatewayFilter(std::set<SocketAddress> older_addresses) : older_addresses_(std::move(older_addresses)) {}

  void operator()(const SocketAddress& source, const SocketAddress& destination, ByteVector& datagram) {
    if (!older_addresses_.contains(source) && !older_addresses_.contains(destination)) return;
    if (datagram.size() <= kSessionOverhead) return;
    const ByteSpan packet = ByteSpan(datagram).subspan(kDataHeaderSize, datagram.size() - kSessionOverhead);
    // The simulated tag of a data packet starts with the hash of its plaintext. The top bit marks a symbol.
    uint64_t hash = XXH3_64bits(packet.data(), packet.size());
    if (std::memcmp(&datagram[kDataHeaderSize + packet.size()], &hash, sizeof(hash)) != 0 || packet[0] >= 128) return;
    const ByteVector plaintext = rewrite_packet(values_[{source, destination}], packet);
    datagram.erase(datagram.begin() + kDataHeaderSize, datagram.end() - kAuthenticationTagSize);
    datagram.insert(datagram.begin() + kDataHeaderSize, plaintext.begin(), plaintext.end());
    hash = XXH3_64bits(plaintext.data(), plaintext.size());
    std::memcpy(&datagram[kDataHeaderSize + plaintext.size()], &hash, sizeof(hash));
  }

  // Also resets PathHealth::lost_rival_term from now on.
  void omit_lost_rival_term() { omits_lost_rival_term_ = true; }

 private:
  static constexpr std::array kTopics{Topic::kPathHealth, Topic::kSiblingState, Topic::kAirLedgers};
  using SentValues = std::map<std::pair<Topic, uint64_t>, ByteVector>;  // By version, as the bases of deltas.

  [[nodiscard]] ByteVector reset_appended_fields(Topic topic, ByteSpan value) const {
    if (topic == Topic::kAirLedgers) {
      AirLedgers message = decode_message<AirLedgers>(value).value();
      message.initial_off_state = message.followed_off_state = {};
      return encode_message(message);
    }
    if (topic == Topic::kSiblingState) {
      SiblingState state = decode_message<SiblingState>(value).value();
      state.was_isolated = state.declines_takeover = false;
      // For release 0.3.0, a remote standby counts as its site. The filter assumes that a remote gateway replies.
      if (state.reachability)
        state.reachability = Reachability{true, state.reachability->camera_count, state.reachability->viewer_count};
      return encode_message(state);
    }
    const PathHealth health = decode_message<PathHealth>(value).value();
    return encode_message(PathHealth{health.is_receiving, health.is_full, health.needs_link,
                                     omits_lost_rival_term_ ? 0 : health.lost_rival_term,
                                     health.unreached_client_kind_count});
  }

  ByteVector rewrite_packet(SentValues& values, ByteSpan packet) {
    MessageReader reader(packet);
    MessageWriter writer;
    while (reader.get_remaining_size() > 0) {
      ControlChunk chunk = read_chunk(reader).value();
      ByteVector older_value;
      auto* state = std::get_if<StateChunk>(&chunk);
      if (state != nullptr && std::ranges::count(kTopics, state->id.topic) > 0) {
        const FragmentId& id = state->id;
        ByteVector& value = values[{id.topic, id.version}];
        value.assign(state->bytes.begin(), state->bytes.end());
        if (const uint8_t distance = std::exchange(state->base_distance, 0))
          value = codec_.decode_delta(values.at({id.topic, id.version - distance}), state->bytes).value();
        state->bytes = older_value = reset_appended_fields(id.topic, value);
      }
      write_chunk(writer, chunk);
      if (std::holds_alternative<PaddingChunk>(chunk)) break;
    }
    ByteVector plaintext = writer.take_bytes();
    plaintext.resize(plaintext.size() + reader.get_remaining_size());
    return plaintext;
  }

  std::set<SocketAddress> older_addresses_;
  std::map<std::pair<SocketAddress, SocketAddress>, SentValues> values_;
  DeltaCodec codec_;
  bool omits_lost_rival_term_ = false;
};

}  // namespace viewcast::gateway_test

// A control packet is a sequence of chunks: the chunk's index in ControlChunk, then its fields (wire/codec.h).
// A receiver stops at a malformed chunk. A type is below 128, because the top bit marks a symbol (segment_format.h).
#pragma once

#include <optional>
#include <variant>

#include "core/wire/codec.h"
#include "core/wire/topic.h"

namespace viewcast {

inline constexpr size_t kStateFragmentSize = 1100;
inline constexpr uint8_t kMaxBaseDistance = 16;

constexpr bool is_revocation_list_topic(Topic topic) {
  return topic == Topic::kRevocationList || topic == Topic::kDivergentRevocationLists;
}

// Whether the topic carries what a studio has captured.
constexpr bool is_content_topic(Topic topic) {
  return topic == Topic::kDataPacket || topic == Topic::kDataRepair || topic == Topic::kDancerPositions;
}

// Ends the chunks: the rest of the packet is filler.
struct PaddingChunk {
  bool is_mtu_probe = false;
  static auto tie_fields(auto& self) { return std::tie(self.is_mtu_probe); }
};

// Its packet number reveals the loss of the packets before it.
struct PingChunk {
  static auto tie_fields(auto& /*self*/) { return std::tie(); }
};

struct FeedbackChunk {
  ByteSpan block;
  static auto tie_fields(auto& self) { return std::tie(self.block); }
};

struct FragmentId {
  Topic topic{};
  uint64_t version = 0;  // Rises by 1 per value of the topic, from 1.
  uint16_t index = 0;
  static auto tie_fields(auto& self) { return std::tie(self.topic, self.version, self.index); }
};

struct StateChunk {
  FragmentId id;
  uint16_t fragment_count = 1;
  bool is_urgent = false;
  // Unless 0, `bytes` is a delta (link/delta_codec.h) from the acknowledged value this many versions earlier.
  uint8_t base_distance = 0;
  ByteSpan bytes;
  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.fragment_count, self.is_urgent, self.base_distance, self.bytes);
  }
};

struct StateAckChunk {
  FragmentId id;
  static auto tie_fields(auto& self) { return std::tie(self.id); }
};

struct EventChunk {
  Topic topic{};
  uint64_t sequence = 0;  // Rises by 1 per event, from 1.
  ByteSpan bytes;
  static auto tie_fields(auto& self) { return std::tie(self.topic, self.sequence, self.bytes); }
};

struct NackChunk {
  uint64_t first_packet_number = 0;
  uint32_t packet_count = 0;
  static auto tie_fields(auto& self) { return std::tie(self.first_packet_number, self.packet_count); }
};

struct MtuAckChunk {
  uint32_t plaintext_size = 0;
  static auto tie_fields(auto& self) { return std::tie(self.plaintext_size); }
};

// Every chunk type that a later version adds has this form, so that this version can skip it.
struct ExtensionChunk {
  ByteSpan bytes;
  static auto tie_fields(auto& self) { return std::tie(self.bytes); }
};

using ControlChunk = std::variant<PaddingChunk, PingChunk, FeedbackChunk, StateChunk, StateAckChunk, EventChunk,
                                  NackChunk, MtuAckChunk, ExtensionChunk>;

inline bool is_padding_packet(ByteSpan packet) {
  return !packet.empty() && packet[0] == ControlChunk(PaddingChunk{}).index();
}

void write_chunk(MessageWriter& writer, const ControlChunk& chunk);
// Returns nullopt for a malformed chunk, and an ExtensionChunk for an unknown type. The result's spans point into the
// reader's input.
std::optional<ControlChunk> read_chunk(MessageReader& reader);

}  // namespace viewcast

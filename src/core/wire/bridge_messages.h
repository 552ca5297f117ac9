// The WebSocket messages between a browser and a gateway's bridge; docs/protocol.md describes the exchange.
// Each is a type byte, a byte with the header's size, the encoded header, and a body that fills the rest.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/base/frame_info.h"
#include "core/wire/codec.h"
#include "core/wire/topic.h"

namespace viewcast {

// The header of a hello, in every version: the newest version that its sender speaks, and the oldest. An addition
// raises at most the first.
inline constexpr std::array<uint8_t, 2> kBridgeVersions = {2, 2};
// The bridge stops sending while this many bytes are unacknowledged.
inline constexpr size_t kBridgeWindowSize = 4 << 20;

enum class BridgeMessageType : uint8_t {
  kHello = 1,       // Either way, first. Header: kBridgeVersions. Body, to the browser: BridgeHello.
  kState,           // Either way. Header: BridgeTopic. Body: the control message.
  kEvent,           // To the bridge. As kState.
  kFrame,           // To the browser. Header: BridgeFrame. Body: the frame.
  kHeartbeat,       // To the browser: the gateway has sent something.
  kAcknowledgment,  // To the bridge. Header: BridgeAcknowledgment.
  kDataPacket,      // To the browser. Header: BridgeCapture. Body: the gateway's DataPacket.
};

struct BridgeHello {
  std::string site_name;
  uint16_t gateway_index = 0;
  std::vector<std::string> site_urls;

  static auto tie_fields(auto& self) { return std::tie(self.site_name, self.gateway_index, self.site_urls); }
};

struct BridgeTopic {
  Topic topic{};

  static auto tie_fields(auto& self) { return std::tie(self.topic); }
};

struct BridgeFrame {
  static constexpr bool kIsCompact = true;

  FrameInfo info;  // capture_time is on the browser's clock; size is that of the body.

  static auto tie_fields(auto& self) {
    return std::tie(self.info.track, self.info.frame_number, self.info.capture_time, self.info.is_keyframe,
                    self.info.clock_error, self.info.sender_stamp);
  }
};

struct BridgeCapture {
  static constexpr bool kIsCompact = true;

  CaptureStamp stamp;  // On the browser's clock.

  static auto tie_fields(auto& self) { return std::tie(self.stamp.capture_time, self.stamp.clock_error); }
};

struct BridgeAcknowledgment {
  TimePoint send_time;         // On the browser's clock.
  uint64_t received_size = 0;  // Of all messages so far.

  static auto tie_fields(auto& self) { return std::tie(self.send_time, self.received_size); }
};

struct BridgeMessage {
  BridgeMessageType type{};
  ByteSpan header;
  ByteSpan body;
};

// `header` has at most 255 bytes.
inline ByteVector encode_bridge_message(BridgeMessageType type, ByteSpan header = {}, ByteSpan body = {}) {
  ByteVector message;
  message.reserve(2 + header.size() + body.size());
  message.push_back(static_cast<uint8_t>(type));
  message.push_back(static_cast<uint8_t>(header.size()));
  for (const ByteSpan part : {header, body}) message.insert(message.end(), part.begin(), part.end());
  return message;
}

inline std::optional<BridgeMessage> parse_bridge_message(ByteSpan bytes) {
  if (bytes.size() < 2 || bytes.size() - 2 < bytes[1]) return std::nullopt;
  return BridgeMessage{BridgeMessageType{bytes[0]}, bytes.subspan(2, bytes[1]), bytes.subspan(2 + bytes[1])};
}

// Returns an error message unless the peer that sent `hello_header` has a version in common with this build.
inline std::optional<std::string> check_bridge_versions(ByteSpan hello_header, const std::string& peer_name,
                                                        const std::string& own_name) {
  // The hello of version 1 has no header.
  const int newest = hello_header.size() < 2 ? 1 : hello_header[0];
  const int oldest = hello_header.size() < 2 ? 1 : hello_header[1];
  if (oldest <= kBridgeVersions[0] && newest >= kBridgeVersions[1]) return std::nullopt;
  return peer_name + " has version " + std::to_string(newest) + " of the bridge protocol, and " + own_name +
         " has version " + std::to_string(kBridgeVersions[0]) + "; upgrade " +
         (newest < kBridgeVersions[0] ? peer_name : own_name);
}

}  // namespace viewcast

// The protocol between a browser and a gateway or an edge, over an ordered, reliable sequence of messages such as a
// WebSocket. docs/protocol.md describes the exchange.
//
// A message is a sequence of records. A record is a type byte, the size of its content as LEB128, and the content. A
// receiver skips the records of a type that it does not know.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/base/frame_info.h"
#include "core/wire/codec.h"
#include "core/wire/topic.h"

namespace viewcast {

// The newest version that this build speaks, and the oldest. An addition raises at most the first.
inline constexpr std::array<uint8_t, 2> kStreamVersions = {3, 3};

enum class RecordType : uint8_t {
  // Either way.
  kVersions = 1,  // First in every version: kStreamVersions.
  kState,         // A Topic byte and the control message.
  kEvent,         // As kState.
  // To the server.
  kAcknowledgment,  // StreamAcknowledgment. The first one has token 0, and directly follows kVersions.
  // To the viewer.
  kHello,        // StreamHello. It directly follows kVersions.
  kHeader,       // StreamHeader. It precedes the frames and packets of its message. By itself it is a heartbeat.
  kClock,        // StreamClock.
  kFrame,        // The size of a StreamFrame as one byte, the StreamFrame, and the frame.
  kFirstPart,    // The first bytes of a kFrame record. The viewer discards an incomplete earlier one.
  kNextPart,     // Further bytes of that record.
  kPacket,       // The size of a StreamCapture as one byte, the StreamCapture, and a DataPacket.
  kPadding,      // Measures the link.
  kMove,         // A current StreamHello. The edge serves the viewer until it has moved to another one.
  kEnd,          // A SessionEndReason byte, and optionally a UTF-8 text. The server then closes the connection.
  kRetryDelay,   // StreamRetryDelay. It precedes kEnd.
  kParentState,  // One byte: 0 when the edge has lost its parent, and 1 when it has one again. Standbys get it too.
};

// Why a session is refused or ended.
enum class SessionEndReason : uint8_t {
  kSessionLimit,
  kEgressFull,
  kCpuFull,
  kDraining,
  kUpstreamLost,
  kAccessEnded,
  kProtocolError,
  kReplaced,  // A viewer that was opened later uses the ticket. This one must not redial.
};

// Such as "the server has no CPU time for another viewer".
const char* format_end_reason(SessionEndReason reason);

struct StreamHello {
  std::string site_name;
  uint16_t server_index = 0;
  std::vector<std::string> site_urls;
  bool is_edge = false;  // The viewer uses one of site_urls at a time. It otherwise connects to all of them.

  static auto tie_fields(auto& self) {
    return std::tie(self.site_name, self.server_index, self.site_urls, self.is_edge);
  }
};

struct StreamRetryDelay {
  Duration delay{};  // The mean time until the viewer may dial this server again.

  static auto tie_fields(auto& self) { return std::tie(self.delay); }
};

// It has a fixed size, so that the server can write it last: both fields in little-endian order.
struct StreamHeader {
  static constexpr size_t kRecordSize = 14;

  Duration clock_offset{};  // The viewer's clock less the server's, or less than that.
  uint32_t token = 0;       // Unless it is 0, the viewer acknowledges this message at once.
};

// `record` has StreamHeader::kRecordSize bytes.
void write_stream_header(const StreamHeader& header, MutableByteSpan record);
std::optional<StreamHeader> parse_stream_header(ByteSpan content);

struct StreamAcknowledgment {
  static constexpr bool kIsCompact = true;

  TimePoint send_time;  // On the viewer's clock.
  uint32_t token = 0;

  static auto tie_fields(auto& self) { return std::tie(self.send_time, self.token); }
};

// The clock of the sender stamps in all later frames and packets.
struct StreamClock {
  static constexpr bool kIsCompact = true;

  uint32_t clock_id = 0;
  ByteVector gateway_clock;  // A value of Topic::kTimeReference.

  static auto tie_fields(auto& self) { return std::tie(self.clock_id, self.gateway_clock); }
};

struct StreamFrame {
  static constexpr bool kIsCompact = true;

  FrameInfo info;  // capture_time is on the server's clock.

  static auto tie_fields(auto& self) {
    return std::tie(self.info.track, self.info.frame_number, self.info.capture_time, self.info.is_keyframe,
                    self.info.clock_error, self.info.sender_stamp.capture_time, self.info.sender_stamp.clock_error);
  }
};

struct StreamCapture {
  static constexpr bool kIsCompact = true;

  CaptureStamp stamp;  // On the server's clock.

  static auto tie_fields(auto& self) { return std::tie(self.stamp.capture_time, self.stamp.clock_error); }
};

struct WireRecord {
  RecordType type{};
  ByteSpan content;
};

// Appends the type and the size. The caller appends or sends the content.
void append_record_start(ByteVector& message, RecordType type, size_t content_size);
void append_record(ByteVector& message, RecordType type, ByteSpan content = {});
// For kState and kEvent.
void append_topic_record(ByteVector& message, RecordType type, Topic topic, ByteSpan value);
// For kFrame and kPacket. `prefix` has at most 255 bytes.
ByteVector encode_prefixed_record(RecordType type, ByteSpan prefix, ByteSpan body);

// Removes the first record from `bytes`. Returns nothing, and removes nothing, if it is incomplete or malformed.
std::optional<WireRecord> take_record(ByteSpan& bytes);
// The prefix and the body of a kFrame or kPacket record.
std::optional<std::pair<ByteSpan, ByteSpan>> split_prefixed_content(ByteSpan content);

// Returns an error message unless the peer whose kVersions record has `content` shares a version with this build.
std::optional<std::string> check_stream_versions(ByteSpan content, const std::string& peer_name,
                                                 const std::string& own_name);

}  // namespace viewcast

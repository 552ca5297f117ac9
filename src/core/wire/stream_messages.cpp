#include "core/wire/stream_messages.h"

#include "core/base/error.h"

namespace viewcast {
namespace {

constexpr size_t kOffsetSize = 8;
constexpr size_t kTokenSize = 4;

void write_little_endian(uint64_t value, MutableByteSpan bytes) {
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = static_cast<uint8_t>(value >> (8 * index));
}

uint64_t read_little_endian(ByteSpan bytes) {
  uint64_t value = 0;
  for (size_t index = 0; index < bytes.size(); ++index) value |= uint64_t{bytes[index]} << (8 * index);
  return value;
}

}  // namespace

const char* format_end_reason(SessionEndReason reason) {
  switch (reason) {
    case SessionEndReason::kSessionLimit:
      return "the server has reached its limit of viewers";
    case SessionEndReason::kEgressFull:
      return "the server has no bandwidth for another viewer";
    case SessionEndReason::kCpuFull:
      return "the server has no CPU time for another viewer";
    case SessionEndReason::kDraining:
      return "the server is stopping";
    case SessionEndReason::kUpstreamLost:
      return "the server has lost its connection to the studios";
    case SessionEndReason::kAccessEnded:
      return "the viewer's credential or ticket is no longer valid";
    case SessionEndReason::kProtocolError:
      return "the server could not read a message, or the viewer's clock has stood still";
    case SessionEndReason::kReplaced:
      return "the ticket is in use on another device";
  }
  return "the server has ended the session";
}

void write_stream_header(const StreamHeader& header, MutableByteSpan record) {
  VIEWCAST_ASSERT(record.size() == StreamHeader::kRecordSize);
  record[0] = static_cast<uint8_t>(RecordType::kHeader);
  record[1] = kOffsetSize + kTokenSize;
  write_little_endian(static_cast<uint64_t>(header.clock_offset.count()), record.subspan(2, kOffsetSize));
  write_little_endian(header.token, record.last(kTokenSize));
}

std::optional<StreamHeader> parse_stream_header(ByteSpan content) {
  if (content.size() < kOffsetSize + kTokenSize) return std::nullopt;
  const Duration offset(static_cast<int64_t>(read_little_endian(content.first(kOffsetSize))));
  if (!is_valid_wire_time(offset)) return std::nullopt;
  return StreamHeader{offset, static_cast<uint32_t>(read_little_endian(content.subspan(kOffsetSize, kTokenSize)))};
}

void append_record_start(ByteVector& message, RecordType type, size_t content_size) {
  message.push_back(static_cast<uint8_t>(type));
  for (; content_size >= 0x80; content_size >>= 7) message.push_back(static_cast<uint8_t>(content_size | 0x80));
  message.push_back(static_cast<uint8_t>(content_size));
}

void append_record(ByteVector& message, RecordType type, ByteSpan content) {
  append_record_start(message, type, content.size());
  message.insert(message.end(), content.begin(), content.end());
}

void append_topic_record(ByteVector& message, RecordType type, Topic topic, ByteSpan value) {
  append_record_start(message, type, 1 + value.size());
  message.push_back(static_cast<uint8_t>(topic));
  message.insert(message.end(), value.begin(), value.end());
}

ByteVector encode_prefixed_record(RecordType type, ByteSpan prefix, ByteSpan body) {
  constexpr size_t kMaxStartSize = 7;
  VIEWCAST_ASSERT(prefix.size() <= UINT8_MAX);
  ByteVector record;
  record.reserve(kMaxStartSize + prefix.size() + body.size());
  append_record_start(record, type, 1 + prefix.size() + body.size());
  record.push_back(static_cast<uint8_t>(prefix.size()));
  for (const ByteSpan part : {prefix, body}) record.insert(record.end(), part.begin(), part.end());
  return record;
}

std::optional<WireRecord> take_record(ByteSpan& bytes) {
  if (bytes.empty()) return std::nullopt;
  WireRecord record{.type = RecordType{bytes[0]}};
  MessageReader reader(bytes.subspan(1));
  reader.read(record.content);
  if (!reader.is_valid()) return std::nullopt;
  bytes = bytes.last(reader.get_remaining_size());
  return record;
}

std::optional<std::pair<ByteSpan, ByteSpan>> split_prefixed_content(ByteSpan content) {
  if (content.empty() || content.size() - 1 < content[0]) return std::nullopt;
  return std::pair(content.subspan(1, content[0]), content.subspan(size_t{1} + content[0]));
}

std::optional<std::string> check_stream_versions(ByteSpan content, const std::string& peer_name,
                                                 const std::string& own_name) {
  // The first record of version 1 is empty.
  const int newest = content.size() < 2 ? 1 : content[0];
  const int oldest = content.size() < 2 ? 1 : content[1];
  if (oldest <= kStreamVersions[0] && newest >= kStreamVersions[1]) return std::nullopt;
  return peer_name + " has version " + std::to_string(newest) + " of the browser protocol, and " + own_name +
         " has version " + std::to_string(kStreamVersions[0]) + "; upgrade " +
         (newest < kStreamVersions[0] ? peer_name : own_name);
}

}  // namespace viewcast

#include "core/last_hop/shared_frame.h"

#include "core/base/error.h"
#include "core/wire/stream_messages.h"

namespace viewcast {

SharedFramePointer make_shared_frame(const FrameInfo& info, ByteSpan bytes) {
  VIEWCAST_ASSERT(bytes.size() == info.size && info.track.layer < kMaxLayerCount);
  return std::make_shared<const SharedFrame>(
      SharedFrame{info, encode_prefixed_record(RecordType::kFrame, encode_message(StreamFrame{info}), bytes)});
}

SharedPacketPointer make_shared_packet(DataPacket packet, const CaptureStamp& stamp) {
  ByteVector record =
      encode_prefixed_record(RecordType::kPacket, encode_message(StreamCapture{stamp}), encode_message(packet));
  return std::make_shared<const SharedPacket>(SharedPacket{std::move(packet), stamp, std::move(record)});
}

}  // namespace viewcast

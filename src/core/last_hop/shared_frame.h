// Frames and packets of data tracks as the last hop sends them. Each is serialized once and is then immutable, so all
// sessions and threads share it.
#pragma once

#include <memory>

#include "core/base/bytes.h"
#include "core/base/frame_info.h"
#include "core/wire/data_messages.h"

namespace viewcast {

struct SharedFrame {
  // capture_time and clock_error are on the clock of the LastHop's `now`. sender_stamp is on the clock that
  // UpstreamClock describes, and has its clock_id. Only inside sessions get a frame with is_private.
  FrameInfo info;
  ByteVector record;  // As a stream session is sent it.

  // The frame's bytes, envelope included.
  [[nodiscard]] ByteSpan get_bytes() const { return ByteSpan(record).last(info.size); }
};
using SharedFramePointer = std::shared_ptr<const SharedFrame>;

// Copies `bytes`, whose size must be info.size.
SharedFramePointer make_shared_frame(const FrameInfo& info, ByteSpan bytes);

struct SharedPacket {
  DataPacket packet;   // Its times are on the clock that UpstreamClock describes.
  CaptureStamp stamp;  // Its times on the clock of the LastHop's `now`, with the clock_id of UpstreamClock.
  ByteVector record;   // As a stream session is sent it.
};
using SharedPacketPointer = std::shared_ptr<const SharedPacket>;

SharedPacketPointer make_shared_packet(DataPacket packet, const CaptureStamp& stamp);

}  // namespace viewcast

// Cuts a byte stream into frames. The result does not depend on how the stream is divided into chunks.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/units.h"
#include "core/wire/time_interval.h"

namespace viewcast {

struct EncodedLayer {
  ByteVector payload;
  bool is_keyframe = false;

  bool operator==(const EncodedLayer&) const = default;
};

// payload and is_keyframe describe layer 0.
struct EncodedFrame {
  ByteVector payload;
  bool is_keyframe = false;
  std::optional<Duration> timestamp;      // On the encoder's timeline.
  std::optional<TimePoint> capture_time;  // As a FrameHeader states it.
  std::vector<EncodedLayer> upper_layers;
  bool is_recovery_point = false;  // Intra refresh or an open GOP starts here.
  Duration composition_offset{};   // From `timestamp` to the presentation. 0 unless the encoder uses B-frames.
  Duration audio_delay{};          // Of the encoder of the file's sound, if it has any.
  std::optional<TimeInterval> capture_interval;  // Contains the capture time. InputSource sets it for a live input.

  // Of all layers.
  [[nodiscard]] size_t get_size() const;
  bool operator==(const EncodedFrame&) const = default;
};

using FrameHandler = std::function<void(EncodedFrame frame)>;

// Both functions throw InputError for a malformed stream or a frame above VIEWCAST_MAX_PAYLOAD_SIZE.
class FrameSplitter {
 public:
  virtual ~FrameSplitter() = default;
  virtual void append_bytes(ByteSpan chunk) = 0;
  virtual void finish_stream() = 0;
  // Whether it holds a picture that only the start of the next frame, or the end of the stream, will complete.
  [[nodiscard]] virtual bool has_pending_picture() const { return false; }
};

// Each frame is an access unit. An IDR picture is a key frame, and carries every parameter set seen so far.
std::unique_ptr<FrameSplitter> create_h264_splitter(FrameHandler on_frame);
// The same frames, from H.264 in an FLV container.
std::unique_ptr<FrameSplitter> create_flv_splitter(FrameHandler on_frame);
// Each layer follows a FrameHeader.
std::unique_ptr<FrameSplitter> create_framed_splitter(FrameHandler on_frame);
// The whole stream is one key frame.
std::unique_ptr<FrameSplitter> create_whole_file_splitter(FrameHandler on_frame);

// The header of the `framed` format, in little-endian byte order. Version 1 has one layer, and ends before
// capture_time_us.
struct FrameHeader {
  uint32_t payload_size = 0;
  uint8_t version = 1;
  uint8_t is_keyframe = 0;
  uint16_t remaining_layer_count = 0;  // The layers of this frame that follow.
  int64_t capture_time_us = 0;         // 0 if it is unknown.

  [[nodiscard]] size_t get_size() const { return version == 1 ? 8 : 16; }
};

// Throws InputError above VIEWCAST_MAX_PAYLOAD_SIZE.
void check_frame_size(size_t size);

}  // namespace viewcast

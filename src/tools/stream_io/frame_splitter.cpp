#include "tools/stream_io/frame_splitter.h"

#include <fmt/core.h>

#include <bit>
#include <cstring>
#include <utility>

#include "core/base/error.h"
#include "viewcast/viewcast.h"

namespace viewcast {
namespace {

static_assert(sizeof(FrameHeader) == 16 && std::endian::native == std::endian::little);

class FramedSplitter final : public FrameSplitter {
 public:
  explicit FramedSplitter(FrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  void append_bytes(ByteSpan chunk) override {
    buffer_.insert(buffer_.end(), chunk.begin(), chunk.end());
    ByteSpan rest = buffer_;
    while (rest.size() >= FrameHeader().get_size()) {
      FrameHeader header = parse_header_start(rest);
      if (rest.size() < header.get_size() + header.payload_size) break;
      std::memcpy(static_cast<void*>(&header), rest.data(), header.get_size());
      add_layer(header, rest.subspan(header.get_size(), header.payload_size));
      rest = rest.subspan(header.get_size() + header.payload_size);
    }
    buffer_.erase(buffer_.begin(), buffer_.end() - std::ssize(rest));
  }

  void finish_stream() override {
    if (remaining_layer_count_ > 0)
      throw InputError(fmt::format("the input ends before the last layer of frame {}", frame_count_));
    if (buffer_.empty()) return;
    throw InputError(fmt::format("the input ends {} bytes into frame {}", buffer_.size(), frame_count_));
  }

 private:
  // The fields of both versions.
  [[nodiscard]] FrameHeader parse_header_start(ByteSpan bytes) const {
    FrameHeader header;
    std::memcpy(static_cast<void*>(&header), bytes.data(), header.get_size());
    if (header.version < 1 || header.version > 2 || header.is_keyframe > 1) {
      throw InputError(fmt::format("frame {}: version = {}, is_keyframe = {}; expected 1 or 2, and 0 or 1",
                                   frame_count_, header.version, header.is_keyframe));
    }
    const int max_count = header.version == 1 ? 0 : VIEWCAST_MAX_LAYER_COUNT - 1;
    if (header.remaining_layer_count > max_count ||
        (remaining_layer_count_ > 0 && header.remaining_layer_count != remaining_layer_count_ - 1)) {
      throw InputError(
          fmt::format("frame {}: remaining_layer_count = {}; expected at most {}, falling by 1 with each layer",
                      frame_count_, header.remaining_layer_count, max_count));
    }
    check_frame_size(frame_.get_size() + header.payload_size);
    return header;
  }

  void add_layer(const FrameHeader& header, ByteSpan payload) {
    if (remaining_layer_count_ > 0) {
      frame_.upper_layers.push_back({{payload.begin(), payload.end()}, header.is_keyframe != 0});
    } else {
      frame_ = {{payload.begin(), payload.end()}, header.is_keyframe != 0};
      if (header.capture_time_us != 0) frame_.capture_time = TimePoint(Duration(header.capture_time_us));
    }
    remaining_layer_count_ = header.remaining_layer_count;
    if (remaining_layer_count_ > 0) return;
    on_frame_(std::exchange(frame_, {}));
    ++frame_count_;
  }

  FrameHandler on_frame_;
  ByteVector buffer_;
  EncodedFrame frame_;
  int remaining_layer_count_ = 0;
  uint64_t frame_count_ = 0;
};

class WholeFileSplitter final : public FrameSplitter {
 public:
  explicit WholeFileSplitter(FrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  void append_bytes(ByteSpan chunk) override {
    check_frame_size(payload_.size() + chunk.size());
    payload_.insert(payload_.end(), chunk.begin(), chunk.end());
  }

  void finish_stream() override { on_frame_({std::move(payload_), true}); }
  [[nodiscard]] bool has_pending_picture() const override { return !payload_.empty(); }

 private:
  FrameHandler on_frame_;
  ByteVector payload_;
};

}  // namespace

size_t EncodedFrame::get_size() const {
  size_t size = payload.size();
  for (const EncodedLayer& layer : upper_layers) size += layer.payload.size();
  return size;
}

void check_frame_size(size_t size) {
  if (size <= VIEWCAST_MAX_PAYLOAD_SIZE) return;
  throw InputError(fmt::format("a frame of {} bytes or more exceeds the limit of {}", size, VIEWCAST_MAX_PAYLOAD_SIZE));
}

std::unique_ptr<FrameSplitter> create_framed_splitter(FrameHandler on_frame) {
  return std::make_unique<FramedSplitter>(std::move(on_frame));
}

std::unique_ptr<FrameSplitter> create_whole_file_splitter(FrameHandler on_frame) {
  return std::make_unique<WholeFileSplitter>(std::move(on_frame));
}

}  // namespace viewcast

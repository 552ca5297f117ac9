// One frame's bytes in a contiguous buffer, with the ranges that have arrived. A byte is written at most once, so what
// has been forwarded never changes. A FramePointer may outlive its Transport, but belongs to the same thread.
#pragma once

#include <cstring>
#include <memory>

#include "core/base/bytes.h"
#include "core/base/frame_info.h"
#include "core/link/range_set.h"

namespace viewcast {

class SegmentLayout;

class Frame {
 public:
  // `storage` holds at least info.size bytes.
  Frame(const FrameInfo& info, TimePoint start_time, std::shared_ptr<uint8_t> storage)
      : info_(info), start_time_(start_time), last_write_time_(start_time), storage_(std::move(storage)) {}

  [[nodiscard]] const FrameInfo& get_info() const { return info_; }
  [[nodiscard]] bool is_complete() const { return received_size_ == info_.size; }
  // All info.size bytes. Until the frame is complete, only the ranges that has_range confirms are defined.
  [[nodiscard]] ByteSpan get_bytes() const { return {storage_.get(), info_.size}; }
  // When the first packet arrived. The capture time for a frame from create_frame.
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // When the newest byte arrived: for a complete frame, its completion time.
  [[nodiscard]] TimePoint get_last_write_time() const { return last_write_time_; }

  [[nodiscard]] uint32_t get_received_size() const { return received_size_; }
  // The end of the highest range that has arrived.
  [[nodiscard]] uint32_t get_received_end() const { return ranges_.get_end(); }
  [[nodiscard]] size_t get_range_count() const { return ranges_.get_range_count(); }
  [[nodiscard]] bool has_range(uint32_t begin, uint32_t end) const { return ranges_.contains_range(begin, end); }

  // SendOptions::route of the first sender that gave one. The link does not read it.
  [[nodiscard]] ByteSpan get_route() const { return route_; }
  void set_route(ByteVector route) { route_ = std::move(route); }

  // These two are for the publisher and its gateway, before they send the frame.
  void mark_private() {
    info_.is_private = true;
    cached_layout_ = {};
  }
  void set_off_digest(uint32_t digest) {
    info_.off_digest = digest;
    cached_layout_ = {};
  }

  // The newest layout of the whole frame without a route. Most recipients have the same MTU, and share it.
  struct CachedLayout {
    std::shared_ptr<const SegmentLayout> layout;
    size_t max_symbol_size = 0;
    bool may_pad = false;
  };
  CachedLayout& get_cached_layout() { return cached_layout_; }

  // Stores the parts of `bytes` that are new, and returns their size. They must end at or before info.size.
  uint32_t write_bytes(TimePoint now, uint32_t offset, ByteSpan bytes) {
    const uint32_t previous_size = received_size_;
    ranges_.add_range(offset, offset + static_cast<uint32_t>(bytes.size()), [&](uint32_t begin, uint32_t end) {
      std::memcpy(storage_.get() + begin, bytes.data() + (begin - offset), end - begin);
      received_size_ += end - begin;
      last_write_time_ = now;
    });
    return received_size_ - previous_size;
  }

 private:
  FrameInfo info_;
  TimePoint start_time_;
  TimePoint last_write_time_;
  std::shared_ptr<uint8_t> storage_;
  ByteVector route_;
  CachedLayout cached_layout_;
  RangeSet ranges_;
  uint32_t received_size_ = 0;
};

using FramePointer = std::shared_ptr<Frame>;

}  // namespace viewcast

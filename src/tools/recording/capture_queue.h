// Joins the layers of each capture, and merges the streams into one order for the file.
//
// A stream's captures leave in the order of their sequence numbers, and the streams take turns by their ticks. A
// capture waits for missing layers, for its predecessor and for the other streams, but only until they can no longer
// arrive.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <span>

#include "core/viewer/frame_subscription.h"

namespace viewcast::recording {

struct Capture {
  struct Layer {
    bool is_keyframe = false;
    ByteVector payload;
  };

  StreamId stream;
  FrameEnvelope envelope;
  TimePoint capture_time;
  std::array<std::optional<Layer>, kMaxLayerCount> layers;
  bool is_private = false;  // A layer was captured off the air.

  [[nodiscard]] TimePoint get_tick_time() const { return capture_time - envelope.grid_offset; }
  // From layer 0 up to the first missing one.
  [[nodiscard]] size_t count_layers() const;
};

class CaptureQueue {
 public:
  // Past either limit, add_frame drops the frame.
  static constexpr size_t kMaxQueuedSize = size_t{512} << 20;
  static constexpr size_t kMaxCaptureCountPerStream = 8192;

  // The transport completes a frame whose last segment started before the deadline.
  static constexpr Duration kArrivalMargin = 100ms;

  // Copies the payload. Ignores a duplicate. After deadline_time, the transport accepts no further layer of the capture
  // and no earlier capture, so the capture waits until kArrivalMargin after that time at most.
  void add_frame(TimePoint now, const SubscribedFrame& frame, TimePoint deadline_time);
  // Returns the next capture unless it must wait. `flowing_streams` are those from which more captures are expected.
  std::optional<Capture> take_capture(TimePoint now, Duration tick_period, std::span<const StreamId> flowing_streams);
  [[nodiscard]] bool has_capture(StreamId stream) const {
    return streams_.contains(stream) && !streams_.at(stream).entries.empty();
  }

 private:
  struct Entry {
    Capture capture;
    TimePoint expiry_time;
  };
  struct Stream {
    std::deque<Entry> entries;
    // Of the last capture that was taken.
    std::optional<FrameEnvelope> envelope;
    TimePoint expiry_time;

    // Whether the first entry has all its layers, and no earlier capture is still of use.
    [[nodiscard]] bool is_head_ready() const;
  };

  std::map<StreamId, Stream> streams_;
  size_t queued_size_ = 0;
};

}  // namespace viewcast::recording

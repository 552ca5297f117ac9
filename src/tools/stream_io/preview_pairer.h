// Joins the frames of two encoders of one camera: the preview becomes layer 0, and the main frame layer 1.
//
// Frames pair by timestamp, or in order if they have none. A frame has no partner if the other input has passed its
// timestamp, will pass it at its present frame rate, or has stalled or ended. Such a frame is still published, and an
// empty payload takes the place of the missing layer, so that layer's next frame remains decodable. The main layer of a
// stalled input is omitted instead, so that viewers fall back on the preview.
#pragma once

#include <array>
#include <deque>
#include <string>

#include "tools/stream_io/frame_splitter.h"

namespace viewcast {

class PreviewPairer {
 public:
  // The inputs of a camera that is not live never stall.
  explicit PreviewPairer(bool is_live) : is_live_(is_live) {}

  // Throws InputError for a frame with several layers.
  void add_frame(TimePoint now, size_t layer, EncodedFrame frame, uint64_t segment_index);
  // No frame of the other input waits for this one any more.
  void end_input(size_t layer) { inputs_.at(layer).is_ended = true; }
  // Call it after add_frame until it is empty. Throws InputError if the inputs cannot be of the same captures.
  std::optional<EncodedFrame> take_frame(TimePoint now);
  // Whether the frames of `layer` that wait for partners have reached their limit in count or bytes.
  [[nodiscard]] bool is_full(size_t layer) const;
  [[nodiscard]] bool has_frames(size_t layer) const { return !inputs_.at(layer).frames.empty(); }
  // What was wrong with the inputs at the last frame that was taken. Empty if nothing was.
  [[nodiscard]] const std::string& get_warning() const { return warning_; }

 private:
  struct Position {
    uint64_t segment_index = 0;
    Duration timestamp{};

    // Timestamps that differ only by rounding are equal.
    [[nodiscard]] bool precedes(const Position& other) const;
  };
  struct WaitingFrame {
    EncodedFrame frame;
    Position position;
    TimePoint arrival_time;
  };
  struct Input {
    EncodedFrame take_frame();

    std::deque<WaitingFrame> frames;
    size_t byte_count = 0;
    std::optional<Position> last_position;
    Duration timestamp_offset{};               // Of the current segment.
    std::array<Duration, 2> last_intervals{};  // Between timestamps.
    TimePoint last_arrival_time = kDistantPast;
    bool is_stalled = false;
    bool is_ended = false;
    bool needs_keyframe = true;
  };

  [[nodiscard]] bool has_stalled(TimePoint now, size_t layer) const;
  [[nodiscard]] bool skips_position(size_t layer, const Position& position) const;
  void drop_outdated_frames();
  EncodedFrame take_pair(TimePoint now);
  EncodedFrame take_unpaired_frame(size_t layer, bool has_partner_stalled);
  EncodedFrame join_frames(EncodedFrame preview, EncodedFrame main);
  void count_unpaired_frame();

  bool is_live_;
  std::array<Input, 2> inputs_;             // By layer.
  std::optional<Position> taken_position_;  // Of the last frame that was taken.
  size_t unpaired_count_ = 0;               // Since the last pair, while both inputs had frames.
  std::string warning_;
};

}  // namespace viewcast

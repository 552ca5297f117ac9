// Cuts the blocks of samples that `audio send` reads into packets, and bounds the capture time of each packet.
//
// A packet states the time of its first sample, and implies that the others follow at 48 kHz. So each block's interval
// is kept as an *origin*: the capture time that it implies for sample 0 of the input. A packet's interval covers the
// origins of all blocks that contribute to it, also through the encoder's lookahead.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/wire/time_interval.h"

namespace viewcast::audio {

// A shorter gap between two blocks only widens the interval of the packet that spans it.
inline constexpr Duration kMinPauseDuration = 100ms;

struct SamplePacket {
  std::vector<int16_t> samples;
  TimeInterval capture_interval;  // Of the first sample that the encoder emits for it.
  // The encoder must forget earlier packets. They may be from an off period that has ended during the pause.
  bool follows_pause = false;
};

class SamplePacketizer {
 public:
  SamplePacketizer(int channel_count, Duration packet_duration, Duration encoder_lookahead);

  // first_sample_interval contains the capture time of the block's first sample.
  void append_block(ByteSpan block, const TimeInterval& first_sample_interval);
  // Completes the last packet with silence. Call it at the end of the input, and after get_pause_timeout.
  void start_pause();
  // Call it after each of the above until it is empty.
  std::optional<SamplePacket> take_packet();
  // How long after the last block the next one is overdue, so that a live source has probably paused. Empty if no
  // samples wait for it.
  [[nodiscard]] std::optional<Duration> get_pause_timeout() const;
  // Of the whole samples in byte_count bytes.
  [[nodiscard]] Duration get_duration(size_t byte_count) const;

 private:
  struct Block {
    size_t start_offset = 0;
    size_t end_offset = 0;
    TimeInterval origin;
  };

  // Sizes and offsets are in bytes. Offsets count from the start of the input, and include the padding.
  size_t sample_size_;
  size_t packet_size_;
  size_t lookahead_size_;
  ByteVector buffer_;
  size_t buffer_offset_ = 0;
  size_t resume_offset_ = 0;      // Of the first sample after the last pause.
  Duration write_jitter_ = 40ms;  // It doubles each time that a late block was taken for a pause.
  std::deque<Block> blocks_;      // Those that contribute to a packet that has not been taken.
};

}  // namespace viewcast::audio

#include "tools/audio/sample_packetizer.h"

#include <cstring>

#include "core/base/error.h"
#include "tools/audio/opus_codec.h"

namespace viewcast::audio {
namespace {

constexpr Duration kMaxWriteJitter = 640ms;

}  // namespace

SamplePacketizer::SamplePacketizer(int channel_count, Duration packet_duration, Duration encoder_lookahead)
    : sample_size_(channel_count * sizeof(int16_t)),
      packet_size_(to_sample_count(packet_duration) * sample_size_),
      lookahead_size_(to_sample_count(encoder_lookahead) * sample_size_) {}

Duration SamplePacketizer::get_duration(size_t byte_count) const {
  return std::chrono::round<Duration>(SampleDuration(byte_count / sample_size_));
}

void SamplePacketizer::append_block(ByteSpan block, const TimeInterval& first_sample_interval) {
  VIEWCAST_ASSERT(buffer_.size() < packet_size_);
  if (block.empty()) return;
  const auto get_origin = [&] {
    return first_sample_interval - TimeInterval::from_middle(get_duration(buffer_offset_ + buffer_.size()), 0us);
  };
  if (!blocks_.empty()) {
    const Block& last_block = blocks_.back();
    // Padding has taken the time of these samples, so the source was late and did not pause.
    if (resume_offset_ > last_block.end_offset && get_origin().maximum < last_block.origin.maximum)
      write_jitter_ = std::min(2 * write_jitter_, kMaxWriteJitter);
    if (get_origin().minimum > last_block.origin.maximum + kMinPauseDuration) start_pause();
  }
  const size_t offset = buffer_offset_ + buffer_.size();
  blocks_.push_back({offset, offset + block.size(), get_origin()});
  buffer_.insert(buffer_.end(), block.begin(), block.end());
}

std::optional<Duration> SamplePacketizer::get_pause_timeout() const {
  if (buffer_.size() < sample_size_) return std::nullopt;
  return get_duration(blocks_.back().end_offset - blocks_.back().start_offset) + write_jitter_;
}

// The bytes of an incomplete sample stay behind the padding, so that the next block completes them.
void SamplePacketizer::start_pause() {
  VIEWCAST_ASSERT(buffer_.size() < packet_size_);
  const size_t size = buffer_.size() - (buffer_.size() % sample_size_);
  if (size > 0) buffer_.insert(buffer_.begin() + static_cast<ptrdiff_t>(size), packet_size_ - size, 0);
  resume_offset_ = buffer_offset_ + buffer_.size() - (buffer_.size() % sample_size_);
}

std::optional<SamplePacket> SamplePacketizer::take_packet() {
  if (buffer_.size() < packet_size_) return std::nullopt;
  const bool follows_pause = buffer_offset_ == resume_offset_;
  while (blocks_.front().end_offset + (follows_pause ? 0 : lookahead_size_) <= buffer_offset_) blocks_.pop_front();
  TimeInterval origin = blocks_.front().origin;
  for (const Block& block : blocks_) {
    if (block.start_offset < buffer_offset_ + packet_size_) origin = origin.compute_hull(block.origin);
  }
  const Duration start_time = get_duration(buffer_offset_) - get_duration(lookahead_size_);
  SamplePacket packet{std::vector<int16_t>(packet_size_ / sizeof(int16_t)),
                      origin + TimeInterval::from_middle(start_time, 0us), follows_pause};
  std::memcpy(packet.samples.data(), buffer_.data(), packet_size_);
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(packet_size_));
  buffer_offset_ += packet_size_;
  return packet;
}

}  // namespace viewcast::audio

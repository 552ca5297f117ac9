#include "tools/recording/recording_writer.h"

#include <fmt/core.h>

#include "core/base/error.h"

namespace viewcast::recording {
namespace {

constexpr std::string_view kNoProfile;
constexpr std::string_view kNoCompression;
constexpr uint16_t kNoSchema = 0;
constexpr uint32_t kNoCrc = 0;

ByteVector encode_metadata(const RecordedFrame& frame) {
  ByteVector bytes;
  const auto append_entry = [&bytes](std::string_view key, std::string_view value) {
    append_fields(bytes, key, value);
  };
  if (frame.tick_period_us != 0) append_entry("tick_period_us", std::to_string(frame.tick_period_us));
  if (const auto& track = frame.track) {
    append_entry("format", track->format);
    append_entry("bits_per_second", std::to_string(track->bits_per_second));
    append_entry("messages_per_second", std::to_string(track->messages_per_second));
  }
  return bytes;
}

}  // namespace

void RecordingWriter::TimeRange::include_time(uint64_t time_ns) {
  start_time_ns = std::min(start_time_ns, time_ns);
  end_time_ns = std::max(end_time_ns, time_ns);
}

RecordingWriter::RecordingWriter(ByteSink sink) : sink_(std::move(sink)) {
  ByteVector bytes(kMagic.begin(), kMagic.end());
  append_record(bytes, Opcode::kHeader, kNoProfile, std::string_view("viewcast"));
  write_bytes(bytes);
}

RecordingWriter::Channel& RecordingWriter::declare_channel(std::string_view stream_name, std::string_view encoding,
                                                           const ByteVector& metadata) {
  const std::tuple key(std::string(stream_name), encoding, std::string(metadata.begin(), metadata.end()));
  if (const auto entry = channels_.find(key); entry != channels_.end()) return entry->second;
  if (channels_.size() == kMaxStreamCount) {
    throw InputError(fmt::format("stream {} exceeds a recording's limit of {} streams", stream_name, kMaxStreamCount));
  }
  const Channel channel{.id = static_cast<uint16_t>(channels_.size() + 1)};
  for (ByteVector* records : {&chunk_records_, &channel_records_}) {
    append_record(*records, Opcode::kChannel, channel.id, kNoSchema, stream_name, encoding, SizedBytes{metadata});
  }
  return channels_.emplace(key, channel).first->second;
}

void RecordingWriter::index_message(Channel& channel, uint64_t time_ns) {
  ++channel.message_count;
  file_times_.include_time(time_ns);
  chunk_times_.include_time(time_ns);
  append_fields(message_indices_[channel.id], time_ns, uint64_t{chunk_records_.size()});
}

void RecordingWriter::write_document(std::string_view topic, uint64_t time_ns, std::string_view json_text) {
  Channel& channel = declare_channel(topic, kDocumentEncoding, {});
  index_message(channel, time_ns);
  append_record(chunk_records_, Opcode::kMessage, channel.id, static_cast<uint32_t>(channel.message_count), time_ns,
                time_ns, ByteSpan(reinterpret_cast<const uint8_t*>(json_text.data()), json_text.size()));
}

void RecordingWriter::write_frame(const RecordedFrame& frame) {
  const bool is_layered = !frame.upper_layers.empty();
  uint8_t keyframe_flags = frame.is_keyframe ? 1 : 0;
  ByteVector layers;
  if (is_layered) append_field(layers, SizedBytes{frame.payload});
  for (size_t index = 0; index < frame.upper_layers.size(); ++index) {
    if (frame.upper_layers[index].is_keyframe) keyframe_flags |= 2 << index;
    append_field(layers, SizedBytes{frame.upper_layers[index].payload});
  }
  const std::string_view frame_encoding = is_layered ? kLayeredFrameEncoding : kFrameEncoding;
  Channel& channel =
      declare_channel(frame.stream_name, frame.track ? kTrackEncoding : frame_encoding, encode_metadata(frame));
  index_message(channel, frame.instant_time_ns);
  append_record(chunk_records_, Opcode::kMessage, channel.id, static_cast<uint32_t>(frame.sequence),
                frame.instant_time_ns, frame.capture_time_ns, keyframe_flags, frame.epoch, frame.sequence,
                is_layered ? ByteSpan(layers) : frame.payload);
  if (chunk_records_.size() >= kChunkSize) flush_chunk();
}

void RecordingWriter::flush_chunk() {
  if (chunk_records_.empty()) return;
  const uint64_t records_size = chunk_records_.size();
  ByteVector bytes;
  bytes.reserve(2 * records_size);
  append_record(bytes, Opcode::kChunk, chunk_times_.start_time_ns, chunk_times_.end_time_ns, records_size,
                compute_crc32(chunk_records_), kNoCompression, records_size, chunk_records_);
  const uint64_t chunk_size = bytes.size();
  ByteVector index_offsets;
  for (const auto& [channel_id, entries] : message_indices_) {
    append_fields(index_offsets, channel_id, file_size_ + bytes.size());
    append_record(bytes, Opcode::kMessageIndex, channel_id, SizedBytes{entries});
  }
  append_record(chunk_index_records_, Opcode::kChunkIndex, chunk_times_.start_time_ns, chunk_times_.end_time_ns,
                file_size_, chunk_size, SizedBytes{index_offsets}, bytes.size() - chunk_size, kNoCompression,
                records_size, records_size);
  write_bytes(bytes);
  ++chunk_count_;
  chunk_records_.clear();
  chunk_times_ = {};
  message_indices_.clear();
}

void RecordingWriter::finish_file() {
  flush_chunk();
  ByteVector data_end;
  append_record(data_end, Opcode::kDataEnd, kNoCrc);
  write_bytes(data_end);

  uint64_t message_count = 0;
  ByteVector message_counts;
  for (const auto& [name, channel] : channels_) {
    message_count += channel.message_count;
    append_fields(message_counts, channel.id, channel.message_count);
  }
  ByteVector summary;
  append_fields(summary, channel_records_, chunk_index_records_);
  append_record(summary, Opcode::kStatistics, message_count, /*schema_count=*/uint16_t{0},
                static_cast<uint32_t>(channels_.size()), /*attachment_count=*/uint32_t{0},
                /*metadata_count=*/uint32_t{0}, chunk_count_, message_count == 0 ? 0 : file_times_.start_time_ns,
                file_times_.end_time_ns, SizedBytes{message_counts});
  // The footer's last field is the CRC of everything from the summary's start up to that field.
  append_record(summary, Opcode::kFooter, file_size_, /*summary_offset_start=*/uint64_t{0}, kNoCrc);
  summary.resize(summary.size() - sizeof kNoCrc);
  append_fields(summary, compute_crc32(summary), kMagic);
  write_bytes(summary);
}

void RecordingWriter::write_bytes(ByteSpan bytes) {
  sink_(bytes);
  file_size_ += bytes.size();
}

}  // namespace viewcast::recording

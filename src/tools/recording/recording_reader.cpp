#include "tools/recording/recording_reader.h"

#include <fmt/core.h>
#include <zstd.h>

#include <algorithm>
#include <bitset>
#include <charconv>
#include <ranges>
#include <set>
#include <utility>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "core/wire/data_messages.h"
#include "viewcast/viewcast.h"

namespace viewcast::recording {
namespace {

// A file with more damaged regions or unreadable pages ends there, which bounds the time for searching it.
constexpr size_t kMaxSearchCount = 10'000;
constexpr size_t kSearchBlockSize = 65'536;
constexpr size_t kPageSize = 4096;
// A chunk's fields before its compression: two times, the uncompressed size and the CRC.
constexpr size_t kChunkPrefixSize = 28;
constexpr size_t kMaxChunkHeaderSize = 64;
constexpr size_t kDataEndSize = 4;
constexpr size_t kFooterSize = 20;

// Whether `bytes` begin with the fields of a plain or zstd chunk whose record has the length `size`.
bool has_chunk_fields(ByteSpan bytes, uint64_t size) {
  constexpr size_t kPlainHeaderSize = kChunkPrefixSize + sizeof(uint32_t) + sizeof(uint64_t);
  constexpr std::string_view kZstd = "zstd";
  if (size > kMaxRecordSize || std::min<uint64_t>(size, bytes.size()) < kPlainHeaderSize + kZstd.size()) return false;
  FieldReader fields(bytes.subspan(kChunkPrefixSize));
  const auto name_size = fields.read_integer<uint32_t>();
  if (name_size != 0 && (name_size != kZstd.size() || !std::ranges::equal(fields.read_bytes(name_size), kZstd)))
    return false;
  return fields.read_integer<uint64_t>() == size - kPlainHeaderSize - name_size;
}

bool has_index_fields(FieldReader fields) {
  fields.read_integer<uint16_t>();  // The channel.
  const auto size = fields.read_integer<uint32_t>();
  return size == fields.get_remaining_bytes().size();
}

// For text from a file in a message.
std::string make_printable(std::string text) {
  text.resize(std::min<size_t>(text.size(), 80));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

size_t get_size(const RecordedFrame& frame) {
  size_t size = frame.payload.size();
  for (const RecordedLayer& layer : frame.upper_layers) size += layer.payload.size();
  return size;
}

std::map<std::string, std::string> decode_metadata(FieldReader entries) {
  std::map<std::string, std::string> metadata;
  while (!entries.get_remaining_bytes().empty()) {
    const std::string key = entries.read_string();
    metadata[key] = entries.read_string();
  }
  return metadata;
}

// Returns 0 if `text` is not a number.
uint32_t parse_number(std::string_view text) {
  uint32_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

bool is_track_name(std::string_view name) {
  const size_t separator = name.find('/');
  return separator != std::string_view::npos && is_valid_name(name.substr(0, separator)) &&
         is_valid_name(name.substr(separator + 1));
}

}  // namespace

void RequiredRate::add_message(double elapsed_s, double cost, uint32_t declared_rate) {
  rate = std::max<double>(rate, declared_rate);
  backlog = std::max(backlog - (rate * elapsed_s), 0.0);
  rate = std::max(rate, backlog / to_seconds(kMaxDataBurst));
  backlog += cost;
}

void TrackSummary::add_message(const TrackDeclaration& track, uint64_t time_ns, size_t size) {
  ++message_count;
  byte_count += size;
  declaration = {.format = message_count == 1 ? track.format : declaration.format,
                 .bits_per_second = std::max(declaration.bits_per_second, track.bits_per_second),
                 .messages_per_second = std::max(declaration.messages_per_second, track.messages_per_second)};
  const uint64_t elapsed_ns = std::max(time_ns, last_time_ns) - last_time_ns;
  last_time_ns += elapsed_ns;
  const double elapsed_s = static_cast<double>(elapsed_ns) / 1e9;
  message_rate.add_message(elapsed_s, 1, declaration.messages_per_second);
  bit_rate.add_message(elapsed_s, 8 * static_cast<double>(size), declaration.bits_per_second);
}

RecordingReader::RecordingReader(std::istream& input, std::string file_name)
    : input_(input), file_name_(std::move(file_name)) {
  std::array<uint8_t, kMagic.size()> magic{};
  input_.read(reinterpret_cast<char*>(magic.data()), magic.size());
  if (input_.bad()) {
    skip_damage("the file cannot be read");
    if (is_finished_) throw InputError(fmt::format("{}: cannot be read", file_name_));
    return;
  }
  if (magic == kMagic) return;
  // The start of a recording may be damaged. The limit keeps the rejection of a large file of another format fast.
  skip_damage("the MCAP magic number is missing", has_final_magic() ? UINT64_MAX : kMaxRecordSize);
  if (is_finished_) throw InputError(fmt::format("{}: does not start with the MCAP magic number", file_name_));
}

bool RecordingReader::has_final_magic() {
  std::array<uint8_t, kMagic.size()> magic{};
  input_.clear();
  input_.seekg(-std::ssize(magic), std::ios::end).read(reinterpret_cast<char*>(magic.data()), magic.size());
  return magic == kMagic;
}

std::optional<RecordedFrame> RecordingReader::read_frame() {
  while (!is_finished_) {
    try {
      if (auto frame = process_record(read_record())) return frame;
    } catch (const MalformedRecord& error) {
      skip_damage(error.what());
    }
  }
  return std::nullopt;
}

std::optional<RecordedFrame> RecordingReader::process_record(const Record& record) {
  const ByteSpan bytes = record.fields.get_remaining_bytes();
  if (record.opcode == Opcode::kInvalid) throw MalformedRecord("its opcode is 0");
  if (record.opcode == Opcode::kMessage) return decode_message(record.fields);
  const bool is_chunk = has_chunk_fields(bytes, bytes.size());
  if (is_chunk) search_offset_ = file_offset_;
  // No CRC covers an opcode, and a wrong one would skip a chunk or end the file unnoticed.
  if (is_chunk && record.opcode != Opcode::kChunk) throw MalformedRecord("a chunk has another record's opcode");
  if (record.opcode == Opcode::kDataEnd || record.opcode == Opcode::kFooter) {
    if (bytes.size() != (record.opcode == Opcode::kFooter ? kFooterSize : kDataEndSize))
      throw MalformedRecord(fmt::format("its length {} is not that of a final record", bytes.size()));
    is_finished_ = true;
  }
  if (record.opcode == Opcode::kChunk) open_chunk(record.fields);
  if (record.opcode == Opcode::kChannel) add_channel(record.fields);
  return std::nullopt;
}

void RecordingReader::record_damage(std::string_view cause, FileIntegrity integrity) {
  integrity_ = std::max(integrity_, integrity);
  if (damage_count_++ == 0)
    damage_ = fmt::format("{}: cannot use the record at byte {}: {}", file_name_, record_offset_, cause);
}

void RecordingReader::skip_damage(std::string_view cause, uint64_t search_end_offset) {
  const bool is_at_end = input_.eof();
  const bool is_between_records = is_at_end && input_.gcount() == 0 && file_offset_ == record_offset_;
  chunk_records_ = FieldReader();
  if (search_count_++ == 0) read_summary_section();
  is_finished_ = search_count_ > kMaxSearchCount || !seek_next_chunk(search_end_offset);
  const FileIntegrity end_integrity = is_between_records ? FileIntegrity::kUnfinished : FileIntegrity::kTruncated;
  record_damage(cause, is_at_end && is_finished_ ? end_integrity : FileIntegrity::kCorrupt);
}

void RecordingReader::seek_file(uint64_t offset) {
  input_.clear();
  input_.seekg(static_cast<std::streamoff>(offset));
  file_offset_ = offset;
}

// Reads from search_offset_, with zeros for each unreadable page. Returns the part of `block` that the file fills.
ByteSpan RecordingReader::read_search_block(MutableByteSpan block) {
  seek_file(search_offset_);
  for (size_t size = 0; size < block.size();) {
    const size_t page_size = std::min<size_t>(block.size() - size, kPageSize - ((search_offset_ + size) % kPageSize));
    const MutableByteSpan page = block.subspan(size, page_size);
    if (!input_.read(reinterpret_cast<char*>(page.data()), std::ssize(page))) {
      if (!input_.bad() || ++search_count_ > kMaxSearchCount) return block.first(size + input_.gcount());
      std::ranges::fill(page, 0);
      seek_file(search_offset_ + size + page_size);
    }
    size += page_size;
  }
  return block;
}

bool RecordingReader::seek_next_chunk(uint64_t end_offset) {
  ByteVector block(kSearchBlockSize + kMaxChunkHeaderSize);
  for (; search_offset_ < end_offset; search_offset_ += kSearchBlockSize) {
    const ByteSpan bytes = read_search_block(block);
    for (size_t index = 0; index < kSearchBlockSize; ++index) {
      if (index + kRecordHeaderSize > bytes.size()) return false;
      // The record at record_offset_ is the damaged one.
      if (Opcode{bytes[index]} != Opcode::kChunk || search_offset_ + index == record_offset_) continue;
      FieldReader fields(bytes.subspan(index + 1));
      const auto size = fields.read_integer<uint64_t>();
      if (!has_chunk_fields(fields.get_remaining_bytes(), size)) continue;
      seek_file(search_offset_ + index);
      search_offset_ = file_offset_ + 1;
      return true;
    }
  }
  return false;
}

// The section may have any size, so it is read record by record. It is used only if its CRC matches.
void RecordingReader::read_summary_section() {
  constexpr size_t kTrailerSize = kFooterSize + kMagic.size();
  input_.clear();
  const std::streamoff file_size = input_.seekg(0, std::ios::end).tellg();
  if (std::cmp_less(file_size, kTrailerSize)) return;
  try {
    seek_file(file_size - kTrailerSize);
    FieldReader footer = read_file_bytes(kFooterSize);
    const auto start_offset = footer.read_integer<uint64_t>();
    footer.read_integer<uint64_t>();  // The start of the summary's offsets.
    const auto crc = footer.read_integer<uint32_t>();
    const uint64_t end_offset = file_offset_ - sizeof crc;
    if (start_offset > end_offset) return;
    seek_file(start_offset);
    uint32_t actual_crc = 0;
    const auto read_checked_bytes = [&](uint64_t size) {
      if (size > std::min<uint64_t>(kMaxRecordSize, end_offset - file_offset_))
        throw MalformedRecord("a record exceeds the summary section");
      const FieldReader fields = read_file_bytes(size);
      actual_crc = compute_crc32(fields.get_remaining_bytes(), actual_crc);
      return fields;
    };
    std::vector<ByteVector> channel_records;
    std::map<uint64_t, ChunkIndex> chunk_indexes;
    for (Opcode opcode{}; opcode != Opcode::kFooter;) {
      FieldReader header = read_checked_bytes(kRecordHeaderSize);
      opcode = Opcode{header.read_integer<uint8_t>()};
      // A damaged footer points into the data section.
      if (opcode == Opcode::kInvalid || opcode == Opcode::kChunk || opcode == Opcode::kMessage) return;
      const FieldReader fields =
          read_checked_bytes(opcode == Opcode::kFooter ? end_offset - file_offset_ : header.read_integer<uint64_t>());
      if (opcode == Opcode::kChannel)
        channel_records.emplace_back(fields.get_remaining_bytes().begin(), fields.get_remaining_bytes().end());
      if (opcode != Opcode::kChunkIndex) continue;
      auto [offset, chunk] = decode_chunk_index(fields);
      if (offset < chunk.end_offset && chunk.end_offset < end_offset)
        chunk_indexes.try_emplace(offset, std::move(chunk));
    }
    if (actual_crc != crc) return;
    for (const ByteVector& record : channel_records) add_channel(FieldReader(record));
    chunk_indexes_.merge(chunk_indexes);
  } catch (const MalformedRecord&) {
    return;  // decode_message reports each channel that stays unknown.
  }
}

// Returns the chunk's offset too.
std::pair<uint64_t, RecordingReader::ChunkIndex> RecordingReader::decode_chunk_index(FieldReader fields) {
  ChunkIndex chunk{.times = {fields.read_integer<uint64_t>(), fields.read_integer<uint64_t>()}};
  const auto offset = fields.read_integer<uint64_t>();
  const auto chunk_size = fields.read_integer<uint64_t>();
  for (FieldReader entries(fields.read_sized_bytes()); !entries.get_remaining_bytes().empty();) {
    chunk.channel_ids.push_back(entries.read_integer<uint16_t>());
    entries.read_integer<uint64_t>();  // The offset of the channel's message index.
  }
  chunk.end_offset = offset + chunk_size + fields.read_integer<uint64_t>();
  return {offset, std::move(chunk)};
}

void RecordingReader::skip_chunks_outside(LogTimeRange range) {
  const uint64_t offset = file_offset_;
  read_summary_section();
  seek_file(offset);
  std::set<uint16_t> used_channel_ids;
  uint64_t latest_start_time_ns = UINT64_MAX;  // The earliest frame is not later.
  for (ChunkIndex& chunk : std::views::values(chunk_indexes_)) {
    const auto [start_time_ns, end_time_ns] = chunk.times;
    chunk.is_skipped = !chunk.channel_ids.empty() && start_time_ns > latest_start_time_ns &&
                       (start_time_ns > range.end_time_ns || end_time_ns < range.start_time_ns);
    for (const uint16_t channel_id : chunk.channel_ids) {
      const auto channel = channels_.find(channel_id);
      const bool is_known = channel != channels_.end();
      if (used_channel_ids.insert(channel_id).second || !is_known || channel->second.document_topic == kLayoutTopic)
        chunk.is_skipped = false;
      if (is_known && !channel->second.stream_name.empty())
        latest_start_time_ns = std::min(latest_start_time_ns, end_time_ns);
    }
    if (chunk.is_skipped) skipped_end_time_ns_ = std::max(skipped_end_time_ns_, end_time_ns);
  }
}

RecordingReader::Record RecordingReader::read_record() {
  if (!chunk_records_.get_remaining_bytes().empty()) {
    const Opcode opcode{chunk_records_.read_integer<uint8_t>()};
    if (opcode == Opcode::kChunk) throw MalformedRecord("a chunk contains a chunk");
    return {opcode, FieldReader(chunk_records_.read_bytes(chunk_records_.read_integer<uint64_t>()))};
  }
  while (chunk_indexes_.contains(file_offset_) && chunk_indexes_.at(file_offset_).is_skipped) {
    seek_file(chunk_indexes_.at(file_offset_).end_offset);
    search_offset_ = file_offset_;
  }
  record_offset_ = file_offset_;
  FieldReader header = read_file_bytes(kRecordHeaderSize);
  const Opcode opcode{header.read_integer<uint8_t>()};
  const auto size = header.read_integer<uint64_t>();
  if (size > kMaxRecordSize) throw MalformedRecord(fmt::format("its length {} exceeds {}", size, kMaxRecordSize));
  const FieldReader fields = read_file_bytes(size);
  const bool follows_chunk = std::exchange(follows_chunk_, opcode == Opcode::kChunk || opcode == Opcode::kMessageIndex);
  if (opcode == Opcode::kMessage) {
    search_offset_ = file_offset_;
    if (follows_chunk && has_index_fields(fields)) throw MalformedRecord("a message index has a message's opcode");
  }
  return {opcode, fields};
}

FieldReader RecordingReader::read_file_bytes(size_t size) {
  if (buffer_.size() < size) buffer_.resize(size);
  if (!input_.read(reinterpret_cast<char*>(buffer_.data()), static_cast<std::streamsize>(size))) {
    throw MalformedRecord(input_.bad() ? "the file cannot be read" : "the file is truncated");
  }
  file_offset_ += size;
  return FieldReader(ByteSpan(buffer_).first(size));
}

void RecordingReader::open_chunk(FieldReader fields) {
  fields.read_bytes(2 * sizeof(uint64_t));  // The time range.
  const auto uncompressed_size = fields.read_integer<uint64_t>();
  const auto crc = fields.read_integer<uint32_t>();
  const std::string compression = fields.read_string();
  // MCAP defines these three values, and no CRC covers the field.
  if (!compression.empty() && compression != "zstd" && compression != "lz4")
    throw MalformedRecord(fmt::format("its compression \"{}\" is unknown", make_printable(compression)));
  ByteSpan records = fields.read_bytes(fields.read_integer<uint64_t>());
  search_offset_ = file_offset_ - fields.get_remaining_bytes().size();
  // Zeroed fields are those of an empty chunk without a CRC.
  if (records.empty() && !fields.get_remaining_bytes().empty())
    throw MalformedRecord("the chunk states 0 bytes of records, but is not empty");
  if (compression == "zstd") {
    records = decompress_records(records, uncompressed_size);
  } else if (!compression.empty()) {
    throw InputError(fmt::format("{}: the chunk at byte {} has compression \"{}\", expected none or zstd", file_name_,
                                 record_offset_, make_printable(compression)));
  }
  if (crc != 0 && crc != compute_crc32(records)) throw MalformedRecord("the chunk's CRC does not match");
  chunk_records_ = FieldReader(records);
}

ByteSpan RecordingReader::decompress_records(ByteSpan compressed, uint64_t size) {
  if (size > kMaxRecordSize) {
    throw MalformedRecord(fmt::format("its uncompressed size {} exceeds {}", size, kMaxRecordSize));
  }
  if (decompressed_.size() < size) decompressed_.resize(size);
  if (ZSTD_decompress(decompressed_.data(), size, compressed.data(), compressed.size()) != size) {
    throw MalformedRecord(fmt::format("the chunk does not decompress to its stated {} bytes", size));
  }
  return ByteSpan(decompressed_).first(size);
}

void RecordingReader::add_channel(FieldReader fields) {
  const auto channel_id = fields.read_integer<uint16_t>();
  fields.read_integer<uint16_t>();  // The schema.
  std::string topic = fields.read_string();
  const std::string encoding = fields.read_string();
  if (encoding == kTrackEncoding) {
    if (!is_track_name(topic))
      throw MalformedRecord(fmt::format("topic \"{}\" is not of the form SITE/NAME", make_printable(topic)));
    auto metadata = decode_metadata(FieldReader(fields.read_sized_bytes()));
    const TrackDeclaration track{.format = make_printable(metadata["format"]),
                                 .bits_per_second = parse_number(metadata["bits_per_second"]),
                                 .messages_per_second = parse_number(metadata["messages_per_second"])};
    channels_.try_emplace(channel_id, Channel{.stream_name = std::move(topic), .track = track});
    return;
  }
  if (!encoding.starts_with("viewcast.frame.")) {
    channels_.try_emplace(channel_id, Channel{.document_topic = encoding == kDocumentEncoding ? topic : ""});
    return;
  }
  if (encoding != kFrameEncoding && encoding != kLayeredFrameEncoding) {
    throw InputError(fmt::format(R"({}: channel {} has message_encoding "{}", expected "{}" or "{}")", file_name_,
                                 channel_id, make_printable(encoding), kFrameEncoding, kLayeredFrameEncoding));
  }
  if (!parse_stream_name(topic)) {
    throw MalformedRecord(fmt::format("topic \"{}\" is not of the form SITE/INDEX", make_printable(topic)));
  }
  auto metadata = decode_metadata(FieldReader(fields.read_sized_bytes()));
  channels_.try_emplace(channel_id, Channel{.stream_name = std::move(topic),
                                            .is_layered = encoding == kLayeredFrameEncoding,
                                            .tick_period_us = parse_number(metadata["tick_period_us"])});
}

std::optional<RecordedFrame> RecordingReader::decode_message(FieldReader fields) {
  const auto channel_id = fields.read_integer<uint16_t>();
  const auto channel = channels_.find(channel_id);
  if (channel == channels_.end()) {
    record_damage(fmt::format("a message has channel {}, which no earlier record declares", channel_id),
                  FileIntegrity::kCorrupt);
    return std::nullopt;
  }
  if (const auto handler = document_handlers_.find(channel->second.document_topic);
      handler != document_handlers_.end() && handler->second) {
    fields.read_integer<uint32_t>();  // The sequence number.
    document_time_ns_ = fields.read_integer<uint64_t>();
    fields.read_integer<uint64_t>();  // The publish time.
    handler->second(std::string(fields.get_remaining_bytes().begin(), fields.get_remaining_bytes().end()));
  }
  if (channel->second.stream_name.empty()) return std::nullopt;
  fields.read_integer<uint32_t>();  // The low half of the sequence number.
  RecordedFrame frame{.stream_name = channel->second.stream_name,
                      .track = channel->second.track,
                      .tick_period_us = channel->second.tick_period_us};
  frame.instant_time_ns = fields.read_integer<uint64_t>();
  frame.capture_time_ns = fields.read_integer<uint64_t>();
  const std::bitset<8> keyframe_flags(fields.read_integer<uint8_t>());
  frame.is_keyframe = keyframe_flags[0];
  frame.epoch = fields.read_integer<uint64_t>();
  frame.sequence = fields.read_integer<uint64_t>();
  frame.payload =
      channel->second.is_layered ? fields.read_sized_bytes() : fields.read_bytes(fields.get_remaining_bytes().size());
  for (size_t layer = 1; !fields.get_remaining_bytes().empty(); ++layer) {
    if (layer == kMaxLayerCount) throw MalformedRecord(fmt::format("a frame has more than {} layers", kMaxLayerCount));
    frame.upper_layers.push_back({keyframe_flags[layer], fields.read_sized_bytes()});
  }
  if (get_size(frame) > VIEWCAST_MAX_PAYLOAD_SIZE) {
    throw MalformedRecord(fmt::format("payload size {} exceeds {}", get_size(frame), VIEWCAST_MAX_PAYLOAD_SIZE));
  }
  return frame;
}

RecordingSummary summarize_recording(RecordingReader& reader) {
  RecordingSummary summary;
  uint64_t end_time_ns = reader.get_skipped_end_time_ns();
  while (const auto frame = reader.read_frame()) {
    summary.start_time_ns = std::min(summary.start_time_ns, frame->instant_time_ns);
    end_time_ns = std::max(end_time_ns, frame->instant_time_ns);
    summary.duration_seconds = static_cast<double>(end_time_ns - summary.start_time_ns) / 1e9;
    if (frame->track) {
      summary.tracks[std::string(frame->stream_name)].add_message(*frame->track, frame->instant_time_ns,
                                                                  frame->payload.size());
      continue;
    }
    summary.first_instant_time_ns = std::min(summary.first_instant_time_ns, frame->instant_time_ns);
    StreamSummary& stream = summary.streams[std::string(frame->stream_name)];
    summary.capture_intervals[std::string(frame->stream_name)].record_capture(frame->capture_time_ns);
    ++stream.frame_count;
    summary.tick_period = Duration(frame->tick_period_us);
    stream.keyframe_count += frame->is_keyframe ? 1 : 0;
    stream.byte_count += get_size(*frame);
    stream.max_layer_count = std::max(stream.max_layer_count, 1 + frame->upper_layers.size());
  }
  summary.integrity = reader.get_integrity();
  return summary;
}

}  // namespace viewcast::recording

// Reads a recording's frames in file order, one chunk in memory at a time.
//
// A chunk is used only if it is complete and its CRC matches. After a damaged record, reading continues at the next
// chunk header, and the summary section supplies the channels that a lost chunk declared. Channels of other encodings
// and unknown records are skipped.
#pragma once

#include <functional>
#include <istream>
#include <map>
#include <optional>

#include "tools/recording/interval_histogram.h"
#include "tools/recording/mcap_format.h"

namespace viewcast::recording {

// In order of severity.
enum class FileIntegrity : uint8_t {
  kIntact,
  kUnfinished,  // It ends after a complete record, as when the recorder is killed.
  kTruncated,   // It ends within a record.
  kCorrupt,
};

// Of log times, including both ends. By default it is empty.
struct LogTimeRange {
  uint64_t start_time_ns = UINT64_MAX;
  uint64_t end_time_ns = 0;
};

class RecordingReader {
 public:
  // Throws InputError if `input`, which must outlive the reader, has neither MCAP's initial magic number nor a chunk.
  // Unless it ends with the magic number, only its first kMaxRecordSize bytes are searched for that chunk.
  RecordingReader(std::istream& input, std::string file_name);

  // The frame's views are valid until the next call. Throws InputError for a chunk with lz4 compression, or another
  // format version.
  std::optional<RecordedFrame> read_frame();
  // If the file has an intact index, read_frame skips the chunks outside `range`, except those that describe the file:
  // with a layout, with the first message of a channel, or possibly with the earliest frame. Call it before read_frame.
  void skip_chunks_outside(LogTimeRange range);
  // The latest log time in the chunks that skip_chunks_outside has excluded, or 0.
  [[nodiscard]] uint64_t get_skipped_end_time_ns() const { return skipped_end_time_ns_; }
  // Describes the first damage. After the last frame, it is empty if the data section was complete.
  [[nodiscard]] const std::string& get_damage() const { return damage_; }
  // Rises wherever records are missing.
  [[nodiscard]] size_t get_damage_count() const { return damage_count_; }
  [[nodiscard]] FileIntegrity get_integrity() const { return integrity_; }
  // read_frame calls it with the JSON text of each layout that it passes.
  void set_layout_handler(std::function<void(std::string_view)> handler) {
    set_document_handler(kLayoutTopic, std::move(handler));
  }
  // The same for another topic with JSON messages.
  void set_document_handler(std::string_view topic, std::function<void(std::string_view)> handler) {
    document_handlers_[std::string(topic)] = std::move(handler);
  }
  // The log time of the message for which a handler is being called.
  [[nodiscard]] uint64_t get_document_time_ns() const { return document_time_ns_; }

 private:
  struct Record {
    Opcode opcode = Opcode::kInvalid;
    FieldReader fields;
  };

  struct Channel {
    std::string stream_name;  // Empty for another encoding.
    bool is_layered = false;
    std::optional<TrackDeclaration> track;
    std::string document_topic;  // Empty unless the messages are JSON.
    uint32_t tick_period_us = 0;
  };

  struct ChunkIndex {
    LogTimeRange times;
    uint64_t end_offset = 0;            // After its message indexes.
    std::vector<uint16_t> channel_ids;  // Empty if they are unknown.
    bool is_skipped = false;
  };

  std::optional<RecordedFrame> process_record(const Record& record);
  void record_damage(std::string_view cause, FileIntegrity integrity);
  bool has_final_magic();
  void skip_damage(std::string_view cause, uint64_t search_end_offset = UINT64_MAX);
  void seek_file(uint64_t offset);
  ByteSpan read_search_block(MutableByteSpan block);
  bool seek_next_chunk(uint64_t end_offset);
  void read_summary_section();
  static std::pair<uint64_t, ChunkIndex> decode_chunk_index(FieldReader fields);
  Record read_record();
  FieldReader read_file_bytes(size_t size);
  void open_chunk(FieldReader fields);
  ByteSpan decompress_records(ByteSpan compressed, uint64_t size);
  void add_channel(FieldReader fields);
  [[nodiscard]] std::optional<RecordedFrame> decode_message(FieldReader fields);

  std::istream& input_;
  std::string file_name_;
  uint64_t file_offset_ = kMagic.size();
  uint64_t record_offset_ = 0;
  ByteVector buffer_;
  ByteVector decompressed_;
  FieldReader chunk_records_;  // What is left of the open chunk, in one of the two buffers.
  std::map<uint16_t, Channel> channels_;
  std::map<uint64_t, ChunkIndex> chunk_indexes_;  // By offset.
  uint64_t skipped_end_time_ns_ = 0;
  bool follows_chunk_ = false;  // The last record of the file was a chunk or its index.
  bool is_finished_ = false;
  std::string damage_;
  size_t damage_count_ = 0;
  size_t search_count_ = 0;
  uint64_t search_offset_ = kMagic.size();  // No chunk before it is still unread.
  FileIntegrity integrity_ = FileIntegrity::kIntact;
  std::map<std::string, std::function<void(std::string_view)>> document_handlers_;  // By topic.
  uint64_t document_time_ns_ = 0;
};

struct StreamSummary {
  uint64_t frame_count = 0;
  uint64_t keyframe_count = 0;
  uint64_t byte_count = 0;
  size_t max_layer_count = 1;
};

// A rate, in messages or bits per second, at which a publisher accepts every message so far.
struct RequiredRate {
  void add_message(double elapsed_s, double cost, uint32_t declared_rate);

  double rate = 0;
  double backlog = 0;
};

struct TrackSummary {
  uint64_t message_count = 0;
  uint64_t byte_count = 0;
  TrackDeclaration declaration;  // With the first format and the highest rates of the track's publishers.
  uint64_t last_time_ns = 0;
  RequiredRate message_rate;
  RequiredRate bit_rate;

  void add_message(const TrackDeclaration& track, uint64_t time_ns, size_t size);
};

struct RecordingSummary {
  std::map<std::string, StreamSummary> streams;
  std::map<std::string, IntervalHistogram> capture_intervals;  // By stream.
  std::map<std::string, TrackSummary> tracks;
  FileIntegrity integrity = FileIntegrity::kIntact;
  uint64_t start_time_ns = UINT64_MAX;
  uint64_t first_instant_time_ns = UINT64_MAX;
  double duration_seconds = 0;  // Includes the chunks that were skipped.
  Duration tick_period{};       // As in RecordedFrame, of the last frame.
};

// Reads all remaining frames.
RecordingSummary summarize_recording(RecordingReader& reader);

}  // namespace viewcast::recording

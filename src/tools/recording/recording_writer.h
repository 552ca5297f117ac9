// Encodes frames as an indexed MCAP file with uncompressed, checksummed chunks. A stream has a channel for each
// encoding that it uses.
//
// The output is append-only, and a channel is declared in the first chunk that uses it, so every prefix that ends with
// a chunk is readable by itself. Only finish_file adds the summary that seeking needs.
#pragma once

#include <functional>
#include <map>

#include "tools/recording/mcap_format.h"

namespace viewcast::recording {

class RecordingWriter {
 public:
  using ByteSink = std::function<void(ByteSpan bytes)>;

  // A chunk is written when it reaches this size, and by flush_chunk.
  static constexpr size_t kChunkSize = size_t{4} << 20;

  explicit RecordingWriter(ByteSink sink);

  // Throws InputError past kMaxStreamCount streams.
  void write_frame(const RecordedFrame& frame);
  void write_document(std::string_view topic, uint64_t time_ns, std::string_view json_text);
  void write_layout(uint64_t time_ns, std::string_view text) { write_document(kLayoutTopic, time_ns, text); }
  void flush_chunk();
  void finish_file();

 private:
  struct Channel {
    uint16_t id = 0;
    uint64_t message_count = 0;
  };
  struct TimeRange {
    uint64_t start_time_ns = UINT64_MAX;
    uint64_t end_time_ns = 0;

    void include_time(uint64_t time_ns);
  };

  Channel& declare_channel(std::string_view stream_name, std::string_view encoding, const ByteVector& metadata);
  // Precedes the message's record.
  void index_message(Channel& channel, uint64_t time_ns);
  void write_bytes(ByteSpan bytes);

  ByteSink sink_;
  uint64_t file_size_ = 0;
  std::map<std::tuple<std::string, std::string_view, std::string>, Channel> channels_;  // By name, encoding, metadata.
  TimeRange file_times_;
  uint32_t chunk_count_ = 0;
  ByteVector channel_records_;
  ByteVector chunk_index_records_;

  // The open chunk.
  ByteVector chunk_records_;
  TimeRange chunk_times_;
  std::map<uint16_t, ByteVector> message_indices_;
};

}  // namespace viewcast::recording

#include <gmock/gmock.h>

#include <sstream>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "tools/recording/recording_reader.h"
#include "tools/recording/recording_writer.h"

namespace viewcast::recording {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kChunkCount = 3;
constexpr size_t kFramesPerChunk = 4;

struct ReadResult {
  size_t frame_count = 0;
  std::string damage;
};

std::string read_sample(const std::string& name) {
  return read_file(VIEWCAST_SOURCE_DIRECTORY "/fuzz/samples/recording/" + name, kMaxRecordSize);
}

class RecordingFileTest : public testing::Test {
 protected:
  RecordingFileTest() {
    RecordingWriter writer([this](ByteSpan bytes) { file.append(bytes.begin(), bytes.end()); });
    for (size_t index = 0; index < kChunkCount * kFramesPerChunk; ++index) {
      writer.write_frame(make_frame(index));
      if ((index + 1) % kFramesPerChunk != 0) continue;
      const size_t start_offset = file.size();
      writer.flush_chunk();
      uint64_t length = 0;
      std::memcpy(&length, &file[start_offset + 1], sizeof length);
      chunk_end_offsets.push_back(start_offset + kRecordHeaderSize + length);
    }
    writer.finish_file();
  }

  // The stream lon/0 first appears in the second chunk.
  [[nodiscard]] RecordedFrame make_frame(size_t index) const {
    return {.stream_name = index > kFramesPerChunk && index % 2 == 1 ? "lon/0" : "nyc/3",
            .instant_time_ns = 1'000'000'000 * (1 + (index / 2)),
            .capture_time_ns = 7 + index,
            .epoch = UINT64_MAX - 1,
            .sequence = (uint64_t{1} << 40) + index,
            .is_keyframe = index % 3 == 0,
            .payload = ByteSpan(payload).first(index)};
  }

  // Expects the frames to be a prefix of those written.
  [[nodiscard]] ReadResult read_frames(const std::string& bytes) const {
    const auto get_fields = [](const RecordedFrame& frame) {
      return std::tuple(frame.stream_name, frame.instant_time_ns, frame.capture_time_ns, frame.epoch, frame.sequence,
                        frame.is_keyframe, ByteVector(frame.payload.begin(), frame.payload.end()));
    };
    std::istringstream input(bytes);
    RecordingReader reader(input, "take.mcap");
    size_t count = 0;
    while (const auto frame = reader.read_frame()) EXPECT_EQ(get_fields(*frame), get_fields(make_frame(count++)));
    return {count, reader.get_damage()};
  }

  static std::string make_file(Opcode opcode, const auto&... fields) {
    ByteVector bytes(kMagic.begin(), kMagic.end());
    append_record(bytes, opcode, fields...);
    append_record(bytes, Opcode::kMessage, uint16_t{1}, ByteVector(64));
    append_record(bytes, Opcode::kDataEnd, uint32_t{0});
    return {bytes.begin(), bytes.end()};
  }
  static std::string make_channel_file(std::string_view topic, std::string_view encoding) {
    return make_file(Opcode::kChannel, uint16_t{1}, uint16_t{0}, topic, encoding, SizedBytes{});
  }

  ByteVector payload{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  std::string file;
  std::vector<size_t> chunk_end_offsets;
};

TEST_F(RecordingFileTest, EveryFieldOfEveryFrameIsReadBack) {
  const ReadResult result = read_frames(file);
  EXPECT_EQ(result.frame_count, kChunkCount * kFramesPerChunk);
  EXPECT_EQ(result.damage, "");
}

// McapWriter of @mcap/core 2.2.2 wrote the same frames, a JSON channel and a metadata record.
TEST_F(RecordingFileTest, FileOfTheOfficialWriterIsRead) {
  EXPECT_THAT(read_frames(read_sample("mcap_core.mcap")), testing::FieldsAre(kChunkCount * kFramesPerChunk, ""));
}

// The same writer with zstd, which is the default of the official C++ and Python writers.
TEST_F(RecordingFileTest, CompressedChunksAreRead) {
  EXPECT_THAT(read_frames(read_sample("mcap_core_zstd.mcap")), testing::FieldsAre(kChunkCount * kFramesPerChunk, ""));
}

TEST_F(RecordingFileTest, CompressedChunkWithAWrongOrExcessiveSizeEndsTheRecording) {
  for (const auto& [size, cause] : {std::pair(uint64_t{1}, "does not decompress"), {UINT64_MAX, "exceeds"}}) {
    const std::string bytes =
        make_file(Opcode::kChunk, ByteVector(16), size, uint32_t{0}, std::string_view("zstd"), uint64_t{0});
    EXPECT_THAT(read_frames(bytes).damage, HasSubstr(cause));
  }
}

TEST_F(RecordingFileTest, MessageOfAnUndeclaredChannelIsReported) {
  EXPECT_THAT(read_frames(make_file(Opcode::kHeader)).damage, HasSubstr("channel 1, which no earlier record declares"));
}

// The streaming and the indexed reader of @mcap/core 2.2.2 accept this sample, with CRC validation.
TEST_F(RecordingFileTest, OutputEqualsTheValidatedSample) {
  EXPECT_EQ(file, read_sample("viewcast.mcap"));
}

TEST_F(RecordingFileTest, FileTruncatedAtAnyByteOpensUpToItsLastCompleteChunk) {
  for (size_t size = kMagic.size(); size < file.size(); ++size) {
    const auto chunk_count = std::ranges::count_if(chunk_end_offsets, [&](size_t offset) { return offset <= size; });
    const ReadResult result = read_frames(file.substr(0, size));
    ASSERT_EQ(result.frame_count, chunk_count * kFramesPerChunk) << size;
    if (size <= chunk_end_offsets.back()) {
      ASSERT_THAT(result.damage, HasSubstr("truncated")) << size;
    }
  }
}

TEST_F(RecordingFileTest, FileTruncatedAtAnyByteIsNotCorrupt) {
  for (size_t size = kMagic.size(); size < file.size(); ++size) {
    std::istringstream input(file.substr(0, size));
    RecordingReader reader(input, "take.mcap");
    ASSERT_NE(summarize_recording(reader).integrity, FileIntegrity::kCorrupt) << size;
  }
}

TEST_F(RecordingFileTest, ZeroFilledTailAfterAPowerLossEndsTheRecording) {
  std::fill(file.begin() + static_cast<ptrdiff_t>(chunk_end_offsets[1]) - 3, file.end(), 0);
  const ReadResult result = read_frames(file);
  EXPECT_EQ(result.frame_count, kFramesPerChunk);
  EXPECT_THAT(result.damage, HasSubstr("CRC"));
}

TEST_F(RecordingFileTest, AFlippedBitCostsAtMostOneChunkAndALossIsAlwaysReported) {
  for (size_t bit_index = 8 * kMagic.size(); bit_index < 8 * file.size(); ++bit_index) {
    std::string bytes = file;
    bytes[bit_index / 8] = static_cast<char>(bytes[bit_index / 8] ^ (1 << (bit_index % 8)));
    std::istringstream input(bytes);
    RecordingReader reader(input, "take.mcap");
    size_t frame_count = 0;
    for (uint64_t sequence = 0; const auto frame = reader.read_frame(); ++frame_count) {
      ASSERT_LT(std::exchange(sequence, frame->sequence), frame->sequence) << bit_index;
      ASSERT_EQ(frame->stream_name, make_frame(frame->payload.size()).stream_name) << bit_index;
    }
    if (frame_count == kChunkCount * kFramesPerChunk) continue;
    ASSERT_EQ(frame_count, (kChunkCount - 1) * kFramesPerChunk) << bit_index;
    ASSERT_GT(reader.get_integrity(), FileIntegrity::kUnfinished) << bit_index;
  }
}

TEST_F(RecordingFileTest, AZeroedStartCostsOnlyTheChunksThatItOverlaps) {
  for (size_t size = 1; size <= chunk_end_offsets[0]; ++size) {
    std::istringstream input(std::string(size, 0) + file.substr(size));
    RecordingReader reader(input, "take.mcap");
    size_t frame_count = 0;
    while (reader.read_frame()) ++frame_count;
    ASSERT_GE(frame_count, (kChunkCount - 1) * kFramesPerChunk) << size;
    ASSERT_EQ(reader.get_integrity(), FileIntegrity::kCorrupt) << size;
  }
}

TEST_F(RecordingFileTest, AZeroedRegionThatCostsAFrameIsAlwaysReported) {
  constexpr size_t kRegionSize = 64;  // Smaller than a chunk, as a sector is.
  for (const std::string& original : {file, read_sample("mcap_core_zstd.mcap")}) {
    for (size_t offset = 0; offset + kRegionSize <= original.size(); ++offset) {
      std::istringstream input(std::string(original).replace(offset, kRegionSize, kRegionSize, 0));
      RecordingReader reader(input, "take.mcap");
      size_t frame_count = 0;
      while (reader.read_frame()) ++frame_count;
      if (frame_count == kChunkCount * kFramesPerChunk) continue;
      ASSERT_GT(reader.get_integrity(), FileIntegrity::kUnfinished) << offset;
    }
  }
}

TEST_F(RecordingFileTest, AnUnfinishedFileWithADamagedMagicNumberIsRead) {
  file[1] = 0;
  EXPECT_THAT(read_frames(file.substr(0, chunk_end_offsets[1])),
              testing::FieldsAre(2 * kFramesPerChunk, HasSubstr("magic number")));
}

TEST_F(RecordingFileTest, TheSearchForAFirstChunkIsBoundedUnlessTheFileEndsWithTheMagicNumber) {
  std::string bytes = std::string(kMaxRecordSize + (1 << 20), 0) + file.substr(kMagic.size());
  EXPECT_EQ(read_frames(bytes).frame_count, kChunkCount * kFramesPerChunk);
  bytes.pop_back();
  EXPECT_THAT([&] { return read_frames(bytes); }, ThrowsMessage<InputError>(HasSubstr("magic number")));
}

TEST_F(RecordingFileTest, AFlippedBitInTheCompressionNameCostsOneChunk) {
  const std::string sample = read_sample("mcap_core_zstd.mcap");
  const size_t name_offset = sample.find("zstd");
  const auto count_frames = [&](size_t byte_index, int mask) {
    std::string bytes = sample;
    bytes[name_offset + byte_index] = static_cast<char>(bytes[name_offset + byte_index] ^ mask);
    std::istringstream input(bytes);
    RecordingReader reader(input, "take.mcap");
    size_t frame_count = 0;
    while (reader.read_frame()) ++frame_count;
    EXPECT_EQ(reader.get_integrity(), FileIntegrity::kCorrupt);
    return frame_count;
  };
  const size_t expected_count = count_frames(12, 1);  // Damages the magic number of the chunk's zstd frame.
  ASSERT_GT(expected_count, 0);
  for (size_t bit_index = 0; bit_index < 32; ++bit_index)
    EXPECT_EQ(count_frames(bit_index / 8, 1 << (bit_index % 8)), expected_count) << bit_index;
}

TEST_F(RecordingFileTest, SummaryCountsEachStream) {
  std::istringstream input(file);
  RecordingReader reader(input, "take.mcap");
  const RecordingSummary summary = summarize_recording(reader);
  EXPECT_EQ(summary.duration_seconds, 5);
  EXPECT_THAT(summary.streams.at("lon/0"), testing::FieldsAre(4, 1, 5 + 7 + 9 + 11, 1));
}

TEST_F(RecordingFileTest, ChannelOfAnotherEncodingIsSkipped) {
  EXPECT_THAT(read_frames(make_channel_file("/imu", "json")), testing::FieldsAre(0, ""));
}

TEST_F(RecordingFileTest, InvalidTopicIsReportedWithoutItsControlCharacters) {
  EXPECT_THAT(read_frames(make_channel_file("a\nb", kFrameEncoding)).damage, HasSubstr("\"a?b\""));
}

TEST_F(RecordingFileTest, OversizedRecordIsNotAllocated) {
  EXPECT_THAT(read_frames(file.substr(0, kMagic.size() + 1) + std::string(8, '\x7F')).damage, HasSubstr("exceeds"));
}

TEST_F(RecordingFileTest, UnsupportedFilesAreRejectedWithTheCause) {
  const std::map<std::string, std::string> files{
      {"magic number", "RIFF"},
      {"viewcast.frame.v3", make_channel_file("nyc/0", "viewcast.frame.v3")},
      {"\"lz4\"", make_file(Opcode::kChunk, ByteVector(28), std::string_view("lz4"), uint64_t{0})}};
  for (const auto& entry : files) {
    EXPECT_THAT([&] { return read_frames(entry.second); }, ThrowsMessage<InputError>(HasSubstr(entry.first)));
  }
}

}  // namespace
}  // namespace viewcast::recording

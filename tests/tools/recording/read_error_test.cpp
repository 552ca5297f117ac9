#include <gtest/gtest.h>

#include <sstream>

#include "support/temporary_directory.h"
#include "tools/recording/recording_file.h"
#include "tools/recording/recording_writer.h"

namespace viewcast::recording {
namespace {

constexpr size_t kChunkCount = 20;
constexpr std::streamsize kPageSize = 4096;

// Each chunk has one frame, and is larger than a page.
std::string make_recording() {
  std::string file;
  RecordingWriter writer([&](ByteSpan bytes) { file.append(bytes.begin(), bytes.end()); });
  const ByteVector payload(5000, 1);
  for (size_t index = 0; index < kChunkCount; ++index) {
    writer.write_frame({.stream_name = "nyc/0", .instant_time_ns = index + 1, .sequence = index, .payload = payload});
    writer.flush_chunk();
  }
  writer.finish_file();
  return file;
}

class UnreadablePageBuffer : public std::stringbuf {
 public:
  UnreadablePageBuffer(const std::string& bytes, std::streamsize page_offset)
      : std::stringbuf(bytes), page_offset_(page_offset) {}

 protected:
  std::streamsize xsgetn(char* output, std::streamsize size) override {
    const std::streamsize offset = gptr() - eback();
    if (offset < page_offset_ + kPageSize && offset + size > page_offset_) throw std::ios::failure("read error");
    return std::stringbuf::xsgetn(output, size);
  }

 private:
  std::streamsize page_offset_;
};

TEST(RecordingReadErrorTest, AnUnreadablePageCostsAtMostTwoChunks) {
  const std::string file = make_recording();
  for (std::streamsize offset = 0; offset < 20 * kPageSize; offset += kPageSize) {
    UnreadablePageBuffer buffer(file, offset);
    std::istream input(&buffer);
    RecordingReader reader(input, "take.mcap");
    RecordingSummary summary = summarize_recording(reader);
    EXPECT_GE(summary.streams["nyc/0"].frame_count, kChunkCount - 2) << offset;
    EXPECT_EQ(summary.integrity, FileIntegrity::kCorrupt) << offset;
  }
}

TEST(RecordingReadErrorTest, AnIndexThatExceedsTheLimitOfARecordSparesTheReadOfADamagedChunk) {
  std::string file;
  RecordingWriter writer([&](ByteSpan bytes) { file.append(bytes.begin(), bytes.end()); });
  // The summary section repeats each channel with its metadata.
  const TrackDeclaration track{.format = std::string(size_t{1} << 20, 'f')};
  for (size_t index = 0; index <= kMaxRecordSize >> 20; ++index)
    writer.write_frame({.stream_name = fmt::format("nyc/track{}", index), .instant_time_ns = 1, .track = track});
  writer.flush_chunk();
  writer.write_frame({.stream_name = "nyc/track0", .instant_time_ns = 2'000'000'001, .track = track});
  writer.flush_chunk();
  file[file.size() - 50] ^= 1;
  writer.finish_file();
  std::istringstream input(std::move(file));
  RecordingReader reader(input, "take.mcap");
  reader.skip_chunks_outside({});
  const RecordingSummary summary = summarize_recording(reader);
  EXPECT_EQ(summary.integrity, FileIntegrity::kIntact);
  EXPECT_EQ(summary.duration_seconds, 2);
}

TEST(RecordingReadErrorTest, DamageAfterTheSummaryIsReported) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "take.mcap";
  std::ofstream(path) << make_recording();
  RecordingSource source(path, summarize_file(path));
  source.read_recording(summarize_recording);
  EXPECT_FALSE(source.has_new_damage());
  std::filesystem::resize_file(path, 5 * kPageSize);
  source.read_recording(summarize_recording);
  EXPECT_TRUE(source.has_new_damage());
}

}  // namespace
}  // namespace viewcast::recording

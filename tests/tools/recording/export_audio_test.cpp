#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "platform/files/read_file.h"
#include "support/temporary_directory.h"
#include "tools/audio/music_message.h"
#include "tools/audio/opus_codec.h"
#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_file.h"
#include "tools/recording/recording_sink.h"

namespace viewcast::recording {
namespace {

constexpr size_t kPacketSampleCount = 960;

// Both tracks last 4 s, with a tone from 1 to 2 s of their capture times. The music has a lead of 1.5 s.
class ExportAudioTest : public testing::Test {
 protected:
  ExportAudioTest() {
    RecordingOutput output(options.file);
    audio::AudioEncoder encoder(1, 64'000);
    for (uint64_t index = 0; index < 200; ++index) {
      std::vector<int16_t> samples(kPacketSampleCount);
      for (size_t offset = 0; offset < samples.size() && index / 50 == 1; ++offset)
        samples[offset] =
            static_cast<int16_t>(8000 * std::sin(2 * std::numbers::pi * static_cast<double>(offset) / 96));
      const ByteVector packet = encoder.encode_samples(samples);
      // The times have a jitter of 0.4 ms.
      const uint64_t time_ns = 1'000'000'000 + (index * 20'000'000) + (index % 2 * 400'000);
      output.writer.write_frame({"nyc/voice", time_ns, time_ns, 1, index, true, packet, {}, TrackDeclaration{"opus"}});
      output.writer.write_frame({"lon/music",
                                 time_ns,
                                 time_ns,
                                 1,
                                 index,
                                 true,
                                 audio::encode_music_message({.lead = 1500ms, .packet = packet}),
                                 {},
                                 TrackDeclaration{"music"}});
      if (index % 10 == 9) output.writer.flush_chunk();
    }
    output.finish_file();
  }

  // The left channel.
  static std::vector<int16_t> read_samples(const std::filesystem::path& path) {
    const std::string bytes = read_file(path, 1 << 24);
    std::vector<int16_t> samples((bytes.size() - 44) / 4);
    for (size_t index = 0; index < samples.size(); ++index) std::memcpy(&samples[index], &bytes[44 + (4 * index)], 2);
    return samples;
  }

  // A character for each half second: '#' if its middle is loud.
  static std::string describe_loudness(const std::vector<int16_t>& samples) {
    std::string text;
    for (size_t index = 12'000; index + 96 < samples.size(); index += 24'000)
      text += std::ranges::max(std::span(samples).subspan(index, 96)) > 4000 ? '#' : '.';
    return text;
  }

  TemporaryDirectory directory;
  ExportOptions options{.file = directory.get_path() / "take.mcap", .output_path = directory.get_path() / "output"};
};

TEST_F(ExportAudioTest, EachTrackSoundsAtItsPlayTimeWithoutAClick) {
  ASSERT_TRUE(export_recording(options));
  EXPECT_EQ(describe_loudness(read_samples(options.output_path / "audio.wav")), "..##.##....");
  EXPECT_EQ(describe_loudness(read_samples(options.output_path / "lon+music.wav")), ".....##....");
  const std::vector<int16_t> voice = read_samples(options.output_path / "nyc+voice.wav");
  EXPECT_EQ(describe_loudness(voice), "..##.......");
  // The tone's largest step is 524.
  for (size_t index = 53'000; index < 91'000; ++index)
    ASSERT_LT(std::abs(voice[index] - voice[index - 1]), 800) << index;
}

TEST_F(ExportAudioTest, ASelectionHasTheMusicThatWasSentBeforeIt) {
  options.output_path = directory.get_path() / "PART.WAV";
  options.start_seconds = 2.5;
  options.duration_seconds = 1.5;
  ASSERT_TRUE(export_recording(options));
  const std::vector<int16_t> samples = read_samples(options.output_path);
  EXPECT_EQ(samples.size(), 72'000);
  EXPECT_EQ(describe_loudness(samples), "##.");
  EXPECT_THAT([&] { export_recording(options); }, testing::ThrowsMessage<InputError>(testing::HasSubstr("exists")));
  EXPECT_EQ(read_samples(options.output_path), samples);
}

TEST_F(ExportAudioTest, AMutedTrackIsLeftOut) {
  options.muted_tracks = {"NYC/voice"};
  ASSERT_TRUE(export_recording(options));
  EXPECT_EQ(describe_loudness(read_samples(options.output_path / "audio.wav")), ".....##....");
  options.muted_tracks = {"nyc/music"};
  EXPECT_THAT([&] { export_recording(options); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("tracks are: lon/music, nyc/voice")));
}

TEST_F(ExportAudioTest, ADamagedFirstChunkHidesNoTrack) {
  std::string content = read_file(options.file, 1 << 24);
  content[1000] ^= 1;
  std::ofstream(options.file) << content;
  options.duration_seconds = 2;
  EXPECT_FALSE(export_recording(options));
  EXPECT_EQ(describe_loudness(read_samples(options.output_path / "nyc+voice.wav")), "..##");
}

TEST_F(ExportAudioTest, AnEmptySelectionOrAnotherFormatLeavesNoFile) {
  options.output_path = directory.get_path() / "part.wav";
  options.start_seconds = 60;
  EXPECT_FALSE(export_recording(options));
  EXPECT_FALSE(exists(options.output_path));
  options.output_path = directory.get_path() / "part.mp3";
  EXPECT_THROW(export_recording(options), InputError);
  EXPECT_FALSE(exists(options.output_path));
}

}  // namespace
}  // namespace viewcast::recording

// Replays a recording into a gateway on loopback, and records it again.
#include "tools/recording/recording_commands.h"

#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <sstream>
#include <viewcast/rgbd.hpp>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/authority.h"
#include "support/loopback_gateway.h"
#include "support/temporary_directory.h"
#include "tools/recording/recorded_layout.h"
#include "tools/recording/recording_reader.h"
#include "tools/recording/recording_writer.h"

namespace viewcast::recording {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint8_t kFrameCount = 6;
constexpr std::array<size_t, kFrameCount> kUpperLayerCounts = {2, 2, 1, 0, 2, 2};

class RecordingCommandsTest : public testing::Test {
 protected:
  RecordingCommandsTest() {
    authority.issue_credential({Role::kCamera, "nyc", 0}).save_file(replay.cameras[0].credential_path);
    authority.issue_credential({Role::kViewer, "nyc", 0, "recorder"}).save_file(record.connection.credential_path);
    std::ofstream output(replay.file, std::ios::binary);
    RecordingWriter writer([&](ByteSpan bytes) { output << std::string(bytes.begin(), bytes.end()); });
    for (uint8_t index = 0; index < kFrameCount; ++index) {
      const uint64_t time_ns = index * uint64_t{120'000'000};
      writer.write_frame({"lon/1", time_ns, time_ns, 1, index, true, ByteVector(10, 0xFF)});
      writer.write_frame({"lon/2", time_ns, time_ns, 1, index, index == 0, ByteVector(3000, index)});
      const ByteVector payload(2000, index);
      writer.write_frame({"lon/4", time_ns, time_ns, 1, index, true, ByteSpan(payload).first(5),
                          std::vector<RecordedLayer>(kUpperLayerCounts[index], {index % 4 == 0, payload})});
    }
    writer.flush_chunk();  // No summary, as after a crash.
  }

  TemporaryDirectory directory;
  Authority authority = Authority::create_space("test");
  LoopbackGateway gateway{authority.issue_credential({Role::kGateway, "nyc"}), 1};
  ReplayOptions replay{.file = directory.get_path() / "first.mcap",
                       .gateway_addresses = {gateway.get_address()},
                       .cameras = {{"lon/2", directory.get_path() / "camera.pem"}}};
  RecordOptions record{.connection = {{gateway.get_address()}, directory.get_path() / "viewer.pem"},
                       .file = directory.get_path() / "second.mcap",
                       .ranking = {"nyc/0"}};
};

TEST_F(RecordingCommandsTest, ReplayedStreamIsRecordedUnderItsNewNameWithItsPayloadsAndIntervals) {
  auto replay_result = std::async(std::launch::async, replay_recording, replay);
  int remaining_poll_count = 1200;
  record_view(record, [&](uint64_t frame_count) { return frame_count == kFrameCount || --remaining_poll_count == 0; });
  EXPECT_TRUE(replay_result.get());

  std::ifstream input(record.file, std::ios::binary);
  RecordingReader reader(input, record.file);
  uint64_t previous_time_ns = 0;
  for (uint8_t index = 0; index < kFrameCount; ++index) {
    const auto frame = reader.read_frame();
    ASSERT_TRUE(frame) << int{index};
    EXPECT_EQ(frame->stream_name, "nyc/0");
    EXPECT_EQ(frame->is_keyframe, index == 0);
    EXPECT_THAT(frame->payload, testing::ElementsAreArray(ByteVector(3000, index)));
    // Three ticks of 40 ms, one of which may be halved to reach the grid. A slow machine only skips ticks.
    EXPECT_GT(frame->instant_time_ns - std::exchange(previous_time_ns, frame->instant_time_ns), 60'000'000);
  }
  EXPECT_FALSE(reader.read_frame());
  EXPECT_EQ(reader.get_damage(), "");
}

TEST_F(RecordingCommandsTest, LayersAreReplayedAndRecordedAndAnAbsentStreamFailsTheRecording) {
  replay.cameras[0].stream_name = "lon/4";
  record.ranking.emplace_back("nyc/7");
  auto replay_result = std::async(std::launch::async, replay_recording, replay);
  EXPECT_FALSE(record_view(
      record, [&](uint64_t) { return replay_result.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }));
  EXPECT_TRUE(replay_result.get());

  std::ifstream input(record.file, std::ios::binary);
  RecordingReader reader(input, record.file);
  size_t upper_layer_count = 0;
  while (const auto frame = reader.read_frame()) {
    const uint8_t index = frame->payload[0];
    upper_layer_count = frame->upper_layers.size();
    EXPECT_LE(upper_layer_count, kUpperLayerCounts.at(index));
    for (const RecordedLayer& layer : frame->upper_layers) {
      EXPECT_EQ(layer.is_keyframe, index % 4 == 0);
      EXPECT_THAT(layer.payload, testing::ElementsAreArray(ByteVector(2000, index)));
    }
  }
  EXPECT_EQ(upper_layer_count, 2);
}

TEST(ExportRecordingTest, KeepsTheLayoutOfASiteThatLeftAndFailsForADamagedChunk) {
  const TemporaryDirectory directory;
  ExportOptions options{.file = directory.get_path() / "take.mcap",
                        .output_path = directory.get_path() / "intact",
                        .is_layout_only = true};
  std::string content;
  RecordingWriter writer([&](ByteSpan bytes) { content.append(bytes.begin(), bytes.end()); });
  for (const char* site_name : {"lon", "nyc"}) {
    writer.write_layout(0, format_layout({.sites = {{.site_name = site_name}}}));
    writer.write_frame({.stream_name = "lon/0", .payload = ByteVector(10, 'x')});
    writer.flush_chunk();
  }
  writer.finish_file();
  std::ofstream(options.file) << content;
  EXPECT_TRUE(export_recording(options));
  EXPECT_TRUE(exists(options.output_path / "lon-cameras.toml"));
  EXPECT_TRUE(exists(options.output_path / "nyc-cameras.toml"));

  content[content.find("xxxx")] = 'y';
  std::ofstream(options.file) << content;
  options.output_path = directory.get_path() / "damaged";
  EXPECT_FALSE(export_recording(options));
  EXPECT_TRUE(exists(options.output_path / "nyc-cameras.toml"));
}

TEST(ExportRecordingTest, AStageThatMovesBetweenTheFramesOfAnInstantAppliesFromTheNextInstant) {
  const std::vector<uint16_t> depths(64, 2000);
  const std::vector<uint8_t> colors(3 * depths.size(), 100);
  viewcast_rgbd_image image{};
  image.width = image.height = 8;
  image.depths = depths.data();
  image.colors = colors.data();
  image.depth_unit_meters = 0.001F;
  rgbd::Encoder encoder;
  const viewcast_rgbd_layers layers = encoder.encode_studio_image({{{0, 0, 0, 1}, {}}, {8, 8}, {4, 4}, {}}, image);
  const ByteSpan payload(static_cast<const uint8_t*>(layers.payloads[0]), layers.payload_sizes[0]);

  const TemporaryDirectory directory;
  const ExportOptions options{.file = directory.get_path() / "take.mcap",
                              .output_path = directory.get_path() / "clouds"};
  std::string content;
  RecordingWriter writer([&](ByteSpan bytes) { content.append(bytes.begin(), bytes.end()); });
  writer.write_layout(0, format_layout({.sites = {{.site_name = "lon"}}}));
  for (uint64_t index = 0; index < 3; ++index) {
    const uint64_t time_ns = index * 100'000'000;
    writer.write_frame({"lon/0", time_ns, time_ns, 1, index, true, payload});
    if (index == 1) writer.write_layout(time_ns, format_layout({.sites = {{.site_name = "lon", .stage = {5, 0, 0}}}}));
    writer.write_frame({"lon/1", time_ns, time_ns, 1, index, true, payload});
  }
  writer.finish_file();
  std::ofstream(options.file) << content;
  ASSERT_TRUE(export_recording(options));
  const auto read_cloud = [&](const char* name) { return read_file(options.output_path / name, 1 << 20); };
  EXPECT_EQ(read_cloud("000001.ply"), read_cloud("000000.ply"));
  EXPECT_NE(read_cloud("000002.ply"), read_cloud("000000.ply"));
}

TEST(RecordingIndexTest, AReaderSkipsTheChunksThatNeitherDescribeTheFileNorOverlapItsRange) {
  std::string content;
  RecordingWriter writer([&](ByteSpan bytes) { content.append(bytes.begin(), bytes.end()); });
  for (uint64_t time_ns = 1; time_ns <= 9; ++time_ns) {
    if (time_ns == 3) writer.write_layout(time_ns, "{}");
    writer.write_frame({.stream_name = time_ns == 8 ? "lon/1" : "lon/0", .instant_time_ns = time_ns});
    writer.flush_chunk();
  }
  const auto read_times_ns = [&content] {
    std::istringstream input(content);
    RecordingReader reader(input, "take.mcap");
    reader.skip_chunks_outside({5, 6});
    std::vector<uint64_t> times_ns;
    while (const auto frame = reader.read_frame()) times_ns.push_back(frame->instant_time_ns);
    return times_ns;
  };
  EXPECT_EQ(read_times_ns().size(), 9);  // It has no index yet.
  writer.finish_file();
  EXPECT_THAT(read_times_ns(), testing::ElementsAre(1, 3, 5, 6, 8));
}

TEST_F(RecordingCommandsTest, ExistingFileIsNotOverwritten) {
  record.file = replay.file;
  const std::string content = read_file(record.file, SIZE_MAX / 2);
  EXPECT_THAT([&] { record_view(record, [](uint64_t) { return true; }); },
              ThrowsMessage<InputError>(HasSubstr("exists")));
  EXPECT_EQ(read_file(record.file, SIZE_MAX / 2), content);
}

TEST_F(RecordingCommandsTest, MissingStreamIsReportedWithTheRecordedOnes) {
  replay.cameras[0].stream_name = "lon/3";
  EXPECT_THAT([&] { replay_recording(replay); }, ThrowsMessage<InputError>(HasSubstr("it has lon/1, lon/2")));
}

}  // namespace
}  // namespace viewcast::recording

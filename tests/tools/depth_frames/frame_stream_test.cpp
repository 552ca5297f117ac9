#include "tools/depth_frames/frame_stream.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "support/temporary_directory.h"

namespace viewcast::capture {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string make_header(const std::string& further_members = "") {
  return R"({"width": 2, "height": 1, "fx": 100, "fy": 100, "cx": 0.5, "cy": 0)" + further_members + "}\n";
}

// Delivers the input in chunks of chunk_size bytes.
std::vector<DepthFrame> read_frames(std::string input, size_t chunk_size = 1000) {
  FrameReader reader("pipe", [&](std::span<char> buffer) {
    const size_t size = input.copy(buffer.data(), std::min(buffer.size(), chunk_size));
    input.erase(0, size);
    return size;
  });
  std::vector<DepthFrame> frames;
  while (std::optional<DepthFrame> frame = reader.read_frame()) frames.push_back(*frame);
  return frames;
}

TEST(FrameStreamTest, ReadsEveryColorFormatAtAnyChunkSize) {
  const std::string depths = "\x01\x02\n\0"s;
  const std::string input = make_header(R"(, "capture_time_us": 123456789012345)") + depths + "RGBrgb" +
                            make_header(R"(, "color_format": "bgra")") + depths + "BGRAbgra" +
                            make_header(R"(, "color_format": "none")") + depths;
  for (const size_t chunk_size : {1, 7, 1000}) {
    const std::vector<DepthFrame> frames = read_frames(input, chunk_size);
    ASSERT_EQ(frames.size(), 3U);
    EXPECT_EQ(frames[0].capture_time_us, 123'456'789'012'345);
    EXPECT_THAT(frames[2].depths, ElementsAre(0x201, 10));
    EXPECT_THAT(frames[0].colors, ElementsAre('R', 'G', 'B', 'r', 'g', 'b'));
    EXPECT_EQ(frames[1].colors, frames[0].colors);
    EXPECT_TRUE(frames[2].colors.empty());
  }
}

TEST(FrameStreamTest, ErrorsNameTheFrameAndTheCause) {
  const std::pair<std::string, const char*> cases[] = {
      {make_header() + "ddddrgb", "ends within frame 0"},
      {make_header() + "ddddrgbargba" + make_header(), "frame 1 does not start with a line of JSON"},
      {std::string(5000, '{'), "at most 4096 bytes"},
      {make_header(R"(, "color_format": "yuv")"), "color_format"},
      {make_header(R"(, "color_width": 2, "color_height": 2)"), "color_matrix"},
      {make_header(R"(, "depth_to_color_rotation": [1, 1, 1, 1, 1, 1, 1, 1, 1])"), "a rotation matrix"},
      {make_header(R"(, "depth_scale": 1)"), "units per metre"},
      {"{\"width\": 8000, \"height\": 8000}\n", "width * height"},
      {"{\"width\": 2, \"height\": 1}\n", "fx"}};
  for (const auto& entry : cases)
    EXPECT_THAT([&] { read_frames(entry.first); }, ThrowsMessage<InputError>(HasSubstr(entry.second)));
}

TEST(FrameStreamTest, AnEndAtAnyByteOfAFrameIsATruncation) {
  const std::string frame = make_header() + "ddddrgbrgb";
  for (size_t size = 1; size < frame.size(); ++size)
    EXPECT_THROW(read_frames(frame.substr(0, size)), TruncatedFrameError);
}

TEST(FrameStreamTest, AStoredFrameKeepsItsSensorModel) {
  const std::string header = make_header(R"(, "distortion": [0.1, -0.2], "depth_scale": 5000, "color_width": 1)"
                                         R"(, "color_matrix": [[90, 0, 0.25], [0, 91, 0.5], [0, 0, 1]])"
                                         R"(, "depth_to_color_rotation": [[0, -1, 0], [1, 0, 0], [0, 0, 1]])"
                                         R"(, "depth_to_color_translation_meters": [0.03, 0, 0])");
  const DepthFrame frame = read_frames(header + "ddddrgb")[0];
  EXPECT_EQ(frame.sensor.depth_unit_meters, 0.0002F);
  EXPECT_EQ(frame.sensor.depth_to_color_rotation(0, 1), -1);
  EXPECT_EQ(frame.sensor.color.principal_point.x(), 0.25F);
  const TemporaryDirectory directory;
  store_frames(directory.get_path() / "rooms/camera-0.rgbd", {frame, frame});
  const std::vector<DepthFrame> frames = load_frames(directory.get_path() / "rooms/camera-0.rgbd");
  ASSERT_EQ(frames.size(), 2U);
  EXPECT_TRUE(frames[1].sensor == frame.sensor);
  EXPECT_EQ(frames[1].depths, frame.depths);
  EXPECT_EQ(frames[1].colors, frame.colors);
}

TEST(DepthFrameTest, TheAverageIgnoresAPassingPersonAndRareReadings) {
  std::vector<DepthFrame> frames(5);
  const std::vector<uint16_t> depths[] = {{3000, 0}, {3010, 0}, {1500, 2000}, {3020, 0}, {0, 2000}};
  for (size_t index = 0; index < frames.size(); ++index) frames[index].depths = depths[index];
  EXPECT_THAT(average_frames(frames).depths, ElementsAre(3010, 0));
}

TEST(DepthFrameTest, ProjectionInvertsTheRaysOfADistortedLens) {
  const Lens lens{64, 48, {50, 52}, {31, 25}, {-0.2F, 0.05F, 0.01F, -0.02F}};
  const std::vector<Eigen::Vector3f> rays = lens.compute_rays();
  EXPECT_LT((lens.project_point(rays[(8 * 64) + 56] * 3).value() - Eigen::Vector2f(56, 8)).norm(), 0.1);
  EXPECT_FALSE(lens.project_point({0, 0, -1}));
  EXPECT_FALSE(lens.project_point({2, 0, 1}));
}

}  // namespace
}  // namespace viewcast::capture

#include "tools/depth_frames/image_directory.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include <fstream>

#include "core/base/error.h"
#include "support/temporary_directory.h"

namespace viewcast::capture {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kIntrinsics = R"({"fx": 500, "fy": 501, "cx": 0.5, "cy": 0.25})";

// Its pixels start with `value` and 4096, and the rest are 0.
std::string make_depth_png(char value, char bit_depth = 16, uint32_t width = 2, uint32_t height = 1) {
  const auto encode_number = [](uLong number) {
    return std::string{static_cast<char>(number >> 24), static_cast<char>(number >> 16), static_cast<char>(number >> 8),
                       static_cast<char>(number)};
  };
  const auto make_chunk = [&](const std::string& chunk) {
    return encode_number(chunk.size() - 4) + chunk +
           encode_number(crc32_z(0, reinterpret_cast<const Bytef*>(chunk.data()), chunk.size()));
  };
  std::string pixels = "\0\0"s + value + "\x10\0"s;
  pixels.resize(size_t{height} * (1 + (width * bit_depth / 8)));
  uLongf size = compressBound(pixels.size());
  std::string data(size, '\0');
  compress(reinterpret_cast<Bytef*>(data.data()), &size, reinterpret_cast<const Bytef*>(pixels.data()), pixels.size());
  return "\x89PNG\r\n\x1a\n" +
         make_chunk("IHDR" + encode_number(width) + encode_number(height) + bit_depth + "\0\0\0\0"s) +
         make_chunk("IDAT" + data.substr(0, size)) + make_chunk("IEND");
}

std::string make_color_ppm(char value) {
  return "P6 2 1 255\n" + std::string(6, value);
}

class ImageDirectoryTest : public testing::Test {
 protected:
  void add_file(const std::string& name, const std::string& content) {
    std::filesystem::create_directories((options_.path / name).parent_path());
    std::ofstream(options_.path / name) << content;
  }

  // Each frame's first depth and first colour value.
  [[nodiscard]] std::vector<std::pair<int, int>> list_frames() const {
    const ImageDirectory directory(options_);
    std::vector<std::pair<int, int>> values;
    for (size_t index = 0; index < directory.get_frame_count(); ++index) {
      const DepthFrame frame = directory.load_frame(index);
      values.emplace_back(frame.depths[0], frame.colors.empty() ? 0 : frame.colors[0]);
    }
    return values;
  }

  void expect_error(const char* text) const {
    EXPECT_THAT([&] { return list_frames(); }, ThrowsMessage<InputError>(HasSubstr(text)));
  }

  TemporaryDirectory directory_;
  DirectoryOptions options_{.path = directory_.get_path()};
};

TEST_F(ImageDirectoryTest, PairsAndOrdersTheUsualLayoutsByNumber) {
  const std::pair<const char*, const char*> layouts[] = {{"depth/{}.png", "color/{}.ppm"},
                                                         {"frame-{:06}.depth.png", "frame-{:06}.color.ppm"},
                                                         {"Depth_{}.png", "RGB_{}.ppm"},
                                                         {"rgbd/cam1_{}_depth.png", "rgbd/cam1_{}.ppm"},
                                                         {"{}_depth16.png", "{}_rgb8.ppm"},
                                                         {"depth_{}_cam1_640x480.png", "color_{}_cam1.ppm"},
                                                         {"d/{}.png", "image/{}.ppm"},
                                                         {"aligned_depth_to_color/{}.png", "color/{}.ppm"},
                                                         {"depths/{}.png", "color_aligned_to_depth/{}.ppm"},
                                                         {"rgbd/{:04}_0.png", "rgbd/{:04}_1.ppm"}};
  for (const auto& [depth_name, color_name] : layouts) {
    options_.path = directory_.get_path() / std::to_string(std::hash<std::string>()(depth_name));
    for (const int number : {9, 10, 11, 100}) {
      add_file(fmt::format(fmt::runtime(depth_name), number), make_depth_png(static_cast<char>(number)));
      if (number != 10)
        add_file(fmt::format(fmt::runtime(color_name), number), make_color_ppm(static_cast<char>(number)));
    }
    add_file("00009.mask.png", "");
    add_file("._9.png", "");
    add_file("depth_colormap/9.png", "");
    add_file("intrinsics.json", kIntrinsics);
    EXPECT_THAT(list_frames(), ElementsAre(std::pair(9, 9), std::pair(11, 11), std::pair(100, 100))) << depth_name;
    EXPECT_EQ(ImageDirectory(options_).get_unpaired_count(), 1U);
  }
}

TEST_F(ImageDirectoryTest, PairsTimestampsAndKnowsTheUnitOfATumRecording) {
  add_file("depth.txt", "");
  add_file("depth/1305031102.160407.png", make_depth_png(1));
  add_file("depth/1305031102.194330.png", make_depth_png(2));
  add_file("rgb/1305031102.175304.ppm", make_color_ppm(3));
  add_file("rgb/1305031102.211214.ppm", make_color_ppm(4));
  add_file("intrinsics.json", kIntrinsics);
  EXPECT_THAT(list_frames(), ElementsAre(std::pair(1, 3), std::pair(2, 4)));
  EXPECT_EQ(ImageDirectory(options_).load_frame(0).sensor.depth_unit_meters, 0.0002F);
  options_.depth_unit_meters = 0.01F;
  EXPECT_EQ(ImageDirectory(options_).load_frame(0).sensor.depth_unit_meters, 0.01F);
}

TEST_F(ImageDirectoryTest, RejectsNamesWhoseLastNumberWraps) {
  add_file("intrinsics.json", kIntrinsics);
  add_file("12-00-59.png", make_depth_png(1));
  add_file("12-01-00.png", make_depth_png(2));
  expect_error("the last number that varies between its file names must rise");
}

TEST_F(ImageDirectoryTest, RejectsTwoCamerasInOneDirectory) {
  add_file("intrinsics.json", kIntrinsics);
  for (const char* name : {"1_cam0.png", "1_cam1.png", "2_cam0.png", "2_cam1.png"}) add_file(name, make_depth_png(1));
  expect_error("different series");
}

TEST_F(ImageDirectoryTest, ReadsTheUsualIntrinsicsFiles) {
  add_file("depth.png", make_depth_png(1));
  const std::pair<const char*, const char*> files[] = {
      {"camera_intrinsic.json", R"({"width": 2, "intrinsic_matrix": [500, 0, 0, 0, 501, 0, 0.5, 0.25, 1]})"},
      {"intrinsics.json", R"({"fx": 500, "fy": 501, "ppx": 0.5, "ppy": 0.25, "depth_scale": 0.001})"},
      {"Intrinsics.JSON", kIntrinsics},
      {"intrinsics.txt", "\xEF\xBB\xBF# K of camera 1\r\n500,0,0.5\r\n0,501,0.25\r\n0,0,1\r\n"},
      {"intrinsics.txt", "\"500\";0;0.5\n0;501;0.25\n0;0;1\n"},
      {"intrinsics.txt", "[[500. 0. 0.5]\n [0. 501. 0.25]\n [0. 0. 1.]]"},
      {"cam_K.txt", "500 0 0.5\n0 501 0.25\n0 0 1\n"},
      {"intrinsic/intrinsic_depth.txt", "5e2 0 0.5 0\n0 501 0.25 0\n0 0 1 0\n0 0 0 1"}};
  add_file("intrinsic/intrinsic_color.txt", "");
  for (const auto& [name, content] : files) {
    add_file(name, content);
    const SensorModel sensor = ImageDirectory(options_).load_frame(0).sensor;
    EXPECT_TRUE(sensor.depth == (Lens{2, 1, {500, 501}, {0.5F, 0.25F}})) << name;
    EXPECT_EQ(sensor.depth_unit_meters, 0.001F);
    std::filesystem::remove(options_.path / name);
  }
}

TEST_F(ImageDirectoryTest, ReadsNumpyArraysOfMillimetersAndOfMeters) {
  const auto make_array = [](const char* type, const std::string& values) {
    return "\x93NUMPY\x01\0\x76\0"s +
           fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': (1, 2), }}  \n", type) + values;
  };
  add_file("intrinsics.json", kIntrinsics);
  add_file("0.npy", make_array("<u2", "\1\1\0\0"s));
  EXPECT_THAT(ImageDirectory(options_).load_frame(0).depths, ElementsAre(257, 0));
  add_file("0.npy", make_array("<f4", "\0\0\xc0\x3f\0\0\xc0\x7f"s));
  EXPECT_THAT(ImageDirectory(options_).load_frame(0).depths, ElementsAre(1500, 0));
  add_file("0.npy", make_array("<f8", "\0\0\0\0\0\0\xf8\x3f\0\0\0\0\0\0\x59\x40"s));  // 1.5 and 100.
  EXPECT_THAT(ImageDirectory(options_).load_frame(0).depths, ElementsAre(1500, 0));
  add_file("0.npy", make_array("<f4", "\0\x80\xbb\x44\0\0\0\0"s));  // 1500 and 0.
  expect_error("every depth is at least 65 m");
  add_file("0.npy", make_array("<f4", "1234"));
  expect_error("does not match the array's shape");
}

TEST_F(ImageDirectoryTest, ReadsNumpyArraysOfEveryVersionAndOrder) {
  add_file("intrinsics.json", kIntrinsics);
  const std::pair<std::string, std::string> arrays[] = {
      {"'<u2', 'fortran_order': True, 'shape': (2, 2)", "\1\0\3\0\2\0\0\0"s},
      {"'>i2', 'fortran_order': False, 'shape': (1, 2, 2)", "\0\1\0\2\0\3\xff\xff"s},
      {"'<i4', 'fortran_order': False, 'shape': (2, 2, 1)", "\1\0\0\0\2\0\0\0\3\0\0\0\1\0\1\0"s},
      {"'<f2', 'fortran_order': False, 'shape': (2, 2)", "\x19\x14\x19\x18\x25\x1a\0\x7c"s}};
  for (const std::string& prefix : {"\x93NUMPY\1\0\x76\0"s, "\x93NUMPY\2\0\x74\0\0\0"s}) {
    for (const auto& [header, values] : arrays) {
      add_file("0.NPY", fmt::format("{}{{'descr': {}, }}\n{}", prefix, header, values));
      EXPECT_THAT(ImageDirectory(options_).load_frame(0).depths, ElementsAre(1, 2, 3, 0)) << header;
    }
  }
  add_file("0.NPY", "\x93NUMPY\1\0\x76\0{'descr': '|u1', 'fortran_order': False, 'shape': (1, 2), }\n12"s);
  expect_error("'|u1'");
}

TEST_F(ImageDirectoryTest, ScalesColorsOfAnyMaximumTo8Bits) {
  add_file("intrinsics.json", kIntrinsics);
  add_file("depth.png", make_depth_png(1));
  for (const std::string& content :
       {"P6 2 1 65535\n\xc8\7\x64\7\0\7\xff\xff\0\0\0\0"s, "P6 2 1 1023\n\3\x22\1\x91\0\0\3\xff\0\0\0\0"s,
        "P3 2 1 255\n200 100 0 255 0 0\n"s}) {
    add_file("color.ppm", content);
    EXPECT_THAT(ImageDirectory(options_).load_frame(0).colors, ElementsAre(200, 100, 0, 255, 0, 0));
  }
}

TEST_F(ImageDirectoryTest, ReadsTheKeysOfOtherLibraries) {
  add_file("depth.png", make_depth_png(1));
  const auto load_sensor = [&](const char* members) {
    add_file("intrinsics.json", fmt::format("{{{}}}", members));
    return ImageDirectory(options_).load_frame(0).sensor;
  };
  for (const char* members :
       {R"("fx": 500, "fy": 501, "ppx": 0.5, "ppy": 0.25, "model": "brown_conrady", "coeffs": [0.25, 0, 0, 0, 0.5])",
        R"("fx": 500, "fy": 501, "cx": 0.5, "cy": 0.25, "k1": 0.25, "k3": 0.5)",
        R"("K": [500, 0, 0.5, 0, 501, 0.25, 0, 0, 1], "D": [0.25, 0, 0, 0, 0.5])",
        R"("camera_matrix": {"data": [500, 0, 0.5, 0, 501, 0.25, 0, 0, 1]}, "dist_coeffs": [[0.25, 0, 0, 0, 0.5]])"})
    EXPECT_TRUE(load_sensor(members).depth == (Lens{2, 1, {500, 501}, {0.5F, 0.25F}, {0.25F, 0, 0, 0, 0.5F}}))
        << members;
  EXPECT_EQ(load_sensor(R"("fx": 5, "fy": 5, "cx": 0.5, "cy": 0, "depth_units": 0.00025)").depth_unit_meters, 0.00025F);
  add_file("intrinsics.json", R"({"fx": 5, "fy": 5, "cx": 0.5, "cy": 0, "distortion_model": "equidistant"})");
  expect_error("fisheye");
}

TEST_F(ImageDirectoryTest, ScalesTheLensOfRegisteredColorsAndRefusesThatOfAnotherResolution) {
  add_file("depth.png", make_depth_png(1, 16, 64, 48));
  add_file("intrinsics.txt", "150 0 79.5\n0 150 59.5\n0 0 1");
  expect_error("another resolution");
  add_file("color.ppm", "P6 160 120 255\n" + std::string(size_t{3} * 160 * 120, 'a'));
  const SensorModel sensor = ImageDirectory(options_).load_frame(0).sensor;
  EXPECT_TRUE(sensor.depth.focal_length.isApprox(Eigen::Vector2f(60, 60)));
  EXPECT_TRUE(sensor.depth.principal_point.isApprox(Eigen::Vector2f(31.5F, 23.5F)));
  EXPECT_TRUE(sensor.color == (Lens{160, 120, {150, 150}, {79.5F, 59.5F}}));
  for (const char* matrix : {"60 0 42.4\n0 60 24\n0 0 1", "30 0 16\n0 30 12\n0 0 1"}) {
    add_file("intrinsics.txt", matrix);
    expect_error("another resolution");
  }
  add_file("cropped.json", R"({"width": 64, "height": 48, "fx": 60, "fy": 60, "cx": 10, "cy": 5})");
  options_.intrinsics_file = options_.path / "cropped.json";
  EXPECT_EQ(ImageDirectory(options_).load_frame(0).sensor.depth.principal_point.x(), 10);
}

TEST_F(ImageDirectoryTest, RefusesTheLensOfASimilarResolutionButNotOneThatIsOffTheCenter) {
  using Case = std::tuple<uint32_t, uint32_t, float, float>;  // The image's size, and the principal point.
  const auto add_case = [&](const Case& entry) {
    const auto [width, height, x, y] = entry;
    add_file("depth.png", make_depth_png(1, 16, width, height));
    add_file("intrinsics.txt", fmt::format("640 0 {}\n0 640 {}\n0 0 1", x, y));
  };
  for (const Case& entry : {Case(1280, 720, 640, 400), Case(1280, 720, 646, 391), Case(1280, 800, 637, 366),
                            Case(640, 480, 318, 202), Case(640, 400, 320, 180), Case(480, 270, 212, 120)}) {
    add_case(entry);
    expect_error("another resolution");
  }
  for (const Case& entry : {Case(640, 576, 322, 337), Case(320, 288, 161, 168), Case(640, 480, 318.6, 255.3),
                            Case(640, 480, 339, 267), Case(512, 424, 255.8, 199), Case(1280, 720, 655, 380)}) {
    add_case(entry);
    EXPECT_THAT(list_frames(), testing::SizeIs(1));
  }
}

TEST_F(ImageDirectoryTest, IgnoresTheDamagedMetadataOfAPngFileButNotItsDamagedPixels) {
  add_file("intrinsics.json", kIntrinsics);
  for (const std::string& chunk : {"\0\0\0\7iCCPa\0\0junkcrc."s, "\0\0\0\1cHRMacrc."s, "\0\0\0\1pHYsacrc."s}) {
    std::string content = make_depth_png(1).insert(33, chunk);
    add_file("depth.png", content);
    EXPECT_THAT(list_frames(), ElementsAre(std::pair(1, 0))) << chunk;
    add_file("depth.png", content.substr(0, content.find("IDAT") + 8));
    expect_error("the image is damaged");
    add_file("depth.png", content.replace(content.find("IDAT"), 1, "i"));
    expect_error("the image is damaged");
  }
}

TEST_F(ImageDirectoryTest, RefusesTimestampsWithUnpaddedNanoseconds) {
  add_file("intrinsics.json", kIntrinsics);
  add_file("depth/1700000000.933000001.png", make_depth_png(1));
  add_file("depth/1700000001.133000001.png", make_depth_png(3));
  EXPECT_THAT(list_frames(), testing::SizeIs(2));
  add_file("depth/1700000001.33000001.png", make_depth_png(4));
  expect_error("1700000001.33000001.png: the timestamp has fewer than the 9 decimals");
  // A leading zero shows that these are decimal fractions.
  add_file("depth/1700000001.033000001.png", make_depth_png(2));
  EXPECT_THAT(list_frames(), ElementsAre(std::pair(1, 0), std::pair(2, 0), std::pair(3, 0), std::pair(4, 0)));
}

TEST_F(ImageDirectoryTest, RefusesATiffFileWithJpegCompression) {
  add_file("intrinsics.json", kIntrinsics);
  add_file("depth.png", make_depth_png(1));
  // Each directory has the entries ImageWidth and Compression.
  for (const std::string& content : {"II*\0\10\0\0\0\2\0\0\1\3\0\1\0\0\0\2\0\0\0\3\1\3\0\1\0\0\0\7\0\0\0"s,
                                     "MM\0*\0\0\0\10\0\2\1\0\0\3\0\0\0\1\0\2\0\0\1\3\0\3\0\0\0\1\0\6\0\0"s}) {
    add_file("color.tif", content);
    expect_error("JPEG compression");
    add_file("color.tif", content.substr(0, 25));
    expect_error("the image is damaged");
  }
}

TEST_F(ImageDirectoryTest, TellsARenderersFarPlaneFromMillimetersAndIgnoresAPreview) {
  const auto add_array = [&](size_t near_count) {
    std::vector<float> values(10'000, 1000);
    std::fill_n(values.begin(), near_count, 2);
    add_file("0.npy", "\x93NUMPY\1\0\x76\0{'descr': '<f4', 'fortran_order': False, 'shape': (100, 100), }\n"s +
                          std::string(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(float)));
  };
  add_file("intrinsics.txt", "100 0 50\n0 100 50\n0 0 1");
  add_file("preview.webp", "");
  add_array(80);
  EXPECT_THAT(list_frames(), ElementsAre(std::pair(2000, 0)));
  add_array(3);
  expect_error("almost every depth is at least 65 m");
}

TEST_F(ImageDirectoryTest, ErrorsNameTheCause) {
  expect_error("found no depth image");
  add_file("depth/1.png", make_depth_png(1, 8));
  expect_error("found 0 intrinsics files");
  add_file("intrinsics.json", R"({"width": 4, "height": 2, "fx": 500, "fy": 501, "cx": 0.5, "cy": 0.25})");
  expect_error("depth/1.png: expected a 16-bit PNG");
  add_file("depth/1.png", make_depth_png(1).substr(0, 45));
  expect_error("depth/1.png: the image is damaged");
  add_file("depth/1.png", make_depth_png(1));
  expect_error("has 2 by 1 pixels, but the intrinsics");
  add_file("depth_of_camera_2/2.png", make_depth_png(1));
  expect_error("different series");
  options_.path /= "absent";
  expect_error("No such file or directory");
}

}  // namespace
}  // namespace viewcast::capture

// The three sample files describe one rig: two upright cameras with 90 degree fields of view, 1 m above the floor and
// 3 m from the stage, on +Z and on +X.
#include "tools/calibration/calibration.h"

#include <gmock/gmock.h>

#include <Eigen/Geometry>
#include <nlohmann/json.hpp>
#include <numbers>

#include "core/base/error.h"
#include "core/view/vector_math.h"
#include "platform/files/read_file.h"

namespace viewcast::calibration {
namespace {

using geometry::Quaternion;
using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

const ImportOptions kCwipcOptions{.fov_degrees = std::array{90.0, 90.0}};
const ImportOptions kNerfstudioOptions{.radius_meters = 3};

json read_sample(const std::string& format) {
  return json::parse(
      read_file(VIEWCAST_SOURCE_DIRECTORY "/fuzz/samples/calibration/" + format + ".json", kMaxFileSize));
}

ImportedRig import_json(const json& document, const ImportOptions& options = {}) {
  return import_rig(document.dump(), "rig.json", options);
}

auto is_near(std::array<float, 3> expected) {
  return testing::Pointwise(testing::FloatNear(1e-4F), expected);
}

void expect_camera(const CameraLayout& camera, std::array<float, 3> position, std::array<float, 3> forward) {
  const Quaternion orientation = Quaternion::from_array(camera.orientation);
  EXPECT_THAT(camera.position, is_near(position));
  EXPECT_THAT(orientation.rotate_vector(geometry::kForward).to_array(), is_near(forward));
  EXPECT_THAT(orientation.rotate_vector({0, 1, 0}).to_array(), is_near({0, 1, 0}));
  EXPECT_NEAR(camera.horizontal_fov_radians, std::numbers::pi / 2, 1e-5);
  EXPECT_NEAR(camera.vertical_fov_radians, std::numbers::pi / 2, 1e-5);
}

void expect_sample_rig(const ImportedRig& rig) {
  ASSERT_EQ(rig.cameras.size(), 2);
  EXPECT_EQ(rig.cameras[1].camera_index, 1);
  expect_camera(rig.cameras[0], {0, 1, 3}, {0, 0, -1});
  expect_camera(rig.cameras[1], {3, 1, 0}, {-1, 0, 0});
}

void expect_error(const json& document, const ImportOptions& options, const std::string& message) {
  EXPECT_THAT([&] { import_json(document, options); }, ThrowsMessage<InputError>(HasSubstr(message)));
}

json edit_sample(const std::string& format, const std::string& pointer, const json& value) {
  json document = read_sample(format);
  document[json::json_pointer(pointer)] = value;
  return document;
}

TEST(CalibrationTest, PanopticKinectsAreConvertedFromCentimetresWithYDown) {
  expect_sample_rig(import_json(read_sample("panoptic")));
}

TEST(CalibrationTest, CameraTypeSelectsOtherPanopticCameras) {
  const ImportedRig rig = import_json(read_sample("panoptic"), {.camera_type = "hd"});
  EXPECT_THAT(rig.cameras, ElementsAre(testing::Field(&CameraLayout::position, is_near({0, 1, -4}))));
}

TEST(CalibrationTest, CwipcCamerasLookAlongPlusZAndDisabledOnesAreSkipped) {
  expect_sample_rig(import_json(read_sample("cwipc"), kCwipcOptions));
}

TEST(CalibrationTest, NerfstudioRigIsLeveledScaledAndCentredOnItsFocus) {
  const ImportedRig rig = import_json(read_sample("nerfstudio"), kNerfstudioOptions);
  expect_sample_rig(rig);
  EXPECT_THAT(rig.warnings, IsEmpty());
  expect_sample_rig(import_json(read_sample("nerfstudio"), {.meters_per_unit = 0.5}));
}

TEST(CalibrationTest, NerfstudioRigWithYDownTakesItsUpDirectionFromTheCameras) {
  json document = read_sample("nerfstudio");
  for (json& frame : document["frames"]) {
    json& rows = frame["transform_matrix"];
    std::swap(rows[1], rows[2]);
    for (json& value : rows[1]) value = -value.get<double>();
  }
  const ImportedRig rig = import_json(document, kNerfstudioOptions);
  expect_sample_rig(rig);
  EXPECT_THAT(rig.warnings, ElementsAre(HasSubstr("-1.000")));
  EXPECT_THAT(import_json(document, {.radius_meters = 3, .up = std::array{0.0, -2.0, 0.0}}).warnings, IsEmpty());
}

TEST(CalibrationTest, NerfstudioTopLevelIntrinsicsHavePrecedence) {
  expect_sample_rig(import_json(edit_sample("nerfstudio", "/frames/0/fl_y", 100), kNerfstudioOptions));
}

TEST(CalibrationTest, NerfstudioModelsWithoutAPerspectiveProjectionNeedAFieldOfView) {
  for (const char* model : {"OPENCV_FISHEYE", "EQUIRECTANGULAR", "OMNIDIRECTIONALSTEREO_L", "VR180_R", "ORTHOPHOTO"}) {
    expect_error(edit_sample("nerfstudio", "/camera_model", model), kNerfstudioOptions, "pass --fov-deg");
  }
}

TEST(CalibrationTest, EachIndexHasTheNameOfItsCameraInTheFile) {
  EXPECT_THAT(import_json(read_sample("cwipc"), kCwipcOptions).camera_names, ElementsAre(R"("1")", R"("3")"));
  EXPECT_THAT(
      import_json(edit_sample("nerfstudio", "/frames/1/file_path", "a\nb.png"), kNerfstudioOptions).camera_names,
      ElementsAre("", R"("a\nb.png")"));
}

TEST(CalibrationTest, PlacementRotatesCounterClockwiseAndThenTranslates) {
  const ImportedRig rig = import_json(read_sample("panoptic"), {.stage = {10, 2, -5}, .yaw_degrees = 90});
  expect_camera(rig.cameras[0], {13, 3, -5}, {-1, 0, 0});
}

TEST(CalibrationTest, ByteOrderMarkIsAccepted) {
  expect_sample_rig(import_rig("\xEF\xBB\xBF" + read_sample("panoptic").dump() + "\r\n", "rig.json", {}));
}

TEST(CalibrationTest, ErrorNamesWhatTheFileLacks) {
  expect_error(read_sample("cwipc"), {}, "pass --fov-deg");
  expect_error(read_sample("nerfstudio"), {}, "which is 6 units");
  expect_error(read_sample("panoptic"), {.camera_type = "vga"}, R"(["hd","kinect-color"])");
  expect_error({{"sensors", json::array()}, {"panopticCalibDataSource", "dome.json"}}, {}, R"(import "dome.json")");
  expect_error({{"rig", 1}}, {}, "expected a top-level");
}

TEST(CalibrationTest, ErrorNamesTheInvalidFieldOrOption) {
  expect_error(edit_sample("cwipc", "/camera/0/trafo/0/0", -1), kCwipcOptions, "reflection");
  expect_error(edit_sample("cwipc", "/camera/0/trafo/3/2", 3), kCwipcOptions, "row-major");
  expect_error(edit_sample("panoptic", "/cameras/1/K/0/0", 0), {}, "rig.json: cameras[1].K[0][0] is 0");
  expect_error(read_sample("panoptic"), {.yaw_degrees = NAN}, "--yaw-deg is nan");
  expect_error(read_sample("panoptic"), {.meters_per_unit = 1}, "check the unit");
}

TEST(CalibrationTest, ParallelCamerasLocateNoStage) {
  const json first_frame = read_sample("nerfstudio")["frames"][0];
  expect_error(edit_sample("nerfstudio", "/frames/1", first_frame), kNerfstudioOptions, "parallel");
}

TEST(CalibrationTest, OneCameraFacingAwayIsAWarningAndAMajorityIsAnError) {
  json document = edit_sample("cwipc", "/camera/0/trafo/2/3", -3);
  EXPECT_THAT(import_json(document, kCwipcOptions).warnings, ElementsAre(HasSubstr("cameras [0]")));
  document["camera"][1]["disabled"] = false;
  expect_error(document, kCwipcOptions, "cameras [0, 1] aimed more than 45 degrees");
}

TEST(CalibrationTest, CameraCountIsLimited) {
  const json cameras(kMaxCameraCount + 1, read_sample("cwipc")["camera"][0]);
  expect_error({{"camera", cameras}}, kCwipcOptions, "has 257 cameras");
}

TEST(CalibrationTest, RollsThatCancelKeepTheFormatsUpDirectionWithoutAWarning) {
  json frames;
  for (int index = 0; index < 8; ++index) {
    const double x = std::cos(index * std::numbers::pi / 4);
    const double y = std::sin(index * std::numbers::pi / 4);
    const double sine = index % 2 == 0 ? 0.28 : -0.28;
    const double cosine = 0.96;
    frames[index]["transform_matrix"] = {
        {-y * cosine, y * sine, x, 3 * x}, {x * cosine, -x * sine, y, 3 * y}, {sine, cosine, 0, 0}};
  }
  const ImportedRig rig =
      import_json({{"frames", frames}}, {.fov_degrees = std::array{90.0, 90.0}, .radius_meters = 3});
  EXPECT_THAT(rig.warnings, IsEmpty());
  EXPECT_THAT(rig.cameras[0].position, is_near({3, 1, 0}));
}

// Five cameras on an arc of 120 degrees around +Z, of which the first `portrait_count` are in portrait. They are
// 2.5 m from their focus, and `height_meters` above it.
json make_arc(int portrait_count, double height_meters, const Eigen::AngleAxisd& world_rotation) {
  json frames;
  for (int index = 0; index < 5; ++index) {
    const double azimuth = (index - 2) * std::numbers::pi / 6;
    const Eigen::Vector3d position(2.5 * std::cos(azimuth), 2.5 * std::sin(azimuth), height_meters);
    const Eigen::Vector3d right(-std::sin(azimuth), std::cos(azimuth), 0);
    Eigen::Isometry3d pose(Eigen::Translation3d{position});
    pose.linear() << right, position.normalized().cross(right), position.normalized();
    if (index < portrait_count) pose.rotate(Eigen::AngleAxisd(std::numbers::pi / 2, Eigen::Vector3d::UnitZ()));
    pose.prerotate(world_rotation);
    for (int row = 0; row < 3; ++row)
      frames[index]["transform_matrix"][row] = {pose(row, 0), pose(row, 1), pose(row, 2), pose(row, 3)};
  }
  return {{"frames", frames}, {"w", 640}, {"h", 480}, {"fl_x", 500}, {"fl_y", 500}};
}

void expect_heights(const json& document, double height_meters) {
  for (const CameraLayout& camera : import_json(document, {.meters_per_unit = 1}).cameras)
    EXPECT_NEAR(camera.position[1], height_meters, 1e-3);
}

TEST(CalibrationTest, PortraitCamerasKeepTheFormatsUpDirection) {
  for (const int portrait_count : {2, 5}) {
    for (const double height_meters : {0.0, 1.0})
      expect_heights(make_arc(portrait_count, height_meters, Eigen::AngleAxisd::Identity()), 1 + height_meters);
  }
}

TEST(CalibrationTest, UprightCamerasInOtherAxesAreNotTakenForPortraitCameras) {
  for (const int axis : {0, 1}) {
    for (const double turns : {0.25, 0.5, 0.75})
      expect_heights(make_arc(0, 0, {turns * 2 * std::numbers::pi, Eigen::Vector3d::Unit(axis)}), 1);
  }
}

TEST(CalibrationTest, EstimatedUpDirectionThatPutsACameraBelowTheFloorIsAnError) {
  expect_error(make_arc(5, 0, {1, Eigen::Vector3d::UnitY()}), {.meters_per_unit = 1}, "below the floor");
}

TEST(CalibrationTest, XmlIsRejectedByName) {
  EXPECT_THAT([] { import_rig("\n<?xml version=\"1.0\" ?><file/>", "rig", {}); },
              ThrowsMessage<InputError>(HasSubstr("is XML")));
}

}  // namespace
}  // namespace viewcast::calibration

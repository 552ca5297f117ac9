#include <gtest/gtest.h>

#include <numbers>

#include "platform/files/read_file.h"
#include "sdk/rgbd/payload_decoder.h"
#include "sdk/volumetric/depth_renderer.h"
#include "sdk/volumetric/figure_camera.h"

namespace viewcast {
namespace {

using Eigen::Vector3f;

// On a circle of 2.5 m around the origin, 1 m high, facing the centre.
CameraLayout make_ring_camera(float angle) {
  return {.position = {2.5F * std::sin(angle), 1, 2.5F * std::cos(angle)},
          .orientation = {0, std::sin(angle / 2), 0, std::cos(angle / 2)},
          .horizontal_fov_radians = std::numbers::pi_v<float> / 2,
          .vertical_fov_radians = std::numbers::pi_v<float> / 3};
}

// The signed distance by brute force over each capsule's spheres, independent of the renderer's algebra.
float get_surface_distance(const Vector3f& point, const std::vector<Capsule>& capsules) {
  float distance = 1e9;
  for (const Capsule& capsule : capsules) {
    for (int step = 0; step <= 64; ++step) {
      const float blend = static_cast<float>(step) / 64;
      const Vector3f center = capsule.start + (capsule.end - capsule.start) * blend;
      distance =
          std::min(distance, (point - center).norm() - std::lerp(capsule.start_radius, capsule.end_radius, blend));
    }
  }
  return distance;
}

void expect_points(std::span<const ByteSpan> layers, const DepthImage& image) {
  rgbd::PayloadDecoder decoder;
  const viewcast_rgbd_point_cloud cloud = decoder.decode_layers(layers);
  ASSERT_EQ(cloud.point_count, image.depths.size() - std::ranges::count(image.depths, 0));
  ASSERT_GT(cloud.point_count, 500);
  for (int pixel = 0, point = 0; pixel < std::ssize(image.depths); ++pixel) {
    if (image.depths[pixel] == 0) continue;
    const Vector3f expected =
        image.camera.unproject_pixel(pixel % image.camera.width, pixel / image.camera.width, image.depths[pixel]);
    ASSERT_LT((Vector3f(&cloud.positions[3 * point++]) - expected).norm(), 0.0012);
  }
}

TEST(Figure, StaysOnItsStageWithWellFormedCapsules) {
  const Vector3f stage(6, 0, -3);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    float lowest = 1;
    for (const Capsule& capsule : pose_dancer(seed % 8, stage, 1.8e9 + (0.37 * static_cast<double>(seed)))) {
      ASSERT_GT((capsule.end - capsule.start).norm(), std::abs(capsule.end_radius - capsule.start_radius));
      ASSERT_LT((capsule.end - stage - Vector3f(0, 1, 0)).norm(), 1.6);
      lowest = std::min(lowest, capsule.end.y() - capsule.end_radius);
    }
    ASSERT_NEAR(lowest, 0, 0.06);
  }
}

TEST(Figure, MovesContinuouslyAndDiffersBetweenSites) {
  for (int frame = 0; frame < 600; ++frame) {
    const auto before = pose_site_dancers({.site_name = "nyc"}, frame / 30.0);
    const auto after = pose_site_dancers({.site_name = "nyc"}, (frame + 1) / 30.0);
    for (size_t index = 0; index < before.size(); ++index)
      ASSERT_LT((before[index].end - after[index].end).norm(), 0.4);
  }
  EXPECT_NE(pose_site_dancers({.site_name = "nyc"}, 1)[0].end, pose_site_dancers({.site_name = "lon"}, 1)[0].end);
}

TEST(DepthRenderer, EveryCameraSeesPointsOnTheSameSurface) {
  const auto capsules = pose_dancer(3, Vector3f::Zero(), 12.3);
  for (const float angle : {0.0F, 1.3F, 3.9F}) {
    const DepthImage image = render_depth(PinholeCamera::from_layout(make_ring_camera(angle), 60), capsules);
    int point_count = 0;
    for (int pixel = 0; pixel < std::ssize(image.depths); ++pixel) {
      if (image.depths[pixel] == 0) continue;
      const int x = pixel % image.camera.width;
      const Vector3f point = image.camera.unproject_pixel(x, pixel / image.camera.width, image.depths[pixel]);
      ASSERT_NEAR(get_surface_distance(point, capsules), 0, 0.001);
      ASSERT_NEAR(image.camera.project_point(point).x(), x + 0.5, 0.001);
      ++point_count;
    }
    EXPECT_GT(point_count, 120);
  }
}

TEST(DepthRenderer, CapsuleAlongTheOpticalAxisCoversItsNearerSphere) {
  const PinholeCamera camera = PinholeCamera::from_layout(make_ring_camera(0), 200);
  for (const float far_radius : {0.1F, 0.3F}) {
    const std::vector<Capsule> capsules = {{{0, 1, 0.5}, {0, 1, -1}, 0.2F, far_radius}};
    const DepthImage image = render_depth(camera, capsules);
    const double radius_pixels = camera.focal_length_pixels.x() * std::tan(std::asin(0.2 / 2));
    const auto covered_count = std::ranges::count_if(image.depths, [](float depth) { return depth > 0 && depth < 2; });
    EXPECT_NEAR(static_cast<double>(covered_count) / (std::numbers::pi * radius_pixels * radius_pixels), 1, 0.03);
  }
}

TEST(DepthRenderer, FigureBehindTheCameraGivesAnEmptyImage) {
  const PinholeCamera camera = PinholeCamera::from_layout(make_ring_camera(0), 100);
  EXPECT_EQ(render_depth(camera, pose_dancer(1, {0, 0, 9}, 0)).depths, std::vector<float>{0});
}

// The encoder of release 0.1.0 wrote the sample from this image.
TEST(PayloadDecoder, ReadsVersion1) {
  const std::string text = read_file(VIEWCAST_SOURCE_DIRECTORY "/fuzz/samples/rgbd/version_1.bin", 1 << 20);
  const ByteVector payload(text.begin(), text.end());
  expect_points(std::array{ByteSpan(payload)}, render_depth(PinholeCamera::from_layout(make_ring_camera(0), 120),
                                                            pose_dancer(5, Vector3f::Zero(), 4)));
}

TEST(FigureCamera, ItsPointsCoverTheDancerAndNotTheFloor) {
  const SiteLayout site{.site_name = "nyc"};
  const auto layers = FigureCamera(site, make_ring_camera(1), 3, 120).capture_layers(4, std::vector<size_t>(3));
  const std::vector<Capsule> capsules = pose_site_dancers(move_dancers(site, 4), 4);
  const DepthImage image = render_depth(PinholeCamera::from_layout(make_ring_camera(1), 120), capsules);
  const auto expected_count = static_cast<double>(image.depths.size() - std::ranges::count(image.depths, 0));
  rgbd::PayloadDecoder decoder;
  const viewcast_rgbd_point_cloud cloud = decoder.decode_layers(std::vector<ByteSpan>(layers.begin(), layers.end()));
  EXPECT_NEAR(static_cast<double>(cloud.point_count) / expected_count, 1, 0.08);
  for (size_t point = 0; point < cloud.point_count; ++point)
    ASSERT_NEAR(get_surface_distance(Vector3f(&cloud.positions[3 * point]), capsules), 0, cloud.point_spacing_meters);
}

TEST(LocateDancers, FindsEachMovingDancerInEncodedFrames) {
  const SiteLayout solo{.site_name = "nyc"};
  const SiteLayout duet{.site_name = "lon", .dancer_positions = {{-0.8F, 0, 0}, {0.8F, 0, 0}}};
  for (const auto& [site, camera_count] : {std::pair(solo, 1), std::pair(duet, 4)}) {
    for (int time_s = 0; time_s < 24; ++time_s) {
      std::vector<ByteVector> payloads(camera_count);
      std::vector<viewcast_rgbd_layers> frames;
      for (ByteVector& payload : payloads) {
        CameraLayout camera = make_ring_camera(1.6F * static_cast<float>(frames.size()));
        camera.position = {1.6F * camera.position[0], 1, 1.6F * camera.position[2]};
        payload = FigureCamera(site, camera, 3).capture_layers(time_s, std::vector<size_t>(3, 1 << 20))[0];
        frames.push_back({.payloads = {payload.data()}, .payload_sizes = {payload.size()}, .layer_count = 1});
      }
      viewcast_rgbd_dancers dancers{};
      ASSERT_EQ(viewcast_rgbd_locate_dancers(frames.data(), frames.size(), 0, &dancers), VIEWCAST_OK);
      const SiteLayout expected = move_dancers(site, time_s);
      ASSERT_EQ(dancers.dancer_count, expected.dancer_positions.size()) << site.site_name << " at " << time_s;
      for (const auto& position : expected.dancer_positions) {
        // A figure strays this far from its position.
        const auto is_near = [&](const float* found) {
          return (Vector3f(found) - Vector3f(position.data())).norm() < 0.5F;
        };
        EXPECT_TRUE(std::ranges::any_of(std::span(dancers.positions, dancers.dancer_count), is_near)) << time_s;
      }
    }
  }
}

TEST(FigureCamera, FillsTheSizeLimit) {
  for (const size_t max_size : {300, 1200}) {
    FigureCamera camera({.site_name = "nyc"}, make_ring_camera(0), 1);
    for (int frame = 0; frame < 10; ++frame) {
      const size_t size = camera.capture_layers(frame / 15.0, {&max_size, 1})[0].size();
      ASSERT_EQ(size, max_size);
    }
  }
}

}  // namespace
}  // namespace viewcast

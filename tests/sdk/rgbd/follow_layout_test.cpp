#include <gmock/gmock.h>

#include <numbers>

#include "platform/security/authority.h"
#include "support/loopback_gateway.h"
#include "support/temporary_directory.h"
#include "viewcast/rgbd.hpp"

namespace viewcast::rgbd {
namespace {

TEST(FollowLayoutTest, AFrameIsAtItsOwnSitesStageOrElseAtTheOrigin) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "viewer.pem";
  Authority authority = Authority::create_space("test");
  LoopbackGateway gateway(authority.issue_credential({Role::kGateway, "nyc"}), 1);
  authority.issue_credential({Role::kViewer, "nyc", 0, "headset"}).save_file(path);
  Viewer viewer({.gateway_addresses = {gateway.get_address()}, .credential_path = path});

  const uint16_t depth = 1000;
  const std::array<uint8_t, 3> color{};
  Encoder encoder;
  const viewcast_rgbd_layers layers =
      encoder.encode_studio_image({{{0, 0, 0, 1}}, {50, 50}}, {1, 1, &depth, color.data()});
  Decoder decoder;
  const auto decode_x = [&](const char* stream) {
    decoder.follow_layout(viewer, stream);
    return decoder.decode_layers(layers).positions[0];
  };
  EXPECT_EQ(decode_x("lon/2"), 0);
  viewer.set_layout({{.site_name = "lon", .stage = {3, 0, 0}}, {.site_name = "london", .stage = {5, 0, 0}}});
  EXPECT_EQ(decode_x("lon/2"), 3);
  EXPECT_EQ(decode_x("london/0"), 5);
  EXPECT_EQ(decode_x("lo/0"), 0);
  viewer.set_layout({{.site_name = "LoN-1", .stage = {3, 0, 0}, .stage_yaw_radians = std::numbers::pi_v<float> / 2}});
  viewer.set_layout(viewer.get_layout());
  EXPECT_NEAR(decode_x("lOn-1/2"), 2, 0.01);
}

}  // namespace
}  // namespace viewcast::rgbd

#include "daemon/gateway_host/camera_file.h"

#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"
#include "support/temporary_directory.h"

namespace viewcast::gateway_test {
namespace {

// Camera 9 has no pose. It has connected to an earlier process of the gateway, and is dead.
class CameraFileTest : public testing::Test {
 protected:
  CameraFileTest() {
    const ScriptedPeer& camera = network_.connect_peer(*node_, camera_identity_);
    network_.run_for(1s);
    update_file();
    network_.kill_node(camera);
  }

  void update_file() {
    CameraFile(directory_.get_path() / "cameras").update_cameras(node_->gateway, config_.layout, *node_->security);
  }

  bool is_listed_after_restart() {
    node_ = &network_.start_gateway(0, config_);
    network_.run_for(3s);
    update_file();
    return std::ranges::count(node_->get_status().cameras, camera_identity_.index, &CameraStatus::camera_index) == 1;
  }

  TemporaryDirectory directory_;
  GatewayNetwork network_;
  GatewayConfig config_ = make_config(0);
  GatewayNode* node_ = &network_.start_gateway(0, config_);
  Identity camera_identity_{.role = Role::kCamera, .site_name = "site0", .index = 9};
};

TEST_F(CameraFileTest, ADeadCameraIsListedUntilItIsRevoked) {
  EXPECT_TRUE(is_listed_after_restart());
  EXPECT_TRUE(is_listed_after_restart());
  const std::array serials = {get_simulated_serial(camera_identity_)};
  node_->gateway.update_revocation_list(node_->get_time(), make_simulated_revocation_list(1, serials));
  update_file();
  EXPECT_FALSE(is_listed_after_restart());
}

TEST_F(CameraFileTest, ACameraWhosePoseWasRemovedIsForgotten) {
  config_.layout.cameras.push_back({.camera_index = camera_identity_.index});
  EXPECT_TRUE(is_listed_after_restart());
  config_.layout.cameras.pop_back();
  EXPECT_FALSE(is_listed_after_restart());
}

}  // namespace
}  // namespace viewcast::gateway_test

#include "core/forest/local_camera.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// A camera that captures every 5 s in a space of 15 frames per second. Its last frame arrived at now_.
class SlowLocalCameraTest : public testing::Test {
 protected:
  static constexpr Duration kPeriod = 5s;

  SlowLocalCameraTest() {
    camera_.set_report(now_, {.is_connected = true, .is_publishing = true});
    for (uint32_t frame_number = 0; frame_number < 20; ++frame_number) {
      now_ += kPeriod;
      camera_.record_frame(
          now_, {.frame_number = frame_number, .capture_time = now_, .size = 1000, .is_keyframe = true}, config_);
    }
  }

  [[nodiscard]] StreamState get_state(Duration age) const { return camera_.get_status(now_ + age, 0, config_).state; }

  ForestConfig config_{.site = make_site_id("a"), .frame_period = 66667us};
  LocalCamera camera_;
  TimePoint now_{10s};
};

TEST_F(SlowLocalCameraTest, IsOfflineSoonAfterItsSessionEnds) {
  camera_.set_report(now_ + 1s, {});
  EXPECT_EQ(get_state(1500ms), StreamState::kFlowing);
  EXPECT_EQ(get_state(1700ms), StreamState::kOffline);
}

TEST_F(SlowLocalCameraTest, IsOfflineWhenItNoLongerPublishesInItsSession) {
  camera_.set_report(now_ + 1200ms, {.is_connected = true});
  EXPECT_EQ(get_state(1200ms), StreamState::kOffline);
}

TEST_F(SlowLocalCameraTest, KeepsFlowingIfItConnectsAgain) {
  camera_.set_report(now_ + 1s, {});
  camera_.set_report(now_ + 1200ms, {.is_connected = true});
  EXPECT_EQ(get_state(1200ms), StreamState::kFlowing);
  camera_.set_report(now_ + 1300ms, {.is_connected = true, .is_publishing = true});
  EXPECT_EQ(get_state(kPeriod), StreamState::kFlowing);
}

}  // namespace
}  // namespace viewcast

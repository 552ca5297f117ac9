// Ten cameras publish at once over a gigabit LAN, and one of the frames is a key frame of eight times the size.
#include "core/link/test_network.h"

namespace viewcast::link_test {
namespace {

class CameraBurstTest : public TestNetwork, public testing::WithParamInterface<size_t> {};

TEST_P(CameraBurstTest, AKeyFrameGetsTheWholeLanOnceTheOtherCamerasHaveFinished) {
  constexpr uint16_t kCameraCount = 10;
  config.receive_buffer_size = GetParam();
  TestNode& gateway = add_gateway();
  gateway.receive_buffer_size = GetParam();
  std::vector<TestNode*> cameras;
  for (uint16_t index = 0; index < kCameraCount; ++index) {
    cameras.push_back(&add_client(gateway, Role::kCamera, {.mbps = 1000, .delay_ms = 0.1}));
    subscribe_tracks(*cameras.back(), {&gateway}, kCameraCount);
  }
  run_for(1s);
  for (int period = 0; period < kCameraCount; ++period) {
    for (uint16_t index = 0; index < kCameraCount; ++index) {
      cameras[index]->publish_frame(make_track(index), (index == period ? 8 : 1) * kFrameSize);
    }
    run_for(kFramePeriod);
  }
  for (uint16_t index = 0; index < kCameraCount; ++index) {
    ASSERT_EQ(gateway.get_frame_count(make_track(index)), kCameraCount);
    // One period's frames take 17.6 ms at 1 Gbit/s. The key frame alone takes 83 ms at a tenth of that rate.
    EXPECT_LT(gateway.get_max_delay(make_track(index)), 19ms);
  }
}

INSTANTIATE_TEST_SUITE_P(ReceiveBufferSizes, CameraBurstTest, testing::Values(212'992, 8 << 20));

}  // namespace
}  // namespace viewcast::link_test

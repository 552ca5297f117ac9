// Whether SyncScope::kSite loses frames that arrive in time. An ExpectedFailure test expects the loss of an open bug.
#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

constexpr Duration kSpacePeriod = 66667us;
constexpr int kFirstCountedTick = 30;
constexpr int kCountedTickCount = 60;

// The parameter is true for the trigger, and false for the control.
class SiteScopeLossTest : public PlayoutTest, public testing::WithParamInterface<bool> {
 protected:
  SiteScopeLossTest() : PlayoutTest(300ms, kSpacePeriod, {.sync_scope = SyncScope::kSite}) {}

  void start_camera(char letter, Duration period, Duration phase, Duration latency) {
    describe_stream(-49ms, letter, {{.period = period}});
    const auto end_tick = static_cast<int>(7s / period);
    send_frames({&letter, 1},
                {.end_tick = end_tick, .latency = latency, .phase = phase, .has_reference = true, .period = period});
  }

  // Among kCountedTickCount frames of a camera with kSpacePeriod.
  [[nodiscard]] int64_t count_lost_frames(char letter) const {
    return std::ranges::count_if(
        get_instants(kFirstCountedTick, kFirstCountedTick + kCountedTickCount),
        [letter](const std::string& letters) { return std::ranges::count(letters, letter) == 0; });
  }
};

// A and C are 20 ms apart. In two ticks of three, a frame of the 20 fps camera B is within 23 ms of both. In the third,
// no frame of B fits the sync window with both.
TEST_P(SiteScopeLossTest, ExpectedFailureCameraOf20FpsDisplacesARigCameraOfItsSite) {
  request_view(-50ms, "BAC");
  start_camera('B', GetParam() ? 50ms : kSpacePeriod, GetParam() ? 0ms : 11ms, 20ms);
  start_camera('A', kSpacePeriod, 11ms, 50ms);
  start_camera('C', kSpacePeriod, 31ms, 50ms);
  run_until(TimePoint(6500ms));
  EXPECT_EQ(count_lost_frames('A'), 0);
  EXPECT_EQ(count_lost_frames('C'), GetParam() ? kCountedTickCount / 3 : 0);
}

// Every frame of P arrives 30 ms before its own deadline, as the frame of A expires.
TEST_P(SiteScopeLossTest, DeliversFramesNearTheDeadlineBesideASlowerCamera) {
  const Duration latency = GetParam() ? 270ms : 200ms;
  request_view(-50ms, "APB");
  start_camera('A', kSpacePeriod, 0ms, latency);
  start_camera('P', kSpacePeriod, 30ms, latency);
  start_camera('B', 2 * kSpacePeriod, 0ms, latency);
  run_until(TimePoint(6500ms));
  EXPECT_EQ(count_lost_frames('A'), 0);
  EXPECT_EQ(count_lost_frames('P'), 0);
}

INSTANTIATE_TEST_SUITE_P(ControlAndTrigger, SiteScopeLossTest, testing::Bool());

}  // namespace
}  // namespace viewcast

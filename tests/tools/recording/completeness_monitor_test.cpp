#include "tools/recording/completeness_monitor.h"

#include <gmock/gmock.h>

#include <array>

namespace viewcast::recording {
namespace {

using testing::ElementsAre;

class CompletenessMonitorTest : public testing::Test {
 protected:
  CompletenessMonitorTest() {
    const std::array ranking{"NYC/0", "lon/0"};
    monitor_.record_event({}, {.type = VIEWCAST_EVENT_VIEW_SENT, .ranking = ranking.data(), .ranking_length = 2});
    deliver_frame("nyc/0");
  }

  void deliver_frame(const char* stream) {
    const viewcast_frame frame{.stream = stream};
    monitor_.record_event({}, {.type = VIEWCAST_EVENT_INSTANT, .frames = &frame, .frame_count = 1});
  }
  void set_reason(Duration time, viewcast_reason reason) {
    monitor_.record_event(TimePoint(time), {.type = VIEWCAST_EVENT_STREAM_STATUS,
                                            .stream = "lon/0",
                                            .is_granted = reason == VIEWCAST_REASON_NONE,
                                            .reason = reason});
  }
  std::vector<std::string> find_missing_streams() { return monitor_.find_missing_streams(TimePoint(60s), 2s); }

  CompletenessMonitor monitor_;
};

TEST_F(CompletenessMonitorTest, AStreamWithoutAFrameIsMissingWithItsReason) {
  set_reason(1s, VIEWCAST_REASON_OFFLINE);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has no frame (offline)"));
}

TEST_F(CompletenessMonitorTest, ConsecutiveRefusalsAreOneGapAlsoAtTheEnd) {
  deliver_frame("lon/0");
  set_reason(1s, VIEWCAST_REASON_UNREACHABLE);
  set_reason(2500ms, VIEWCAST_REASON_BANDWIDTH);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 59.0 s (bandwidth)"));
  set_reason(4s, VIEWCAST_REASON_NONE);
  EXPECT_THAT(find_missing_streams(), ElementsAre("lon/0 has a gap of 3.0 s (bandwidth)"));
}

TEST_F(CompletenessMonitorTest, AShortRefusalAndAStoppedCameraLeaveTheRecordingComplete) {
  deliver_frame("lon/0");
  set_reason(1s, VIEWCAST_REASON_UNREACHABLE);
  set_reason(2s, VIEWCAST_REASON_OFFLINE);
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

TEST_F(CompletenessMonitorTest, TheIntervalOfASlowCameraIsNoGap) {
  deliver_frame("lon/0");
  const viewcast_refusal_detail detail{.cause = VIEWCAST_CAUSE_BETWEEN_CAPTURES, .message = ""};
  monitor_.record_event(TimePoint(1s), {.type = VIEWCAST_EVENT_STREAM_STATUS,
                                        .stream = "lon/0",
                                        .reason = VIEWCAST_REASON_UNSYNCHRONIZED,
                                        .detail = &detail});
  EXPECT_THAT(find_missing_streams(), ElementsAre());
}

}  // namespace
}  // namespace viewcast::recording

#include "core/gateway/stream_status.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr SiteId kSource{1};
constexpr SiteId kViewerSite{2};

class StreamStatusTest : public testing::Test {
 protected:
  [[nodiscard]] StreamStatus get_status() const { return make_stream_status({kSource, 0}, layers, viewer); }

  TrackDescriptor descriptor{.layer_count = 3, .publish_delay = 20ms};
  std::vector<SiteLayer> layers{3,
                                {.status = {StreamState::kFlowing}, .descriptor = &descriptor, .arrival_delay = 150ms}};
  ViewerConstraints viewer{.site = kViewerSite};
};

TEST_F(StreamStatusTest, FlowingStreamKeepsTheEvidenceForItsLateFrames) {
  layers[0].status.detail = RefusalDetail::make_uplink_full(kSource, BitRate::from_mbps(80));
  EXPECT_EQ(get_status().state, StreamState::kFlowing);
  EXPECT_EQ(get_status().detail, layers[0].status.detail);
}

TEST_F(StreamStatusTest, RefusedUpperLayerRefusesTheStreamOnlyForAViewerThatNeedsEveryLayer) {
  layers[1].status = {StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(kSource, BitRate::from_mbps(80))};
  layers[2].status = {StreamState::kJoining};
  EXPECT_EQ(get_status().state, StreamState::kNoBandwidth);
  EXPECT_EQ(get_status().detail, layers[1].status.detail);
  viewer.accepts_partial_frames = true;
  EXPECT_EQ(get_status().state, StreamState::kFlowing);
  EXPECT_EQ(get_status().detail, RefusalDetail{});
  EXPECT_EQ(get_status().layers.at(1).state, StreamState::kNoBandwidth);
  EXPECT_EQ(get_status().layers.at(1).detail, layers[1].status.detail);
}

TEST_F(StreamStatusTest, LateFramesStateTheLongestDelayThatTheClocksAllow) {
  viewer.deadline = 140ms;
  layers[0].arrival_delay_error = 60ms;
  EXPECT_EQ(get_status().detail, RefusalDetail::make_late_frames(kSource, kViewerSite, 210ms, 140ms));
}

TEST_F(StreamStatusTest, FullUplinkIsNotNamedWhileTheRouteMayBeTooLong) {
  viewer.deadline = 160ms;
  layers[0].status = {StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(kSource, BitRate::from_mbps(80))};
  layers[0].route_delay = 132ms;
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kUplinkFull);
  layers[0].route_delay = 133ms;
  EXPECT_EQ(get_status().state, StreamState::kUnreachable);
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kNoFrames);
}

TEST_F(StreamStatusTest, FullLastHopIsNamedUnlessTheSiteIsRefusedToo) {
  viewer.last_hop_limit = 0;
  EXPECT_EQ(get_status().detail, RefusalDetail::make_last_hop_full(kViewerSite, {}));
  layers[0].status = {StreamState::kUnreachable, RefusalDetail::make_site_down(kSource)};
  EXPECT_EQ(get_status().state, StreamState::kUnreachable);
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kSiteDown);
}

TEST_F(StreamStatusTest, LastHopThatIsTooSlowForKeyFramesIsNamed) {
  descriptor.is_inter_coded = true;
  descriptor.burst_size = 125'000;
  viewer.space_deadline = 300ms;
  viewer.last_hop_capacity = BitRate::from_mbps(10);
  layers[0].route_delay = 170ms;
  EXPECT_EQ(get_status().state, StreamState::kFlowing);
  layers[0].route_delay = 190ms;
  EXPECT_EQ(get_status().state, StreamState::kNoBandwidth);
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kLastHopFull);
  EXPECT_EQ(get_status().detail.delay, 310ms);
  descriptor.period = 67ms;
  viewer.last_hop_capacity = BitRate::from_mbps(100);
  layers[0].route_delay = 275ms;
  EXPECT_EQ(get_status().state, StreamState::kFlowing);
}

TEST_F(StreamStatusTest, ParentThatIsTooSlowForWholeKeyFramesWithinTheViewersOwnDeadlineIsNamed) {
  descriptor.is_inter_coded = true;
  descriptor.burst_size = 10'000;
  descriptor.period = 67ms;
  const BitRate capacity = BitRate::from_mbps(2);
  for (SiteLayer& layer : layers) {
    layer.route_delay = 70ms;
    layer.parent_bottleneck = {RefusalDetail::make_uplink_full(kSource, capacity), capacity};
  }
  viewer.deadline = 200ms;
  EXPECT_EQ(get_status().state, StreamState::kFlowing);
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kUplinkFull);
  EXPECT_EQ(get_status().detail.delay, 220ms);
  viewer.accepts_partial_frames = true;
  EXPECT_EQ(get_status().detail, RefusalDetail{});
  viewer.accepts_partial_frames = false;
  viewer.deadline = 220ms;
  EXPECT_EQ(get_status().detail, RefusalDetail{});
}

TEST_F(StreamStatusTest, PathBeyondTheViewersOwnDeadlineOutweighsAFullUplink) {
  layers[0].status = {StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(kSource, BitRate::from_mbps(80))};
  layers[0].route_delay = 130ms;
  viewer.deadline = 120ms;
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kPathTooLong);
}

TEST_F(StreamStatusTest, CapacityDoesNotExplainADeadlineThatCannotBeProved) {
  viewer.deadline = 120ms;
  layers[0].status = {StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(kSource, {})};
  layers[0].route_delay = layers[0].clock_margin = 80ms;
  for (const StreamState state : {StreamState::kNoBandwidth, StreamState::kRejoining, StreamState::kFlowing}) {
    layers[0].status.state = state;
    layers[0].arrival_delay = 0ms;
    layers.resize(1);
    EXPECT_EQ(get_status().detail, RefusalDetail::make_clock_error(kSource, 80ms));
    EXPECT_EQ(get_status().state, state == StreamState::kFlowing ? state : StreamState::kUnreachable);
  }
}

TEST_F(StreamStatusTest, DelayThatMayBeAStandingQueueProvesNoLongPath) {
  viewer.deadline = 120ms;
  layers[0].status = {StreamState::kNoBandwidth, RefusalDetail::make_downlink_full(kViewerSite, {})};
  layers[0].route_delay = 190ms;
  layers[0].route_delay_increase = 100ms;
  layers.resize(1);
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kNoFrames);
  layers[0].route_delay_increase = 60ms;
  EXPECT_EQ(get_status().detail, RefusalDetail::make_path_too_long(kSource, kViewerSite, 130ms, 100ms));
}

TEST_F(StreamStatusTest, CapacityExplainsNothingWhileTheSourceHasNoFrames) {
  layers[0].status = {StreamState::kNoBandwidth, RefusalDetail::make_uplink_full(kSource, {})};
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kUplinkFull);
  layers[0].has_recent_source_frames = false;
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kNoFrames);
}

TEST_F(StreamStatusTest, ViewersOwnDeadlineNamesThePathOrTheCamera) {
  viewer.deadline = 160ms;
  EXPECT_EQ(get_status().state, StreamState::kFlowing);
  viewer.deadline = 120ms;
  EXPECT_EQ(get_status().state, StreamState::kUnreachable);
  EXPECT_EQ(get_status().detail, RefusalDetail::make_late_frames(kSource, kViewerSite, 150ms, 120ms));
  layers[0].route_delay = 130ms;
  EXPECT_EQ(get_status().detail, RefusalDetail::make_path_too_long(kSource, kViewerSite, 130ms, 100ms));
  layers[0].route_delay = 40ms;
  descriptor.publish_delay = 110ms;
  EXPECT_EQ(get_status().detail, RefusalDetail::make_slow_camera(kSource, 110ms, 80ms));
}

TEST_F(StreamStatusTest, PathBeyondTheViewersOwnDeadlineOutweighsAFullLastHop) {
  layers[0] = {.status = {StreamState::kJoining}, .descriptor = &descriptor};
  layers[0].route_delay = 130ms;
  layers.resize(1);
  viewer.deadline = 120ms;
  viewer.last_hop_limit = 0;
  EXPECT_EQ(get_status().detail.cause, RefusalCause::kPathTooLong);
}

}  // namespace
}  // namespace viewcast

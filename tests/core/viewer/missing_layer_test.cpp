#include "core/viewer/missing_layer.h"

#include <gtest/gtest.h>

#include "core/viewer/refusal_text.h"

namespace viewcast {
namespace {

constexpr SiteId kSource{1};
constexpr SiteId kViewerSite{2};

TEST(MissingLayerTest, NamesTheLimitTheRefusalOrTheKeyFrameAndOtherwiseBlamesNothing) {
  PlayoutFrame frame{.stream = {kSource, 0}, .published_layer_count = 2};
  StreamStatus status{.stream = frame.stream, .layers = {{StreamState::kFlowing}, {StreamState::kJoining}}};
  LayerStatus& layer = status.layers[1];
  const auto explain_frame = [&](uint8_t limit) {
    return explain_missing_layer(frame, limit, {&status, 1}, kViewerSite);
  };
  layer.descriptor.is_inter_coded = true;
  EXPECT_EQ(explain_frame(2).cause, RefusalCause::kNoFrames);
  layer.state = StreamState::kFlowing;
  EXPECT_EQ(explain_frame(2).cause, RefusalCause::kKeyframeWait);
  layer = {.state = StreamState::kNoBandwidth,
           .detail = RefusalDetail::make_uplink_full(kSource, BitRate::from_mbps(80))};
  EXPECT_EQ(explain_frame(2), layer.detail);
  EXPECT_EQ(explain_frame(1).cause, RefusalCause::kLayerLimit);
  frame.upper_layers.emplace_back();
  EXPECT_EQ(explain_frame(2).cause, RefusalCause::kNone);
}

TEST(RefusalTextTest, StatesTheEvidence) {
  const auto format_text = [](const RefusalDetail& detail) { return format_refusal_text(detail, "nyc", "lon"); };
  const RefusalDetail uplink = RefusalDetail::make_uplink_full(kSource, BitRate::from_mbps(7.96));
  EXPECT_EQ(format_text(uplink), "the uplink of nyc (estimated at 8.0 Mbps) does not admit the requested rate");
  EXPECT_EQ(format_text(RefusalDetail::make_slow_transfer(uplink, 340ms, 285ms)),
            "the uplink of nyc (estimated at 8.0 Mbps) would complete the largest frames 340 ms after capture; the "
            "limit is 285 ms");
  EXPECT_EQ(format_text(RefusalDetail::make_path_lossy(kSource, kViewerSite, 20)),
            "20% of the recent packets from nyc to lon were lost");
  EXPECT_EQ(format_text(RefusalDetail::make_phase_gap(kSource, kSource, 34ms)),
            "the selected exposure of the camera at nyc is 34 ms away from one at lon");
  EXPECT_EQ(format_text(RefusalDetail::make_camera_offline(kSource)),
            "the camera is not publishing to the reachable gateway of nyc");
  EXPECT_EQ(format_text(RefusalDetail::make_slow_camera(kSource, 251ms, {})),
            "the camera at nyc needs 251 ms from capture to its gateway");
  EXPECT_EQ(format_text(RefusalDetail::make_no_frames(kSource, kViewerSite, 600ms)),
            "no frames from the camera at nyc for 600 ms");
}

}  // namespace
}  // namespace viewcast

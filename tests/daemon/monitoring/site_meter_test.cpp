#include "daemon/monitoring/site_meter.h"

#include <gmock/gmock.h>

#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/monitored_run.h"

namespace viewcast {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::IsEmpty;

// Its one stream has two flowing layers, with the utilities 0.25 and 0.75.
ViewerStatus make_viewer(float quality, uint8_t layer_limit = 2) {
  const std::vector<LayerStatus> layers = {{StreamState::kFlowing, {.utility = 0.25}},
                                           {StreamState::kFlowing, {.utility = 0.75}}};
  return {.viewer_name = "wall",
          .streams = {{.state = StreamState::kFlowing, .layers = layers}},
          .quality = quality,
          .layer_limits = {layer_limit}};
}

// The samples cycle through timer_delays.
std::vector<std::string> list_metered_faults(const ViewerStatus& viewer, double cpu_share = 0.1,
                                             const std::vector<Duration>& timer_delays = {0ms, 0ms, 0ms}) {
  GatewayStatus status{.site_name = "a", .is_active = true, .viewers = {viewer}};
  SiteMeter meter;
  Duration time{};
  for (size_t index = 0; time < 2 * SiteMeter::kWindow; ++index) {
    const Duration timer_delay = timer_delays[index % timer_delays.size()];
    time += SiteMeter::kSampleInterval + timer_delay;
    meter.record_status(TimePoint(time), status, {timer_delay, from_seconds(cpu_share * to_seconds(time))});
  }
  meter.add_measurements(status);
  return describe_faults(diagnose_site(status));
}

TEST(SiteMeter, NamesAGatewayThatIsBusyOrStarvedButNotOneThatStalledOnce) {
  EXPECT_THAT(list_metered_faults(make_viewer(0), 0.97),
              ElementsAre(ContainsRegex("^gateway_overloaded a: .*97% of a core.*1 viewer loses 100%")));
  EXPECT_THAT(list_metered_faults(make_viewer(1), 0.2, {30ms, 40ms, 50ms}),
              ElementsAre(ContainsRegex("^gateway_overloaded a: .*runs 40 ms late")));
  EXPECT_THAT(list_metered_faults(make_viewer(1), 0.2, {0ms, 900ms, 0ms}), IsEmpty());
}

TEST(SiteMeter, ComparesAViewersQualityWithTheLayersThatItRequests) {
  EXPECT_THAT(list_metered_faults(make_viewer(0.5)), ElementsAre(ContainsRegex("^viewer_losing_frames.*loses 50%")));
  EXPECT_THAT(list_metered_faults(make_viewer(0.25, 1)), IsEmpty());
}

TEST(SiteMeter, AViewerWithoutReportsHasNoQualityAndNoLoss) {
  ViewerStatus recorder = make_viewer(0);
  recorder.quality.reset();
  EXPECT_THAT(list_metered_faults(recorder), IsEmpty());
  const SpaceStatus status{.gateway = {.viewers = {recorder}}};
  EXPECT_THAT(format_metrics(status), testing::Not(testing::HasSubstr("viewer_quality_ratio")));
  EXPECT_THAT(format_status_text(format_status_json(status)), testing::HasSubstr("wall"));
  EXPECT_EQ(get_site_quality({.viewers = {recorder, make_viewer(1)}}), 1);
}

TEST(SiteMeter, CountsAViewerAsLostOnlyIfItWasSilentBeforeItsSessionEnded) {
  GatewayStatus status{.is_active = true,
                       .viewers = {{.viewer_name = "exited"}, {.viewer_name = "killed", .is_paused = true}}};
  SiteMeter meter;
  meter.record_status(TimePoint(), status);
  status.viewers.clear();
  meter.record_status(TimePoint(SiteMeter::kSampleInterval), status);
  meter.add_measurements(status);
  EXPECT_THAT(status.lost_viewer_names, ElementsAre("killed"));
}

TEST(SiteMeter, CountsNoOutageForACameraThatMayPublishToASilentSibling) {
  SiteMeter meter;
  GatewayStatus status{.is_active = true, .siblings = {{.gateway_index = 1}}, .cameras = {{.frame_count = 1}}};
  TimePoint now;
  for (const bool is_publishing : {true, false}) {
    status.cameras[0].is_publishing = is_publishing;
    for (int count = 0; count < 5; ++count) meter.record_status(now += 1s, status);
    meter.add_measurements(status);
    EXPECT_EQ(status.cameras[0].outage_duration, is_publishing ? 0s : 5s);
  }
}

TEST(SiteMeter, CountsTheOutageOfACameraThatDiedBeforeTheTakeover) {
  SiteMeter meter;
  GatewayStatus status{.cameras = {{.camera_index = 0}, {.camera_index = 1}}};
  TimePoint now;
  for (int second = -10; second < 10; ++second) {
    status.is_active = second >= 0;
    status.cameras[1].is_publishing = second >= 2;
    status.cameras[1].frame_count += second >= 5 ? 1 : 0;
    meter.record_status(now += 1s, status);
  }
  meter.add_measurements(status);
  EXPECT_EQ(status.cameras[0].outage_duration, 7s);
  EXPECT_EQ(status.cameras[1].outage_duration, 0s);
}

TEST(SiteMeter, CountsAStreamThatNeverFinishesJoiningAsLost) {
  ViewerStatus viewer = make_viewer(0);
  viewer.streams = {{.state = StreamState::kJoining}};
  EXPECT_THAT(list_metered_faults(viewer), ElementsAre(ContainsRegex("^viewer_losing_frames.*loses 100%")));
}

}  // namespace
}  // namespace viewcast

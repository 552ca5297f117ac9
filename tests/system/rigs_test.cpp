// Free-running, slow and duplicated cameras in whole systems.
#include "system/system_test.h"

namespace viewcast {
namespace {

using scenario::SetCamera;

// Sites a, b and c have rigs that are a third of a period apart, and d has triggered cameras.
class RigsTest : public SystemTest {
 protected:
  RigsTest() {
    scenario_ = scenario::make_mesh_scenario(4);
    for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = 2;
    scenario_.sites[0].rig = {.sensor_fps = 30, .phase_ms = 0, .drift_ppm = -1000, .publish_delay_ms = 68};
    scenario_.sites[1].rig = {.sensor_fps = 30, .phase_ms = 11, .drift_ppm = 667, .publish_delay_ms = 50};
    scenario_.sites[2].rig = {.sensor_fps = 30, .phase_ms = 22, .drift_ppm = 0, .publish_delay_ms = 60};
    add_viewer(scenario_, 3, streams_);
  }

  void expect_all_frames(double start_s, double end_s) const {
    for (const std::string& stream : streams_) {
      EXPECT_EQ(count_missed_frames("v0", stream, start_s, end_s), 0) << stream << ", seed " << scenario_.seed;
    }
  }

  std::vector<std::string> streams_{"b/0", "c/0", "d/0", "a/0", "a/1"};
};

TEST_F(RigsTest, DriftingRigsAndTriggeredCamerasShareEveryInstant) {
  for (scenario_.seed = 1; scenario_.seed <= 2; ++scenario_.seed) {
    run_scenario(25);
    expect_all_frames(1, 24.5);
    EXPECT_GT(get_quality(1, 24), 0.99);
  }
}

TEST_F(RigsTest, TheWindowSurvivesTheLossOfBothGatewaysOfASite) {
  add_event(2, 4, scenario::GatewayFault{0, 0});
  add_event(4, 2, scenario::GatewayFault{0, 1});
  run_scenario(12);
  expect_all_frames(2.7, 3.6);
  expect_all_frames(9, 11.5);
  for (const char* stream : {"b/0", "c/0", "d/0"}) EXPECT_EQ(count_missed_frames("v0", stream, 1, 11.5), 0) << stream;
}

TEST_F(RigsTest, AnIsolatedRigRejoinsWithoutDisturbingTheOthers) {
  add_event(2, 15, scenario::Partition{{{{0}, {1, 2, 3}}}});
  run_scenario(24);
  expect_all_frames(21, 23.5);
  for (const char* stream : {"b/0", "c/0", "d/0"}) EXPECT_EQ(count_missed_frames("v0", stream, 1, 23.5), 0) << stream;
}

TEST_F(RigsTest, RigsAt15FpsAllArriveOnlyWithTheSiteScope) {
  for (size_t index = 0; index < 3; ++index) {
    scenario_.sites[index].rig->sensor_fps = 15;
    scenario_.sites[index].rig->phase_ms *= 2;
  }
  run_scenario(4);
  const auto is_unsynchronized = [&](const std::string& stream) {
    return get_stream_status("v0", stream, 4) == "unsynchronized";
  };
  EXPECT_TRUE(std::ranges::any_of(streams_, is_unsynchronized));
  scenario_.viewers[0].sync_scope = scenario::SyncScope::kSite;
  run_scenario(12);
  expect_all_frames(1, 11.5);
}

class CamerasTest : public SystemTest {
 protected:
  CamerasTest() { add_viewer(scenario_, 1, {"a/0", "a/1"}); }
};

TEST_F(CamerasTest, ACameraThatPublishesTooLateIsNamedAndNeverOffline) {
  for (const double delay_ms : {280, 299, 350, 1500, 2500, 4000}) {
    scenario_.events = {{1, {}, SetCamera{.stream = "a/1", .publish_delay_ms = delay_ms}}};
    run_scenario(8);
    history::StreamStatus last_status;
    for (const history::ViewerEvent& event : get_events("v0")) {
      const auto* status = std::get_if<history::StreamStatus>(&event.detail);
      if (status == nullptr || status->stream != "a/1") continue;
      EXPECT_NE(status->reason, "offline") << delay_ms;
      last_status = *status;
    }
    EXPECT_EQ(last_status.detail.cause, "slow_camera") << delay_ms;
  }
}

// The checker rejects a frame of the older camera after one of the newer.
TEST_F(CamerasTest, TheNewerCameraKeepsItsStreamAcrossFailovers) {
  for (const double failure_time_s : {1.95, 2.02, 3.0}) {
    scenario_.events.clear();
    add_event(2, {}, scenario::DuplicateCamera{"a/0"});
    add_event(failure_time_s, 1, scenario::GatewayFault{0, 0});
    add_event(6, {}, scenario::GatewayFault{0, 1});
    run_scenario(9);
    EXPECT_GT(get_quality(4, 6), 0.99) << failure_time_s;
    EXPECT_EQ(count_missed_frames("v0", "a/0", 7, 8.5), 0) << failure_time_s;
  }
}

TEST_F(CamerasTest, ShortFirstIntervalPermitsNoAbsenceOfAnotherCamera) {
  scenario_.stream.keyframe_interval = 5;
  add_event(0, {}, SetCamera{.stream = "a/1", .fps = 30});
  add_event(0.1, {}, SetCamera{.stream = "a/1", .fps = 15});
  add_event(0.2, 0.6, scenario::CameraFault{"a/0", scenario::Signal::kStop});
  run_scenario(4);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 2, 3.5), 0);
}

TEST_F(CamerasTest, CamerasAtOtherRatesThanTheSpaceFlow) {
  for (const double fps : {0.4, 1.0, 5.0, 30.0, 60.0}) {
    scenario_.events = {{1, {}, SetCamera{.stream = "a/1", .fps = fps}}};
    run_scenario(16);
    const auto is_scored = [](double time_s) { return time_s >= 5.5 && time_s < 15.5; };
    EXPECT_NEAR(std::ranges::count_if(list_deliveries("v0", "a/1"), is_scored, &Delivery::capture_time_s),
                10 * std::min(fps, 15.0), 1)
        << fps;
    EXPECT_EQ(count_missed_frames("v0", "a/0", 1, 15.5), 0) << fps;
  }
}

}  // namespace
}  // namespace viewcast

// Data tracks on an uplink or a downlink that falls below its configured rate, in a space with relays.
#include <gmock/gmock.h>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

// Site b gets a stream of 0.24 Mbps from site a, a small track, and a large one of 1 Mbps for each copy.
class TrackOverloadTest : public SystemTest {
 protected:
  static constexpr double kLineMbps = 200;

  TrackOverloadTest() {
    scenario_ = scenario::make_mesh_scenario(5, 30);
    for (scenario::Site& site : scenario_.sites) {
      site.camera_count = 0;
      site.uplink_mbps = site.downlink_mbps = kLineMbps;
    }
    scenario_.stream.mbps = 0.24;
    scenario_.sites[0].camera_count = 1;
    scenario::add_viewer(scenario_, 1, {"a/0"});
  }

  void use_three_single_gateway_sites() {
    scenario_.sites.resize(3);
    std::erase_if(scenario_.links, [](const scenario::Link& link) { return link.site_indexes[1] >= 3; });
    for (scenario::Site& site : scenario_.sites) site.gateway_count = 1;
  }

  void add_loss_and_longer_routes() {
    for (scenario::Link& link : scenario_.links) {
      link.settings.loss_percent = 30;
      add_event(12, {}, scenario::SetLink{link.site_indexes, make_link_change(&scenario::LinkSettings::delay_ms, 50)});
    }
  }

  void start_with_slow_line(const scenario::SetSite& change, double end_time_s) {
    add_event(5, {}, change);
    add_event(end_time_s, {}, scenario::SetSite{change.site_index, kLineMbps, kLineMbps});
    start_scenario(32);
    workload_ = std::make_unique<TrackWorkload>(*simulation_);
    small_track_ = &workload_->add_publisher({});
    large_track_ = &workload_->add_publisher({.name = "motion", .payload_size = 2000});
    subscriber_ = &workload_->add_subscriber(1);
  }

  // For how long the large track has the state kBandwidth.
  Duration measure_refusal_time(Duration start_time, Duration end_time) {
    Duration refusal_time{};
    for (Duration time = start_time; time < end_time; time += 100ms) {
      simulation_->run_until(time);
      if (subscriber_->routes.at(workload_->get_track_id(*large_track_)).state == DataTrackState::kBandwidth)
        refusal_time += 100ms;
    }
    return refusal_time;
  }

  void expect_every_message(const PublisherRecord& publisher, Duration start_time) {
    const TrackScore score = workload_->score_track(publisher, *subscriber_, start_time, 31s);
    EXPECT_GT(score.published_count, 0);
    EXPECT_EQ(score.latencies.size(), score.published_count);
  }

  std::unique_ptr<TrackWorkload> workload_;
  const PublisherRecord* small_track_ = nullptr;
  const PublisherRecord* large_track_ = nullptr;
  const SubscriberRecord* subscriber_ = nullptr;
};

TEST_F(TrackOverloadTest, ATrackThatOverfillsTheUplinkIsRefusedUntilTheUplinkRecovers) {
  start_with_slow_line({.site_index = 0, .uplink_mbps = 1}, 25);
  EXPECT_EQ(to_seconds(measure_refusal_time(12s, 25s)), 13);
  finish_scenario();

  EXPECT_LE(count_missed_frames("v0", "a/0", 13, 31), 2);
  expect_every_message(*small_track_, 12s);
  expect_every_message(*large_track_, 29s);
}

// The site tries the track again whenever the downlink's estimate has risen.
TEST_F(TrackOverloadTest, ATrackThatOverfillsTheDownlinkIsRefusedBetweenRetries) {
  start_with_slow_line({.site_index = 1, .downlink_mbps = 1.2}, 25);
  EXPECT_GE(to_seconds(measure_refusal_time(10s, 25s)), 10);
  finish_scenario();

  expect_every_message(*small_track_, 10s);
  expect_every_message(*large_track_, 29s);
}

// The uplink's limit holds two copies of a large track, and not those of the small one besides.
TEST_F(TrackOverloadTest, ASmallTrackDisplacesALargeOneOnAFallenUplink) {
  use_three_single_gateway_sites();
  scenario::add_viewer(scenario_, 2, {"a/0"});
  add_event(5, {}, scenario::SetSite{.site_index = 0, .uplink_mbps = 3});
  for (scenario_.seed = 1; scenario_.seed <= 6; ++scenario_.seed) {
    SCOPED_TRACE(scenario_.seed);
    start_scenario(32);
    workload_ = std::make_unique<TrackWorkload>(*simulation_);
    for (const char* name : {"mesh", "points"}) workload_->add_publisher({.name = name, .payload_size = 2000});
    small_track_ = &workload_->add_publisher({.payload_size = 320});
    subscriber_ = &workload_->add_subscriber(1);
    workload_->add_subscriber(2);
    simulation_->run_until(32s);
    expect_every_message(*small_track_, 15s);
  }
}

// Only the backup route covers the outage of the direct link.
TEST_F(TrackOverloadTest, AFullDownlinkGetsNoExtraCopiesUntilItRecovers) {
  use_three_single_gateway_sites();
  add_event(29, 0.5, scenario::Partition{{std::vector<size_t>{0}, std::vector<size_t>{1}}});
  start_with_slow_line({.site_index = 1, .downlink_mbps = 2.8}, 22);
  finish_scenario();

  EXPECT_GE(workload_->score_track(*large_track_, *subscriber_, 12s, 22s).latencies.size(), 490);
  EXPECT_LE(count_missed_frames("v0", "a/0", 12, 22), 15);
  expect_every_message(*large_track_, 23s);
}

// A known issue, with about a quarter of the seeds: expect no refusal once it is fixed.
TEST_F(TrackOverloadTest, ExpectedFailureLongerLossyRoutesRefuseATrack) {
  add_loss_and_longer_routes();
  const scenario::Scenario scenario = scenario_;
  Duration refusal_time{};
  for (uint64_t seed = 1; seed <= 40 && refusal_time == 0s; ++seed) {
    scenario_ = scenario;
    scenario_.seed = seed;
    start_with_slow_line({.site_index = 0, .uplink_mbps = 1.2, .downlink_mbps = 1.2}, 6);
    refusal_time = measure_refusal_time(12s, 18s);
  }
  EXPECT_GT(refusal_time, 0s);
}

class StaleLineEstimateTest : public TrackOverloadTest, public testing::WithParamInterface<size_t> {};

TEST_P(StaleLineEstimateTest, RandomLossAndLongerRoutesRefuseNoTrack) {
  add_loss_and_longer_routes();
  start_with_slow_line({.site_index = GetParam(), .uplink_mbps = 1.2, .downlink_mbps = 1.2}, 6);
  EXPECT_EQ(to_seconds(measure_refusal_time(3s, 31s)), 0);
  finish_scenario();
}

INSTANTIATE_TEST_SUITE_P(SourceAndReceiver, StaleLineEstimateTest, testing::Values(0, 1));

}  // namespace
}  // namespace viewcast::simulator

// Which of a site's tracks its gateways admit when the uplink's share is full.
#include <gmock/gmock.h>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

using TrackAdmissionTest = SystemTest;

// The second crash hands the site to the gateway that restarted after the first.
TEST_F(TrackAdmissionTest, ASuccessorThatStartedLaterKeepsTheRunningTrack) {
  scenario_ = scenario::make_mesh_scenario(2, 60);
  for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
  scenario_.sites[0].uplink_mbps = 3;
  for (const double time_s : {8, 14}) add_event(time_s, 1.5, scenario::GatewayFault{.site_index = 0});
  start_scenario(18);
  TrackWorkload workload(*simulation_);
  const auto& stalled = workload.add_publisher({.pause_start_time = 1s, .pause_end_time = 6s});
  const auto& running = workload.add_publisher({.name = "music", .start_time = 4s});
  const auto& subscriber = workload.add_subscriber(1);
  finish_scenario();

  EXPECT_THAT(stalled.last_error, testing::HasSubstr("track a/voice needs"));
  EXPECT_EQ(running.last_error, "");
  const TrackScore score = workload.score_track(running, subscriber, 15s, 17s);
  EXPECT_GT(score.published_count, 0);
  EXPECT_EQ(score.latencies.size(), score.published_count);
}

TEST_F(TrackAdmissionTest, APublisherThatReturnsAfterTheTakeoverDisplacesNoRunningTrack) {
  for (const int gateway_count : {1, 2}) {
    SCOPED_TRACE(gateway_count);
    scenario_ = scenario::make_mesh_scenario(2, 60);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    scenario_.sites[0].uplink_mbps = 3;
    scenario_.sites[0].gateway_count = gateway_count;
    for (const double time_s : {8, 14}) add_event(time_s, 1.5, scenario::GatewayFault{.site_index = 0});
    start_scenario(30);
    TrackWorkload workload(*simulation_);
    const auto& stalled = workload.add_publisher({.pause_start_time = 1s, .pause_end_time = 24s});
    const auto& running = workload.add_publisher({.name = "music", .start_time = 4s});
    const auto& subscriber = workload.add_subscriber(1);
    finish_scenario();

    EXPECT_THAT(stalled.last_error, testing::HasSubstr("track a/voice needs"));
    EXPECT_EQ(workload.score_track(running, subscriber, 23s, 29s).latencies.size(), 300);
  }
}

TEST_F(TrackAdmissionTest, APublisherThatReturnsDuringALoneGatewaysRestartDisplacesNoRunningTrack) {
  for (const Duration return_time : {8500ms, 9700ms, 10500ms}) {
    SCOPED_TRACE(to_seconds(return_time));
    scenario_ = scenario::make_mesh_scenario(2, 60);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    scenario_.sites[0].uplink_mbps = 3;
    scenario_.sites[0].gateway_count = 1;
    add_event(8, 1.5, scenario::GatewayFault{.site_index = 0});
    start_scenario(20);
    TrackWorkload workload(*simulation_);
    const auto& stalled = workload.add_publisher({.pause_start_time = 1s, .pause_end_time = return_time});
    const auto& running = workload.add_publisher({.name = "music", .start_time = 4s});
    const auto& subscriber = workload.add_subscriber(1);
    finish_scenario();

    EXPECT_THAT(stalled.last_error, testing::HasSubstr("track a/voice needs"));
    EXPECT_EQ(running.last_error, "");
    EXPECT_EQ(workload.score_track(running, subscriber, 15s, 19s).latencies.size(), 200);
  }
}

TEST_F(TrackAdmissionTest, TheRunningTrackResumesAfterALoneGatewaysOutage) {
  for (const double outage_s : {3.0, 9.8, 10.3, 12.0, 12.4, 40.0}) {
    SCOPED_TRACE(outage_s);
    scenario_ = scenario::make_mesh_scenario(2, 60);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    scenario_.sites[0].uplink_mbps = 3;
    scenario_.sites[0].gateway_count = 1;
    add_event(8, outage_s, scenario::CutGateway{.gateway_index = 0});
    start_scenario(outage_s + 18);
    TrackWorkload workload(*simulation_);
    const auto& running = workload.add_publisher({.name = "music"});
    for (int index = 0; index < 7; ++index)
      workload.add_publisher({.name = "extra" + std::to_string(index), .start_time = 1s + (index * 130ms)});
    const auto& subscriber = workload.add_subscriber(1);
    finish_scenario();

    const Duration start_time = from_seconds(outage_s + 15);
    EXPECT_EQ(workload.score_track(running, subscriber, start_time, start_time + 2s).latencies.size(), 100);
  }
}

TEST_F(TrackAdmissionTest, TakeoversKeepTheTrackThatFillsTheDownlinkShare) {
  for (const scenario::Signal signal : {scenario::Signal::kKill, scenario::Signal::kTerminate}) {
    for (const size_t refused_site_index : {0, 2}) {
      SCOPED_TRACE(refused_site_index);
      scenario_ = scenario::make_mesh_scenario(3, 60);
      for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
      scenario_.sites[1].downlink_mbps = 3;
      for (const double time_s : {6, 10, 20})
        add_event(time_s, 2.5, scenario::GatewayFault{.site_index = 1, .signal = signal});
      start_scenario(29);
      TrackWorkload workload(*simulation_);
      const auto& running = workload.add_publisher({.payload_size = 1000});
      const auto& refused = workload.add_publisher(
          {.site_index = refused_site_index, .name = "mesh", .payload_size = 1000, .start_time = 2s});
      const auto& subscriber = workload.add_subscriber(1);
      finish_scenario();

      EXPECT_EQ(subscriber.routes.at(workload.get_track_id(refused)).state, DataTrackState::kBandwidth);
      for (const Duration time : {8s, 18s, 27s})
        EXPECT_EQ(workload.score_track(running, subscriber, time, time + 1s).latencies.size(), 50);
    }
  }
}

// The restarted gateway learns the route of site 2's track first.
TEST_F(TrackAdmissionTest, ALoneGatewaysRestartKeepsTheTrackThatFillsTheDownlinkShare) {
  for (const scenario::Signal signal : {scenario::Signal::kKill, scenario::Signal::kTerminate}) {
    for (const auto& [refused_site_index, outage_s] : {std::pair<size_t, double>(0, 0.2), {0, 12}, {2, 0.2}, {2, 12}}) {
      SCOPED_TRACE(testing::Message() << refused_site_index << ", " << outage_s);
      scenario_ = scenario::make_mesh_scenario(3, 60);
      for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
      for (scenario::Link& link : scenario_.links) {
        if (std::ranges::count(link.site_indexes, 0) == 0) link.settings.delay_ms = 5;
      }
      scenario_.sites[1].downlink_mbps = 3;
      scenario_.sites[1].gateway_count = 1;
      add_event(12, outage_s, scenario::GatewayFault{.site_index = 1, .signal = signal});
      start_scenario(outage_s + 29);
      TrackWorkload workload(*simulation_);
      const auto& running = workload.add_publisher({.payload_size = 1000});
      const auto& refused = workload.add_publisher(
          {.site_index = refused_site_index, .name = "mesh", .payload_size = 1000, .start_time = 2s});
      const auto& subscriber = workload.add_subscriber(1);
      finish_scenario();

      EXPECT_EQ(subscriber.routes.at(workload.get_track_id(refused)).state, DataTrackState::kBandwidth);
      const Duration start_time = from_seconds(outage_s + 18);
      EXPECT_EQ(workload.score_track(running, subscriber, start_time, start_time + 10s).latencies.size(), 500);
    }
  }
}

// Site a's share holds the copies for one site, and the other shares hold none, so no site relays.
TEST_F(TrackAdmissionTest, ATakeoverKeepsTheSiteThatFillsTheUplinkShare) {
  for (const size_t served_site_index : {1, 2}) {
    for (const size_t failed_site_index : {0, 1, 2}) {
      SCOPED_TRACE(testing::Message() << served_site_index << ", " << failed_site_index);
      scenario_ = scenario::make_mesh_scenario(3, 60);
      for (scenario::Site& site : scenario_.sites) {
        site.camera_count = 0;
        site.uplink_mbps = 1;
      }
      scenario_.sites[0].uplink_mbps = 3;
      // A successor's link to the refused site opens first.
      for (scenario::Link& link : scenario_.links)
        link.settings.delay_ms = std::ranges::count(link.site_indexes, served_site_index) > 0 ? 120 : 5;
      add_event(8, 1.5, scenario::GatewayFault{.site_index = failed_site_index});
      start_scenario(18);
      TrackWorkload workload(*simulation_);
      const auto& publisher = workload.add_publisher({});
      const auto& served = workload.add_subscriber(served_site_index);
      simulation_->run_until(3s);
      const auto& refused = workload.add_subscriber(3 - served_site_index);
      finish_scenario();

      EXPECT_EQ(refused.routes.at(workload.get_track_id(publisher)).state, DataTrackState::kBandwidth);
      EXPECT_EQ(workload.score_track(publisher, served, 9s, 17s).latencies.size(), 400);
    }
  }
}

// The declared rates of all 16 tracks fit the share, and their idle reports do not.
TEST_F(TrackAdmissionTest, IdleReportsDisplaceNoMessageOfAnotherTrack) {
  scenario_ = scenario::make_mesh_scenario(2, 60);
  for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
  scenario_.sites[0].uplink_mbps = 0.7;
  start_scenario(20);
  TrackWorkload workload(*simulation_);
  const auto& music = workload.add_publisher({.name = "music", .payload_size = 16, .messages_per_second = 10});
  for (int index = 0; index < 15; ++index) {
    workload.add_publisher({.name = "cue" + std::to_string(index),
                            .payload_size = 16,
                            .messages_per_second = 1,
                            .start_time = -2s + (index * 30ms),
                            .pause_end_time = 20s,
                            .runs_during_pause = true});
  }
  const auto& subscriber = workload.add_subscriber(1);
  finish_scenario();

  EXPECT_EQ(workload.score_track(music, subscriber, 3s, 19s).latencies.size(), 160);
}

TEST_F(TrackAdmissionTest, ATakeoverKeepsTheTrackThatTheDownlinkAdmitted) {
  scenario_ = scenario::make_mesh_scenario(2, 30);
  for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
  scenario_.sites[1].downlink_mbps = 3;
  for (const double time_s : {6, 12}) add_event(time_s, 1.5, scenario::GatewayFault{.site_index = 1});
  start_scenario(17);
  TrackWorkload workload(*simulation_);
  const auto& running = workload.add_publisher({.name = "voice", .payload_size = 1000});
  const auto& refused = workload.add_publisher({.name = "mesh", .payload_size = 1000, .start_time = 2s});
  const auto& subscriber = workload.add_subscriber(1);
  finish_scenario();

  EXPECT_EQ(workload.score_track(running, subscriber, 2s, 16s).latencies.size(), 700);
  EXPECT_EQ(workload.score_track(refused, subscriber, 2s, 16s).latencies.size(), 0);
}

TEST_F(TrackAdmissionTest, TheCopiesForACrashedGatewayFitTheDownlink) {
  scenario_ = scenario::make_mesh_scenario(3, 120);
  for (scenario::Site& site : scenario_.sites) {
    site.camera_count = 0;
    site.uplink_mbps = 200;
  }
  scenario_.sites[1].downlink_mbps = 5;
  scenario_.sites[1].downlink_queue.queue_ms = 350;
  add_event(8, 4, scenario::GatewayFault{.site_index = 1});
  start_scenario(13);
  TrackWorkload workload(*simulation_);
  const auto& publisher = workload.add_publisher({.payload_size = 2490});
  const auto& subscriber = workload.add_subscriber(1);
  finish_scenario();

  EXPECT_EQ(workload.score_track(publisher, subscriber, 7s, 12s).latencies.size(), 250);
}

}  // namespace
}  // namespace viewcast::simulator

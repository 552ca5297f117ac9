// Data tracks through production gateways and clients, in the simulator.
#include <gmock/gmock.h>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

using testing::HasSubstr;

class DataTracksTest : public SystemTest {
 protected:
  // Sites without cameras, on 60 ms links. The link from a to c takes 180 ms, so b relays.
  void make_sites(size_t site_count) {
    scenario_ = scenario::make_mesh_scenario(site_count, 60);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    if (site_count > 2) scenario_.links.at(1).settings.delay_ms = 180;
  }

  void start_workload(double duration_s) {
    start_scenario(duration_s);
    workload_ = std::make_unique<TrackWorkload>(*simulation_);
  }

  TrackScore score_track(const PublisherRecord& publisher, const SubscriberRecord& subscriber,
                         Duration start_time = 1s) {
    TrackScore score =
        workload_->score_track(publisher, subscriber, start_time, from_seconds(scenario_.duration_s - 0.5));
    EXPECT_EQ(score.violation_count, 0);
    EXPECT_GT(score.published_count, 0);
    return score;
  }

  void expect_every_message(const PublisherRecord& publisher, const SubscriberRecord& subscriber,
                            Duration start_time = 1s) {
    const TrackScore score = score_track(publisher, subscriber, start_time);
    EXPECT_EQ(score.latencies.size(), score.published_count) << "at site " << subscriber.site_index;
  }

  void expect_lossless_run(double duration_s, size_t subscriber_site_index, Duration start_time = 1s,
                           const TrackSource& source = {}) {
    start_workload(duration_s);
    const auto& publisher = workload_->add_publisher(source);
    const auto& subscriber = workload_->add_subscriber(subscriber_site_index);
    finish_scenario();
    expect_every_message(publisher, subscriber, start_time);
  }

  // Of the site's active gateway, from now until end_time.
  BitRate measure_control_rate(size_t site_index, Duration end_time) {
    const auto get_byte_count = [&] {
      const TransportStatistics statistics = simulation_->find_active_gateway(site_index)->get_transport_statistics();
      return static_cast<double>(statistics.uplink_bytes[static_cast<size_t>(TrafficKind::kControl)]);
    };
    const Duration start_time = simulation_->get_time();
    const double start_count = get_byte_count();
    simulation_->run_until(end_time);
    return BitRate::from_transfer(get_byte_count() - start_count, end_time - start_time);
  }

  std::unique_ptr<TrackWorkload> workload_;
};

TEST_F(DataTracksTest, TakesTheFastestPathThroughLossAndAFullUplink) {
  make_sites(3);
  scenario_.sites[0].camera_count = 4;
  scenario_.sites[0].uplink_mbps = 12;
  for (const size_t site_index : {1, 2}) scenario::add_viewer(scenario_, site_index, {"a/0", "a/1", "a/2", "a/3"});
  for (scenario::Link& link : scenario_.links) link.settings.loss_percent = 1;
  start_workload(25);
  const auto& publisher = workload_->add_publisher({});
  const auto& subscriber = workload_->add_subscriber(2, {"A/Voice"});
  finish_scenario();

  const TrackScore score = score_track(publisher, subscriber, 3s);
  ASSERT_GE(score.latencies.size() * 1000, score.published_count * 999);
  EXPECT_LE(to_milliseconds(score.latencies[score.latencies.size() * 99 / 100]), 120 + 15);
}

TEST_F(DataTracksTest, ReassemblesLargeMessagesThatAreReorderedAndDuplicated) {
  make_sites(2);
  scenario_.links[0].settings.reorder_percent = 10;
  scenario_.links[0].settings.duplicate_percent = 10;
  start_workload(4);
  const auto& publisher = workload_->add_publisher({.payload_size = kMaxDataMessageSize, .messages_per_second = 30});
  const auto& remote_subscriber = workload_->add_subscriber(1);
  const auto& local_subscriber = workload_->add_subscriber(0, {"*/voice"});
  const auto& other_subscriber = workload_->add_subscriber(1, {"a/music", "b/*"});
  finish_scenario();

  expect_every_message(publisher, remote_subscriber);
  expect_every_message(publisher, local_subscriber);
  EXPECT_TRUE(other_subscriber.deliveries.empty());
}

class GatewayFaultTest : public DataTracksTest,
                         public testing::WithParamInterface<std::tuple<size_t, scenario::Signal>> {};

// The second fault hits the successor, once the first gateway is its standby.
TEST_P(GatewayFaultTest, InterruptsATrackForAtMost150Milliseconds) {
  make_sites(3);
  const auto [site_index, signal] = GetParam();
  for (const double time_s : {2, 7})
    add_event(time_s, 1.5, scenario::GatewayFault{.site_index = site_index, .signal = signal});
  start_workload(10);
  const auto& publisher = workload_->add_publisher({});
  const auto& subscriber = workload_->add_subscriber(2);
  finish_scenario();

  EXPECT_LE(to_milliseconds(score_track(publisher, subscriber).max_gap), 150);
  EXPECT_GE(simulation_->get_gateway_status(site_index, *simulation_->find_active_gateway(site_index)).term, 3);
}

INSTANTIATE_TEST_SUITE_P(SourceRelayAndReceiver, GatewayFaultTest,
                         testing::Combine(testing::Values(0, 1, 2),
                                          testing::Values(scenario::Signal::kKill, scenario::Signal::kTerminate,
                                                          scenario::Signal::kStop)));

TEST_F(DataTracksTest, LosesNothingInACrashAtEitherEndOfALongLink) {
  for (const size_t site_index : {0, 1}) {
    for (const double delay_ms : {168, 178}) {
      SCOPED_TRACE(testing::Message() << site_index << ", " << delay_ms);
      make_sites(2);
      scenario_.links[0].settings.delay_ms = delay_ms;
      for (const double time_s : {3, 9}) add_event(time_s, 1.5, scenario::GatewayFault{.site_index = site_index});
      expect_lossless_run(12, 1);
    }
  }
}

TEST_F(DataTracksTest, BackupRouteCoversTheCrashOfARelayWithoutStandby) {
  make_sites(3);
  scenario_.sites[1].gateway_count = 1;
  add_event(2, 5, scenario::GatewayFault{.site_index = 1, .gateway_index = 0});
  start_workload(11);
  const auto& publisher = workload_->add_publisher({});
  const auto& subscriber = workload_->add_subscriber(2);
  finish_scenario();

  EXPECT_LE(to_milliseconds(score_track(publisher, subscriber).max_gap), 150);
  EXPECT_LE(to_milliseconds(score_track(publisher, subscriber, 10s).latencies.at(0)), 125);
}

TEST_F(DataTracksTest, LosesNothingWhenTheFasterRouteReturns) {
  make_sites(3);
  scenario_.links[1].settings.delay_ms = 240;
  scenario_.sites[1].gateway_count = 1;
  add_event(2, 5, scenario::GatewayFault{.site_index = 1, .gateway_index = 0});
  expect_lossless_run(11, 2);
}

TEST_F(DataTracksTest, ASlowBackupRouteRepairsTheLossesOfTheFastest) {
  make_sites(3);
  scenario_.links[1].settings.delay_ms = 230;
  add_link_change(2, &scenario::LinkSettings::loss_percent, 50, 2);
  expect_lossless_run(8, 2);
}

// The far relay's own fastest route passes the near one.
TEST_F(DataTracksTest, ASecondRelayCoversTheCrashOfTheOneBesideIt) {
  make_sites(4);
  for (scenario::Site& site : scenario_.sites) site.gateway_count = 1;
  for (const size_t index : {0, 3}) scenario_.sites[index].is_behind_nat = true;
  const std::map<std::array<size_t, 2>, double> delays_ms{{{0, 1}, 50}, {{0, 2}, 70}, {{0, 3}, 400},
                                                          {{1, 2}, 10}, {{1, 3}, 50}, {{2, 3}, 70}};
  for (scenario::Link& link : scenario_.links) link.settings.delay_ms = delays_ms.at(link.site_indexes);
  add_event(4, {}, scenario::GatewayFault{.site_index = 1, .gateway_index = 0});
  expect_lossless_run(11, 3, 3s);
}

TEST_F(DataTracksTest, LosesNothingInAStallOfTheOnlyGatewayWithinTheDeadline) {
  make_sites(2);
  scenario_.sites[0].gateway_count = 1;
  scenario_.sites[0].host = {.turn_ms = 0.1};  // Datagrams then have their arrival times.
  add_event(2, 0.2, scenario::GatewayFault{.site_index = 0, .gateway_index = 0, .signal = scenario::Signal::kStop});
  expect_lossless_run(4, 1);
}

TEST_F(DataTracksTest, LosesNothingWhenTheActiveGatewayResumesBeforeItsStandby) {
  make_sites(2);
  scenario_.deadline_ms = 2000;
  scenario_.sites[0].host = {.turn_ms = 0.1};
  for (const int index : {0, 1})
    add_event(2, 0.7 + index, scenario::GatewayFault{.gateway_index = index, .signal = scenario::Signal::kStop});
  expect_lossless_run(8, 1);
}

TEST_F(DataTracksTest, LosesNothingWhenBothGatewaysPauseWithinTheDeadline) {
  for (const size_t site_index : {0, 1}) {
    for (const double skew_s : {0.0, 0.002}) {
      SCOPED_TRACE(testing::Message() << "site " << site_index << ", skew " << skew_s);
      make_sites(2);
      scenario_.deadline_ms = 2000;
      for (const int index : {0, 1}) {
        scenario_.sites[site_index].host = {.turn_ms = 0.1};
        add_event(2 + (index * skew_s), 1.5,
                  scenario::GatewayFault{
                      .site_index = site_index, .gateway_index = index, .signal = scenario::Signal::kStop});
      }
      expect_lossless_run(8, 1);
    }
  }
}

TEST_F(DataTracksTest, LosesNothingInACrashAfterStallsHaveRaisedTheTakeoverTimeout) {
  make_sites(2);
  for (const double time_s : {1.0, 1.5})
    add_event(time_s, 0.08, scenario::GatewayFault{.gateway_index = 1, .signal = scenario::Signal::kStop});
  add_event(4, {}, scenario::GatewayFault{.gateway_index = 0});
  expect_lossless_run(6, 1);
}

TEST_F(DataTracksTest, ThePublisherRepairsAnOutageWithinTheDeadline) {
  for (const auto& [deadline_ms, outage_s] : {std::pair(300, 0.175), std::pair(2000, 1.5)}) {
    // With the earlier end, no later message reveals the loss.
    for (const double pause_start_s : {2.1, 9.0}) {
      SCOPED_TRACE(testing::Message() << deadline_ms << " ms, pause at " << pause_start_s << " s");
      make_sites(2);
      scenario_.deadline_ms = deadline_ms;
      scenario_.sites[0].gateway_count = 1;
      add_event(2, outage_s, scenario::CutGateway{.gateway_index = 0});
      expect_lossless_run(6, 1, 1s,
                          {.messages_per_second = 500,
                           .pause_start_time = from_seconds(pause_start_s),
                           .pause_end_time = 1h,
                           .runs_during_pause = true});
    }
  }
}

TEST_F(DataTracksTest, TheOwnSiteGetsTheFirstMessagesOfANewOrResumedPublisher) {
  make_sites(2);
  start_workload(7);
  const auto& publisher = workload_->add_publisher(
      {.messages_per_second = 500, .start_time = 1s, .pause_start_time = 2s, .pause_end_time = 5050ms});
  const auto& subscriber = workload_->add_subscriber(0);
  finish_scenario();

  expect_every_message(publisher, subscriber);
}

// Only the route through b meets the deadline at c.
TEST_F(DataTracksTest, OtherSitesGetTheFirstMessagesOfAResumedPublisher) {
  for (const size_t site_index : {1, 2}) {
    for (const Duration pause : {1900ms, 2050ms, 2130ms, 2300ms, 3000ms, 3050ms, 6020ms, 12'000ms}) {
      SCOPED_TRACE(testing::Message() << "pause of " << to_seconds(pause) << " s");
      make_sites(3);
      scenario_.links[1].settings.delay_ms = 320;
      expect_lossless_run(to_seconds(pause) + 7, site_index, 2s,
                          {.pause_start_time = 3s, .pause_end_time = 3s + pause});
    }
  }
}

TEST_F(DataTracksTest, ATakeoverKeepsTheSubscriptionToAStalledTrack) {
  for (const size_t site_index : {1, 2}) {
    SCOPED_TRACE(testing::Message() << "crash at site " << site_index);
    make_sites(3);
    scenario_.links.erase(scenario_.links.begin() + 1);
    add_event(6, {}, scenario::GatewayFault{.site_index = site_index, .gateway_index = 0});
    expect_lossless_run(12, 2, 2s, {.pause_start_time = 3s, .pause_end_time = 9s});
  }
}

TEST_F(DataTracksTest, TwoActiveGatewaysDeliverEachMessageOnce) {
  make_sites(2);
  for (const size_t site_index : {0, 1}) add_event(2, 2, scenario::PartitionGateways{site_index});
  start_workload(7);
  const auto& publisher = workload_->add_publisher({});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  expect_every_message(publisher, subscriber);
}

TEST_F(DataTracksTest, KeepsItsPromisesThroughRandomFaultsAndRecovers) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    make_sites(4);
    Random random(scenario_.seed = seed);
    for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = 2;
    for (scenario::Link& link : scenario_.links) link.settings.delay_ms = random.draw_uniform(10, 180);
    for (int count = 0; count < 8; ++count) {
      const size_t site_index = random.draw_index(4);
      const std::array<scenario::Action, 4> actions{
          scenario::GatewayFault{site_index, random.draw_index(2), static_cast<scenario::Signal>(random.draw_index(3))},
          scenario::Partition{{std::vector{site_index}, std::vector{(site_index + 1) % 4}}, count % 2 == 0},
          scenario::PartitionGateways{site_index},
          scenario::CutGateway{.site_index = site_index, .peers = scenario::CutGateway::Peers::kOtherSites}};
      const auto [time_s, duration_s] = std::array{random.draw_uniform(1, 4), random.draw_uniform(0.1, 2)};
      add_event(time_s, duration_s, actions.at(random.draw_index(actions.size())));
    }
    start_workload(14);
    const std::array publishers{&workload_->add_publisher({}),
                                &workload_->add_publisher({.site_index = 3, .payload_size = 2000})};
    const std::array subscribers{&workload_->add_subscriber(2), &workload_->add_subscriber(3)};
    finish_scenario();
    for (const PublisherRecord* publisher : publishers) {
      for (const SubscriberRecord* subscriber : subscribers) expect_every_message(*publisher, *subscriber, 12s);
    }
  }
}

TEST_F(DataTracksTest, DropsMessagesPastTheDeadlineAndSaysSo) {
  make_sites(2);
  add_link_change(2, &scenario::LinkSettings::delay_ms, 320);
  start_workload(8);
  const auto& publisher = workload_->add_publisher({});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  EXPECT_EQ(score_track(publisher, subscriber).latencies.size(), 50);
  EXPECT_EQ(subscriber.routes.at(workload_->get_track_id(publisher)).state, DataTrackState::kUnreachable);
}

TEST_F(DataTracksTest, ATrackIsUnreachableWhileTheSubscribersOnlyGatewayIsDown) {
  make_sites(2);
  scenario_.sites[1].gateway_count = 1;
  add_event(2, 14, scenario::GatewayFault{.site_index = 1, .gateway_index = 0});
  start_workload(24);
  const DataTrackId track = workload_->get_track_id(workload_->add_publisher({}));
  const auto& subscriber = workload_->add_subscriber(1);
  for (const Duration time : {5s, 15s}) {
    simulation_->run_until(time);
    EXPECT_EQ(subscriber.routes.at(track).state, DataTrackState::kUnreachable);
  }
  finish_scenario();

  EXPECT_EQ(subscriber.routes.at(track).state, DataTrackState::kAvailable);
}

TEST_F(DataTracksTest, RelaysServeTheSitesThatTheSourceHasNoShareFor) {
  make_sites(5);
  scenario_.sites[0].uplink_mbps = 3;  // Its share holds one subscription.
  start_workload(6);
  const auto& publisher = workload_->add_publisher({});
  std::vector<const SubscriberRecord*> subscribers;
  for (size_t index = 1; index < 5; ++index) subscribers.push_back(&workload_->add_subscriber(index));
  simulation_->run_until(3s);
  EXPECT_LT(measure_control_rate(0, 6s).to_mbps(), 0.3);
  finish_scenario();

  for (const SubscriberRecord* subscriber : subscribers) expect_every_message(publisher, *subscriber, 2s);
}

TEST_F(DataTracksTest, TellsASubscriberThatNoUplinkHasRoom) {
  make_sites(3);
  scenario_.sites[0].uplink_mbps = 3;
  for (const size_t index : {1, 2}) scenario_.sites[index].uplink_mbps = 2;
  start_workload(3);
  const DataTrackId track = workload_->get_track_id(workload_->add_publisher({}));
  const auto& first = workload_->add_subscriber(1);
  const auto& second = workload_->add_subscriber(2);
  finish_scenario();

  EXPECT_THAT((std::array{first.routes.at(track).state, second.routes.at(track).state}),
              testing::UnorderedElementsAre(DataTrackState::kAvailable, DataTrackState::kBandwidth));
}

TEST_F(DataTracksTest, ATrackThatOverfillsASlowLinkIsRefusedUntilTheLinkRecovers) {
  make_sites(2);
  scenario_.stream.mbps = 0.24;
  scenario_.sites[0].camera_count = 1;
  scenario_.sites[0].uplink_mbps = scenario_.sites[1].downlink_mbps = 100;
  scenario_.links[0].settings.mbps = 2;
  scenario::add_viewer(scenario_, 1, {"a/0"});
  add_link_change(20, &scenario::LinkSettings::mbps, 20);
  start_workload(30);
  const auto& small = workload_->add_publisher({});
  const auto& large = workload_->add_publisher({.name = "motion", .payload_size = 4000, .start_time = 3s});
  const auto& subscriber = workload_->add_subscriber(1);
  for (Duration time = 10s; time < 20s; time += 500ms) {
    simulation_->run_until(time);
    EXPECT_EQ(subscriber.routes.at(workload_->get_track_id(large)).state, DataTrackState::kBandwidth);
  }
  finish_scenario();

  EXPECT_LE(count_missed_frames("v0", "a/0", 10, 29), 2);
  expect_every_message(small, subscriber, 10s);
  expect_every_message(large, subscriber, 25s);
}

TEST_F(DataTracksTest, ATrackAboveAStaleEstimateLosesNothingAndLetsFramesReturn) {
  make_sites(2);
  scenario_.stream.mbps = 0.24;
  scenario_.sites[0].camera_count = 1;
  scenario_.sites[0].uplink_mbps = scenario_.sites[1].downlink_mbps = 100;
  scenario_.links[0].settings.mbps = 2;
  scenario::add_viewer(scenario_, 1, {"a/0"});
  add_link_change(4, &scenario::LinkSettings::mbps, 20);
  start_workload(16);
  const auto& publisher = workload_->add_publisher({.payload_size = 4000, .start_time = 3s});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  expect_every_message(publisher, subscriber, 5s);
  EXPECT_LE(count_missed_frames("v0", "a/0", 10, 15), 2);
}

TEST_F(DataTracksTest, SubscribesOnlyToTheTracksThatTheDownlinkHolds) {
  make_sites(2);
  scenario_.sites[0].uplink_mbps = 400;
  scenario_.links[0].settings.mbps = 400;
  scenario_.sites[1].downlink_mbps = 9;
  start_workload(5);
  const auto& older = workload_->add_publisher({.payload_size = 4000});
  const auto& newer = workload_->add_publisher({.name = "music", .payload_size = 4000, .start_time = 1s});
  workload_->add_publisher({.name = "drums", .payload_size = 4000, .start_time = 1s});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  expect_every_message(older, subscriber);
  EXPECT_EQ(subscriber.routes.at(workload_->get_track_id(newer)).state, DataTrackState::kBandwidth);
}

TEST_F(DataTracksTest, RefusesTheNewerTrackOverTheShareUntilTheOlderEnds) {
  make_sites(2);
  scenario_.sites[0].uplink_mbps = 3;
  start_workload(8);
  const auto& older = workload_->add_publisher({.end_time = 2s});
  const auto& newer = workload_->add_publisher({.name = "music", .start_time = -1s});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  EXPECT_EQ(older.last_error, "");
  EXPECT_THAT(newer.last_error, HasSubstr("track a/music needs 260 kbit/s with headers and copies, and 40 of the 300"));
  expect_every_message(newer, subscriber, 6s);
  EXPECT_FALSE(subscriber.routes.contains(workload_->get_track_id(older)));
}

TEST_F(DataTracksTest, ATrackThatReturnsFromAStallDisplacesNoAdmittedOne) {
  make_sites(2);
  scenario_.sites[0].uplink_mbps = 3;
  start_workload(9);
  const auto& older = workload_->add_publisher({.pause_start_time = 1s, .pause_end_time = 6s});
  const auto& newer = workload_->add_publisher({.name = "music", .start_time = 4s});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  EXPECT_THAT(older.last_error, HasSubstr("track a/voice needs"));
  EXPECT_EQ(newer.last_error, "");
  expect_every_message(newer, subscriber, 5s);
}

TEST_F(DataTracksTest, ASitesOwnTrackDisplacesARelayedOne) {
  make_sites(3);
  scenario_.sites[1].uplink_mbps = 3;
  start_workload(7);
  const auto& relayed = workload_->add_publisher({});
  const auto& own = workload_->add_publisher({.site_index = 1, .start_time = 2s});
  const std::array subscribers{&workload_->add_subscriber(0), &workload_->add_subscriber(2)};
  finish_scenario();

  for (const SubscriberRecord* subscriber : subscribers) {
    expect_every_message(own, *subscriber, 4s);
    expect_every_message(relayed, *subscriber);
  }
}

TEST_F(DataTracksTest, NewerPublisherReplacesTheOlder) {
  make_sites(2);
  start_workload(4);
  const auto& older = workload_->add_publisher({});
  workload_->add_publisher({.start_time = 2s});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  EXPECT_THAT(older.last_error, HasSubstr("replaced"));
  const auto& deliveries = subscriber.deliveries.at(workload_->get_track_id(older));
  EXPECT_NE(deliveries.front().epoch, deliveries.back().epoch);
  EXPECT_TRUE(std::ranges::is_partitioned(deliveries,
                                          [&](const auto& entry) { return entry.epoch == deliveries.front().epoch; }));
}

TEST_F(DataTracksTest, TrafficEndsWithTheLastSubscription) {
  make_sites(4);
  start_workload(8);
  workload_->add_publisher({});
  for (size_t index = 1; index < 4; ++index) workload_->add_subscriber(index, {"a/voice"}, 2s);
  simulation_->run_until(1s);
  EXPECT_GT(measure_control_rate(0, 2s).to_bps(), 300e3);
  simulation_->run_until(6s);
  EXPECT_LT(measure_control_rate(0, 8s).to_bps(), 40e3);
}

TEST_F(DataTracksTest, ReferencesBoundCaptureTimesAndTheSpaceClockOnAnAsymmetricRoute) {
  make_sites(2);
  for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = 2;
  add_event(0, {}, scenario::SetLink{{0, 1}, make_link_change(&scenario::LinkSettings::delay_ms, 160), true});
  start_workload(4);
  const auto& publisher = workload_->add_publisher({});
  const auto& subscriber = workload_->add_subscriber(1);
  finish_scenario();

  expect_every_message(publisher, subscriber);
  const auto [deviation, bound] = subscriber.clock_deviation.value_or(std::pair(1s, 1s));
  EXPECT_LE(std::chrono::abs(deviation), bound);
  EXPECT_LE(bound, 3ms);
}

}  // namespace
}  // namespace viewcast::simulator

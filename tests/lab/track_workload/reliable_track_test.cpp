// Reliable subscriptions through production gateways and clients, in the simulator. Site b relays from a to c.
#include <gmock/gmock.h>

#include <utility>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

class ReliableTrackTest : public SystemTest {
 protected:
  ReliableTrackTest() {
    scenario_ = scenario::make_mesh_scenario(3, 60);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    scenario_.links.at(1).settings.delay_ms = 180;
  }

  void isolate_source(double start_time_s, double duration_s) {
    add_event(start_time_s, duration_s, scenario::Partition{{std::vector<size_t>{0}, std::vector<size_t>{1, 2}}});
  }

  void start_workload(double duration_s, const TrackSource& source = {}) {
    start_scenario(duration_s);
    workload_ = std::make_unique<TrackWorkload>(*simulation_);
    publisher_ = &workload_->add_publisher(source);
    subscriber_ = &workload_->add_reliable_subscriber(2);
  }

  [[nodiscard]] const std::vector<TrackDelivery>& get_deliveries() const {
    return subscriber_->deliveries.at(workload_->get_track_id(*publisher_));
  }

  [[nodiscard]] std::vector<uint64_t> list_gap_sizes() const {
    std::vector<uint64_t> sizes;
    for (const PolledRange& range : subscriber_->ranges.at(workload_->get_track_id(*publisher_))) {
      if (range.is_gap) sizes.push_back(range.end_sequence - range.first_sequence);
    }
    return sizes;
  }

  // Returns the highest latency.
  Duration expect_every_message(Duration end_time) {
    const TrackScore score = workload_->score_track(*publisher_, *subscriber_, 0s, end_time);
    EXPECT_EQ(score.violation_count, 0);
    EXPECT_GT(score.published_count, 0);
    EXPECT_EQ(score.latencies.size(), score.published_count);
    EXPECT_TRUE(subscriber_->gaps.empty());
    return score.latencies.empty() ? 0us : score.latencies.back();
  }

  // Each site publishes three skeletons and subscribes to all tracks. The last site is cut off for 8 s.
  void expect_catch_up_in_skeleton_mesh(double uplink_mbps) {
    scenario_ = scenario::make_mesh_scenario(4, 40);
    for (scenario::Site& site : scenario_.sites) {
      site.camera_count = 0;
      site.uplink_mbps = uplink_mbps;
    }
    add_event(3, 8, scenario::Partition{{std::vector<size_t>{0, 1, 2}, std::vector<size_t>{3}}});
    start_scenario(24);
    workload_ = std::make_unique<TrackWorkload>(*simulation_);
    std::vector<const PublisherRecord*> publishers;
    for (size_t site_index = 0; site_index < 4; ++site_index) {
      for (const char* name : {"skeleton0", "skeleton1", "skeleton2"}) {
        publishers.push_back(&workload_->add_publisher(
            {.site_index = site_index, .name = name, .payload_size = 1040, .messages_per_second = 30}));
      }
      subscriber_ = site_index == 3 ? &workload_->add_reliable_subscriber(3) : &workload_->add_subscriber(site_index);
    }
    finish_scenario();
    for (const PublisherRecord* publisher : publishers) {
      publisher_ = publisher;
      expect_every_message(23s);
    }
  }

  void remove_direct_link() { scenario_.links.erase(scenario_.links.begin() + 1); }

  // The subscriber must have polled every message of `publishers`, in this order, and before a complete time passed it.
  void expect_epochs(const SubscriberRecord& subscriber, const std::vector<const PublisherRecord*>& publishers) {
    ASSERT_TRUE(subscriber.ranges.contains(workload_->get_track_id(*publisher_)));
    const std::vector<PolledRange>& ranges = subscriber.ranges.at(workload_->get_track_id(*publisher_));
    auto range = ranges.begin();
    for (const PublisherRecord* publisher : publishers) {
      ASSERT_FALSE(publisher->capture_times.empty());
      for (size_t index = 0; index < publisher->capture_times.size(); ++index, ++range) {
        ASSERT_NE(range, ranges.end()) << publisher->source.format << " lacks message " << index + 1;
        ASSERT_EQ(std::tie(range->format, range->first_sequence), std::tuple(publisher->source.format, index + 1));
        EXPECT_FALSE(range->is_gap);
        EXPECT_LT(range->previous_complete_time, publisher->capture_times[index]);
      }
    }
    EXPECT_EQ(range, ranges.end());
  }

  std::unique_ptr<TrackWorkload> workload_;
  const PublisherRecord* publisher_ = nullptr;
  const SubscriberRecord* subscriber_ = nullptr;
};

TEST_F(ReliableTrackTest, DeliversTheMessagesOfAPartitionLateAndThenCatchesUp) {
  isolate_source(3, 10);
  start_workload(25);
  finish_scenario();

  EXPECT_GT(expect_every_message(24s), 10s);
  EXPECT_FALSE(get_deliveries().back().is_late);
}

TEST_F(ReliableTrackTest, CatchesUpWhileBackupCopiesWouldFillTheUplinksShare) {
  expect_catch_up_in_skeleton_mesh(/*uplink_mbps=*/70);
}

TEST_F(ReliableTrackTest, CatchesUpWhileAdmittedCopiesFillTheUplinksShare) {
  expect_catch_up_in_skeleton_mesh(/*uplink_mbps=*/59);
}

TEST_F(ReliableTrackTest, LosesNothingInAPartitionOfAlmost60Seconds) {
  isolate_source(3, 59.9);
  start_workload(80, {.messages_per_second = 5});
  finish_scenario();

  expect_every_message(79s);
}

TEST_F(ReliableTrackTest, TheSubscribersOfASiteShareTheirRepairs) {
  isolate_source(3, 10);
  start_workload(20);
  std::vector subscribers{subscriber_};
  while (subscribers.size() < 30) subscribers.push_back(&workload_->add_reliable_subscriber(2));
  finish_scenario();

  for (const SubscriberRecord* subscriber : subscribers) {
    subscriber_ = subscriber;
    expect_every_message(19s);
  }
}

TEST_F(ReliableTrackTest, LosesNothingWhenEveryGatewayOfTheRouteRestarts) {
  for (size_t index = 0; index < 3; ++index) {
    scenario_.sites[index].gateway_count = 1;
    add_event(3, 2, scenario::GatewayFault{.site_index = index});
  }
  start_workload(25);
  finish_scenario();

  EXPECT_GT(expect_every_message(24s), 2s);
}

TEST_F(ReliableTrackTest, RepairsTheFragmentsOfLargeMessagesUnderHeavyLoss) {
  for (scenario::Link& link : scenario_.links) link.settings.loss_percent = 30;
  isolate_source(3, 1);
  start_workload(30, {.payload_size = kMaxDataMessageSize, .messages_per_second = 5});
  finish_scenario();

  expect_every_message(15s);
}

TEST_F(ReliableTrackTest, DeliversEveryMessageOfAPublisherThatExitsBeforeTheSiteSubscribes) {
  start_workload(10, {.start_time = 2s, .end_time = 2300ms});
  finish_scenario();

  expect_every_message(3s);
}

TEST_F(ReliableTrackTest, FetchesTheLastMessagesOfAPublisherThatExitsInAPartition) {
  isolate_source(3, 8);
  start_workload(25, {.end_time = 6s});
  finish_scenario();

  expect_every_message(6s);
}

TEST_F(ReliableTrackTest, ReportsTheMessagesThatHaveLeftTheLogAsLost) {
  isolate_source(3, 70);
  start_workload(90, {.messages_per_second = 5});
  finish_scenario();

  std::vector<uint64_t> sequences;
  for (const TrackDelivery& delivery : get_deliveries()) sequences.push_back(delivery.sequence);
  for (const DataMessage& gap : subscriber_->gaps.at(workload_->get_track_id(*publisher_))) {
    EXPECT_EQ(gap.gap_reason, DataGapReason::kLost);
    for (uint64_t sequence = gap.sequence; sequence < gap.get_end_sequence(); ++sequence) {
      EXPECT_LT(publisher_->capture_times.at(sequence - 1), 18s);
      sequences.push_back(sequence);
    }
  }
  std::ranges::sort(sequences);
  EXPECT_GE(sequences.size(), publisher_->capture_times.size() - 1);
  for (size_t index = 0; index < sequences.size(); ++index) ASSERT_EQ(sequences[index], index + 1);
}

TEST_F(ReliableTrackTest, StartsWithTheMessagesThatFollowTheSubscription) {
  start_workload(12);
  simulation_->run_until(5s);
  const SubscriberRecord& subscriber = workload_->add_reliable_subscriber(1);
  finish_scenario();

  const TrackScore score = workload_->score_track(*publisher_, subscriber, 5s, 11s);
  EXPECT_EQ(score.latencies.size(), score.published_count);
  EXPECT_THAT(workload_->score_track(*publisher_, subscriber, 0s, 4700ms).latencies, testing::IsEmpty());
}

TEST_F(ReliableTrackTest, DeliversBothEpochsOfAPublisherThatRestartsInAPartition) {
  isolate_source(3, 8);
  start_workload(25, {.end_time = 5s});
  const PublisherRecord& successor = workload_->add_publisher({.start_time = 6s, .end_time = 20s});
  finish_scenario();

  EXPECT_EQ(get_deliveries().size(), publisher_->capture_times.size() + successor.capture_times.size());
  EXPECT_TRUE(subscriber_->gaps.empty());
}

TEST_F(ReliableTrackTest, FetchesTheOnlyMessageOfAPublisherThatExitsAtOnce) {
  start_workload(8, {.messages_per_second = 1,
                     .start_time = 2s,
                     .end_time = 2100ms,
                     .starts_with_message = true,
                     .leaves_gateways = true});
  finish_scenario();

  expect_epochs(*subscriber_, {publisher_});
}

TEST_F(ReliableTrackTest, ARelayedSiteFetchesTheLastMessagesOfAPublisherThatHasExited) {
  remove_direct_link();
  add_event(3, 8, scenario::Partition{{std::vector<size_t>{0, 1}, std::vector<size_t>{2}}});
  start_workload(25, {.messages_per_second = 5, .start_time = 1s, .end_time = 6s, .leaves_gateways = true});
  finish_scenario();

  expect_epochs(*subscriber_, {publisher_});
}

TEST_F(ReliableTrackTest, DeliversInOrderThePublishersThatStartAndExitInAPartition) {
  isolate_source(3, 8);
  TrackSource source{.messages_per_second = 5, .start_time = 1s, .end_time = 4s, .format = "first"};
  start_workload(25, source);
  std::vector publishers{publisher_};
  for (const Duration end_time : {6s, 8s, 20s}) {
    source.start_time = std::exchange(source.end_time, end_time) + 300ms;
    source.format += "-next";
    publishers.push_back(&workload_->add_publisher(source));
  }
  finish_scenario();

  expect_epochs(*subscriber_, publishers);
}

TEST_F(ReliableTrackTest, ANewSubscriptionCoversNoPublisherThatHasExited) {
  start_workload(80, {.messages_per_second = 5, .start_time = 1s, .end_time = 3s, .format = "first"});
  const PublisherRecord& successor =
      workload_->add_publisher({.messages_per_second = 5, .start_time = 73s, .end_time = 76s, .format = "second"});
  std::vector<const SubscriberRecord*> subscribers;
  for (const Duration time : {6s, 70s}) {
    simulation_->run_until(time);
    subscribers.push_back(&workload_->add_reliable_subscriber(2));
  }
  finish_scenario();

  for (const SubscriberRecord* subscriber : subscribers) expect_epochs(*subscriber, {&successor});
}

TEST_F(ReliableTrackTest, ReportsAsLostThePublisherOfAPartitionThatOutlastsTheLogs) {
  isolate_source(1, 70);
  start_workload(90, {.messages_per_second = 5, .start_time = 3s, .end_time = 5s});
  finish_scenario();

  EXPECT_THAT(subscriber_->ranges.at(workload_->get_track_id(*publisher_)),
              testing::ElementsAre(testing::FieldsAre("", 1, publisher_->capture_times.size() + 1, true, testing::_)));
}

// The gateway that missed the first publisher is the active one when the partition ends.
TEST_F(ReliableTrackTest, FetchesFromTheSiblingWhatTheActiveGatewayLacks) {
  isolate_source(1, 14);
  add_event(2, 5, scenario::GatewayFault{.site_index = 0, .gateway_index = 0});
  add_event(10, 1, scenario::GatewayFault{.site_index = 0, .gateway_index = 1, .signal = scenario::Signal::kStop});
  start_workload(30, {.messages_per_second = 5, .start_time = 3s, .end_time = 5s, .format = "first"});
  const PublisherRecord& successor =
      workload_->add_publisher({.messages_per_second = 5, .start_time = 13s, .end_time = 25s, .format = "second"});
  simulation_->run_until(15s);
  ASSERT_EQ(simulation_->find_active_gateway(0), simulation_->find_gateway(0, 0));
  ASSERT_FALSE(simulation_->find_gateway(0, 1)->is_active());
  finish_scenario();

  expect_epochs(*subscriber_, {publisher_, &successor});
}

TEST_F(ReliableTrackTest, FetchesEveryMessageOverARouteThatMissesTheDeadline) {
  remove_direct_link();
  for (scenario::Link& link : scenario_.links) link.settings.delay_ms = 170;
  start_workload(20);
  finish_scenario();

  EXPECT_LT(expect_every_message(17s), 6s);
}

TEST_F(ReliableTrackTest, RepairsAPublisherThatContinuesAfterAnotherOneHasRun) {
  isolate_source(16, 2);
  start_workload(25, {.end_time = 23s, .pause_start_time = 2s, .pause_end_time = 13s, .format = "first"});
  const PublisherRecord& second = workload_->add_publisher({.start_time = 5s, .end_time = 9s, .format = "second"});
  finish_scenario();

  EXPECT_TRUE(subscriber_->gaps.empty());
  EXPECT_EQ(get_deliveries().size(), publisher_->capture_times.size() + second.capture_times.size());
}

// Each new publisher removes the oldest epoch from the catalog, while a new subscriber's request for it is on its way.
TEST_F(ReliableTrackTest, ANewSubscriberGetsNothingOfAnEpochThatLeavesTheCatalog) {
  constexpr Duration kInterval = 200ms;
  constexpr size_t kPublisherCount = kMaxEndedEpochCount + 16;
  start_workload(16, {.start_time = 0s, .end_time = kInterval, .format = "0"});
  for (size_t index = 1; index < kPublisherCount; ++index) {
    const Duration start_time = kInterval * static_cast<int>(index);
    workload_->add_publisher(
        {.start_time = start_time, .end_time = start_time + kInterval, .format = std::to_string(index)});
  }
  simulation_->run_until(8s);
  const SubscriberRecord& subscriber = workload_->add_reliable_subscriber(2);
  finish_scenario();

  EXPECT_TRUE(subscriber.gaps.empty());
  EXPECT_GT(subscriber.deliveries.at(workload_->get_track_id(*publisher_)).front().latest_capture_time, 7s);
}

// The subscription is older than the catalog's min_age when it connects, so it asks for the start of 128 epochs.
TEST_F(ReliableTrackTest, ASubscriberThatConnectsLateIsNotDelayedByExitedPublishers) {
  scenario_ = scenario::make_mesh_scenario(2, 20);
  for (scenario::Site& site : scenario_.sites) {
    site.camera_count = 0;
    site.gateway_count = 1;
  }
  add_event(9.95, 1.5, scenario::GatewayFault{.site_index = 1, .signal = scenario::Signal::kStop});
  start_scenario(17);
  workload_ = std::make_unique<TrackWorkload>(*simulation_);
  for (int index = 0; index < 256; ++index) {
    const Duration start_time = 2s + (200ms * (index % 32));
    workload_->add_publisher({.name = "cues" + std::to_string(index / 32),
                              .messages_per_second = 1,
                              .start_time = start_time,
                              .end_time = start_time + 150ms,
                              .starts_with_message = true,
                              .leaves_gateways = true});
  }
  publisher_ = &workload_->add_publisher({.name = "cues0", .start_time = 9s});
  simulation_->run_until(10s);
  subscriber_ = &workload_->add_reliable_subscriber(1);
  finish_scenario();

  EXPECT_LT(to_seconds(get_deliveries().front().time), 13);
  EXPECT_LT(get_deliveries().front().earliest_capture_time, subscriber_->start_time + 20ms);
  EXPECT_EQ(subscriber_->deliveries.size(), 1);
  EXPECT_TRUE(subscriber_->gaps.empty());
}

// Each outage hides 8 more publishers than the catalog lists. The subscriber has the messages of those in between.
TEST_F(ReliableTrackTest, EachOutageYieldsOneGapForThePublishersThatHaveLeftTheCatalog) {
  constexpr Duration kInterval = 200ms;
  constexpr int kHiddenCount = kMaxEndedEpochCount + 8;
  isolate_source(4, 14);
  isolate_source(34, 14);
  start_workload(60, {.end_time = 1s});
  std::vector<const PublisherRecord*> publishers{publisher_};
  for (const auto& [start_time, count] : {std::pair(8s, kHiddenCount), {30s, 5}, {38s, kHiddenCount}}) {
    for (int index = 0; index < count; ++index) {
      publishers.push_back(&workload_->add_publisher({.messages_per_second = 1,
                                                      .start_time = start_time + (kInterval * index),
                                                      .end_time = start_time + (kInterval * index) + 150ms,
                                                      .starts_with_message = true,
                                                      .leaves_gateways = true,
                                                      .format = std::to_string(publishers.size())}));
    }
  }
  finish_scenario();

  EXPECT_THAT(list_gap_sizes(), testing::ElementsAre(8, 8));
  EXPECT_EQ(get_deliveries().size(), publisher_->capture_times.size() + publishers.size() - 1 - 16);
}

TEST_F(ReliableTrackTest, ARestartedSiteReportsTheMessagesOfAnExitedPublisherInAGap) {
  scenario_.sites[0].gateway_count = 1;
  isolate_source(2, 10);
  add_event(7, 1, scenario::GatewayFault{.site_index = 0});
  start_workload(24, {.start_time = 5s, .end_time = 6s, .leaves_gateways = true});
  simulation_->run_until(9s);
  const SubscriberRecord& later_subscriber = workload_->add_reliable_subscriber(2);
  finish_scenario();

  const std::vector<PolledRange>& ranges = subscriber_->ranges.at(workload_->get_track_id(*publisher_));
  ASSERT_THAT(ranges, testing::SizeIs(1));
  EXPECT_TRUE(ranges[0].is_gap);
  EXPECT_EQ(ranges[0].first_sequence, 1);
  EXPECT_GT(ranges[0].end_sequence, publisher_->acknowledged_count);
  EXPECT_TRUE(later_subscriber.ranges.empty());
}

// The site restarts after the first publisher has joined the merged epoch.
TEST_F(ReliableTrackTest, AnOutageOfAnyDurationYieldsGapsForThePublishersThatExitedInIt) {
  for (scenario::Site& site : scenario_.sites) site.gateway_count = 1;
  isolate_source(2, 640);
  add_event(630, 1, scenario::GatewayFault{.site_index = 0});
  start_workload(720, {.start_time = 5s, .end_time = 6s, .leaves_gateways = true});
  const PublisherRecord& second =
      workload_->add_publisher({.start_time = 8s, .end_time = 10s, .leaves_gateways = true});
  simulation_->run_until(660s);
  const SubscriberRecord& later_subscriber = workload_->add_reliable_subscriber(2);
  finish_scenario();

  EXPECT_THAT(list_gap_sizes(), testing::ElementsAre(publisher_->capture_times.size(), second.capture_times.size()));
  EXPECT_TRUE(later_subscriber.ranges.empty());
}

// The subscriber knows the first publisher as running, and finds it only in the merged epoch after the outage.
TEST_F(ReliableTrackTest, AnOutageOfAnyDurationYieldsAGapForTheEndOfAKnownPublisher) {
  for (scenario::Site& site : scenario_.sites) site.gateway_count = 1;
  isolate_source(2, 620);
  start_workload(650, {.end_time = 6s, .leaves_gateways = true});
  const PublisherRecord& second =
      workload_->add_publisher({.start_time = 8s, .end_time = 10s, .leaves_gateways = true});
  finish_scenario();

  EXPECT_THAT(list_gap_sizes(), testing::ElementsAre(publisher_->capture_times.size() - get_deliveries().size(),
                                                     second.capture_times.size()));
}

TEST_F(ReliableTrackTest, APowerCutYieldsAGapForTheMessagesSinceTheLastWrite) {
  scenario_.sites[0].gateway_count = 1;
  add_event(5.8, 1, scenario::GatewayFault{.site_index = 0});
  isolate_source(5.6, 5);
  start_workload(80, {.start_time = 5s, .end_time = 5800ms});
  finish_scenario();

  ASSERT_LT(get_deliveries().size(), publisher_->acknowledged_count);
  ASSERT_THAT(list_gap_sizes(), testing::ElementsAre(1));
  EXPECT_TRUE(subscriber_->ranges.at(workload_->get_track_id(*publisher_)).back().is_gap);
}

// The first gap has the stored messages, and the second stands for all later ones.
TEST_F(ReliableTrackTest, APowerCutInAPartitionYieldsAGapAfterThatOfTheStoredMessages) {
  scenario_.sites[0].gateway_count = 1;
  isolate_source(2, 10);
  add_event(5.8, 1, scenario::GatewayFault{.site_index = 0});
  start_workload(80, {.start_time = 5s, .end_time = 5800ms});
  finish_scenario();

  EXPECT_THAT(list_gap_sizes(), testing::ElementsAre(testing::Lt(publisher_->acknowledged_count), 1));
  const std::vector<DataMessage>& gaps = subscriber_->gaps.at(workload_->get_track_id(*publisher_));
  EXPECT_NE(gaps.front().epoch, gaps.back().epoch);
}

TEST_F(ReliableTrackTest, TheGapOfAPowerCutPrecedesTheNextPublisher) {
  for (const int index : {0, 1}) add_event(5.8, 1, scenario::GatewayFault{.site_index = 0, .gateway_index = index});
  start_workload(20, {.start_time = 5s, .end_time = 5800ms});
  const PublisherRecord& successor = workload_->add_publisher({.start_time = 12s, .end_time = 14s});
  finish_scenario();

  ASSERT_THAT(list_gap_sizes(), testing::ElementsAre(1));
  const std::vector<PolledRange>& ranges = subscriber_->ranges.at(workload_->get_track_id(*publisher_));
  EXPECT_TRUE(ranges.at(ranges.size() - successor.capture_times.size() - 1).is_gap);
}

// A known issue: expect no gap once it is fixed. Nobody can tell this run from one with a further message.
TEST_F(ReliableTrackTest, ExpectedFailureAPowerCutYieldsAGapAlthoughNoMessageIsLost) {
  scenario_.sites[0].gateway_count = 1;
  add_event(5.9, 1, scenario::GatewayFault{.site_index = 0});
  start_workload(16, {.start_time = 3s, .end_time = 5800ms});
  const PublisherRecord& successor = workload_->add_publisher({.start_time = 12s, .end_time = 13s});
  finish_scenario();

  ASSERT_EQ(get_deliveries().size(), publisher_->capture_times.size() + successor.capture_times.size());
  EXPECT_THAT(list_gap_sizes(), testing::ElementsAre(1));
}

// A known issue: expect the gap before the successor's first message once it is fixed.
TEST_F(ReliableTrackTest, ExpectedFailureAnEarlySuccessorOvertakesTheGapOfAPowerCut) {
  for (const int index : {0, 1}) add_event(5.8, 1, scenario::GatewayFault{.site_index = 0, .gateway_index = index});
  start_workload(16, {.start_time = 3s, .end_time = 5800ms});
  workload_->add_publisher({.start_time = 7s, .format = "successor"});
  finish_scenario();

  const std::vector<PolledRange>& ranges = subscriber_->ranges.at(workload_->get_track_id(*publisher_));
  ASSERT_THAT(list_gap_sizes(), testing::ElementsAre(1));
  EXPECT_LT(std::ranges::find(ranges, "successor", &PolledRange::format),
            std::ranges::find_if(ranges, &PolledRange::is_gap));
}

// A known issue: expect a gap once it is fixed. No gateway has learned of the publisher.
TEST_F(ReliableTrackTest, ExpectedFailureAPublisherThatCrashesWithoutAGatewayYieldsNoGap) {
  scenario_.sites[0].gateway_count = 1;
  add_event(2, 3, scenario::GatewayFault{.site_index = 0});
  start_workload(12, {.start_time = 3s, .end_time = 4s});
  const PublisherRecord& successor = workload_->add_publisher({.start_time = 8s, .end_time = 9s});
  finish_scenario();

  ASSERT_FALSE(publisher_->capture_times.empty());
  EXPECT_EQ(get_deliveries().size(), successor.capture_times.size());
  EXPECT_TRUE(subscriber_->gaps.empty());
}

TEST_F(ReliableTrackTest, APowerCutYieldsNoGapAfterTheTrackHasFallenSilent) {
  scenario_.sites[0].gateway_count = 1;
  add_event(9, 1, scenario::GatewayFault{.site_index = 0});
  start_workload(20, {.messages_per_second = 3, .start_time = 1s, .end_time = 5s});
  const PublisherRecord& successor = workload_->add_publisher({.start_time = 13s, .end_time = 14s});
  finish_scenario();

  EXPECT_TRUE(subscriber_->gaps.empty());
  EXPECT_EQ(get_deliveries().size(), publisher_->capture_times.size() + successor.capture_times.size());
}

TEST_F(ReliableTrackTest, ASiblingSuppliesTheEndThatARestartedGatewayLacks) {
  add_event(5.8, 1, scenario::GatewayFault{.site_index = 0, .gateway_index = 0});
  add_event(11, 30, scenario::GatewayFault{.site_index = 0, .gateway_index = 1});
  start_workload(20, {.start_time = 5s, .end_time = 5800ms});
  workload_->add_publisher({.start_time = 13s, .end_time = 14s});
  finish_scenario();

  EXPECT_TRUE(subscriber_->gaps.empty());
}

// The restarted gateway lacks more messages than the subscriber requests at a time, and has all later ones.
TEST_F(ReliableTrackTest, FetchesTheMessagesOfAnExitedPublisherThatFollowLostOnes) {
  scenario_.sites[0].gateway_count = 1;
  isolate_source(2, 16);
  add_event(6, 1, scenario::GatewayFault{.site_index = 0});
  start_workload(90, {.end_time = 16s});
  finish_scenario();

  EXPECT_EQ(get_deliveries().back().sequence, publisher_->capture_times.size());
  EXPECT_THAT(subscriber_->gaps.at(workload_->get_track_id(*publisher_)), testing::SizeIs(1));
}

TEST_F(ReliableTrackTest, TheCompleteTimePassesNoCaptureThatIsPublishedLater) {
  start_workload(20, {.messages_per_second = 1, .start_time = 1s, .end_time = 15s, .publish_delay = 280ms});
  finish_scenario();

  expect_epochs(*subscriber_, {publisher_});
  EXPECT_GT(subscriber_->ranges.at(workload_->get_track_id(*publisher_)).back().previous_complete_time, 12s);
}

TEST_F(ReliableTrackTest, ALiveSubscriberListsATrackAsLossyForTwoSecondsAfterALoss) {
  isolate_source(3, 0.2);
  start_workload(8);
  const SubscriberRecord& live_subscriber = workload_->add_subscriber(2);
  const auto get_state = [&](const SubscriberRecord& subscriber, Duration time) {
    simulation_->run_until(time);
    return subscriber.routes.at(workload_->get_track_id(*publisher_)).state;
  };
  EXPECT_EQ(get_state(live_subscriber, 3s), DataTrackState::kAvailable);
  EXPECT_EQ(get_state(live_subscriber, 4s), DataTrackState::kLossy);
  EXPECT_EQ(get_state(*subscriber_, 4s), DataTrackState::kAvailable);
  EXPECT_EQ(get_state(live_subscriber, 6s), DataTrackState::kAvailable);
  finish_scenario();

  expect_every_message(7s);
}

}  // namespace
}  // namespace viewcast::simulator

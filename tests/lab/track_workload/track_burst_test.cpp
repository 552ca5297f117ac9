// Bursts of track packets that exceed what one turn of a gateway usually sends to a peer.
#include <gmock/gmock.h>

#include "lab/track_workload/track_workload.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

using TrackBurstTest = SystemTest;

TEST_F(TrackBurstTest, ATakeoverLosesNoMessageOfManyFastTracks) {
  scenario_ = scenario::make_mesh_scenario(2, 30);
  for (scenario::Site& site : scenario_.sites) {
    site.camera_count = 0;
    site.uplink_mbps = site.downlink_mbps = 500;
  }
  scenario_.links[0].settings.mbps = 400;
  add_event(3, {}, scenario::GatewayFault{.site_index = 0});
  start_scenario(5);
  TrackWorkload workload(*simulation_);
  std::vector<const PublisherRecord*> publishers;
  publishers.reserve(kMaxDataTracksPerSite);
  for (size_t index = 0; index < kMaxDataTracksPerSite; ++index) {
    publishers.push_back(
        &workload.add_publisher({.name = "track" + std::to_string(index), .messages_per_second = 500}));
  }
  const auto& subscriber = workload.add_subscriber(1);
  finish_scenario();

  for (const PublisherRecord* publisher : publishers) {
    const TrackScore score = workload.score_track(*publisher, subscriber, 2s, 4s);
    EXPECT_EQ(score.violation_count, 0);
    EXPECT_EQ(score.latencies.size(), 1000) << publisher->source.name;
  }
}

TEST_F(TrackBurstTest, LargeMessagesArriveWhenTheirCopiesFillTheUplinkShare) {
  constexpr size_t kSiteCount = 4;
  scenario_ = scenario::make_mesh_scenario(kSiteCount, 30);
  for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
  scenario_.sites[0].uplink_mbps = 4.8;
  start_scenario(13);
  TrackWorkload workload(*simulation_);
  const auto& publisher = workload.add_publisher({.payload_size = kMaxDataMessageSize, .messages_per_second = 1});
  std::vector<const SubscriberRecord*> subscribers;
  for (size_t index = 1; index < kSiteCount; ++index) subscribers.push_back(&workload.add_subscriber(index));
  finish_scenario();

  for (const SubscriberRecord* subscriber : subscribers)
    EXPECT_EQ(workload.score_track(publisher, *subscriber, 2s, 12s).latencies.size(), 10) << subscriber->site_index;
}

TEST_F(TrackBurstTest, LargeMessagesPassAQueueThatHoldsLessThanOne) {
  for (const size_t site_count : {2, 3}) {
    for (const bool is_uplink : {false, true}) {
      SCOPED_TRACE(testing::Message() << site_count << ", " << is_uplink);
      scenario_ = scenario::make_mesh_scenario(site_count, 30);
      for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
      if (is_uplink) {
        scenario_.sites[0].uplink_mbps = 10;
        scenario_.sites[0].uplink_queue.queue_ms = 5;
      } else {
        scenario_.sites[1].downlink_mbps = 5;
        scenario_.sites[1].downlink_queue.queue_ms = 10;
      }
      start_scenario(13);
      TrackWorkload workload(*simulation_);
      const auto& publisher = workload.add_publisher({.payload_size = kMaxDataMessageSize, .messages_per_second = 2});
      const auto& subscriber = workload.add_subscriber(1);
      finish_scenario();

      EXPECT_EQ(workload.score_track(publisher, subscriber, 2s, 12s).latencies.size(), 20);
    }
  }
}

TEST_F(TrackBurstTest, ALostFragmentIsReplacedWhileTheNextMessageWaits) {
  scenario_ = scenario::make_mesh_scenario(2, 30);
  for (scenario::Site& site : scenario_.sites) {
    site.camera_count = 0;
    site.uplink_mbps = site.downlink_mbps = 200;
  }
  scenario_.links[0].settings.loss_percent = 2;
  start_scenario(13);
  TrackWorkload workload(*simulation_);
  const auto& publisher = workload.add_publisher({.payload_size = kMaxDataMessageSize, .messages_per_second = 28});
  const auto& subscriber = workload.add_subscriber(1);
  finish_scenario();

  EXPECT_GE(workload.score_track(publisher, subscriber, 2s, 12s).latencies.size(), 279);
}

// The direct link exceeds the deadline, and the relayed route leaves 50 ms of it.
TEST_F(TrackBurstTest, ALostFragmentIsReplacedInTimeForADistantSiteBehindARelay) {
  scenario_ = scenario::make_mesh_scenario(3, 240);
  for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
  scenario_.links[0].settings.delay_ms = 10;
  scenario_.links[0].settings.loss_percent = 2;
  scenario_.links[1].settings.delay_ms = 400;
  start_scenario(45);
  TrackWorkload workload(*simulation_);
  const auto& publisher = workload.add_publisher({.payload_size = kMaxDataMessageSize, .messages_per_second = 5});
  const auto& subscriber = workload.add_subscriber(2);
  finish_scenario();

  EXPECT_GE(workload.score_track(publisher, subscriber, 4s, 44s).latencies.size(), 198);
}

TEST_F(TrackBurstTest, PacingTowardASlowRelayLeavesTimeForTheNextHop) {
  scenario_ = scenario::make_mesh_scenario(3, 135);
  for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
  scenario_.links[1].settings.delay_ms = 400;
  scenario_.sites[1].downlink_mbps = 5;
  scenario_.sites[1].downlink_queue.queue_ms = 100;
  start_scenario(15);
  TrackWorkload workload(*simulation_);
  const auto& publisher = workload.add_publisher({.payload_size = kMaxDataMessageSize, .messages_per_second = 2});
  const auto& subscriber = workload.add_subscriber(2);
  finish_scenario();

  EXPECT_EQ(workload.score_track(publisher, subscriber, 4s, 14s).latencies.size(), 20);
}

class ShortDownlinkQueueTrackTest : public SystemTest {
 protected:
  // Of 20 messages of the largest size.
  size_t count_delivered_messages(double downlink_mbps, double queue_ms, size_t site_count = 2,
                                  bool is_rate_configured = true, double delay_ms = 30) {
    scenario_ = scenario::make_mesh_scenario(site_count, delay_ms);
    for (scenario::Site& site : scenario_.sites) site.camera_count = 0;
    if (is_rate_configured) {
      scenario_.sites[1].downlink_mbps = downlink_mbps;
    } else {
      add_event(1, 20, scenario::SetSite{.site_index = 1, .downlink_mbps = downlink_mbps});
    }
    scenario_.sites[1].downlink_queue.queue_ms = queue_ms;
    start_scenario(13);
    TrackWorkload workload(*simulation_);
    const auto& publisher = workload.add_publisher({.payload_size = kMaxDataMessageSize, .messages_per_second = 2});
    const auto& subscriber = workload.add_subscriber(1);
    finish_scenario();
    return workload.score_track(publisher, subscriber, 2s, 12s).latencies.size();
  }
};

TEST_F(ShortDownlinkQueueTrackTest, LargeMessagesPassAQueueThatIsShorterThanOneMessage) {
  EXPECT_EQ(count_delivered_messages(5, 10), 20);
  EXPECT_EQ(count_delivered_messages(10, 5), 20);
}

TEST_F(ShortDownlinkQueueTrackTest, LargeMessagesPassDespiteABackupRouteAndAStaleEstimate) {
  for (const auto& [downlink_mbps, queue_ms] : {std::pair(2, 20), {5, 10}, {10, 5}}) {
    for (const size_t site_count : {2, 3}) {
      for (const bool is_rate_configured : {true, false}) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(downlink_mbps, site_count, is_rate_configured)));
        EXPECT_EQ(count_delivered_messages(downlink_mbps, queue_ms, site_count, is_rate_configured), 20);
      }
    }
  }
}

TEST_F(ShortDownlinkQueueTrackTest, PacingLeavesAMessageTimeToArrive) {
  EXPECT_EQ(count_delivered_messages(5, 100, /*site_count=*/2, /*is_rate_configured=*/true, /*delay_ms=*/270), 20);
}

// A known issue: expect 60 once it is fixed. The result for one queue depends on the exact packet size.
TEST_F(ShortDownlinkQueueTrackTest, ExpectedFailureLargeMessagesExceedThePacingDelayAndTheQueue) {
  size_t message_count = 0;
  for (const double queue_ms : {15, 20, 21}) message_count += count_delivered_messages(1, queue_ms, 3);
  EXPECT_LT(message_count, 60);
}

}  // namespace
}  // namespace viewcast::simulator

// Audio and data tracks through a chain of edges, in the simulator.
#include <gtest/gtest.h>

#include "core/edge/audience_scenario.h"
#include "lab/track_workload/track_workload.h"

namespace viewcast::edge_test {
namespace {

using simulator::TrackScore;

class EdgeDataTrackTest : public testing::Test {
 protected:
  TrackScore run_track(DataDeliveryMode mode, Duration start_time) {
    AudienceRun run(scenario_);
    simulator::TrackWorkload workload(run.simulation);
    const auto& publisher = workload.add_publisher({.site_index = 0});
    const auto& subscriber = workload.add_subscriber(leaf_index_, {"*/*"}, Duration::max(), mode);
    run.simulation.run_to_end();
    return workload.score_track(publisher, subscriber, start_time, 6s);
  }

  Scenario scenario_ = make_show_scenario();
  size_t leaf_index_ = add_edge_site(scenario_, "leaf", 1, {kEdgeSiteIndex});
};

TEST_F(EdgeDataTrackTest, EveryMessageArrivesOnceAndInTime) {
  const TrackScore score = run_track(DataDeliveryMode::kLive, 1s);
  EXPECT_EQ(score.published_count, 250);
  EXPECT_EQ(score.latencies.size(), score.published_count);
  EXPECT_EQ(score.violation_count, 0);
}

TEST_F(EdgeDataTrackTest, ATrackResumesAfterEachEdgeAboveFails) {
  scenario_.events.push_back({2, 1, scenario::GatewayFault{kEdgeSiteIndex, 0}});
  scenario_.events.push_back({4.5, 1, scenario::GatewayFault{kEdgeSiteIndex, 1}});
  const TrackScore score = run_track(DataDeliveryMode::kLive, 1s);
  EXPECT_LT(score.latencies.size(), score.published_count);
  EXPECT_LT(score.max_gap, 700ms);
  EXPECT_EQ(score.violation_count, 0);
}

TEST_F(EdgeDataTrackTest, AReliableSubscriberRepairsAnOutageThroughTheChain) {
  scenario_.events.push_back({3, 1, scenario::Partition{{{{kEdgeSiteIndex}, {leaf_index_}}}}});
  const TrackScore score = run_track(DataDeliveryMode::kReliable, 1s);
  EXPECT_EQ(score.latencies.size(), score.published_count);
  EXPECT_EQ(score.violation_count, 0);
}

TEST_F(EdgeDataTrackTest, TheReliableSubscribersOfAllEdgesShareTheOriginsRepairs) {
  scenario_.duration_s = 20;
  scenario_.events.push_back({3, 8, scenario::Partition{{{{kRelayIndex}, {kEdgeSiteIndex}}}}});
  AudienceRun run(scenario_);
  simulator::TrackWorkload workload(run.simulation);
  const auto& publisher = workload.add_publisher({.site_index = 0});
  std::vector<const simulator::SubscriberRecord*> subscribers(30);
  for (size_t index = 0; index < subscribers.size(); ++index)
    subscribers[index] = &workload.add_reliable_subscriber(index % 2 == 0 ? kEdgeSiteIndex : leaf_index_);
  run.simulation.run_to_end();

  for (const simulator::SubscriberRecord* subscriber : subscribers) {
    const TrackScore score = workload.score_track(publisher, *subscriber, 1s, 19s);
    ASSERT_EQ(score.latencies.size(), score.published_count);
    EXPECT_GT(score.latencies.back(), 7s);
    EXPECT_EQ(score.violation_count, 0);
  }
}

// Site a sends a track to site b and to two edges, whose copies nearly fill its uplink's share. Both edges are cut off
// from 3 s to 9 s.
class EdgeCatchUpTest : public testing::Test {
 protected:
  EdgeCatchUpTest() {
    for (scenario::Site& site : scenario_.sites) {
      site.camera_count = 0;
      site.gateway_count = 1;
    }
    scenario_.sites[0].uplink_mbps = 80;
    scenario_.duration_s = 23;
    scenario_.events.push_back({3, 6, scenario::Partition{{std::vector<size_t>{0, 1}, edge_indexes_}}});
  }

  void run_scenario() {
    AudienceRun run(scenario_);
    simulator::TrackWorkload workload(run.simulation);
    const auto& publisher = workload.add_publisher({.name = "pose", .payload_size = 400, .messages_per_second = 400});
    const auto& site_subscriber = workload.add_subscriber(1);
    std::vector<const simulator::SubscriberRecord*> subscribers;
    subscribers.reserve(edge_indexes_.size());
    for (const size_t index : edge_indexes_) subscribers.push_back(&workload.add_reliable_subscriber(index));
    run.simulation.run_to_end();
    site_score_ = workload.score_track(publisher, site_subscriber, 1s, 22s);
    for (const simulator::SubscriberRecord* subscriber : subscribers)
      edge_scores_.push_back(workload.score_track(publisher, *subscriber, 1s, 22s));
  }

  Scenario scenario_ = scenario::make_mesh_scenario(2);
  std::vector<size_t> edge_indexes_{add_edge_site(scenario_, "eu", 1, {0}), add_edge_site(scenario_, "us", 1, {0})};
  TrackScore site_score_;
  std::vector<TrackScore> edge_scores_;
};

TEST_F(EdgeCatchUpTest, ASiteKeepsTheCopiesForItsStandby) {
  scenario_.sites[1].gateway_count = 2;
  scenario_.events.push_back({12, 5, scenario::GatewayFault{1, 0}});
  run_scenario();
  EXPECT_EQ(site_score_.latencies.size(), site_score_.published_count);
}

TEST_F(EdgeCatchUpTest, ASiteKeepsTheSecondCopiesOfALossyLink) {
  scenario_.links.at(0).settings.loss_percent = 1;
  run_scenario();
  EXPECT_GE(site_score_.latencies.size(), site_score_.published_count * 999 / 1000);
}

// A known issue: expect every message once it is fixed. A backlog that is fetched this slowly outgrows the logs.
TEST_F(EdgeCatchUpTest, ExpectedFailureTheBacklogGrows) {
  run_scenario();
  for (const TrackScore& score : edge_scores_) {
    EXPECT_GT(score.latencies.size(), 1000);
    EXPECT_LT(score.latencies.size(), score.published_count / 2);
  }
}

}  // namespace
}  // namespace viewcast::edge_test

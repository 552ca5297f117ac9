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

}  // namespace
}  // namespace viewcast::edge_test

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/forest/forest_network.h"
#include "core/forest/local_demand.h"
#include "core/forest/snapshot.h"

namespace viewcast::testing {
namespace {

using enum StreamState;

TEST(Forest, RelaysWhenTheSourceHasOneCopyToGive) {
  ForestNetwork network;
  network.add_site("source", 1, 1);
  for (const char* name : {"a", "b", "c", "d"}) network.add_site(name, 1);
  network.link_all_sites(20ms);
  network.run_for(1s);
  for (const char* name : {"a", "b", "c", "d"}) network.set_demand(name, {{"source/0", 1}});
  network.run_for(1500ms);
  for (const char* name : {"a", "b", "c", "d"}) EXPECT_EQ(network.get_state(name, "source/0"), kFlowing) << name;
  EXPECT_EQ(network.count_copies("source"), 1U);
}

TEST(Forest, PreemptsTheLowestValueAndGrantsItAgainWhenCapacityReturns) {
  ForestNetwork network;
  network.add_site("source", 2, 3);
  network.add_site("a", 0);
  network.link_all_sites(40ms);
  network.set_demand("a", {{"source/0", 0.5F}, {"source/1", 0.25F}});
  network.run_for(1s);
  network.set_demand("a", {{"source/0", 0.5F}, {"source/1", 0.25F}, {"source/2", 1}});
  network.run_for(200ms);
  EXPECT_EQ(network.get_state("a", "source/0"), kFlowing);
  EXPECT_EQ(network.get_state("a", "source/1"), kNoBandwidth);
  EXPECT_EQ(network.get_state("a", "source/2"), kFlowing);
  network.set_uplink("source", 3);
  network.run_for(200ms);
  EXPECT_EQ(network.get_state("a", "source/1"), kFlowing);
}

TEST(Forest, DisplacesACopyThatHasAnotherParent) {
  ForestNetwork network;
  network.add_site("source", 2, 2);
  network.add_site("a", 1);
  network.add_site("b", 1);
  network.link_all_sites(30ms);
  network.run_for(1s);
  for (const char* name : {"a", "b"}) network.set_demand(name, {{"source/0", 1}});
  network.run_for(1s);
  network.set_demand("a", {{"source/0", 1}, {"source/1", 0.2F}});
  network.run_for(1s);
  EXPECT_EQ(network.get_state("a", "source/0"), kFlowing);
  EXPECT_EQ(network.get_state("b", "source/0"), kFlowing);
  EXPECT_EQ(network.get_state("a", "source/1"), kFlowing);
}

TEST(Forest, ADisplacedCopyAndItsSubtreeAreRejoining) {
  ForestNetwork network;
  network.add_site("source", 2, 2);
  network.add_site("a", 1);
  network.add_site("b", 1);
  network.add_site("leaf", 0);
  for (const char* name : {"a", "b"}) network.set_link("source", name, 30ms);
  network.set_link("a", "b", 60ms);
  network.set_link("b", "leaf", 10ms);
  network.run_for(1s);
  network.set_demand("a", {{"source/0", 4}});
  network.set_demand("leaf", {{"source/0", 1}});
  network.run_for(2s);
  ASSERT_EQ(network.get_parent("b", "source/0"), "source");
  network.set_demand("a", {{"source/0", 4}, {"source/1", 2}});
  network.run_for(110ms);
  for (const char* name : {"b", "leaf"}) EXPECT_EQ(network.get_state(name, "source/0"), kRejoining) << name;
  network.run_for(500ms);
  EXPECT_EQ(network.get_state("leaf", "source/0"), kFlowing);
}

TEST(Forest, NoRequestStandsAtADistantSourceWhosePriceIsManyTimesItsValue) {
  ForestNetwork network;
  network.add_site("source", 1, 2);
  network.add_site("bidder", 0);
  network.add_site("distant", 0);
  network.set_link("source", "bidder", 20ms);
  network.set_link("source", "distant", 100ms);
  for (int index = 0; index < 16; ++index) {
    network.add_site(fmt::format("near{}", index), 0);
    network.set_link("distant", fmt::format("near{}", index), 20ms);
  }
  network.set_demand("bidder", {{"source/0", 100}});
  network.run_for(1s);
  network.set_demand("distant", {{"source/1", 1}});
  network.run_for(1s);
  EXPECT_EQ(network.get_state("distant", "source/1"), kNoBandwidth);
  const size_t message_count = network.count_peering_messages("source", "distant");
  network.set_demand("bidder", {{"source/0", 50}});
  network.run_for(1s);
  EXPECT_EQ(network.count_peering_messages("source", "distant"), message_count);

  network.set_demand("bidder", {});
  network.run_for(25s);
  EXPECT_EQ(network.get_state("distant", "source/1"), kFlowing);
}

TEST(Forest, CrossesSitesThatDoNotWatchTheStream) {
  ForestNetwork network;
  network.add_site("source", 5, 1);
  for (const char* name : {"first", "second", "last"}) network.add_site(name, 5);
  network.set_link("source", "first", 30ms);
  network.set_link("first", "second", 30ms);
  network.set_link("second", "last", 30ms);
  network.run_for(2s);
  network.set_demand("last", {{"source/0", 1}});
  network.run_for(300ms);
  EXPECT_EQ(network.get_state("last", "source/0"), kFlowing);

  network.set_demand("last", {});
  network.run_for(6s);
  EXPECT_EQ(network.count_copies("source"), 0U);
  for (const char* name : {"first", "second", "last"}) EXPECT_EQ(network.count_nodes(name), 0U) << name;
}

TEST(Forest, DetoursAroundALinkThatMissesTheDeadline) {
  ForestNetwork network;
  network.add_site("source", 5, 1);
  network.add_site("relay", 5);
  network.add_site("a", 5);
  network.link_all_sites(40ms);
  network.set_demand("a", {{"source/0", 1}});
  network.run_for(2s);
  EXPECT_EQ(network.get_parent("a", "source/0"), "source");
  network.set_link("source", "a", 400ms);
  network.run_for(1500ms);
  EXPECT_EQ(network.get_parent("a", "source/0"), "relay");
  EXPECT_EQ(network.get_state("a", "source/0"), kFlowing);
}

TEST(Forest, GivesTheTrueReasonForARefusal) {
  ForestNetwork network;
  network.add_site("near", 5, 1);
  network.add_site("far", 5, 1);
  network.add_site("a", 5);
  network.set_link("near", "a", 20ms);
  network.set_link("far", "a", 320ms);
  network.run_for(1s);
  network.set_demand("a", {{"near/0", 1}, {"near/7", 1}, {"far/0", 1}, {"unknown/0", 1}});
  network.run_for(1s);
  EXPECT_EQ(network.get_state("a", "near/0"), kFlowing);
  EXPECT_EQ(network.get_state("a", "near/7"), kOffline);
  EXPECT_EQ(network.get_state("a", "far/0"), kUnreachable);
  EXPECT_EQ(network.get_state("a", "unknown/0"), kUnreachable);
  network.stop_cameras("near");
  network.run_for(1s);
  EXPECT_EQ(network.get_state("a", "near/0"), kOffline);
}

TEST(Forest, RequestsOnlyWhatTheDownlinkCarries) {
  ForestNetwork network;
  network.add_site("source", 10, 3);
  network.add_site("a", 0, 0, 2);
  network.link_all_sites(20ms);
  network.set_demand("a", {{"source/0", 0.3F}, {"source/1", 1}, {"source/2", 0.5F}});
  network.run_for(1s);
  EXPECT_EQ(network.get_state("a", "source/0"), kNoBandwidth);
  EXPECT_EQ(network.count_copies("source"), 2U);
}

TEST(Forest, ReroutesWhatALostSiteRelayed) {
  ForestNetwork network;
  network.add_site("source", 1, 1);
  for (const char* name : {"a", "b", "c"}) network.add_site(name, 2);
  network.link_all_sites(20ms);
  network.set_demand("a", {{"source/0", 1}});
  network.run_for(1s);
  for (const char* name : {"b", "c"}) network.set_demand(name, {{"source/0", 0.5F}});
  network.run_for(1s);
  ASSERT_EQ(network.get_parent("a", "source/0"), "source");
  network.remove_site("a");
  network.run_for(1s);
  for (const char* name : {"b", "c"}) EXPECT_EQ(network.get_state(name, "source/0"), kFlowing) << name;
}

TEST(Forest, ContinuesFromASnapshotWithoutLosingAFrame) {
  ForestNetwork network;
  network.add_site("source", 1, 1);
  network.add_site("relay", 1);
  network.add_site("a", 1);
  network.set_link("source", "relay", 30ms);
  network.set_link("relay", "a", 30ms);
  network.set_demand("a", {{"source/0", 1}});
  network.run_for(2s);
  const size_t frame_count = network.count_frames("a", "source/0");
  network.fail_over("relay");
  network.run_for(1s);
  network.fail_over("source");
  network.run_for(1s);
  EXPECT_EQ(network.count_frames("a", "source/0") - frame_count, 30U);
}

TEST(Forest, ChangeCountSurvivesASnapshotAndTheFirstViews) {
  const ForestConfig config{.site = make_site_id("a")};
  const TrackId track{make_site_id("source"), 0};
  SiteState predecessor(config);
  predecessor.get_or_add_node(track).changes = ChangeHistory(5, kDistantPast);
  SiteState successor(config);
  RequestIssuer issuer(config.seed);
  ASSERT_TRUE(apply_snapshot(successor, issuer, TimePoint(), encode_snapshot(predecessor, issuer, {})));
  LocalDemand(successor).set_views({{.streams = {{track.get_stream(), 1}}}});
  EXPECT_EQ(std::ceil(successor.nodes.at(track).changes.get_change_count()), 5);
}

TEST(Forest, DirectPolicyNeverRelaysAndHubPolicyAlwaysDoes) {
  for (const auto& [policy, expected_parent] : {std::pair(Policy::kDirect, "source"), std::pair(Policy::kHub, "hub")}) {
    ForestNetwork network(policy);
    network.add_site("source", 2, 1);
    network.add_site("hub", 10);
    for (const char* name : {"a", "b"}) network.add_site(name, 2);
    network.link_all_sites(20ms);
    network.run_for(1s);
    for (const char* name : {"a", "b"}) network.set_demand(name, {{"source/0", 1}});
    network.run_for(2s);
    for (const char* name : {"a", "b"}) EXPECT_EQ(network.get_parent(name, "source/0"), expected_parent);
  }
}

constexpr uint64_t kSeedCount = 40;
constexpr uint64_t kSiteCount = 6;
constexpr uint16_t kCameraCount = 3;

// Makes two draws in a stated order, since that of function arguments depends on the compiler. Each order gives a
// different network for the same seed.
struct RandomSource {
  Random random;
  bool is_reversed = false;

  auto draw_pair(const auto& draw_first, const auto& draw_second) {
    if (!is_reversed) return std::pair{draw_first(), draw_second()};
    const auto second = draw_second();
    return std::pair{draw_first(), second};
  }
};

void add_random_sites(ForestNetwork& network, RandomSource& source) {
  Random& random = source.random;
  for (uint64_t index = 0; index < kSiteCount; ++index) {
    network.add_site(fmt::format("s{}", index), static_cast<double>(2 + random.draw_index(4)), kCameraCount);
    for (uint64_t other = 0; other < index; ++other) {
      const auto [delay_ms, track_count] =
          source.draw_pair([&] { return random.draw_uniform(5, 70); }, [&] { return 1 + random.draw_index(4); });
      network.set_link(fmt::format("s{}", index), fmt::format("s{}", other), from_milliseconds(delay_ms),
                       static_cast<double>(track_count));
    }
  }
}

void set_random_demand(ForestNetwork& network, RandomSource& source) {
  Random& random = source.random;
  const uint64_t site_index = random.draw_index(kSiteCount);
  std::map<std::string, float> weights;
  for (int rank = 1; rank <= 6; ++rank) {
    const auto [source_index, camera_index] =
        source.draw_pair([&] { return random.draw_index(3); }, [&] { return random.draw_index(kCameraCount); });
    weights[fmt::format("s{}/{}", source_index, camera_index)] += 1.F / static_cast<float>(rank);
  }
  network.set_demand(fmt::format("s{}", site_index), weights);
}

class RandomForest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(RandomForest, FormsNoLoopWithStaleMessagesAndComesToRest) {
  const uint64_t seed = GetParam() % kSeedCount;
  RandomSource source{Random(seed), GetParam() >= kSeedCount};
  ForestNetwork network(Policy::kViewcast, seed);
  add_random_sites(network, source);
  network.set_message_jitter(300ms);
  for (int change_index = 0; change_index < 60; ++change_index) {
    set_random_demand(network, source);
    network.run_for(100ms);
  }
  network.set_message_jitter({});
  network.run_for(6s);
  const size_t edge_change_count = network.get_edge_change_count();
  network.run_for(3s);
  EXPECT_FALSE(network.has_seen_loop());
  EXPECT_EQ(network.get_edge_change_count(), edge_change_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomForest, ::testing::Range<uint64_t>(0, 2 * kSeedCount));

TEST(Forest, UsesARelayWhoseFastestRouteFromTheSourcePassesTheRequester) {
  ForestNetwork network;
  network.add_site("source", 20, 2);
  network.add_site("relay", 20);
  network.add_site("a", 20);
  network.set_link("source", "a", 10ms, 1);
  network.set_link("a", "relay", 5ms);
  network.set_link("source", "relay", 40ms);
  network.run_for(1s);
  network.set_demand("a", {{"source/0", 1}, {"source/1", 0.5F}});
  network.run_for(2s);
  for (const char* track : {"source/0", "source/1"}) EXPECT_EQ(network.get_state("a", track), kFlowing) << track;
}

}  // namespace
}  // namespace viewcast::testing

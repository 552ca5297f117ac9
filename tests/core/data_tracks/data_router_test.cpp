#include "core/data_tracks/data_router.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// The source is 100 ms away directly, 60 ms through b, 70 ms through b and c, and 90 ms through d.
class DataRouterTest : public testing::Test {
 protected:
  const DataRouter::Selections& select_routes() {
    std::vector<DataNeighbor> neighbors;
    neighbors.reserve(routes_.size());
    for (const auto& [name, routes] : routes_) {
      neighbors.push_back({.site = make_site_id(name), .inbound_delay = delays_.at(name), .routes = &routes});
    }
    router_.select_routes({}, neighbors, 300ms);
    return router_.get_selections();
  }

  // The fastest route of c passes this site, and its backup route comes from the source.
  void offer_indirect_route() {
    DataRoute& route = routes_["c"].at(track_);
    route.path = {track_.site, make_site_id("own")};
    route.backup_path = {track_.site};
    route.backup_delay = 150ms;
  }

  DataTrackDescriptor descriptor_{"a", "voice", "", 1, 1};
  DataTrackId track_ = descriptor_.get_id();
  std::map<std::string, DataRouteMap> routes_{
      {"a", {{track_, {.descriptor = descriptor_}}}},
      {"b", {{track_, {.descriptor = descriptor_, .delay = 30ms, .path = {track_.site}}}}},
      {"c", {{track_, {.descriptor = descriptor_, .delay = 50ms, .path = {track_.site, make_site_id("b")}}}}},
      {"d", {{track_, {.descriptor = descriptor_, .delay = 50ms, .path = {track_.site}}}}}};
  std::map<std::string, Duration> delays_{{"a", 100ms}, {"b", 30ms}, {"c", 20ms}, {"d", 40ms}};
  DataRouter router_{make_site_id("own")};
};

TEST_F(DataRouterTest, BackupRouteSharesNoRelayWithTheFastest) {
  EXPECT_EQ(select_routes().at(track_).parent, make_site_id("b"));
  EXPECT_EQ(select_routes().at(track_).backup_parent, make_site_id("d"));
}

TEST_F(DataRouterTest, OmitsTheTrackThatEndedFirstPastTheLimit) {
  for (size_t index = 0; index < kMaxDataTrackCount; ++index) {
    const DataTrackDescriptor descriptor{"a", "cues" + std::to_string(index), "", 1, 1};
    DataRoute& route =
        routes_["a"][descriptor.get_id()] = {.descriptor = descriptor, .ended_epochs = {{descriptor, 1}}};
    route.ended_epochs[0].min_age = index == 7 ? 300s : 10s;
  }
  EXPECT_EQ(select_routes().size(), kMaxDataTrackCount);
  EXPECT_FALSE(select_routes().contains(make_data_track_id("a", "cues7")));
}

TEST_F(DataRouterTest, ChangesItsParentOnlyForMoreThanNoise) {
  select_routes();
  delays_["d"] = 9ms;
  EXPECT_EQ(select_routes().at(track_).parent, make_site_id("b"));
  delays_["d"] = 5ms;
  EXPECT_EQ(select_routes().at(track_).parent, make_site_id("d"));
}

TEST_F(DataRouterTest, SourceOverridesTheOutdatedRoutesOfRelays) {
  routes_["a"].at(track_).state = DataTrackState::kOffAir;
  EXPECT_EQ(select_routes().at(track_).route.state, DataTrackState::kOffAir);
  routes_["a"].clear();
  EXPECT_TRUE(select_routes().empty());
}

TEST_F(DataRouterTest, AnIndirectBackupRouteStaysWhenNoOtherRemains) {
  routes_.erase("b");
  routes_.erase("d");
  offer_indirect_route();
  ASSERT_TRUE(select_routes().at(track_).is_backup_indirect);
  routes_.erase("a");
  for (int count = 0; count < 2; ++count) EXPECT_EQ(select_routes().at(track_).parent, make_site_id("c"));
  routes_["c"].clear();
  EXPECT_TRUE(select_routes().empty());
}

TEST_F(DataRouterTest, ARouteBeyondTheDeadlineDoesNotReplaceAnIndirectBackupRoute) {
  routes_.erase("b");
  delays_["d"] = 270ms;
  offer_indirect_route();
  ASSERT_TRUE(select_routes().at(track_).is_backup_indirect);
  routes_.erase("a");
  for (int count = 0; count < 2; ++count) EXPECT_EQ(select_routes().at(track_).parent, make_site_id("c"));
  routes_["c"].clear();
  EXPECT_EQ(select_routes().at(track_).route.state, DataTrackState::kUnreachable);
}

}  // namespace
}  // namespace viewcast

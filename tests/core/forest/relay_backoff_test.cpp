#include <gtest/gtest.h>

#include "core/forest/inbox.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr SiteId kRelay{1};
constexpr SiteId kOtherRelay{2};
constexpr SiteId kSource{4};

class RelayBackoffTest : public testing::Test {
 protected:
  RelayBackoffTest() {
    for (const SiteId relay : {kRelay, kOtherRelay}) site_.neighbors.try_emplace(relay);
    receive_routes(kRelay, {kSource});
  }
  void receive_routes(SiteId sender, const std::vector<SiteId>& sources) {
    RoutesMessage message;
    for (const SiteId source : sources) message.routes.push_back({.source = source, .hop_count = 1});
    EXPECT_EQ(apply_message(site_, TimePoint(10s), sender, Topic::kForestRoutes, encode_message(message)),
              MessageResult::kApplied);
  }
  std::vector<ParentBackoff>& get_backoffs() { return site_.get_or_add_node({kSource}).search.backoffs; }

  SiteState site_{ForestConfig{.site = SiteId{3}}};
};

TEST_F(RelayBackoffTest, EndsOnlyWhenThatRelayRegainsItsRouteFromTheSource) {
  get_backoffs().push_back({.parent = kRelay, .expiry_time = TimePoint(12s)});
  receive_routes(kOtherRelay, {kSource});
  receive_routes(kRelay, {kOtherRelay, kSource});
  receive_routes(kRelay, {});
  EXPECT_EQ(get_backoffs().size(), 1);
  receive_routes(kRelay, {kSource});
  EXPECT_TRUE(get_backoffs().empty());
}

TEST_F(RelayBackoffTest, ContinuesIfTheLinkFromTheRelayIsLossy) {
  const TrackStatus refusal{StreamState::kUnreachable, RefusalDetail::make_path_lossy(kRelay, site_.config.site, 50)};
  get_backoffs().push_back({.parent = kRelay, .expiry_time = TimePoint(12s), .refusal = refusal});
  receive_routes(kRelay, {});
  receive_routes(kRelay, {kSource});
  EXPECT_EQ(get_backoffs().size(), 1);
}

}  // namespace
}  // namespace viewcast

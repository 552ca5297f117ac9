#include "core/forest/outbox.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

using testing::_;

class MockForestListener : public ForestListener {
 public:
  MOCK_METHOD(void, send_state, (TimePoint, SiteId, Topic, ByteSpan, bool), (override));
  MOCK_METHOD(void, on_child_added, (TimePoint, TrackId, const ChildEdge&, Duration), (override));
  MOCK_METHOD(void, on_child_removed, (TimePoint, TrackId, SiteId), (override));
  MOCK_METHOD(void, on_track_state_changed, (TimePoint, TrackId, StreamState), (override));
  MOCK_METHOD(void, request_neighbor, (TimePoint, SiteId), (override));
};

TEST(OutboxTest, EachFaultOfACameraIsUrgentForAStandingRequest) {
  constexpr SiteId kSource{1};
  constexpr SiteId kChild{2};
  SiteState site(ForestConfig{.site = kSource});
  site.uplink_capacity = site.neighbors[kChild].path.capacity = BitRate::from_mbps(1);
  TreeNode& node = site.get_or_add_node({kSource});
  node.child_requests.push_back(
      {.child = kChild, .request = {.track = node.track, .id = 1, .is_standing = true}, .verdict = Verdict::kRefused});
  const UplinkAuction auction(site);
  testing::NiceMock<MockForestListener> listener;
  EXPECT_CALL(listener, send_state(_, _, _, _, false)).Times(testing::AnyNumber());
  EXPECT_CALL(listener, send_state(_, kChild, Topic::kForestPeering, _, true)).Times(2);
  Outbox outbox(site, auction, listener);
  for (const StreamState state : {StreamState::kUnreachable, StreamState::kUnreachable, StreamState::kOffline}) {
    node.camera_status.state = state;
    outbox.send_changes(TimePoint(10s));
  }
}

}  // namespace
}  // namespace viewcast

#include "daemon/monitoring/site_usage.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(SiteUsage, TheUplinkCarriesTheStreamsOfOutsideViewers) {
  const StreamId stream{SiteId{1}, 0};
  const BitRate rate = BitRate::from_mbps(12);
  GatewayStatus gateway;
  TreeNodeStatus& node = gateway.tree_nodes.emplace_back();
  node.track = make_track_id(stream, 0);
  node.state = StreamState::kFlowing;
  node.rate = rate;
  ViewerStatus& viewer = gateway.viewers.emplace_back();
  viewer.streams = {{.stream = stream, .state = StreamState::kFlowing}};
  viewer.streams[0].layers = {{.state = StreamState::kFlowing}};
  EXPECT_EQ(SiteUsage(gateway).get_uplink_rate(), BitRate());
  viewer.is_outside = true;
  EXPECT_EQ(SiteUsage(gateway).get_uplink_rate(), rate);
}

}  // namespace
}  // namespace viewcast

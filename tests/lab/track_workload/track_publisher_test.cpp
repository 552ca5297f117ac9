#include "sdk/client/track_publisher.h"

#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

// Counts the idle reports that one gateway gets in 2 s. Of it and its sibling, one grants as release 0.3.0 does.
size_t count_idle_reports(bool is_active, bool is_older) {
  GatewayNetwork network;
  const GatewayNode& node = network.start_gateway(0, make_config(0));
  ScriptedPeer& peer = network.connect_peer(node, {Role::kTrack, "site0", 0, "cues"});
  ScriptedPeer& viewer = network.connect_peer(node, {Role::kViewer, "site0"});
  const DataTrackDescriptor descriptor{"site0", "cues", "", 1000, 1};
  const GatewaySelector selector;
  const PublisherClock clock(peer.transport, selector);
  TrackPublisher publisher({.descriptor = descriptor}, peer.transport, clock);
  publisher.add_gateway(peer.get_time(), peer.gateway);
  viewer.send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network.run_for(3s);

  constexpr PeerId kSibling{1000};
  const DataGrant grant{.deadline = 300ms, .receipt = DataReceipt{.next_number = 100}};
  publisher.receive_grant(is_older ? peer.gateway : kSibling, encode_message(DataGrant{}));
  publisher.receive_grant(is_older ? kSibling : peer.gateway, encode_message(grant));
  publisher.record_admission(is_active ? peer.gateway : kSibling);
  for (int index = 0; index < 4; ++index) {
    publisher.send_packets(peer.get_time(), 300ms);
    network.run_for(kIdleReportInterval);
  }
  return viewer.data_packets.size();
}

TEST(TrackPublisherTest, AnOlderStandbyStopsNoIdleReport) {
  EXPECT_EQ(count_idle_reports(/*is_active=*/true, /*is_older=*/false), 4);
  EXPECT_EQ(count_idle_reports(/*is_active=*/false, /*is_older=*/true), 0);
  EXPECT_EQ(count_idle_reports(/*is_active=*/false, /*is_older=*/false), 0);
}

// A known issue: expect 4 once it is fixed. `record` reports a gap for a track whose idle reports stop.
TEST(TrackPublisherTest, ExpectedFailureAnOlderActiveGatewayStopsTheIdleReports) {
  EXPECT_EQ(count_idle_reports(/*is_active=*/true, /*is_older=*/true), 0);
}

}  // namespace
}  // namespace viewcast::gateway_test

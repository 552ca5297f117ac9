#include "core/gateway/guest_bids.h"

#include <gmock/gmock.h>

#include "core/gateway/gateway_network.h"
#include "core/wire/keyframe_request.h"
#include "core/wire/view_messages.h"

namespace viewcast::gateway_test {
namespace {

const Identity kMember{Role::kViewer, "site0", 0, "browser"};
const Identity kGuest{Role::kViewer, "site0", 0, "critic", {.site_names = {"site1"}}};

TEST(GuestBids, ManySessionsMultiplyOnlyAMembersBids) {
  for (const auto& [identity, expected_weight] : {std::pair{kMember, 99}, {kGuest, 4}}) {
    GuestBids bids;
    std::vector<ViewDemand> views;
    for (int index = 0; index < 100; ++index) {
      views.push_back({.streams = {{make_stream(1, index / 99), 1}}});
      bids.merge_last_view(identity, views);
    }
    std::array<float, 2> weights{};
    for (const ViewDemand& view : views) {
      for (const StreamDemand& demand : view.streams) weights.at(demand.stream.camera_index) += demand.weight;
    }
    EXPECT_THAT(weights, testing::ElementsAre(expected_weight, 1));
  }
}

TEST(GuestBids, APredictedKeyframeRequestNeedsPermission) {
  GatewayNetwork network;
  const GatewayNode& node = network.start_gateway(0, make_config(0));
  ScriptedPeer& camera = network.connect_peer(node, {Role::kCamera, "site0"});
  ScriptedPeer& guest = network.connect_peer(node, kGuest);
  ScriptedPeer& member = network.connect_peer(node, kMember);
  const StreamId stream = make_stream(0, 0);
  network.run_for(2s);
  member.send_state(Topic::kViewRequest, ViewRequest{.view_id = 1, .ranking = {stream}});
  for (const bool is_keyframe : {true, false, false}) {
    camera.publish_layers(stream, {is_keyframe});
    network.run_for(67ms);
  }
  for (ScriptedPeer* viewer : {&guest, &member}) {
    const KeyframeRequest request{
        .track = make_track_id(stream, 0), .weight = 1, .kind = KeyframeRequestKind::kPredicted};
    viewer->transport.send_event(viewer->get_time(), viewer->gateway, Topic::kKeyframeRequest, encode_message(request));
    network.run_for(10ms);
    EXPECT_EQ(camera.message_counts[Topic::kKeyframeRequest], viewer == &member ? 1 : 0);
  }
}

}  // namespace
}  // namespace viewcast::gateway_test

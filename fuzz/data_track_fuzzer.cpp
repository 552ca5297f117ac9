// Every kind of peer sends arbitrary messages about data tracks to a gateway, and a gateway sends them to a subscriber.
// The input is a sequence of: kind (1 byte), offset (1 byte), size (1 byte), and bytes that overwrite a valid message
// of that kind from the offset on.
#include "core/base/error.h"
#include "core/gateway/gateway_network.h"
#include "core/viewer/data_subscriber.h"
#include "core/viewer/ranking_source.h"

namespace viewcast::gateway_test {
namespace {

constexpr size_t kMaxMessageCount = 30;

struct SilentChannel final : GatewayChannel {
  void send_state(TimePoint /*now*/, PeerId /*gateway*/, Topic /*topic*/, ByteSpan /*value*/) override {}
  void send_event(TimePoint /*now*/, PeerId /*gateway*/, Topic /*topic*/, ByteSpan /*event*/) override {}
  [[nodiscard]] TimePoint get_last_receive_time(PeerId /*gateway*/) const override { return {}; }
};

class Client {
 public:
  explicit Client(DataDeliveryMode mode) : mode_(mode) {
    subscriber_.add_gateway(kGateway);
    VIEWCAST_ASSERT(!subscriber_.set_patterns({}, std::array{std::string("*/*")}, mode));
    source_.set_layout({}, {.sites = {make_config(0).layout}});
    source_.set_viewpoint({},
                          {.position = {0, 1, 3}, .fov_radians = 2, .max_stream_count = 2, .resolution_pixels = 1000});
  }

  void receive_message(TimePoint now, Topic topic, ByteSpan bytes) {
    subscriber_.receive_message(now, kGateway, topic == Topic::kDataRoutes ? Topic::kDataCatalog : topic, bytes);
    subscriber_.advance(now, kGateway, 300ms);
    if (const auto packet = parse_data_packet(bytes)) {
      subscriber_.receive_packet(now, kGateway, *packet, {.capture_time = packet->capture_time});
    }
    while (const auto delivery = subscriber_.poll_message(now)) {
      VIEWCAST_ASSERT(delivery->is_late ? mode_ == DataDeliveryMode::kReliable
                                        : now <= delivery->message.timing.earliest_time + 300ms);
      VIEWCAST_ASSERT(delivery->message.payload.size() <= kMaxDataMessageSize);
    }
    if (const auto dancers = decode_message<SpaceDancers>(bytes)) source_.set_live_dancers(now, *dancers);
  }

 private:
  static constexpr PeerId kGateway{1};

  DataDeliveryMode mode_;
  SilentChannel channel_;
  DataSubscriber subscriber_{SiteId::kNone, channel_};
  RankingSource source_{create_ranker("")};
};

void run_input(ByteSpan input) {
  GatewayNetwork network;
  const GatewayNode& node = network.start_gateway(0, make_config(0));
  ScriptedPeer& remote = network.connect_peer(node, {.site_name = "site1"});
  ScriptedPeer& publisher =
      network.connect_peer(node, {.role = Role::kTrack, .site_name = "site0", .viewer_name = "dancers"});
  ScriptedPeer& viewer =
      network.connect_peer(node, {.role = Role::kViewer, .site_name = "site0", .viewer_name = "viewer"});
  const DataTrackDescriptor local_track{"site0", "dancers", "", 64'000, 50};
  const DataTrackDescriptor remote_track{"site1", "dancers", "", 64'000, 50};
  uint64_t number = 0;
  const auto make_packet = [&number](const DataTrackDescriptor& track, const Node& sender) {
    return encode_message(DataPacket{.track = track.get_id(),
                                     .packet_number = number,
                                     .sequence = number,
                                     .capture_time = sender.get_time(),
                                     .reference_stamp = ReferenceStamp{},
                                     .payload = ByteVector(12)});
  };
  const DataRepairRequest remote_request{remote_track.get_id(), 0, 1s, {{1}, {2}}, {PeerId{1}}};
  const auto make_messages = [&] {
    return std::vector<std::tuple<ScriptedPeer*, Topic, ByteVector>>{
        {&publisher, Topic::kDataPublication, encode_message(DataPublication{local_track})},
        {&remote, Topic::kGatewayRole, encode_message(GatewayRole{.is_active = true, .term = 1})},
        {&remote, Topic::kDataRoutes, encode_message(DataCatalog{{{remote_track}}})},
        {&remote, Topic::kDataSubscriptions, encode_message(DataSubscriptions{{local_track.get_id()}})},
        {&viewer, Topic::kDataRequest, encode_message(DataRequest{{local_track.get_id(), remote_track.get_id()}})},
        {&viewer, Topic::kLayoutRequest, {1}},
        {&viewer, Topic::kDancerPositions, encode_message(SpaceDancers{{{make_site_id("site0"), {{1, 0, 1}}}}})},
        {&publisher, Topic::kDataPacket, make_packet(local_track, publisher)},
        {&remote, Topic::kDataPacket, make_packet(remote_track, remote)},
        {&viewer, Topic::kDataRepairRequest,
         encode_message(DataRepairRequest{local_track.get_id(), 0, 1s, {{1}, {2}}})},
        {&remote, Topic::kDataRepairRequest, encode_message(remote_request)},
        {&remote, Topic::kDataRepair, encode_message(make_gap_repair(remote_request, 1, 3, DataGapReason::kLost))},
        {&remote, Topic::kDataRepair,
         encode_message(DataRepair{remote_request.return_path, parse_data_packet(make_packet(remote_track, remote))})}};
  };
  Client live_client(DataDeliveryMode::kLive);
  Client reliable_client(DataDeliveryMode::kReliable);
  const auto send_message = [&](ScriptedPeer* peer, Topic topic, const ByteVector& bytes) {
    peer->transport.set_state(peer->get_time(), peer->gateway, topic, bytes);
    for (Client* client : {&live_client, &reliable_client}) client->receive_message(remote.get_time(), topic, bytes);
  };
  for (const auto& message : make_messages()) std::apply(send_message, message);
  network.run_for(2s);
  for (; input.size() >= 3 && number < kMaxMessageCount; ++number) {
    auto messages = make_messages();
    auto& [peer, topic, bytes] = messages.at(input[0] % messages.size());
    const ByteSpan patch = input.subspan(3, std::min<size_t>(input[2], input.size() - 3));
    const size_t offset = input[1] % (bytes.size() + 1);
    bytes.resize(std::max(bytes.size(), offset + patch.size()));
    std::ranges::copy(patch, std::span(bytes).subspan(offset).begin());
    send_message(peer, topic, bytes);
    network.run_for(Duration(2ms) + (input[0] / messages.size() * 1ms));
    input = input.subspan(3 + patch.size());
  }
  network.run_for(200ms);
}

}  // namespace
}  // namespace viewcast::gateway_test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::gateway_test::run_input({data, size});
  return 0;
}

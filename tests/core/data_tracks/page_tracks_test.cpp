#include "core/data_tracks/page_tracks.h"

#include <gmock/gmock.h>

#include "core/data_tracks/data_track_service.h"
#include "core/gateway/gateway_network.h"
#include "core/privacy/air_switch.h"

namespace viewcast::gateway_test {
namespace {

using testing::HasSubstr;

// Site 0 has two gateways, and site 1 a subscriber of all its tracks.
class PageTracksTest : public testing::Test {
 protected:
  PageTracksTest() {
    for (const uint16_t index : {0, 1}) {
      GatewayConfig config = make_config(0, index, 2);
      config.peers = {{make_site_name(1), {make_address(1, 0)}}};
      gateways_.push_back(&network_.start_gateway(0, config));
    }
    subscriber_ =
        &network_.connect_peer(network_.start_gateway(1, make_config(1)), {Role::kViewer, "site1", 0, "wall"});
    subscriber_->transport.set_heartbeat_interval(subscriber_->gateway, kClientHeartbeatInterval);
    subscriber_->send_state(Topic::kDataRequest, DataRequest{.patterns = {{.name = "*"}}});
    network_.run_for(4s);
    if (gateways_[1]->gateway.is_active()) std::swap(gateways_[0], gateways_[1]);
    for (GatewayNode* node : gateways_) send_request(*node, "page-view", std::nullopt);
    network_.run_for(1s);
  }

  static PageResponse send_request(GatewayNode& node, const std::string& track_name, std::optional<size_t> payload_size,
                                   uint64_t session_id = 1) {
    PageRequest request{.track_name = track_name, .capture_time = node.get_time()};
    if (payload_size) request.payload = ByteVector(*payload_size);
    return node.gateway.get_data_tracks().receive_page_request(node.get_time(), session_id, request);
  }

  // Publishes one message, and returns the bytes that have reached the other site.
  size_t deliver_message(GatewayNode& node, size_t payload_size = 10) {
    subscriber_->data_packets.clear();
    EXPECT_EQ(send_request(node, "page-view", payload_size).outcome, PageOutcome::kAccepted);
    network_.run_for(300ms);
    return count_payload_bytes();
  }

  void request_first_message(const DataTrackDescriptor& descriptor) {
    const DataRepairRequest request{.track = descriptor.get_id(), .epoch = descriptor.epoch, .messages = {{1}}};
    subscriber_->transport.send_event(subscriber_->get_time(), subscriber_->gateway, Topic::kDataRepairRequest,
                                      encode_message(request));
    network_.run_for(300ms);
  }

  [[nodiscard]] size_t count_payload_bytes() const {
    size_t size = 0;
    for (const ByteVector& bytes : subscriber_->data_packets) {
      const DataPacket packet = parse_data_packet(bytes).value();
      if (packet.sequence != 0) size += packet.payload.size();
    }
    return size;
  }

  [[nodiscard]] size_t count_listed_tracks() const {
    return subscriber_->find_message<DataCatalog>(Topic::kDataCatalog).value().routes.size();
  }

  GatewayNetwork network_;
  std::vector<GatewayNode*> gateways_;  // The active one is first.
  ScriptedPeer* subscriber_ = nullptr;
};

TEST_F(PageTracksTest, OnlyTheServingGatewayPublishes) {
  EXPECT_EQ(deliver_message(*gateways_[0], 2000), 2000);
  EXPECT_EQ(send_request(*gateways_[1], "page-view", 10).outcome, PageOutcome::kNotServing);
  network_.kill_node(*gateways_[0]);
  network_.run_for(1s);
  EXPECT_EQ(deliver_message(*gateways_[1]), 10);
}

TEST_F(PageTracksTest, AMessageStaysInsideWhileTheSiteIsOffTheAir) {
  AirSwitch& air_switch = gateways_[0]->gateway.get_air_switch();
  air_switch.apply_command(gateways_[0]->get_time(), /*is_off_air=*/true, {});
  EXPECT_EQ(deliver_message(*gateways_[0]), 0);
  air_switch.apply_command(gateways_[0]->get_time(), /*is_off_air=*/false, {});
  network_.run_for(1s);
  EXPECT_EQ(deliver_message(*gateways_[0]), 10);

  const DataPacket packet = subscriber_->find_message<DataPacket>(Topic::kDataPacket).value();
  const DataRepairRequest request{.track = packet.track, .epoch = packet.epoch, .messages = {{.sequence = 1}}};
  subscriber_->transport.send_event(subscriber_->get_time(), subscriber_->gateway, Topic::kDataRepairRequest,
                                    encode_message(request));
  network_.run_for(300ms);
  EXPECT_EQ(parse_repair(subscriber_->messages.at(Topic::kDataRepair)).value().gap.value().reason,
            DataGapReason::kWithheld);
}

TEST_F(PageTracksTest, AConfirmedCommandSurvivesTheGatewaysCrash) {
  GatewayNode& node = *gateways_[0];
  ASSERT_EQ(send_request(node, "page-take", 10).outcome, PageOutcome::kAccepted);
  bool is_confirmed = false;
  node.gateway.get_data_tracks().wait_for_page_commands([&is_confirmed] { is_confirmed = true; });
  EXPECT_FALSE(is_confirmed);
  for (int count = 0; count < 200 && !is_confirmed; ++count) network_.run_for(1ms);
  ASSERT_TRUE(is_confirmed);
  network_.kill_node(node);
  network_.run_for(8s);

  const std::vector<DataRoute> routes =
      subscriber_->find_message<DataCatalog>(Topic::kDataCatalog).value().ended_routes;
  ASSERT_EQ(routes.size(), 1);
  const auto& [descriptor, last_sequence, min_age] = routes[0].ended_epochs.at(0);
  EXPECT_EQ(descriptor.name, "page-take");
  EXPECT_EQ(last_sequence, 1);
  subscriber_->data_packets.clear();
  request_first_message(descriptor);
  EXPECT_EQ(count_payload_bytes(), 10);
}

TEST_F(PageTracksTest, ACommandIsConfirmedWithoutASiblingThatHasCrashed) {
  network_.kill_node(*gateways_[1]);
  ASSERT_EQ(send_request(*gateways_[0], "page-take", 10).outcome, PageOutcome::kAccepted);
  bool is_confirmed = false;
  gateways_[0]->gateway.get_data_tracks().wait_for_page_commands([&is_confirmed] { is_confirmed = true; });
  network_.run_for(1500ms);
  EXPECT_TRUE(is_confirmed);
}

TEST_F(PageTracksTest, ACommandIsConfirmedOnceTheDiskHasItsSequenceNumberOrHasStalled) {
  DataTrackService& tracks = gateways_[0]->gateway.get_data_tracks();
  tracks.restore_epochs(gateways_[0]->get_time(), {});
  for (const bool is_stalled : {false, true}) {
    ASSERT_EQ(send_request(*gateways_[0], "page-take", 10).outcome, PageOutcome::kAccepted);
    bool is_confirmed = false;
    tracks.wait_for_page_commands([&is_confirmed] { is_confirmed = true; });
    const auto records = tracks.get_epoch_store().start_write(gateways_[0]->get_time()).value();
    EXPECT_EQ(records.at(0).epoch.last_sequence, is_stalled ? 2 : 1);
    network_.run_for(300ms);
    EXPECT_FALSE(is_confirmed);
    if (!is_stalled) tracks.get_epoch_store().finish_write();
    network_.run_for(is_stalled ? 1s : 200ms);
    ASSERT_TRUE(is_confirmed);
  }
}

TEST_F(PageTracksTest, ATrackThatEndsOffTheAirYieldsAWithheldGapAfterALongOffPeriod) {
  GatewayNode& node = *gateways_[0];
  node.gateway.get_air_switch().apply_command(node.get_time(), /*is_off_air=*/true, {});
  EXPECT_EQ(deliver_message(node), 0);
  node.gateway.get_data_tracks().close_page_session(node.get_time(), 1);
  network_.run_for(DataEpochTable::kRetentionTime + 1min);
  node.gateway.get_air_switch().apply_command(node.get_time(), /*is_off_air=*/false, {});
  network_.run_for(1s);

  const DataCatalog catalog = subscriber_->find_message<DataCatalog>(Topic::kDataCatalog).value();
  const EndedDataEpoch& epoch = catalog.ended_routes.at(0).ended_epochs.at(0);
  EXPECT_EQ(epoch.last_sequence, 1);
  request_first_message(epoch.descriptor);
  EXPECT_EQ(parse_repair(subscriber_->messages.at(Topic::kDataRepair)).value().gap.value().reason,
            DataGapReason::kWithheld);
}

TEST_F(PageTracksTest, OnlyTheStudiosViewersAndDirectorsReceiveIt) {
  const std::vector<std::pair<Identity, bool>> cases{
      {{Role::kViewer, "site0", 0, "wall"}, true},
      {{Role::kViewer, "site0", 0, "anna", {.site_names = {"site0"}, .is_director = true}}, true},
      {{Role::kViewer, "site0", 0, "critic", {.site_names = {"site0"}}}, false},
      {{Role::kEdge, "eu"}, false}};
  EXPECT_EQ(deliver_message(*gateways_[0]), 10);
  const DataPacket packet = subscriber_->find_message<DataPacket>(Topic::kDataPacket).value();
  for (const auto& [identity, is_permitted] : cases) {
    SCOPED_TRACE(identity.viewer_name);
    subscriber_ = &network_.connect_peer(*gateways_[0], identity);
    subscriber_->transport.set_heartbeat_interval(subscriber_->gateway, kClientHeartbeatInterval);
    subscriber_->send_state(Topic::kDataRequest, DataRequest{.tracks = {packet.track}, .patterns = {{.name = "*"}}});
    network_.run_for(1s);
    EXPECT_EQ(count_listed_tracks(), is_permitted ? 1 : 0);
    EXPECT_EQ(deliver_message(*gateways_[0]), is_permitted ? 10 : 0);

    subscriber_->data_packets.clear();
    const DataRepairRequest request{.track = packet.track, .epoch = packet.epoch, .messages = {{.sequence = 1}}};
    subscriber_->transport.send_event(subscriber_->get_time(), subscriber_->gateway, Topic::kDataRepairRequest,
                                      encode_message(request));
    network_.run_for(300ms);
    EXPECT_EQ(subscriber_->messages.contains(Topic::kDataRepair) || !subscriber_->data_packets.empty(), is_permitted);
  }
}

TEST_F(PageTracksTest, RefusesOtherNamesAnExcessiveRateAndASecondPage) {
  GatewayNode& node = *gateways_[0];
  EXPECT_THAT(send_request(node, "dancers", 12).error, HasSubstr("cannot publish the track dancers"));
  EXPECT_EQ(send_request(node, "page-view", 10).outcome, PageOutcome::kAccepted);
  EXPECT_THAT(send_request(node, "page-view", 10, 2).error, HasSubstr("another page"));
  network_.run_for(1100ms);
  EXPECT_EQ(send_request(node, "page-view", 8000, 2).outcome, PageOutcome::kAccepted);
  EXPECT_THAT(send_request(node, "page-view", 10, 2).error, HasSubstr("exceeds"));
  for (const uint64_t session_id : {1, 2})
    EXPECT_EQ(send_request(node, "page-take", 10, session_id).outcome, PageOutcome::kAccepted);
}

TEST_F(PageTracksTest, TheBacklogOfAStalledLineUsesTheRateOfTheStall) {
  GatewayNode& node = *gateways_[0];
  const auto publish_voice = [&](Duration age) {
    const PageRequest request{
        .track_name = "page-voice", .capture_time = node.get_time() - age, .payload = ByteVector(100)};
    return node.gateway.get_data_tracks().receive_page_request(node.get_time(), 1, request).outcome ==
           PageOutcome::kAccepted;
  };
  ASSERT_TRUE(publish_voice(0s));
  network_.run_for(3s);
  for (Duration age = 2980ms; age >= 0s; age -= 20ms) ASSERT_TRUE(publish_voice(age)) << age.count();
  network_.run_for(20s);
  int accepted_count = 0;
  while (publish_voice(1h)) ++accepted_count;
  EXPECT_LT(accepted_count, 11 * 50);
}

// A known issue: expect a new epoch or a gap once it is fixed. A take lacks what the page captured in between.
TEST_F(PageTracksTest, ExpectedFailureAPageThatReconnectsContinuesItsSequenceNumbers) {
  GatewayNode& node = *gateways_[0];
  deliver_message(node);
  node.gateway.get_data_tracks().close_page_session(node.get_time(), 1);
  network_.run_for(2s);
  EXPECT_EQ(send_request(node, "page-view", 10, 2).outcome, PageOutcome::kAccepted);
  network_.run_for(300ms);
  std::map<uint64_t, uint64_t> epochs;  // By sequence number.
  for (const ByteVector& bytes : subscriber_->data_packets) {
    const DataPacket packet = parse_data_packet(bytes).value();
    if (packet.sequence != 0) epochs[packet.sequence] = packet.epoch;
  }
  EXPECT_EQ(epochs.size(), 2);
  EXPECT_EQ(epochs.at(1), epochs.at(2));
}

TEST_F(PageTracksTest, ATrackEndsAfterItsLastSession) {
  const auto is_listed_as_closed = [this] {
    return subscriber_->find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).descriptor.is_closed;
  };
  EXPECT_EQ(count_listed_tracks(), 1);
  EXPECT_FALSE(is_listed_as_closed());
  gateways_[0]->gateway.get_data_tracks().close_page_session(gateways_[0]->get_time(), 1);
  network_.run_for(1s);
  EXPECT_TRUE(is_listed_as_closed());
  network_.run_for(6s);
  EXPECT_EQ(count_listed_tracks(), 0);
}

TEST_F(PageTracksTest, AReloadedPageReopensItsTrack) {
  gateways_[0]->gateway.get_data_tracks().close_page_session(gateways_[0]->get_time(), 1);
  network_.run_for(1s);
  EXPECT_EQ(deliver_message(*gateways_[0]), 10);
  EXPECT_FALSE(subscriber_->find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).descriptor.is_closed);
}

TEST(PageRequest, RejectsALargePayloadAnInvalidNameAndANegativeError) {
  const auto is_valid = [](const PageRequest& request) {
    return parse_page_request(encode_message(request)).has_value();
  };
  EXPECT_TRUE(is_valid({.track_name = "page-view", .payload = ByteVector(kMaxDataMessageSize)}));
  EXPECT_FALSE(is_valid({.track_name = "page-view", .payload = ByteVector(kMaxDataMessageSize + 1)}));
  EXPECT_FALSE(is_valid({.track_name = "\xff"}));
  EXPECT_FALSE(is_valid({.track_name = "page-view", .clock_error = -1ms}));
}

}  // namespace
}  // namespace viewcast::gateway_test

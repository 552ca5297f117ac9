// What a gateway accepts from the peers of data tracks. tests/lab/track_workload has the tests of whole spaces.
#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"
#include "core/privacy/air_switch.h"
#include "core/wire/dancer_messages.h"
#include "core/wire/data_repair_messages.h"

namespace viewcast::gateway_test {
namespace {

std::vector<GatewayNode*> start_three_sites(GatewayNetwork& network) {
  std::vector<GatewayNode*> nodes;
  for (size_t index = 0; index < 3; ++index) {
    GatewayConfig config = make_config(index);
    if (index != 1) config.peers = {{.addresses = {make_address(1, 0)}}};
    nodes.push_back(&network.start_gateway(index, config));
  }
  return nodes;
}

class DataTrackServiceTest : public testing::Test {
 protected:
  DataTrackServiceTest() {
    publisher_.send_state(Topic::kDataPublication, DataPublication{descriptor_});
    viewer_.send_state(Topic::kDataRequest, DataRequest{{track_, other_track_}});
    network_.run_for(2s);
  }

  ScriptedPeer& connect_client(Role role, const std::string& name) {
    return network_.connect_peer(node_, {.role = role, .site_name = "site0", .viewer_name = name});
  }

  // Returns how many packets reached the viewer.
  size_t send_packets(ScriptedPeer& peer, const DataTrackId& track, const ByteVector& payload = {}, size_t count = 1) {
    for (size_t index = 0; index < count; ++index) {
      const DataPacket packet{
          .track = track, .packet_number = ++packet_number_, .capture_time = peer.get_time(), .payload = payload};
      peer.transport.send_event(peer.get_time(), peer.gateway, Topic::kDataPacket, encode_message(packet));
    }
    network_.run_for(200ms);
    return std::exchange(viewer_.message_counts[Topic::kDataPacket], 0);
  }

  DataTrackDescriptor descriptor_{"site0", "dancers", "", 64'000, 10};
  DataTrackId track_ = descriptor_.get_id();
  DataTrackId other_track_ = make_data_track_id("site0", "music");
  uint64_t packet_number_ = 0;
  GatewayNetwork network_;
  GatewayNode& node_ = network_.start_gateway(0, make_config(0));
  ScriptedPeer& publisher_ = connect_client(Role::kTrack, "Dancers");
  ScriptedPeer& viewer_ = connect_client(Role::kViewer, "dancers");
};

TEST_F(DataTrackServiceTest, OnlyTheTracksOwnCredentialPublishesIt) {
  EXPECT_EQ(send_packets(publisher_, track_), 1);
  EXPECT_EQ(send_packets(publisher_, other_track_), 0);
  for (ScriptedPeer* peer : {&viewer_, &connect_client(Role::kCamera, ""), &connect_client(Role::kTrack, "music"),
                             &network_.connect_peer(node_, {.site_name = "site1"})}) {
    peer->send_state(Topic::kDataPublication,
                     DataPublication{.descriptor = descriptor_, .start_time = peer->get_time()});
    network_.run_for(200ms);
    EXPECT_EQ(send_packets(*peer, track_), 0);
  }
  EXPECT_EQ(send_packets(publisher_, track_), 1);
}

TEST(DataTrackAdmission, OtherSitesGetAPacketThatTheStandbyAcceptsBeforeTheActiveGatewayAdmitsItsTrack) {
  GatewayNetwork network;
  std::vector<GatewayNode*> gateways;
  for (const uint16_t index : {0, 1}) {
    GatewayConfig config = make_config(0, index, 2);
    config.peers = {{make_site_name(1), {make_address(1, 0)}}};
    gateways.push_back(&network.start_gateway(0, config));
  }
  ScriptedPeer& viewer =
      network.connect_peer(network.start_gateway(1, make_config(1)), {Role::kViewer, "site1", 0, "wall"});
  viewer.transport.set_heartbeat_interval(viewer.gateway, kClientHeartbeatInterval);
  viewer.send_state(Topic::kDataRequest, DataRequest{.patterns = {{.name = "*"}}});
  network.run_for(4s);
  if (gateways[1]->gateway.is_active()) std::swap(gateways[0], gateways[1]);
  const Identity identity{Role::kTrack, "site0", 0, "cues"};
  const DataPublication publication{{"site0", "cues", "", 64'000, 10}};
  // The other site stays subscribed to the track of this first publisher.
  ScriptedPeer& first_publisher = network.connect_peer(*gateways[0], identity);
  first_publisher.send_state(Topic::kDataPublication, publication);
  network.run_for(1s);
  network.kill_node(first_publisher);
  network.run_for(3s);

  ScriptedPeer& active_session = network.connect_peer(*gateways[0], identity);
  ScriptedPeer& standby_session = network.connect_peer(*gateways[1], identity);
  standby_session.send_state(Topic::kDataPublication, publication);
  network.run_for(100ms);
  const DataPacket packet{.track = publication.descriptor.get_id(),
                          .packet_number = 1,
                          .sequence = 1,
                          .capture_time = standby_session.get_time()};
  standby_session.transport.send_event(standby_session.get_time(), standby_session.gateway, Topic::kDataPacket,
                                       encode_message(packet));
  network.run_for(30ms);
  active_session.send_state(Topic::kDataPublication, publication);
  network.run_for(300ms);
  EXPECT_EQ(viewer.data_packets.size(), 1);
}

TEST_F(DataTrackServiceTest, OnlyAnOutsideSubscriberIsToldThatATrackIsOffTheAir) {
  ScriptedPeer& guest = network_.connect_peer(node_, {Role::kViewer, "site0", 0, "guest", {.site_names = {"site0"}}});
  guest.send_state(Topic::kDataRequest, DataRequest{{track_}});
  node_.gateway.get_air_switch().apply_command(node_.get_time(), /*is_off_air=*/true, {});
  network_.run_for(2s);
  const auto get_state = [](const ScriptedPeer& peer) {
    return peer.find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).state;
  };
  EXPECT_EQ(get_state(guest), DataTrackState::kOffAir);
  EXPECT_EQ(get_state(viewer_), DataTrackState::kAvailable);
}

TEST_F(DataTrackServiceTest, TheStatusListsOnlySubscriptionsThatHaveAPublisher) {
  EXPECT_EQ(node_.get_status().viewers.at(0).data_tracks, std::vector{track_});
  network_.kill_node(publisher_);
  network_.run_for(3s);
  EXPECT_TRUE(node_.get_status().viewers.at(0).data_tracks.empty());
}

TEST_F(DataTrackServiceTest, APatternSubscribesToANewTrackWithoutAnotherRequest) {
  viewer_.send_state(Topic::kDataRequest, DataRequest{.patterns = {{.name = "music"}}});
  ScriptedPeer& publisher = connect_client(Role::kTrack, "music");
  publisher.send_state(Topic::kDataPublication, DataPublication{{"site0", "music", "", 64'000, 10}});
  network_.run_for(200ms);
  EXPECT_EQ(send_packets(publisher, other_track_), 1);
  EXPECT_EQ(send_packets(publisher_, track_), 0);
}

TEST_F(DataTrackServiceTest, APacketStatesHowManyOfItsPredecessorsThisGatewayHas) {
  ScriptedPeer& remote = network_.connect_peer(node_, {.site_name = "site1"});
  const DataTrackId track = make_data_track_id("site1", "music");
  viewer_.send_state(Topic::kDataRequest, DataRequest{{track}});
  network_.run_for(2s);
  const auto forward_packet = [&](uint64_t number) {
    const DataPacket packet{
        .track = track, .packet_number = number, .capture_time = remote.get_time(), .preceding_packet_count = 1};
    remote.transport.send_event(remote.get_time(), remote.gateway, Topic::kDataPacket, encode_message(packet));
    network_.run_for(100ms);
    return viewer_.find_message<DataPacket>(Topic::kDataPacket).value().preceding_packet_count;
  };
  EXPECT_EQ(forward_packet(1), 0);
  EXPECT_EQ(forward_packet(2), 1);
  EXPECT_EQ(forward_packet(4), 0);
  EXPECT_EQ(forward_packet(5), 1);
  EXPECT_EQ(forward_packet(3), 2);
  for (uint64_t number = 6; number < 260; ++number)
    ASSERT_EQ(forward_packet(number), std::min<uint64_t>(number - 1, UINT8_MAX));
}

TEST_F(DataTrackServiceTest, DropsWhatExceedsTheDeclaredRate) {
  const size_t packet_count = send_packets(publisher_, track_, ByteVector(800), 100);
  EXPECT_GE(packet_count, 8);
  EXPECT_LE(packet_count, 10);
}

TEST_F(DataTrackServiceTest, DancerPositionsOutlastMalformedPayloadsAndThenExpire) {
  viewer_.transport.set_state(viewer_.get_time(), viewer_.gateway, Topic::kLayoutRequest, std::array<uint8_t, 1>{1});
  send_packets(publisher_, track_, {0, 0, 0x20, 0x40, 0, 0, 0, 0, 0, 0, 0x80, 0xBF});
  send_packets(publisher_, track_, ByteVector(13));
  send_packets(publisher_, track_, ByteVector(12, 0xFF));
  const auto get_sites = [this] { return viewer_.find_message<SpaceDancers>(Topic::kDancerPositions).value().sites; };
  EXPECT_EQ(get_sites().at(0).positions, (DancerPositions{{2.5, 0, -1}}));
  network_.run_for(3s);
  EXPECT_TRUE(get_sites().empty());
}

TEST_F(DataTrackServiceTest, OnlyTaggedDancerPositionsAreRelativeToTheStage) {
  viewer_.transport.set_state(viewer_.get_time(), viewer_.gateway, Topic::kLayoutRequest, std::array<uint8_t, 1>{1});
  const auto get_site = [this] {
    return viewer_.find_message<SpaceDancers>(Topic::kDancerPositions).value().sites.at(0);
  };
  send_packets(publisher_, track_, {'S', 'T', 'G', '1', 0, 0, 0x20, 0x40, 0, 0, 0, 0, 0, 0, 0x80, 0xBF});
  network_.run_for(200ms);
  EXPECT_TRUE(get_site().is_stage_relative);
  EXPECT_EQ(get_site().positions, (DancerPositions{{2.5, 0, -1}}));
  send_packets(publisher_, track_, {'S', 'T', 'G', '1', 0, 0, 0, 0, 0, 0, 0, 0});
  network_.run_for(200ms);
  EXPECT_FALSE(get_site().is_stage_relative);
}

TEST_F(DataTrackServiceTest, TheCatalogStatesThePublishersEpoch) {
  EXPECT_EQ(viewer_.find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).descriptor.epoch, 0);
}

TEST_F(DataTrackServiceTest, RejectsALongNameAndDoesNotReassembleAClientsHugeValue) {
  for (const size_t size : {1000, 500'000}) {
    viewer_.send_state(Topic::kDataRequest, DataRequest{{{.name = std::string(size, 'a')}}});
    network_.run_for(2s);
    EXPECT_EQ(node_.get_drop_count("malformed_message"), 1);
  }
  EXPECT_GT(node_.get_drop_count("packet_malformed"), 0);
}

TEST_F(DataTrackServiceTest, BoundsTheSitesWithDancers) {
  viewer_.transport.set_state(viewer_.get_time(), viewer_.gateway, Topic::kLayoutRequest, std::array<uint8_t, 1>{1});
  ScriptedPeer& remote = network_.connect_peer(node_, {.site_name = "site1"});
  network_.run_for(2s);
  for (uint32_t index = 1; index <= 2 * kMaxDataTrackCount; ++index) {
    const DataPacket packet{.track = {SiteId{index}, "dancers"}, .packet_number = 1, .capture_time = remote.get_time()};
    remote.transport.send_event(remote.get_time(), remote.gateway, Topic::kDataPacket, encode_message(packet));
    network_.run_for(2ms);
  }
  EXPECT_EQ(viewer_.find_message<SpaceDancers>(Topic::kDancerPositions).value().sites.size(), kMaxDataTrackCount);
}

TEST(DataPacketTest, LargestValidPacketFitsAnEvent) {
  constexpr Duration kLargestTime{-(int64_t{1} << 54) + 1};
  const DataPacket packet{.track = {.name = std::string(kMaxNameLength, 'a')},
                          .epoch = UINT32_MAX,
                          .packet_number = (UINT64_MAX / 2) - 1,
                          .sequence = kMaxDataSequence - 1,
                          .capture_time = TimePoint(kLargestTime),
                          .clock_error = kMaxClockError,
                          .reference_stamp = ReferenceStamp{kLargestTime, kMaxClockError, kMaxClockError},
                          .payload = ByteVector(kDataFragmentSize),
                          .site_stamp = CaptureStamp{UINT32_MAX, TimePoint(kLargestTime), kMaxClockError},
                          .preceding_packet_count = UINT8_MAX,
                          .last_private_sequence = UINT64_MAX,
                          .is_private = true};
  EXPECT_TRUE(packet.is_valid());
  const DataRepair repair{std::vector(kMaxDataHopCount + 1, PeerId{UINT32_MAX}), packet};
  EXPECT_LE(encode_message(repair).size(), kMaxEventSize);
}

TEST(DataTrackCatalogTest, NamesTheSitesThatNoRouteReaches) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  config.peers = {{"site1", {make_address(1, 0)}}, {"site2", {make_address(2, 0)}}};
  const GatewayNode& node = network.start_gateway(0, config);
  config.layout.site_name = "site1";
  config.site_gateways = config.public_addresses = {make_address(1, 0)};
  config.peers = {{"site2", {make_address(2, 0)}}};
  network.start_gateway(1, config);
  network.is_reachable = [](const SocketAddress& source, const SocketAddress& destination) {
    const auto is_cut = [](const SocketAddress& first, const SocketAddress& second) {
      return first == make_address(0, 0) && second == make_address(2, 0);
    };
    return !is_cut(source, destination) && !is_cut(destination, source);
  };
  ScriptedPeer& viewer = network.connect_peer(node, {Role::kViewer, "site0", 0, "recorder"});
  ScriptedPeer& guest = network.connect_peer(node, {Role::kViewer, "site0", 0, "guest", {.site_names = {"site0"}}});
  for (ScriptedPeer* peer : {&viewer, &guest}) peer->send_state(Topic::kDataRequest, DataRequest{});
  const auto list_sites = [&](const ScriptedPeer& peer) {
    network.run_for(10s);
    return peer.find_message<DataCatalog>(Topic::kDataCatalog).value().unreachable_site_names;
  };
  EXPECT_EQ(list_sites(viewer), std::vector<std::string>{"site2"});
  EXPECT_TRUE(list_sites(guest).empty());
  const GatewayNode& relayed_node = network.start_gateway(2, make_config(2));
  EXPECT_TRUE(list_sites(viewer).empty());
  network.kill_node(relayed_node);
  EXPECT_EQ(list_sites(viewer), std::vector<std::string>{"site2"});
}

TEST(DataTrackCatalogTest, TheFirstListingOfAnIdleLinksOutageNamesItsSiteAsSilent) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  config.peers = {{"site1", {make_address(1, 0)}}};
  ScriptedPeer& viewer =
      network.connect_peer(network.start_gateway(0, config), {Role::kViewer, "site0", 0, "recorder"});
  viewer.send_state(Topic::kDataRequest, DataRequest{});
  const GatewayNode& node = network.start_gateway(1, make_config(1));
  network.run_for(20s);
  const auto read_catalog = [&] { return viewer.find_message<DataCatalog>(Topic::kDataCatalog).value(); };
  EXPECT_TRUE(read_catalog().silent_site_names.empty());
  network.kill_node(node);
  for (int step = 0; step < 200 && read_catalog().unreachable_site_names.empty(); ++step) network.run_for(20ms);
  EXPECT_EQ(read_catalog().silent_site_names, std::vector<std::string>{"site1"});
}

TEST(DataTrackCatalogTest, ItNamesTheListedSitesThatHaveStoppedAndTheAbsentRelays) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  config.peers = {{"site1", {make_address(1, 0)}}, {"site3", {make_address(3, 0)}}};
  config.site_names = {"site0", "site1", "site2"};
  config.relay_site_names = {"site2"};
  const GatewayNode& node = network.start_gateway(0, config);
  ScriptedPeer& viewer = network.connect_peer(node, {Role::kViewer, "site0", 0, "recorder"});
  ScriptedPeer& guest = network.connect_peer(node, {Role::kViewer, "site0", 0, "guest", {.site_names = {"site0"}}});
  for (ScriptedPeer* peer : {&viewer, &guest}) peer->send_state(Topic::kDataRequest, DataRequest{});
  using Sites = std::vector<std::tuple<std::string, bool, bool>>;
  const auto list_sites = [&](const ScriptedPeer& peer) {
    network.run_for(5s);
    const DataCatalog catalog = peer.find_message<DataCatalog>(Topic::kDataCatalog).value();
    EXPECT_EQ(std::ranges::count(catalog.unreachable_site_names, "site1"), 0);
    Sites sites;
    for (const AbsentSite& site : catalog.absent_sites) sites.emplace_back(AbsentSite::tie_fields(site));
    return sites;
  };
  const std::array nodes{&network.start_gateway(1, make_config(1)), &network.start_gateway(3, make_config(3))};
  EXPECT_EQ(list_sites(viewer), (Sites{{"site2", false, true}}));
  for (GatewayNode* other : nodes) other->gateway.request_stop(other->get_time());
  EXPECT_EQ(list_sites(viewer), (Sites{{"site1", true, false}, {"site2", false, true}}));
  EXPECT_TRUE(list_sites(guest).empty());
}

TEST(DataTrackCatalogTest, APeerWithoutANameIsUnreachableUntilItAnswers) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  config.peers = {{.addresses = {make_address(1, 0)}}};
  ScriptedPeer& viewer =
      network.connect_peer(network.start_gateway(0, config), {Role::kViewer, "site0", 0, "recorder"});
  viewer.send_state(Topic::kDataRequest, DataRequest{});
  const auto list_sites = [&] {
    network.run_for(10s);
    return viewer.find_message<DataCatalog>(Topic::kDataCatalog).value().unreachable_site_names;
  };
  EXPECT_EQ(list_sites(), std::vector<std::string>{""});
  config = make_config(1);
  config.public_addresses.clear();
  const GatewayNode& node = network.start_gateway(1, config);
  EXPECT_TRUE(list_sites().empty());
  network.kill_node(node);
  network.run_for(10s);
  EXPECT_EQ(list_sites(), std::vector<std::string>{"site1"});
}

TEST(DataTrackCatalogTest, ASiteThatDialsInHidesNoUnreachablePeer) {
  GatewayNetwork network;
  GatewayConfig config = make_config(0);
  config.peers = {{.addresses = {make_address(2, 0)}}};
  ScriptedPeer& viewer =
      network.connect_peer(network.start_gateway(0, config), {Role::kViewer, "site0", 0, "recorder"});
  viewer.send_state(Topic::kDataRequest, DataRequest{});
  config = make_config(1);
  config.peers = {{.addresses = {make_address(0, 0)}}};
  network.start_gateway(1, config);
  network.run_for(10s);
  EXPECT_EQ(viewer.find_message<DataCatalog>(Topic::kDataCatalog).value().unreachable_site_names,
            std::vector<std::string>{""});
}

TEST_F(DataTrackServiceTest, ATrackIsUnreachableOnlyWhileItsPacketsKeepArrivingLate) {
  GatewayConfig config = make_config(1);
  config.peers = {{.addresses = {node_.address}}};
  network_.site_delay = 100ms;
  ScriptedPeer& publisher = network_.connect_peer(network_.start_gateway(1, config),
                                                  {.role = Role::kTrack, .site_name = "site1", .viewer_name = "voice"});
  const DataTrackDescriptor descriptor{"site1", "voice", "", 64'000, 10};
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  viewer_.send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network_.run_for(5s);
  for (const Duration slack : {150ms, 50ms, 150ms}) {
    for (int index = 0; index < 10; ++index) {
      const DataPacket packet{.track = descriptor.get_id(),
                              .packet_number = ++packet_number_,
                              .capture_time = publisher.get_time() - config.deadline + slack};
      publisher.transport.send_event(publisher.get_time(), publisher.gateway, Topic::kDataPacket,
                                     encode_message(packet));
      network_.run_for(200ms);
    }
    std::map<std::string, DataTrackState> states;
    const DataCatalog catalog = viewer_.find_message<DataCatalog>(Topic::kDataCatalog).value();
    for (const DataRoute& route : catalog.routes) states[route.descriptor.name] = route.state;
    EXPECT_EQ(states.at("voice"), slack == 50ms ? DataTrackState::kUnreachable : DataTrackState::kAvailable);
  }
}

// The link between site0 and site2 is cut, so site1 relays. Each hop takes 30 ms.
TEST(LateRelayTest, ATrackIsUnreachableWhileItsPacketsAreLateAtTheSourceOrARelay) {
  GatewayNetwork network;
  network.is_reachable = [](const SocketAddress& source, const SocketAddress& destination) {
    return source.ip == destination.ip || source == make_address(1, 0) || destination == make_address(1, 0);
  };
  const std::vector<GatewayNode*> nodes = start_three_sites(network);
  const DataTrackDescriptor descriptor{"site0", "voice", "", 64'000, 10};
  ScriptedPeer& publisher = network.connect_peer(*nodes[0], {Role::kTrack, "site0", 0, "voice"});
  ScriptedPeer& local_viewer = network.connect_peer(*nodes[0], {Role::kViewer, "site0"});
  ScriptedPeer& remote_viewer = network.connect_peer(*nodes[2], {Role::kViewer, "site2"});
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  for (ScriptedPeer* viewer : {&local_viewer, &remote_viewer})
    viewer->send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network.run_for(8s);
  uint64_t packet_number = 0;
  for (const Duration slack : {150ms, 15ms, 150ms, -50ms, 150ms}) {
    SCOPED_TRACE(to_seconds(slack));
    for (int index = 0; index < 20; ++index) {
      const DataPacket packet{.track = descriptor.get_id(),
                              .packet_number = ++packet_number,
                              .capture_time = publisher.get_time() - make_config(0).deadline + slack};
      publisher.transport.send_event(publisher.get_time(), publisher.gateway, Topic::kDataPacket,
                                     encode_message(packet));
      network.run_for(100ms);
    }
    for (ScriptedPeer* viewer : {&local_viewer, &remote_viewer}) {
      const bool is_timely = slack > (viewer == &local_viewer ? 0ms : 60ms);
      EXPECT_EQ(std::exchange(viewer->message_counts[Topic::kDataPacket], 0), is_timely ? 20 : 0);
      EXPECT_EQ(viewer->find_message<DataCatalog>(Topic::kDataCatalog).value().routes.at(0).state,
                is_timely ? DataTrackState::kAvailable : DataTrackState::kUnreachable);
    }
  }
}

TEST(DataTrackCatalogTest, ARelayedTrackStaysListedWhenTheDirectLinkReturns) {
  GatewayNetwork network;
  bool is_cut = false;
  network.is_reachable = [&](const SocketAddress& source, const SocketAddress& destination) {
    return !is_cut || source != make_address(2, 0) || destination != make_address(0, 0);
  };
  const std::vector<GatewayNode*> nodes = start_three_sites(network);
  const DataTrackDescriptor descriptor{"site0", "voice", "", 64'000, 10};
  ScriptedPeer& publisher = network.connect_peer(*nodes[0], {Role::kTrack, "site0", 0, "voice"});
  ScriptedPeer& viewer = network.connect_peer(*nodes[2], {Role::kViewer, "site2"});
  publisher.send_state(Topic::kDataPublication, DataPublication{descriptor});
  viewer.send_state(Topic::kDataRequest, DataRequest{{descriptor.get_id()}});
  network.run_for(8s);
  for (Duration outage = 4s; outage < 5s; outage += 130ms) {
    is_cut = true;
    network.run_for(outage);
    is_cut = false;
    for (int step = 0; step < 400; ++step) {
      network.run_for(10ms);
      ASSERT_EQ(viewer.find_message<DataCatalog>(Topic::kDataCatalog).value().routes.size(), 1);
    }
  }
}

// A publisher before 0.4.0 does not report that it is refused.
TEST(DataTrackTakeoverTest, ASuccessorKeepsTheTrackWhosePacketsItsSiblingPassedOn) {
  GatewayNetwork network;
  const auto start_gateway = [&](uint16_t index) -> GatewayNode& {
    GatewayConfig config = make_config(0, index, 2);
    config.uplink_capacity = BitRate::from_mbps(2);
    return network.start_gateway(0, config);
  };
  const auto connect_publisher = [&](GatewayNode& node, const std::string& name) -> ScriptedPeer& {
    ScriptedPeer& peer = network.connect_peer(node, {.role = Role::kTrack, .site_name = "site0", .viewer_name = name});
    peer.send_state(Topic::kDataPublication,
                    DataPublication{.descriptor = {"site0", name, "", 64'000, 10}, .start_time = peer.get_time()});
    network.run_for(300ms);
    return peer;
  };
  GatewayNode& active = start_gateway(0);
  network.run_for(3s);
  ScriptedPeer& running_at_active = connect_publisher(active, "music");
  GatewayNode& standby = start_gateway(1);
  network.run_for(3s);
  const ScriptedPeer& refused = connect_publisher(standby, "voice");
  const ScriptedPeer& running = connect_publisher(standby, "music");
  const TimePoint time = running_at_active.get_time();
  const DataPacket packet{.track = make_data_track_id("site0", "music"), .packet_number = 1, .capture_time = time};
  running_at_active.transport.send_event(time, running_at_active.gateway, Topic::kDataPacket, encode_message(packet));
  network.run_for(300ms);
  network.kill_node(active);
  network.run_for(1s);
  EXPECT_EQ(running.find_message<DataGrant>(Topic::kDataGrant).value().error, "");
  EXPECT_NE(refused.find_message<DataGrant>(Topic::kDataGrant).value().error, "");
}

}  // namespace
}  // namespace viewcast::gateway_test

// The order of a track's epochs in the catalog, when the standby admits a publisher before the active gateway does.
#include <gmock/gmock.h>

#include "core/data_tracks/data_track_service.h"
#include "core/gateway/gateway_network.h"
#include "core/wire/data_repair_messages.h"

namespace viewcast::gateway_test {
namespace {

using testing::ElementsAre;

class DataEpochTableTest : public testing::Test {
 protected:
  DataEpochTableTest() {
    network_.run_for(4s);
    if (standby_->gateway.is_active()) {
      std::swap(active_, standby_);
      standby_index_ = 0;
    }
    viewer_ = &network_.connect_peer(*active_, {Role::kViewer, "site0", 0, "wall"});
    viewer_->send_state(Topic::kDataRequest, DataRequest{.patterns = {{.name = "*"}}});
  }

  ScriptedPeer& start_publisher(GatewayNode& node, uint32_t epoch) {
    ScriptedPeer& publisher = network_.connect_peer(node, {Role::kTrack, "site0", 0, "cues"});
    DataPublication publication{.descriptor = {"site0", "cues", "", 64'000, 10}, .start_time = publisher.get_time()};
    publication.epoch = epoch;
    publisher.send_state(Topic::kDataPublication, publication);
    network_.run_for(200ms);
    return publisher;
  }

  // In the order in which a reliable subscriber delivers them.
  [[nodiscard]] std::vector<uint32_t> list_epochs() const {
    const DataCatalog catalog = viewer_->find_message<DataCatalog>(Topic::kDataCatalog).value();
    const DataRoute& route = catalog.routes.empty() ? catalog.ended_routes.at(0) : catalog.routes.at(0);
    std::vector<uint32_t> epochs;
    epochs.reserve(route.ended_epochs.size() + 1);
    for (const EndedDataEpoch& epoch : route.ended_epochs) epochs.push_back(epoch.descriptor.epoch);
    if (!catalog.routes.empty()) epochs.push_back(route.descriptor.epoch);
    return epochs;
  }

  GatewayNetwork network_;
  GatewayNode* active_ = &network_.start_gateway(0, make_config(0, 0, 2));
  GatewayNode* standby_ = &network_.start_gateway(0, make_config(0, 1, 2));
  uint16_t standby_index_ = 1;
  ScriptedPeer* viewer_ = nullptr;
};

TEST_F(DataEpochTableTest, AnEpochThatTheStandbyAdmitsFirstNeverPrecedesTheRunningOne) {
  network_.kill_node(start_publisher(*active_, 1));
  start_publisher(*standby_, 2);
  EXPECT_THAT(list_epochs(), ElementsAre(1));
  start_publisher(*active_, 2);
  EXPECT_THAT(list_epochs(), ElementsAre(1, 2));
}

TEST_F(DataEpochTableTest, AnEpochThatOnlyTheStandbyAdmitsFollowsItsPredecessor) {
  network_.kill_node(start_publisher(*active_, 1));
  network_.kill_node(start_publisher(*standby_, 2));
  network_.run_for(4s);
  EXPECT_THAT(list_epochs(), ElementsAre(1, 2));
}

// As after a restart, when the packets of epoch 1 overtake the sibling's table, in which epoch 2 has only just ended.
TEST_F(DataEpochTableTest, AnEpochThatASiblingHasJustEndedPrecedesItsKnownSuccessor) {
  network_.kill_node(*standby_);
  ScriptedPeer& sibling = network_.connect_peer(*active_, {Role::kGateway, "site0", standby_index_});
  DataReplica replica;
  for (const uint32_t epoch : {1, 2}) {
    const DataTrackDescriptor descriptor{"site0", "cues", "", 64'000, 10, epoch};
    replica.epochs.insert(replica.epochs.begin(), {.epoch = {descriptor}});
    sibling.send_state(Topic::kDataReplica, replica);
    network_.run_for(200ms);
  }
  EXPECT_THAT(list_epochs(), ElementsAre(2, 1));
}

TEST_F(DataEpochTableTest, AMessageThatArrivesOnlyAsARepairIsAcknowledgedAndListed) {
  ScriptedPeer& publisher = start_publisher(*active_, 1);
  const DataPacket packet{.track = make_data_track_id("site0", "cues"),
                          .epoch = 1,
                          .packet_number = 9,
                          .sequence = 7,
                          .capture_time = publisher.get_time() - 1s};
  publisher.transport.send_event(publisher.get_time(), publisher.gateway, Topic::kDataRepair,
                                 encode_message(DataRepair{.return_path = {PeerId::kNone}, .packet = packet}));
  network_.run_for(300ms);
  EXPECT_TRUE(publisher.find_message<DataGrant>(Topic::kDataGrant).value().receipt.has_number(9));
  network_.kill_node(publisher);
  network_.run_for(4s);
  const DataCatalog catalog = viewer_->find_message<DataCatalog>(Topic::kDataCatalog).value();
  EXPECT_EQ(catalog.ended_routes.at(0).ended_epochs.at(0).last_sequence, 7);
}

DataEpochRecord make_record(TimePoint time) {
  return {.epoch = {{"site0", "cues", "", 64'000, 10, 1}, 5}, .last_capture_time = time, .activity_time = time};
}

TEST_F(DataEpochTableTest, ARestoredEpochSucceedsAnUnknownOneOnlyAfterTheLogDuration) {
  const TimePoint now(100s);
  const std::array records = {make_record(now - 10s)};
  const DataTrackId track = records[0].epoch.descriptor.get_id();
  const GatewayConfig config = make_config(0);
  GatewayContext context{.config = config, .site = track.site, .transport = viewer_->transport};
  DataEpochTable table(context);
  table.restore_records(now, records);
  EXPECT_FALSE(table.has_successor(now + kDataLogDuration, track, 2));
  EXPECT_TRUE(table.has_successor(now + kDataLogDuration + 1us, track, 2));
  table.record_packet(now + 1s, {.track = track, .epoch = 3});
  EXPECT_TRUE(table.has_successor(now + 1s, track, 2));
}

// A known issue: expect message 6 or a placeholder once it is fixed. The gateway forwards a message before the write
// that states it ends.
TEST_F(DataEpochTableTest, ExpectedFailureACrashDuringTheWriteAfterASilenceHidesItsMessage) {
  const TimePoint now(100s);
  const DataEpochRecord record = make_record(now - 10s);
  const DataTrackDescriptor& descriptor = record.epoch.descriptor;
  const GatewayConfig config = make_config(0);
  GatewayContext context{.config = config, .site = make_site_id("site0"), .transport = viewer_->transport};
  DataEpochTable table(context);
  table.update_epochs(now - 10s, std::array{descriptor});
  table.record_packet(now - 10s, {.track = descriptor.get_id(), .epoch = descriptor.epoch, .sequence = 5});
  table.update_epochs(now, std::array{descriptor});
  const std::vector<DataEpochRecord> written_records = table.list_records();
  table.record_packet(now, {.track = descriptor.get_id(), .epoch = descriptor.epoch, .sequence = 6});

  DataEpochTable restored_table(context);
  restored_table.restore_records(now + 1s, written_records);
  const DataRoute route = restored_table.update_epochs(now + (2 * kDataLogDuration), {}).ended_routes.at(0);
  EXPECT_THAT(route.ended_epochs, ElementsAre(testing::Field(&EndedDataEpoch::last_sequence, 5)));
}

TEST_F(DataEpochTableTest, AStoredEpochOfAnyAgeIsListed) {
  const TimePoint now(100s);
  const std::array records = {make_record(now - 1000h)};
  const GatewayConfig config = make_config(0);
  GatewayContext context{.config = config, .site = make_site_id("site0"), .transport = viewer_->transport};
  DataEpochTable table(context);
  table.restore_records(now, records);
  const EndedDataEpoch epoch = table.update_epochs(now, {}).ended_routes.at(0).ended_epochs.at(0);
  EXPECT_EQ(epoch.last_sequence, 5);
  EXPECT_EQ(epoch.min_age.value(), 1h);
}

}  // namespace
}  // namespace viewcast::gateway_test

// The life cycle and the packets of one session, with the production TLS provider.
#include <gmock/gmock.h>

#include "core/session/session_network.h"
#include "platform/security/authority.h"
#include "platform/security/gcm_packet_cipher.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = SessionNetwork::Datagram;
using Node = SessionNetwork::Node;

const Identity kCameraIdentity{.role = Role::kCamera, .site_name = "nyc", .index = 3};

class SessionTableTest : public testing::Test {
 protected:
  explicit SessionTableTest(const SessionConfig& config = {})
      : gateway_(network_.add_node(1, create_tls_security_provider(gateway_credential_), config)),
        camera_(network_.add_node(2, create_tls_security_provider(camera_credential_), config)) {}

  void connect_camera() {
    camera_.dial_node(gateway_);
    network_.run_for(100ms);
    ASSERT_EQ(camera_.events, "+");
    ASSERT_EQ(gateway_.events, "+");
  }

  // Sends `text` from the camera, and returns the datagram instead of delivering it.
  Datagram capture_datagram(const std::string& text) {
    Datagram captured;
    const auto filter = std::exchange(network_.filter_datagram, [&](Datagram& datagram) {
      if (datagram.bytes.size() == text.size() + kSessionOverhead) captured = datagram;
      return false;
    });
    camera_.send_text(text);
    network_.run_for(1us);
    network_.filter_datagram = filter;
    return captured;
  }

  void revoke_credential(Node& holder, const Credential& credential) {
    const std::array serials = {credential.get_serial()};
    ASSERT_TRUE(holder.security->update_revocation_list(authority_.sign_revocation_list(1, serials)));
  }

  Authority authority_ = Authority::create_space("space");
  Credential gateway_credential_ = authority_.issue_credential(make_gateway_identity("nyc"));
  Credential camera_credential_ = authority_.issue_credential(kCameraIdentity);
  SessionNetwork network_;
  Node& gateway_;
  Node& camera_;
};

TEST_F(SessionTableTest, BothSidesLearnTheIdentityWithinTwoRoundTrips) {
  camera_.dial_node(gateway_);
  network_.run_for(41ms);
  EXPECT_THAT(gateway_.peers, ElementsAre(Pair(PeerId{1}, kCameraIdentity)));
  EXPECT_THAT(camera_.peers, ElementsAre(Pair(PeerId{1}, make_gateway_identity("nyc"))));
  EXPECT_EQ(camera_.table.get_dial_status(gateway_.address), DialStatus::kConnected);
}

TEST_F(SessionTableTest, PacketsArriveOnceWithTheirNumbersAlsoWhenReordered) {
  connect_camera();
  const Datagram first = capture_datagram("first");
  const Datagram second = capture_datagram("second");
  for (const Datagram& datagram : {second, first, second, first}) network_.inject_datagram(datagram);
  network_.run_for(20ms);
  EXPECT_THAT(gateway_.packets, ElementsAre(Pair(1, "second"), Pair(0, "first")));
  EXPECT_EQ(gateway_.table.get_counters().replayed_count, 2);
}

TEST_F(SessionTableTest, PlaintextDoesNotAppearOnTheWire) {
  connect_camera();
  const ByteVector bytes = capture_datagram("a secret rehearsal").bytes;
  ASSERT_THAT(bytes, testing::Not(IsEmpty()));
  EXPECT_THAT(std::string(bytes.begin(), bytes.end()), testing::Not(testing::HasSubstr("secret")));
}

TEST_F(SessionTableTest, EveryFlippedBitAndTruncationIsCountedAndDropped) {
  connect_camera();
  const Datagram original = capture_datagram("payload");
  for (size_t bit_index = 0; bit_index < original.bytes.size() * 8; ++bit_index) {
    Datagram altered = original;
    altered.bytes[bit_index / 8] ^= 1U << (bit_index % 8);
    network_.inject_datagram(altered);
  }
  for (size_t size = 0; size < original.bytes.size(); ++size) {
    Datagram truncated = original;
    truncated.bytes.resize(size);
    network_.inject_datagram(truncated);
  }
  network_.inject_datagram(original);
  network_.run_for(20ms);
  EXPECT_THAT(gateway_.packets, ElementsAre(Pair(0, "payload")));
  const SessionCounters& counters = gateway_.table.get_counters();
  EXPECT_EQ(counters.malformed_count + counters.unknown_connection_count + counters.unauthenticated_count,
            original.bytes.size() * 9);
}

TEST_F(SessionTableTest, SessionFollowsThePeerToANewAddress) {
  connect_camera();
  camera_.address.port = 77;
  camera_.send_text("moved");
  network_.run_for(20ms);
  gateway_.send_text("answer");
  network_.run_for(20ms);
  EXPECT_THAT(camera_.packets, ElementsAre(Pair(0, "answer")));
  EXPECT_EQ(gateway_.events, "+");
}

TEST_F(SessionTableTest, ReplayedOrOlderPacketDoesNotMoveTheAddress) {
  connect_camera();
  Datagram older = capture_datagram("older");
  Datagram newer = capture_datagram("newer!");
  network_.inject_datagram(newer);
  older.source.port = newer.source.port = 77;
  network_.inject_datagram(older);
  network_.inject_datagram(newer);
  network_.run_for(20ms);
  EXPECT_EQ(gateway_.packets.size(), 2);
  EXPECT_EQ(gateway_.table.get_address(gateway_.get_first_peer()), camera_.address);
}

TEST_F(SessionTableTest, AFifthProcessOfACameraReplacesTheLongestSilentOneWhoseOldPacketsAreRejected) {
  connect_camera();
  const Datagram stale = capture_datagram("stale");
  camera_.is_running = false;
  Node* newest = nullptr;
  for (uint16_t port = 3; port < 7; ++port) {
    newest = &network_.add_node(port, create_tls_security_provider(camera_credential_));
    newest->dial_node(gateway_);
    network_.run_for(41ms);
  }
  network_.inject_datagram(stale);
  newest->send_text("fresh");
  network_.run_for(20ms);
  EXPECT_EQ(gateway_.events, "++++-+");
  EXPECT_THAT(gateway_.packets, ElementsAre(Pair(0, "fresh")));
}

TEST_F(SessionTableTest, ReplayOfAWholeHandshakeCreatesNoSession) {
  std::vector<Datagram> recording;
  network_.filter_datagram = [&](Datagram& datagram) {
    if (datagram.source == camera_.address && camera_.is_running) recording.push_back(datagram);
    return true;
  };
  connect_camera();
  camera_.table.disconnect_peer(network_.now, camera_.get_first_peer());
  camera_.table.stop_dialing(gateway_.address);
  network_.run_for(20ms);
  camera_.is_running = false;
  ASSERT_EQ(gateway_.events, "+-");
  for (const Datagram& datagram : recording) network_.inject_datagram(datagram);
  network_.run_for(1s);
  EXPECT_EQ(gateway_.events, "+-");
}

TEST_F(SessionTableTest, ForeignCredentialGetsNoSessionInEitherDirection) {
  const Credential foreign_credential = Authority::create_space("space").issue_credential(kCameraIdentity);
  Node& foreign_node = network_.add_node(3, create_tls_security_provider(foreign_credential));
  foreign_node.dial_node(gateway_);
  gateway_.dial_node(foreign_node);
  network_.run_for(5s);
  EXPECT_THAT(gateway_.events, IsEmpty());
  EXPECT_THAT(foreign_node.events, IsEmpty());
  EXPECT_EQ(gateway_.table.get_dial_status(foreign_node.address), DialStatus::kPeerNotTrusted);
}

TEST_F(SessionTableTest, RevocationEndsTheLiveSessionAndRefusesNewOnes) {
  connect_camera();
  revoke_credential(gateway_, camera_credential_);
  network_.run_for(10s);
  EXPECT_EQ(gateway_.events, "+-");
  EXPECT_EQ(camera_.events, "+-");
  EXPECT_EQ(camera_.table.get_dial_status(gateway_.address), DialStatus::kCredentialRefused);

  Node& reissued = network_.add_node(3, create_tls_security_provider(authority_.issue_credential(kCameraIdentity)));
  reissued.dial_node(gateway_);
  network_.run_for(100ms);
  EXPECT_EQ(reissued.events, "+");
}

TEST_F(SessionTableTest, DialerRefusesARevokedGateway) {
  revoke_credential(camera_, gateway_credential_);
  camera_.dial_node(gateway_);
  network_.run_for(5s);
  EXPECT_THAT(gateway_.events, IsEmpty());
  EXPECT_EQ(camera_.table.get_dial_status(gateway_.address), DialStatus::kPeerNotTrusted);
}

TEST_F(SessionTableTest, HandshakeOfTheLargestCredentialFitsTheSmallestMtu) {
  const std::string name(kMaxNameLength, 'n');
  Identity viewer{.role = Role::kViewer, .site_name = name, .viewer_name = name};
  viewer.limits.site_names.assign(kMaxSiteListLength / (name.size() + 1), name);
  viewer.limits.site_names.emplace_back(kMaxSiteListLength % (name.size() + 1), 'b');
  viewer.revocation_ids.resize(kMaxRevocationIdCount);
  const Authority authority = Authority::create_space(name);
  Node& initiator = network_.add_node(3, create_tls_security_provider(authority.issue_credential(viewer)));
  Node& responder = network_.add_node(4, create_tls_security_provider(authority.issue_credential({.site_name = name})));
  network_.filter_datagram = [](Datagram& datagram) {
    constexpr size_t kRedialExtraSize = 9;  // The HandshakeId of an existing session.
    EXPECT_LE(datagram.bytes.size() + kRedialExtraSize, 1232);
    return true;
  };
  initiator.dial_node(responder);
  network_.run_for(41ms);
  EXPECT_EQ(initiator.events, "+");
}

TEST_F(SessionTableTest, ResponseWithTheLongestNamesIsAtMostThreeTimesTheHello) {
  const std::string name(kMaxNameLength, 'n');
  const Credential credential =
      Authority::create_space(name).issue_credential({.role = Role::kViewer, .site_name = name, .viewer_name = name});
  Node& initiator = network_.add_node(3, create_tls_security_provider(credential));
  Node& responder = network_.add_node(4, create_tls_security_provider(credential));
  std::vector<size_t> sizes;
  network_.filter_datagram = [&](Datagram& datagram) {
    sizes.push_back(datagram.bytes.size());
    return true;
  };
  initiator.dial_node(responder);
  network_.run_for(41ms);
  ASSERT_EQ(initiator.events, "+");
  EXPECT_LE(sizes.at(1), 3 * sizes.at(0));
  EXPECT_THAT(sizes, testing::Each(testing::Le(1232)));
}

class PacketNumberWrapTest : public SessionTableTest, public testing::WithParamInterface<uint64_t> {
 protected:
  PacketNumberWrapTest() : SessionTableTest({.first_packet_number = GetParam() - 2}) {}
};

TEST_P(PacketNumberWrapTest, PacketsCrossTheBoundaryInAnyOrder) {
  connect_camera();
  const std::array datagrams = {capture_datagram("a"), capture_datagram("b"), capture_datagram("c"),
                                capture_datagram("d")};
  for (const size_t index : {0, 2, 1, 3, 1, 2}) network_.inject_datagram(datagrams.at(index));
  network_.run_for(20ms);
  const uint64_t boundary = GetParam();
  EXPECT_THAT(gateway_.packets, ElementsAre(Pair(boundary - 2, "a"), Pair(boundary, "c"), Pair(boundary - 1, "b"),
                                            Pair(boundary + 1, "d")));
}

INSTANTIATE_TEST_SUITE_P(Boundaries, PacketNumberWrapTest,
                         testing::Values(kReplayWindowSize, uint64_t{1} << 16, kPacketsPerKey, uint64_t{1} << 24,
                                         uint64_t{1} << 32, uint64_t{1} << 62));

}  // namespace
}  // namespace viewcast

#include <gmock/gmock.h>

#include <regex>

#include "core/base/error.h"
#include "lab/simulated_security/simulated_security_provider.h"
#include "platform/security/authority.h"
#include "platform/security/certificate.h"
#include "platform/security/gcm_packet_cipher.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const Identity kGateway{.role = Role::kGateway, .site_name = "nyc", .index = 1};
const Identity kViewer{.role = Role::kViewer, .site_name = "london", .viewer_name = "lobby"};

struct HandshakeRun {
  // Flips one bit of byte `altered_offset`, counted through all flights.
  HandshakeRun(SecurityProvider& initiator_security, SecurityProvider& responder_security,
               size_t altered_offset = SIZE_MAX)
      : initiator(initiator_security.create_handshake(HandshakeRole::kInitiator)),
        responder(responder_security.create_handshake(HandshakeRole::kResponder)) {
    std::optional<ByteVector> flight = initiator->process_flight({});
    for (Handshake* receiver : {responder.get(), initiator.get(), responder.get()}) {
      if (!flight) return;
      flight_sizes.push_back(flight->size());
      if (altered_offset < flight->size()) (*flight)[altered_offset] ^= 0x10;
      altered_offset -= flight->size();
      flight = receiver->process_flight(*flight);
    }
    is_complete = flight.has_value();
  }

  std::unique_ptr<Handshake> initiator;
  std::unique_ptr<Handshake> responder;
  std::vector<size_t> flight_sizes;
  bool is_complete = false;
};

// The initiator is an OpenSSL client with default settings, which verifies nothing.
struct PlainClientRun {
  PlainClientRun(SecurityProvider& responder_security, X509* certificate, EVP_PKEY* key, X509* intermediate)
      : responder(responder_security.create_handshake(HandshakeRole::kResponder)) {
    SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    check_openssl(certificate == nullptr ||
                  (SSL_use_certificate(client.get(), certificate) == 1 && SSL_use_PrivateKey(client.get(), key) == 1));
    check_openssl(SSL_set1_groups_list(client.get(), "X25519") == 1 &&
                  (intermediate == nullptr || SSL_add1_chain_cert(client.get(), intermediate) == 1));
    std::optional<ByteVector> answer = ByteVector{};
    for (int round = 0; round < 2 && answer; ++round) {
      BIO_write(SSL_get_rbio(client.get()), answer->data(), static_cast<int>(answer->size()));
      SSL_connect(client.get());
      ByteVector flight(BIO_ctrl_pending(SSL_get_wbio(client.get())));
      BIO_read(SSL_get_wbio(client.get()), flight.data(), static_cast<int>(flight.size()));
      answer = responder->process_flight(flight);
    }
    is_accepted = answer.has_value();
  }

  OpenSslPointer<SSL_CTX> context = adopt_object(SSL_CTX_new(TLS_client_method()));
  OpenSslPointer<SSL> client = adopt_object(SSL_new(context.get()));
  std::unique_ptr<Handshake> responder;
  bool is_accepted = false;
};

class SecurityProviderTest : public testing::Test {
 protected:
  Authority authority_ = Authority::create_space("space");
  Credential viewer_credential_ = authority_.issue_credential(kViewer);
  std::unique_ptr<SecurityProvider> viewer_ = create_tls_security_provider(viewer_credential_);
  std::unique_ptr<SecurityProvider> gateway_ = create_tls_security_provider(authority_.issue_credential(kGateway));
};

TEST_F(SecurityProviderTest, HandshakeProvesBothIdentitiesAndBindsTheContext) {
  const HandshakeRun run(*viewer_, *gateway_);
  ASSERT_TRUE(run.is_complete);
  EXPECT_EQ(run.initiator->get_peer_credential().identity, kGateway);
  EXPECT_EQ(run.responder->get_peer_credential().identity, kViewer);
  EXPECT_EQ(run.responder->get_peer_credential().serial, viewer_credential_.get_serial());
  for (const uint8_t context : {1, 2}) {
    ByteVector packet(kAuthenticationTagSize);
    run.initiator->create_cipher(ByteVector{1})->seal_packet(0, {}, {}, packet);
    EXPECT_EQ(run.responder->create_cipher(ByteVector{context})->open_packet(0, packet), context == 1);
  }
}

TEST_F(SecurityProviderTest, MembershipTagDependsOnTheAuthorityAndTheNonce) {
  const auto foreigner = create_tls_security_provider(Authority::create_space("space").issue_credential(kViewer));
  EXPECT_EQ(viewer_->compute_membership_tag(1), gateway_->compute_membership_tag(1));
  EXPECT_NE(viewer_->compute_membership_tag(2), gateway_->compute_membership_tag(1));
  EXPECT_NE(foreigner->compute_membership_tag(1), gateway_->compute_membership_tag(1));
}

TEST_F(SecurityProviderTest, SecretsComeFromTheExporterAsTheProtocolSpecifies) {
  const Credential::KeyMaterial& member = viewer_credential_.get_key_material();
  const PlainClientRun run(*gateway_, member.certificate.get(), member.private_key.get(), nullptr);
  ASSERT_TRUE(run.is_accepted);
  const std::string label = "EXPERIMENTAL-viewcast-session-1";
  const ByteVector context{7};
  std::array<TrafficSecret, 2> secrets{};
  ASSERT_EQ(SSL_export_keying_material(run.client.get(), reinterpret_cast<uint8_t*>(&secrets), sizeof(secrets),
                                       label.data(), label.size(), context.data(), context.size(), 1),
            1);
  ByteVector packet(kAuthenticationTagSize);
  create_gcm_packet_cipher(secrets[0], secrets[1])->seal_packet(0, {}, {}, packet);
  EXPECT_TRUE(run.responder->create_cipher(context)->open_packet(0, packet));
}

TEST_F(SecurityProviderTest, AlteredFlightFailsTheHandshake) {
  const std::vector<size_t> sizes = HandshakeRun(*viewer_, *gateway_).flight_sizes;
  for (size_t offset = 5; offset < sizes[0] + sizes[1] + sizes[2]; offset += 23) {
    if (offset - sizes[0] < 3) continue;  // TLS ignores the legacy version at the start of flights 1 and 2.
    EXPECT_FALSE(HandshakeRun(*viewer_, *gateway_, offset).is_complete) << offset;
  }
}

// The initiator trusts the responder's authority, so only the responder's verification can refuse it.
TEST_F(SecurityProviderTest, ResponderRefusesCertificatesThatItsAuthorityDidNotSign) {
  const Credential::KeyMaterial& member = viewer_credential_.get_key_material();
  const Credential foreign_credential = Authority::create_space("space").issue_credential(kGateway);
  const Credential::KeyMaterial& foreign = foreign_credential.get_key_material();
  const auto signed_by_member =
      create_member_certificate(kGateway, *foreign.private_key, *member.certificate, *member.private_key);

  const auto is_accepted = [&](X509* certificate, EVP_PKEY* key, X509* intermediate) {
    return PlainClientRun(*gateway_, certificate, key, intermediate).is_accepted;
  };
  EXPECT_TRUE(is_accepted(member.certificate.get(), member.private_key.get(), nullptr));
  EXPECT_FALSE(is_accepted(nullptr, nullptr, nullptr));
  EXPECT_FALSE(is_accepted(foreign.certificate.get(), foreign.private_key.get(), nullptr));
  EXPECT_FALSE(is_accepted(foreign.certificate.get(), foreign.private_key.get(), foreign.authority_certificate.get()));
  EXPECT_FALSE(is_accepted(signed_by_member.get(), foreign.private_key.get(), member.certificate.get()));
}

TEST_F(SecurityProviderTest, FlightSizesAreFixedAndTheSimulatedProviderMatchesThem) {
  const std::vector<size_t> sizes = HandshakeRun(*viewer_, *gateway_).flight_sizes;
  for (int count = 0; count < 20; ++count) {
    const auto viewer = create_tls_security_provider(authority_.issue_credential(kViewer));
    ASSERT_EQ(HandshakeRun(*viewer, *gateway_).flight_sizes, sizes);
  }
  const auto simulated_sizes =
      HandshakeRun(*create_simulated_security_provider(kViewer), *create_simulated_security_provider(kGateway))
          .flight_sizes;
  ASSERT_EQ(simulated_sizes.size(), 3);
  for (size_t index = 0; index < 3; ++index) EXPECT_NEAR(simulated_sizes[index], sizes[index], 2) << index;
}

TEST_F(SecurityProviderTest, OnlyNewerListsOfTheOwnAuthorityAreAdopted) {
  const std::array serials = {viewer_credential_.get_serial()};
  const ByteVector list = authority_.sign_revocation_list(3, serials);
  ByteVector altered = list;
  altered[altered.size() / 2] ^= 1;
  EXPECT_FALSE(gateway_->update_revocation_list(altered));
  EXPECT_FALSE(gateway_->update_revocation_list(Authority::create_space("space").sign_revocation_list(9, serials)));
  EXPECT_FALSE(gateway_->is_revoked(serials[0]));

  ASSERT_TRUE(gateway_->update_revocation_list(list));
  EXPECT_FALSE(gateway_->update_revocation_list(list));
  EXPECT_FALSE(gateway_->update_revocation_list(authority_.sign_revocation_list(2, {})));
  EXPECT_TRUE(gateway_->is_revoked(serials[0]));
  EXPECT_TRUE(viewer_->update_revocation_list(gateway_->get_revocation_list()));
}

TEST_F(SecurityProviderTest, TheLongestLimitsOfAViewerReachTheGatewayAndAForeignOneIsStillRefused) {
  const std::string name(kMaxNameLength, 'a');
  ViewerLimits limits{
      .site_names = std::vector(kMaxSiteListLength / (name.size() + 1), name),
      .expiry_time = std::chrono::sys_days(std::chrono::year(2060) / 2 / 29) + std::chrono::seconds(61)};
  limits.site_names.emplace_back(kMaxSiteListLength % (name.size() + 1), 'b');
  const Authority authority = Authority::create_space(name);
  const std::vector ids(kMaxRevocationIdCount, RevocationId{0x07A1B2C3});
  const auto viewer =
      create_tls_security_provider(authority.issue_credential({Role::kViewer, name, 0, name, limits, ids}));
  const auto gateway =
      create_tls_security_provider(authority.issue_credential({.site_name = name, .revocation_ids = ids}));
  const HandshakeRun run(*viewer, *gateway);
  ASSERT_TRUE(run.is_complete);
  EXPECT_EQ(run.responder->get_peer_credential().identity.limits, limits);
  EXPECT_EQ(run.responder->get_peer_credential().identity.revocation_ids, ids);
  const Credential credential = authority.issue_credential({Role::kViewer, "nyc", 0, "guest", {.site_names = {"nyc"}}});
  const Credential::KeyMaterial& material = credential.get_key_material();
  EXPECT_TRUE(PlainClientRun(*gateway, material.certificate.get(), material.private_key.get(), nullptr).is_accepted);
  EXPECT_FALSE(PlainClientRun(*gateway_, material.certificate.get(), material.private_key.get(), nullptr).is_accepted);
}

TEST_F(SecurityProviderTest, LongestRevocationListIsAccepted) {
  const std::vector serials(kMaxRevocationCount, viewer_credential_.get_serial());
  EXPECT_TRUE(gateway_->update_revocation_list(authority_.sign_revocation_list(1, serials)));
}

TEST_F(SecurityProviderTest, CredentialSurvivesEditorsThatAddABomCrlfOrComments) {
  const std::string& text = viewer_credential_.get_pem_text();
  for (const std::string& variant : {"\xEF\xBB\xBF" + text, std::regex_replace(text, std::regex("\n"), "\r\n"),
                                     "# The lobby display\n\n" + text + "\n\n", text.substr(0, text.size() - 1)}) {
    EXPECT_EQ(Credential::parse_pem(variant, "lobby.pem").get_identity(), kViewer);
  }
}

TEST_F(SecurityProviderTest, BrokenCredentialIsRefusedWithItsCause) {
  const Credential::KeyMaterial& own = viewer_credential_.get_key_material();
  const Credential foreign_credential = Authority::create_space("space").issue_credential(kViewer);
  const Credential::KeyMaterial& foreign = foreign_credential.get_key_material();
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "lobby.pem: found no unencrypted Ed25519 PRIVATE KEY"},
      {authority_.format_pem(), "found 1 CERTIFICATE blocks, expected 2"},
      {format_pem_bundle(*foreign.private_key, {own.certificate.get(), own.authority_certificate.get()}),
       "does not match"},
      {format_pem_bundle(*own.private_key, {own.certificate.get(), foreign.authority_certificate.get()}), "not signed"},
      {std::string(kMaxPemSize + 1, '-'), "exceed the limit"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { Credential::parse_pem(test_case.first, "lobby.pem"); },
                ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace viewcast

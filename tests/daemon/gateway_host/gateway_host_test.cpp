#include "daemon/gateway_host/gateway_host.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "core/gateway/gateway_network.h"
#include "daemon/config/gateway_file.h"
#include "daemon/gateway_host/revocation_file.h"
#include "daemon/gateway_host/status_log.h"
#include "platform/files/read_file.h"
#include "platform/security/authority.h"
#include "platform/security/private_file.h"
#include "support/temporary_directory.h"

namespace viewcast::gateway_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(GatewayHostTest, CredentialOfAnotherGatewayIsRefused) {
  const TemporaryDirectory directory;
  const GatewayFile file{.gateway = make_config(0),
                         .listen_address = SocketAddress::from_ipv4(0x7F000001, 0),
                         .credential_file = directory.get_path() / "gateway.pem"};
  Authority::create_space("space").issue_credential({.site_name = "site0", .index = 1}).save_file(file.credential_file);
  write_private_file(directory.get_path() / "gateway.toml", format_gateway_file(file));
  EXPECT_THAT([&] { run_gateway({.configuration_file = directory.get_path() / "gateway.toml"}); },
              ThrowsMessage<InputError>(HasSubstr("it was issued to gateway site0/1")));
}

class RevocationFileTest : public testing::Test {
 protected:
  static std::string make_list(uint64_t version, uint32_t space_id = 1) {
    const ByteVector list = make_simulated_revocation_list(version, {}, space_id);
    return {list.begin(), list.end()};
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "stored.crl";
  GatewayNode node{make_address(0, 0), make_config(0), 1};
  RevocationFile file{
      {.revocation_file = path}, directory.get_path() / "gateway.toml", *node.security, [this](ByteSpan list) {
        return node.gateway.update_revocation_list(node.get_time(), list);
      }};
};

TEST_F(RevocationFileTest, FileThatAppearsLaterIsLoaded) {
  file.synchronize_list();
  EXPECT_FALSE(std::filesystem::exists(path));
  write_private_file(path, make_list(3));
  file.synchronize_list();
  EXPECT_EQ(node.security->get_revocation_version(), 3);
}

TEST_F(RevocationFileTest, ListFromAPeerIsStored) {
  node.gateway.update_revocation_list(node.get_time(), make_simulated_revocation_list(5, {}));
  file.synchronize_list();
  EXPECT_EQ(read_file(path, 1000), make_list(5));
  EXPECT_NO_THROW(file.synchronize_list());
}

TEST_F(RevocationFileTest, ListBesideTheGatewayFileIsLoadedAndStored) {
  write_private_file(directory.get_path() / "revocations.crl", make_list(4));
  file.synchronize_list();
  EXPECT_EQ(read_file(path, 1000), make_list(4));
}

TEST_F(RevocationFileTest, ForeignListIsReportedOnce) {
  write_private_file(path, make_list(3, 2));
  EXPECT_THROW(file.synchronize_list(), InputError);
  EXPECT_NO_THROW(file.synchronize_list());
  EXPECT_EQ(node.security->get_revocation_version(), 0);
}

TEST(StatusLogTest, TimingIsLoggedWithItsRemedy) {
  StatusLog log;
  GatewayStatus status{.time = {.reference_state = ReferenceState::kTracking,
                                .verified_site_count = 1,
                                .deadline_proof = TimingProof::kPrecise,
                                .window_proof = TimingProof::kCoarse}};
  EXPECT_THAT(
      log.describe_changes(status),
      testing::Contains("timing: deadline verified; window verified, but clock errors may refuse all but one site"));
  status.time = {.unverified_site_count = 1};
  EXPECT_THAT(log.describe_changes(status),
              testing::ElementsAre(testing::HasSubstr("unverified; no time reference: run chronyd")));
}

TEST(StatusLogTest, ReferenceThatAppearsIsLoggedWithoutAnotherSite) {
  StatusLog log;
  log.describe_changes({});
  EXPECT_THAT(log.describe_changes({.time = {.reference_state = ReferenceState::kTracking, .has_time_source = true}}),
              ElementsAre("time source: the time reference is in use"));
}

TEST(StatusLogTest, OnlyChangesAreLogged) {
  StatusLog log;
  GatewayStatus status{.site_name = "nyc", .sites = {{.site_name = "lon"}}};
  EXPECT_THAT(log.describe_changes(status), ElementsAre("role: standby", "site lon: no direct link"));
  status.sites[0].link = LinkStatus{.gateway_index = 1};
  EXPECT_THAT(log.describe_changes(status), ElementsAre("site lon: linked to gateway 1"));
  status.sites[0].frames_per_second = 30;
  EXPECT_THAT(log.describe_changes(status), ElementsAre(HasSubstr("differs: frames_per_second = 30")));
}

}  // namespace
}  // namespace viewcast::gateway_test

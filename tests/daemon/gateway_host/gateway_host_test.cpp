#include "daemon/gateway_host/gateway_host.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "core/gateway/gateway_network.h"
#include "daemon/config/gateway_file.h"
#include "daemon/gateway_host/status_log.h"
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

TEST(StatusLogTest, TimingIsLoggedWithItsRemedy) {
  StatusLog log;
  GatewayStatus status{.time = {.reference_state = ReferenceState::kTracking,
                                .connected_site_count = 1,
                                .deadline_proof = TimingProof::kPrecise,
                                .window_proof = TimingProof::kCoarse}};
  EXPECT_THAT(
      log.describe_changes(status),
      testing::Contains("timing: deadline verified; window verified, but clock errors may refuse all but one site"));
  status.time = {.connected_site_count = 1, .sourceless_site_count = 1};
  EXPECT_THAT(log.describe_changes(status),
              testing::ElementsAre(testing::HasSubstr("all but one site; no time reference: run chronyd")));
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

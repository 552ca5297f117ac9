#include "tools/space/bundles.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "daemon/config/edge_file.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "platform/security/certificate.h"
#include "platform/security/client_security.h"
#include "platform/security/content_hash.h"
#include "platform/security/private_file.h"
#include "platform/security/tls_security_provider.h"
#include "support/temporary_directory.h"
#include "tools/space/expiry_text.h"
#include "tools/space/space_directory.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

std::string read_text(const fs::path& path) {
  return read_file(path, 1 << 20);
}

class BundlesTest : public testing::Test {
 protected:
  // Bundles the sample file, with `original` replaced.
  BundleReport run_bundle(const std::string& original = "", const std::string& replacement = "") {
    std::string text = read_text(VIEWCAST_SOURCE_DIRECTORY "/fuzz/samples/space_file/space.toml");
    write_text_file(root_ / "space.toml", text.replace(text.find(original), original.size(), replacement));
    return write_bundles({root_ / "space.toml", root_ / "space", bundles_});
  }

  TemporaryDirectory directory_;
  fs::path root_ = directory_.get_path();
  fs::path bundles_ = root_ / "bundles";
};

TEST_F(BundlesTest, OnlyTheOperatorsConfirmationRestoresWithdrawnAccess) {
  const auto bundle_network = [this](const std::string& network) {
    run_bundle("dscp = 34", "local_networks = [\"" + network + "\"]");
  };
  bundle_network("10.0.0.0/8");
  bundle_network("10.1.0.0/16");
  EXPECT_THAT([&] { bundle_network("10.0.0.0/8"); },
              ThrowsMessage<InputError>(HasSubstr("nyc: local_networks = \"10.0.0.0/8\";")));
  EXPECT_THAT(read_text(bundles_ / "gateways/nyc-gateway-0/gateway.toml"), HasSubstr("10.1.0.0/16"));
  write_bundles({root_ / "space.toml", root_ / "space", bundles_, /*restores_access=*/true});
  EXPECT_THAT(read_text(bundles_ / "gateways/nyc-gateway-0/gateway.toml"), HasSubstr("10.0.0.0/8"));
  EXPECT_NO_THROW(bundle_network("10.0.0.0/8"));
  EXPECT_NO_THROW(bundle_network("10.1.0.0/16"));
}

constexpr const char* kAudienceTables = R"(
[audience]
origins = ["nyc"]
show = "gala"
ticket_keys = ["shop.pub"]
revoked_tickets = "revoked.txt"

[[edge_sites]]
name = "eu"
edges = ["eu0.test:7400", "eu1.test:7401"]
urls = ["https://eu0.test", "https://eu1.test"]
uplink_mbps = 10000
max_viewers = 3000
viewers = ["cinema"]
http = { listen = "[::]:443", tls_certificate = "tls/chain.pem", tls_key = "tls/key.pem" }

[[edge_sites]]
name = "us"
edges = ["us0.test:7400"]
uplink_mbps = 1000

[[sites]])";

class EdgeBundlesTest : public BundlesTest {
 protected:
  EdgeBundlesTest() {
    const std::string command =
        "openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 | openssl pkey -pubout -out " +
        (root_ / "shop.pub").string();
    EXPECT_EQ(std::system(command.c_str()), 0);
    write_text_file(root_ / "revoked.txt", "seat-1\n");
  }

  BundleReport bundle_audience(const std::string& original = "", const std::string& replacement = "") {
    std::string tables = kAudienceTables;
    return run_bundle("[[sites]]", tables.replace(tables.find(original), original.size(), replacement));
  }
};

TEST_F(EdgeBundlesTest, AShowBecomesPublicAgainOnlyWithAConfirmation) {
  const auto bundle_public_show = [this] {
    bundle_audience("show = \"gala\"\nticket_keys = [\"shop.pub\"]\nrevoked_tickets = \"revoked.txt\"",
                    "public = true");
  };
  bundle_audience();
  bundle_public_show();
  bundle_audience();
  EXPECT_THAT(bundle_public_show, ThrowsMessage<InputError>(HasSubstr("eu: public = true; us: public = true;")));
  write_bundles({root_ / "space.toml", root_ / "space", bundles_, /*restores_access=*/true});
  run_bundle();
  EXPECT_THROW(bundle_public_show(), InputError);
}

TEST_F(EdgeBundlesTest, AnAudienceAddsEdgeBundlesAndChangesOnlyThoseOfTheOrigin) {
  run_bundle();
  const BundleReport report = bundle_audience();
  EXPECT_THAT(report.changed_bundles,
              ElementsAre(bundles_ / "clients/eu/viewer-cinema", bundles_ / "edges/eu-edge-0",
                          bundles_ / "edges/eu-edge-1", bundles_ / "edges/us-edge-0",
                          bundles_ / "gateways/nyc-gateway-0", bundles_ / "gateways/nyc-gateway-1"));
  EXPECT_THAT(bundle_audience().changed_bundles, IsEmpty());
  EXPECT_THAT(read_text(bundles_ / "gateways/nyc-gateway-0/gateway.toml"),
              HasSubstr(R"(edges = ["eu/0", "eu/1", "us/0"])"));

  const EdgeFile file = load_edge_file(bundles_ / "edges/eu-edge-1/edge.toml");
  EXPECT_EQ(format_identity(Credential::load_file(file.credential_file).get_identity()), "edge eu/1");
  EXPECT_EQ(file.listen_address, SocketAddress{.port = 7401});
  EXPECT_EQ(file.capacity.max_viewer_count, 3000);
  EXPECT_THAT(file.parents, ElementsAre(AddressTexts::Peer{"nyc", {"nyc.test:7400", "[2001:db8::1]:7401"}},
                                        AddressTexts::Peer{"eu", {"eu0.test:7400", "eu1.test:7401"}},
                                        AddressTexts::Peer{"us", {"us0.test:7400"}}));
  EXPECT_THAT(file.http->site_urls, ElementsAre("https://eu0.test", "https://eu1.test"));
  EXPECT_THAT(file.viewer_site_names, ElementsAre("us"));
  EXPECT_NE(read_text(file.http->token_file), read_text(bundles_ / "edges/eu-edge-0/token"));
  EXPECT_EQ(file.audience.show_name, "gala");
  EXPECT_EQ(read_text(file.audience.ticket_key_files.at(0)), read_text(root_ / "shop.pub"));
  EXPECT_EQ(read_text(file.audience.revoked_tickets_file), "seat-1\n");
  EXPECT_EQ(read_text(bundles_ / "clients/eu/viewer-cinema/options"),
            "--gateway eu0.test:7400 --gateway eu1.test:7401 --credential credential.pem\n");
}

TEST_F(EdgeBundlesTest, WarnsOfTheFirstRevokedTicketsLineWithSeveralFields) {
  write_text_file(root_ / "revoked.txt", "seat-1,\n\"row-2,seat-2\"\n1003,25\n1004,25\n");
  EXPECT_THAT(bundle_audience().warnings, testing::Contains(HasSubstr("revoked.txt:3: the line has several fields")));
}

TEST_F(EdgeBundlesTest, WarnsOfARemovedMachinesCredentialUntilItIsRevoked) {
  const auto remove_first_edge = [&] {
    return bundle_audience(R"(["eu0.test:7400", "eu1.test:7401"]
urls = ["https://eu0.test", )",
                           R"(["eu1.test:7401"]
urls = [)")
        .warnings;
  };
  const auto revoke_edge = [&](uint16_t index) {
    SpaceDirectory::open_space(root_ / "space").revoke_members(std::vector<Identity>{{Role::kEdge, "eu", index}});
  };
  bundle_audience();
  fs::remove(root_ / "space/history.txt");  // Release 0.5.0 recorded no machines.
  EXPECT_THAT(remove_first_edge(), testing::Contains(HasSubstr("edge eu/1 is not in the space file")));
  revoke_edge(1);
  fs::remove_all(bundles_);
  EXPECT_THAT(remove_first_edge(), testing::Contains(testing::ContainsRegex("^eu0.test:7400 .* revoke .* edge eu/0$")));
  revoke_edge(0);
  EXPECT_THAT(remove_first_edge(), testing::Each(testing::Not(HasSubstr("revoke"))));
}

TEST_F(EdgeBundlesTest, WarnsOfAReplacedGatewayButNotOfReorderedMachines) {
  bundle_audience();
  const BundleReport report =
      bundle_audience(R"("eu0.test:7400", "eu1.test:7401")", R"("eu1.test:7401", "eu0.test:7400")");
  EXPECT_THAT(report.warnings, testing::Each(testing::Not(HasSubstr("revoke"))));
  EXPECT_THAT(run_bundle("10.1.0.10:7400", "10.9.9.9:7400").warnings,
              testing::Contains(testing::ContainsRegex("^10.1.0.10:7400 .* revoke .* gateway nyc/0$")));
}

TEST_F(EdgeBundlesTest, RecoversTheEdgesCredentialsAfterARestore) {
  run_bundle();
  fs::copy(root_ / "space", root_ / "backup", fs::copy_options::recursive);
  bundle_audience();
  const std::string credential = read_text(bundles_ / "edges/eu-edge-0/edge.pem");
  fs::remove_all(root_ / "space");
  fs::rename(root_ / "backup", root_ / "space");
  EXPECT_EQ(bundle_audience().issued_credential_count, 0);
  EXPECT_EQ(read_text(bundles_ / "edges/eu-edge-0/edge.pem"), credential);
}

TEST_F(EdgeBundlesTest, NamesEachMistakeInTheAudienceTables) {
  for (const auto& [original, replacement, message] : std::vector<std::array<const char*, 3>>{
           {R"(ticket_keys = ["shop.pub"])", "", "expected ticket_keys, or public = true"},
           {"show =", "public = true\nshow =", "checks no tickets"},
           {"shop.pub", "revoked.txt", "expected only a public P-256 key"},
           {R"("revoked.txt")", R"("missing.txt")", "missing.txt"},
           {R"(["nyc"])", R"(["par"])", "no site has this name"},
           {R"(["nyc"])", R"(["lon"])", "has no public_addresses"},
           {R"(name = "us")", R"(name = "lon")", "has the same name"},
           {R"(, "https://eu1.test")", "", "urls"},
           {"https://eu1.test", "eu1.test", "expected https://HOST"}}) {
    const auto run_case = [this, first = original, second = replacement] { bundle_audience(first, second); };
    EXPECT_THAT(run_case, ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

TEST_F(BundlesTest, EachMachineGetsItsOwnFiles) {
  const BundleReport report = run_bundle("deadline_ms", "sync_scope = \"site\"\ndeadline_ms");
  EXPECT_EQ(report.issued_credential_count, 9);
  EXPECT_EQ(report.changed_bundles.size(), 8);
  EXPECT_THAT(report.warnings, IsEmpty());

  const GatewayFile nyc = load_gateway_file(bundles_ / "gateways/nyc-gateway-1/gateway.toml");
  EXPECT_EQ(format_identity(Credential::load_file(nyc.credential_file).get_identity()), "gateway nyc/1");
  EXPECT_EQ(Credential::load_file(nyc.http->viewer_credential_file).get_identity().viewer_name, "browser");
  EXPECT_EQ(read_text(nyc.http->token_file), read_text(bundles_ / "gateways/nyc-gateway-0/token"));
  EXPECT_EQ(nyc.listen_address, SocketAddress{.port = 7401});
  EXPECT_EQ(nyc.time.wall_clock_error, 500us);
  EXPECT_THAT(nyc.addresses.peers, IsEmpty());

  const GatewayFile lon = load_gateway_file(bundles_ / "gateways/lon-gateway-0/gateway.toml");
  EXPECT_EQ(lon.gateway.deadline, 350ms);
  EXPECT_EQ(lon.gateway.sync_scope, SyncScope::kSite);
  EXPECT_THAT(lon.gateway.site_names, testing::UnorderedElementsAre("lon", "nyc"));
  EXPECT_EQ(lon.time, TimeSourceConfig{});
  EXPECT_EQ(lon.http, HttpConfig{.listen_address = SocketAddress::from_ipv4(0x7F000001, 7480)});
  EXPECT_THAT(lon.addresses.peers, ElementsAre(AddressTexts::Peer{"nyc", {"nyc.test:7400", "[2001:db8::1]:7401"}}));

  EXPECT_EQ(Credential::load_file(bundles_ / "clients/nyc/camera-5/credential.pem").get_identity().index, 5);
  EXPECT_EQ(read_text(bundles_ / "clients/nyc/track-music/options"),
            "--gateway 10.1.0.10:7400 --gateway gw1.nyc.test:7401 --credential credential.pem\n");
}

TEST_F(BundlesTest, RepeatedRunChangesOnlyWhatTheFileChanged) {
  run_bundle();
  EXPECT_THAT(run_bundle().changed_bundles, IsEmpty());
  EXPECT_THAT(run_bundle("camera_count = 2", "camera_count = 3").changed_bundles,
              ElementsAre(bundles_ / "clients/nyc/camera-2", bundles_ / "gateways/nyc-gateway-0",
                          bundles_ / "gateways/nyc-gateway-1"));
  run_bundle();
  const BundleReport report = run_bundle("uplink_mbps = 200", "uplink_mbps = 250");
  EXPECT_THAT(report.changed_bundles, ElementsAre(bundles_ / "gateways/lon-gateway-0"));
  EXPECT_EQ(report.issued_credential_count, 0);
  EXPECT_THAT(report.warnings, ElementsAre(testing::EndsWith("/space camera nyc/2")));
  EXPECT_FALSE(fs::exists(bundles_ / "clients/nyc/camera-2"));
}

TEST_F(BundlesTest, KeepsACredentialOfAnExistingSpaceUntilItIsRevoked) {
  const std::array camera = {Identity{Role::kCamera, "nyc", 0}};
  SpaceDirectory::create_space(root_ / "space", "earlier").issue_credentials(camera);
  const std::string credential = read_text(root_ / "space/credentials/nyc/camera-0.pem");
  EXPECT_FALSE(run_bundle().is_authority_new);
  fs::remove(root_ / "space/credentials/nyc/camera-0.pem");
  EXPECT_THAT(run_bundle().changed_bundles, IsEmpty());
  EXPECT_EQ(read_text(bundles_ / "clients/nyc/camera-0/credential.pem"), credential);
  EXPECT_TRUE(fs::remove(root_ / "space/credentials/nyc/camera-0.pem"));
  fs::remove(bundles_ / "clients/nyc/camera-0/credential.pem");
  EXPECT_THAT([&] { run_bundle(); }, ThrowsMessage<InputError>(HasSubstr("restore the file")));
  SpaceDirectory::open_space(root_ / "space").revoke_members(camera);
  EXPECT_EQ(run_bundle().issued_credential_count, 1);
  EXPECT_NE(read_text(bundles_ / "clients/nyc/camera-0/credential.pem"), credential);
  EXPECT_EQ(read_text(bundles_ / "gateways/lon-gateway-0/revocations.crl"), read_text(root_ / "space/revocations.crl"));
}

TEST_F(BundlesTest, ReplacesNeitherForeignFilesNorBundlesOfALostAuthority) {
  fs::create_directories(bundles_ / "gateways/lon-gateway-0");
  write_text_file(bundles_ / "gateways/lon-gateway-0/gateway.toml", "manual");
  EXPECT_THAT([&] { run_bundle(); }, ThrowsMessage<InputError>(HasSubstr("does not list it")));
  fs::rename(bundles_ / "gateways/lon-gateway-0/gateway.toml", bundles_ / "gateways/lon-gateway-0/notes");
  run_bundle();
  run_bundle("\"lon\"", "\"mad\"");
  EXPECT_EQ(read_text(bundles_ / "gateways/lon-gateway-0/notes"), "manual");
  fs::remove_all(root_ / "space");
  EXPECT_THAT([&] { run_bundle(); }, ThrowsMessage<InputError>(HasSubstr("earlier authority")));
}

TEST_F(BundlesTest, ReadsACamerasFileAndWarnsOfPosesFarFromTheStage) {
  write_text_file(root_ / "lon.toml", "[[cameras]]\nindex = 3\nposition = [0, 1, 8]\norientation = [0, 0, 0, 1]\n");
  EXPECT_THAT(run_bundle("time = {", "cameras_file = 'lon.toml'\ntime = {").warnings,
              ElementsAre(HasSubstr("site lon: the centre of the cameras is 8.0 m from the stage")));
  EXPECT_TRUE(fs::exists(bundles_ / "clients/lon/camera-3/credential.pem"));
}

TEST_F(BundlesTest, InvalidFileIsRefusedBeforeAnythingIsWritten) {
  write_text_file(root_ / "empty.toml", "");
  const std::vector<std::array<std::string, 3>> cases = {
      {"\"lon\"", "\"NYC\"", R"(sites[1].name = "NYC": the earlier site "nyc")"},
      {"\"headset\"", "\"../key\"", "sites[0].viewers[0] = \"../key\": expected 1 to 63 letters"},
      {"\"headset\"", "'a', 'a'", "listed twice"},
      {"\"headset\"", "'browser'", "reserves this name"},
      {"true", "'yes'", "expected true or false"},
      {"camera_count", "camera_cuont", "unknown key"},
      {"public_addresses", "#", "no site has public_addresses"},
      {"gateways = [\"10.2", "#", "sites[1].gateways is missing"},
      {"listen = [", "listen = ['[::]:1', ", "expected an array of 1 elements"},
      {"0.0.0.0:7480", "gw.test:7480", "expected IPV4:PORT"},
      {"time = {", "public_addresses = ['NYC.test:7400']\ntime = {", R"(the site "nyc" also has nyc.test:7400)"},
      {"time = {", "cameras_file = 'absent.toml'\ntime = {", "No such file"},
      {"time = {", "cameras_file = 'empty.toml'\ntime = {", "has no [[cameras]] table"},
      {"dscp = 34", "cameras_file = 'empty.toml'", "keep one of the two"},
      {"tls_key", "#", "needs tls_certificate and tls_key"},
      {"tls_key", "allowed_origins = ['stage.example']\ntls_key", R"(http.allowed_origins: "stage.example" is not)"},
      {"tls_key", "site_urls = ['ftp://stage.example']\ntls_key", R"(http.site_urls: "ftp://stage.example" is not)"},
      {"time = {", "http = {listen = '127.0.0.1:7480', tls_certificate = 'a.crt'}\ntime = {", "needs tls_key"},
      {"tls_key", "allowed_hosts = ['a/b']\ntls_key", R"(http.allowed_hosts: "a/b" is not)"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { run_bundle(test_case[0], test_case[1]); }, ThrowsMessage<InputError>(HasSubstr(test_case[2])));
  }
  EXPECT_FALSE(fs::exists(root_ / "space") || fs::exists(bundles_));
}

class RestoredSpaceTest : public BundlesTest {
 protected:
  RestoredSpaceTest() {
    run_bundle();
    create_backup();
  }

  void create_backup() {
    fs::remove_all(root_ / "backup");
    fs::copy(root_ / "space", root_ / "backup", fs::copy_options::recursive);
  }

  void restore_backup() {
    fs::remove_all(root_ / "space");
    fs::copy(root_ / "backup", root_ / "space", fs::copy_options::recursive);
  }
  SpaceDirectory open_space() { return SpaceDirectory::open_space(root_ / "space"); }
  void revoke_headset() { open_space().revoke_members({&headset_, 1}); }
  Credential load_headset() { return Credential::load_file(bundles_ / "clients/nyc/viewer-headset/credential.pem"); }
  Credential renew_headset() {
    revoke_headset();
    run_bundle();
    return load_headset();
  }
  bool is_revoked_by_bundles(const Credential& credential) {
    const std::string list = read_text(bundles_ / "gateways/lon-gateway-0/revocations.crl");
    const auto security = create_tls_security_provider(credential);
    EXPECT_TRUE(security->update_revocation_list(ByteVector(list.begin(), list.end())));
    return security->is_revoked({credential.get_identity(), credential.get_serial()});
  }

  // Restores the backup without any newer list, and revokes the headset by name.
  bool is_revoked_after_restore(const Credential& credential) {
    restore_backup();
    fs::remove_all(bundles_);
    renew_headset();
    return is_revoked_by_bundles(credential);
  }

  std::string read_token() { return read_text(bundles_ / "gateways/nyc-gateway-1/token"); }
  Credential load_gateway() { return Credential::load_file(bundles_ / "gateways/nyc-gateway-1/gateway.pem"); }

  Identity headset_{Role::kViewer, "nyc", 0, "headset"};
};

TEST_F(RestoredSpaceTest, ALaterRevocationAndRenewalAreKept) {
  const Credential lost = load_headset();
  const Credential renewed = renew_headset();
  restore_backup();
  EXPECT_THAT(run_bundle().changed_bundles, IsEmpty());
  EXPECT_TRUE(is_revoked_by_bundles(lost));
  renew_headset();
  EXPECT_TRUE(is_revoked_by_bundles(renewed));
}

TEST_F(RestoredSpaceTest, RevokingAMemberEndsACredentialThatIsNewerThanTheBackup) {
  const Credential lost = renew_headset();
  restore_backup();
  revoke_headset();
  EXPECT_THAT(run_bundle().warnings, ElementsAre(HasSubstr("nyc/headset")));
  EXPECT_TRUE(is_revoked_by_bundles(lost));
  EXPECT_FALSE(is_revoked_by_bundles(load_headset()));
}

TEST_F(RestoredSpaceTest, ARenewalOfARevocationInTheBackupIsValidUntilTheNextRevocation) {
  revoke_headset();
  create_backup();
  run_bundle();
  const Credential renewed = load_headset();
  restore_backup();
  EXPECT_THAT(run_bundle().changed_bundles, IsEmpty());
  EXPECT_FALSE(is_revoked_by_bundles(renewed));
  restore_backup();
  renew_headset();
  EXPECT_TRUE(is_revoked_by_bundles(renewed));
}

TEST_F(RestoredSpaceTest, RevokingASiteEndsAMemberThatIsNewerThanTheBackup) {
  run_bundle("camera_count = 2", "camera_count = 3");
  const Credential camera = Credential::load_file(bundles_ / "clients/nyc/camera-2/credential.pem");
  restore_backup();
  open_space().revoke_site("nyc");
  run_bundle();
  EXPECT_TRUE(is_revoked_by_bundles(camera));
}

TEST_F(RestoredSpaceTest, RevokingAMemberEndsACredentialOfWhichNoCopyIsLeft) {
  const Credential camera = Credential::load_file(bundles_ / "clients/nyc/camera-0/credential.pem");
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const Credential lost = renew_headset();
    fs::copy_file(root_ / "space/revocations.crl", root_ / "backup/gateway.crl", fs::copy_options::overwrite_existing);
    restore_backup();
    fs::remove_all(bundles_);
    run_bundle();
    const Credential renewed = renew_headset();
    EXPECT_TRUE(is_revoked_by_bundles(lost));
    EXPECT_FALSE(is_revoked_by_bundles(renewed));
    EXPECT_FALSE(is_revoked_by_bundles(camera));
  }
}

TEST_F(RestoredSpaceTest, RevokingEndsARenewalThatAnEarlierCopyOfTheSpaceMade) {
  for (const bool revokes_site : {false, true}) {
    restore_backup();
    run_bundle();
    create_backup();
    renew_headset();
    const Credential lost = renew_headset();
    restore_backup();
    fs::remove_all(bundles_);
    revokes_site ? open_space().revoke_site("nyc") : revoke_headset();
    run_bundle();
    EXPECT_TRUE(is_revoked_by_bundles(lost));
    EXPECT_FALSE(is_revoked_by_bundles(load_headset()));
    create_backup();
  }
}

TEST_F(RestoredSpaceTest, RevokingEndsARenewalByAnotherRestoreOfTheBackup) {
  restore_backup();
  const Credential lost = renew_headset();
  EXPECT_TRUE(is_revoked_after_restore(lost));
}

TEST_F(RestoredSpaceTest, RevokingEndsAFifthRenewal) {
  restore_backup();
  run_bundle();
  create_backup();
  for (int count = 0; count < 3; ++count) renew_headset();
  const Credential fourth = renew_headset();
  const Credential lost = renew_headset();
  EXPECT_TRUE(is_revoked_after_restore(lost));
  EXPECT_TRUE(is_revoked_by_bundles(fourth));
}

TEST_F(RestoredSpaceTest, RevokingEndsARenewalThatRelease040IssuedWithAFastClock) {
  constexpr CredentialSerial kLastGenerationSerial{0x3FFF'FFFF'C000'0001};
  const Authority authority = Authority::parse_pem(read_text(root_ / "space/authority.pem"), "authority.pem");
  EXPECT_TRUE(is_revoked_after_restore(authority.issue_credential(headset_, kLastGenerationSerial)));
}

TEST_F(RestoredSpaceTest, RevokingEndsARenewalByRelease030AfterARestoreInPlace) {
  renew_headset();
  const Authority authority = Authority::parse_pem(read_text(root_ / "space/authority.pem"), "authority.pem");
  const Credential lost = authority.issue_credential(headset_, CredentialSerial{0x4000'0000'0000'0001});
  for (const bool has_newer_bundles : {true, false}) {
    // A restore in place keeps the birth time of authority.pem.
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(root_ / "space"), {})) {
      if (path.filename() != "authority.pem") fs::remove_all(path);
    }
    fs::copy(root_ / "backup", root_ / "space", fs::copy_options::recursive | fs::copy_options::skip_existing);
    if (!has_newer_bundles) fs::remove_all(bundles_);
    run_bundle();
    renew_headset();
    EXPECT_TRUE(is_revoked_by_bundles(lost));
  }
}

TEST_F(RestoredSpaceTest, RevokingASiteEndsAMemberOfWhichNoRecordIsLeft) {
  const Identity guest{Role::kViewer, "nyc", 0, "guest"};
  open_space().issue_credentials({&guest, 1});
  const Credential lost = Credential::load_file(open_space().get_credential_path(guest));
  restore_backup();
  const Credential later_generation = renew_headset();
  open_space().revoke_site("nyc");
  run_bundle();
  EXPECT_TRUE(is_revoked_by_bundles(lost));
  EXPECT_TRUE(is_revoked_by_bundles(later_generation));
  EXPECT_FALSE(is_revoked_by_bundles(load_headset()));
  EXPECT_FALSE(is_revoked_by_bundles(load_gateway()));
  EXPECT_FALSE(is_revoked_by_bundles(Credential::load_file(bundles_ / "gateways/lon-gateway-0/gateway.pem")));
}

TEST_F(RestoredSpaceTest, ARenewalIsValidWithEachOfTheLast14Lists) {
  std::vector<std::unique_ptr<SecurityProvider>> verifiers;
  std::vector<PeerCredential> renewals;
  for (int count = 0; count < 20; ++count) {
    const Credential renewed = renew_headset();
    renewals.push_back({renewed.get_identity(), renewed.get_serial()});
    const std::string list = read_text(root_ / "space/revocations.crl");
    verifiers.push_back(create_tls_security_provider(load_gateway()));
    ASSERT_TRUE(verifiers.back()->update_revocation_list(ByteVector(list.begin(), list.end())));
  }
  for (size_t index = 0; index < 20; ++index) {
    EXPECT_EQ(verifiers[index]->is_revoked(renewals.back()), index < 6) << index;
    // With a serial that no list has, only the records decide.
    EXPECT_EQ(verifiers.back()->is_revoked({renewals[index].identity, generate_serial()}), index < 19) << index;
  }
}

TEST_F(RestoredSpaceTest, EachChangeOfTheListRaisesItsVersion) {
  const Authority authority = Authority::parse_pem(read_text(root_ / "space/authority.pem"), "authority.pem");
  for (const uint64_t expected_version : {2, 3}) {
    revoke_headset();
    open_space().store_recovered_records();
    const std::string list = read_text(root_ / "space/revocations.crl");
    EXPECT_EQ(authority.verify_revocation_list(ByteVector(list.begin(), list.end())).value().version, expected_version);
  }
}

TEST_F(RestoredSpaceTest, TheTokenOfAGatewayRevokedBySerialNeverReturns) {
  const std::string token = read_token();
  open_space().revoke_serials({load_gateway().get_serial()});
  run_bundle();
  EXPECT_NE(read_token(), token);
  restore_backup();
  run_bundle();
  EXPECT_NE(read_token(), token);
  fs::rename(root_ / "space/revocations.crl", root_ / "backup/gateway.crl");
  restore_backup();
  fs::remove_all(bundles_);
  run_bundle();
  EXPECT_NE(read_token(), token);
}

TEST_F(RestoredSpaceTest, ATokenThatIsNewerThanTheBackupIsKept) {
  fs::remove(open_space().get_token_path("nyc"));
  run_bundle();
  const std::string token = read_token();
  restore_backup();
  run_bundle();
  EXPECT_EQ(read_token(), token);
}

TEST_F(RestoredSpaceTest, ATokenThatRelease030ReplacedDoesNotReturn) {
  const fs::path path = open_space().get_token_path("nyc");
  const std::string withdrawn_token = read_token();
  for (const bool is_in_place : {true, false}) {
    fs::remove(path);
    run_bundle();
    fs::remove(bundles_ / "history.txt");
    fs::last_write_time(bundles_ / "gateways/nyc-gateway-0/token", fs::file_time_type::clock::now() - 1h);
    if (is_in_place) {
      write_text_file(path, withdrawn_token);
      fs::last_write_time(path, fs::file_time_type::clock::now() - 2h);
    } else {
      restore_backup();
    }
    EXPECT_THAT(run_bundle().warnings, ElementsAre(HasSubstr("new token")));
    EXPECT_NE(read_token(), withdrawn_token);
    EXPECT_THAT(run_bundle().changed_bundles, IsEmpty());
  }
}

TEST_F(RestoredSpaceTest, ATokenThatTheOperatorWroteIsBundled) {
  for (const bool is_restored : {false, true}) {
    if (is_restored) restore_backup();
    run_bundle();
    const std::string token = generate_random_text();
    write_private_file(open_space().get_token_path("nyc"), token);
    EXPECT_THAT(run_bundle().warnings, IsEmpty());
    EXPECT_EQ(read_token(), token);
  }
}

TEST_F(RestoredSpaceTest, RevokingAGatewayWarnsOfATokenThatNoBundleHas) {
  SpaceDirectory space = open_space();
  const Identity gateway{Role::kGateway, "lon", 0};
  space.revoke_members({&gateway, 1});
  EXPECT_THAT(space.get_warnings(), ElementsAre(HasSubstr("http.token_file")));
}

TEST_F(RestoredSpaceTest, AnIntactListOfAnEarlierAuthorityIsIgnored) {
  const std::string list = read_text(SpaceDirectory::create_space(root_ / "earlier", "space").get_revocation_path());
  const fs::path path = root_ / "space" / ("nyc-gateway-0." + format_hash(list) + ".crl");
  write_text_file(path, list);
  EXPECT_THAT(run_bundle().warnings, ElementsAre(HasSubstr("another authority")));
  write_text_file(path, list.substr(1));
  EXPECT_THROW(run_bundle(), InputError);
}

TEST_F(RestoredSpaceTest, UnknownSerialsFromAListOrACommandStayRevoked) {
  const Credential listed = renew_headset();
  const Credential logged = renew_headset();
  fs::rename(root_ / "space/revocations.crl", root_ / "backup/gateway.crl");
  restore_backup();
  fs::remove_all(bundles_);
  open_space().revoke_serials({logged.get_serial()});
  fs::remove(root_ / "space/gateway.crl");
  write_text_file(root_ / "space/revocations.crl", "");
  run_bundle();
  EXPECT_TRUE(is_revoked_by_bundles(listed));
  EXPECT_TRUE(is_revoked_by_bundles(logged));
}

TEST_F(RestoredSpaceTest, ARevocationInOnlyTheLedgerOrTheListReachesTheBundles) {
  for (const char* outdated_name : {"revocations.crl", "ledger.json"}) {
    const Credential lost = load_headset();
    const std::string content = read_text(root_ / "space" / outdated_name);
    revoke_headset();
    write_text_file(root_ / "space" / outdated_name, content);
    run_bundle();
    EXPECT_TRUE(is_revoked_by_bundles(lost)) << outdated_name;
  }
}

TEST_F(RestoredSpaceTest, ARenewalKeepsLimitsThatTheLedgerFileOmits) {
  revoke_headset();
  headset_.limits = {{"lon"}, parse_expiry_time("2901-01-01T00:00Z", {})};
  open_space().issue_credentials({&headset_, 1});
  fs::remove(open_space().get_credential_path(headset_));
  EXPECT_EQ(renew_headset().get_identity().limits, headset_.limits);
  EXPECT_THAT(run_bundle().warnings, ElementsAre(HasSubstr("viewer nyc/headset ends at 2901-")));
  EXPECT_THAT(read_text(root_ / "space/ledger.json"), testing::Not(testing::ContainsRegex("sites|expires")));
}

TEST_F(RestoredSpaceTest, AListedViewerWhoseCredentialHasExpiredKeepsItsExpiry) {
  for (const bool is_revoked : {false, true}) {
    revoke_headset();
    headset_.limits = {{"lon"}, std::chrono::sys_seconds(1'000'000'000s)};
    open_space().issue_credentials({&headset_, 1});
    const Credential expired = Credential::load_file(open_space().get_credential_path(headset_));
    if (is_revoked) revoke_headset();
    EXPECT_THAT(run_bundle().warnings, ElementsAre(HasSubstr("viewer nyc/headset ended at 2001-")));
    EXPECT_EQ(load_headset().get_identity().limits, headset_.limits);
    EXPECT_EQ(is_revoked_by_bundles(expired), is_revoked);
    EXPECT_FALSE(is_revoked_by_bundles(load_headset()));
    EXPECT_THAT(run_bundle().changed_bundles, IsEmpty());
  }
}

TEST_F(RestoredSpaceTest, AReplacedTokenDoesNotReturnIfTheBundlesAreLostToo) {
  const std::string replaced_token = read_token();
  fs::remove(open_space().get_token_path("nyc"));
  run_bundle();
  restore_backup();
  fs::remove_all(bundles_);
  EXPECT_THAT(run_bundle().warnings, ElementsAre(HasSubstr("new token")));
  EXPECT_NE(read_token(), replaced_token);
}

TEST_F(RestoredSpaceTest, ATokenThatWasNotRestoredOrThatBundlesConfirmedOutlastsTheBundles) {
  const std::string token = read_token();
  for (const bool is_restored : {false, true}) {
    if (is_restored) restore_backup();
    run_bundle();
    fs::remove_all(bundles_);
    EXPECT_THAT(run_bundle().warnings, IsEmpty());
    EXPECT_EQ(read_token(), token);
  }
}

TEST_F(RestoredSpaceTest, TheLatestExpiryLeavesTheLedgerReadable) {
  revoke_headset();
  headset_.limits.expiry_time = parse_expiry_time("2999-12-31T23:59-05:00", {});
  open_space().issue_credentials({&headset_, 1});
  EXPECT_NO_THROW(revoke_headset());
  EXPECT_THROW(parse_expiry_time("3000-12-31T23:59-05:00", {}), InputError);
}

TEST_F(RestoredSpaceTest, ARevokedGatewayLosesTheTokenAndTheTrustOfRestartedClients) {
  const fs::path bundle = bundles_ / "gateways/nyc-gateway-1";
  const Credential gateway = Credential::load_file(bundle / "gateway.pem");
  const std::string token = read_text(bundle / "token");
  open_space().revoke_members({&gateway.get_identity(), 1});
  run_bundle();
  EXPECT_NE(read_text(bundle / "token"), token);
  const fs::path camera = bundles_ / "clients/nyc/camera-0";
  EXPECT_TRUE(load_client_security(camera / "credential.pem")->is_revoked(gateway.get_serial()));
  write_text_file(camera / "revocations.crl", "");
  EXPECT_THROW(load_client_security(camera / "credential.pem"), InputError);
}

TEST_F(BundlesTest, ARunThatFailedToWriteACredentialCanBeRepeated) {
  fs::create_directories(root_ / "space/credentials");
  write_text_file(root_ / "space/credentials/lon", "not a directory");
  EXPECT_THAT([&] { run_bundle(); }, ThrowsMessage<InputError>(HasSubstr("credentials/lon")));
  fs::remove(root_ / "space/credentials/lon");
  EXPECT_EQ(run_bundle().issued_credential_count, 9);
}

}  // namespace
}  // namespace viewcast

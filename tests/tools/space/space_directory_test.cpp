#include "tools/space/space_directory.h"

#include <gmock/gmock.h>

#include <fstream>
#include <ranges>

#include "core/base/error.h"
#include "platform/security/tls_security_provider.h"
#include "support/temporary_directory.h"

namespace viewcast {
namespace {

using std::filesystem::perms;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Identity> parse_names(Role role, const std::vector<std::string>& names) {
  return parse_member_names(role, names);
}

class SpaceDirectoryTest : public testing::Test {
 protected:
  SpaceDirectoryTest() { SpaceDirectory::create_space(path_, "test"); }

  SpaceDirectory open_space() { return SpaceDirectory::open_space(path_); }
  void issue_cameras(const std::vector<std::string>& names) {
    open_space().issue_credentials(parse_names(Role::kCamera, names));
  }
  Credential load_camera(const std::string& name) {
    return Credential::load_file(open_space().get_credential_path(*parse_identity(Role::kCamera, name)));
  }
  bool load_revocations(SecurityProvider& security) {
    std::ifstream file(open_space().get_revocation_path(), std::ios::binary);
    return security.update_revocation_list(ByteVector(std::istreambuf_iterator<char>(file), {}));
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "space";
};

TEST_F(SpaceDirectoryTest, KeysAreAccessibleOnlyToTheirOwner) {
  issue_cameras({"nyc/3"});
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_all);
  for (const char* name : {"authority.pem", "credentials/nyc/camera-3.pem"}) {
    EXPECT_EQ(std::filesystem::status(path_ / name).permissions(), perms::owner_read | perms::owner_write) << name;
  }
  std::filesystem::permissions(path_ / "credentials/nyc/camera-3.pem", perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT([&] { load_camera("nyc/3"); }, ThrowsMessage<InputError>(HasSubstr("camera-3.pem: mode 0604")));
}

TEST_F(SpaceDirectoryTest, AnAuthorityIsNeverReplaced) {
  EXPECT_THAT([&] { SpaceDirectory::create_space(path_, "other"); },
              ThrowsMessage<InputError>(HasSubstr("already exists")));
}

TEST_F(SpaceDirectoryTest, SiteNamesWithOneIdAreRefusedAndNothingIsIssued) {
  ASSERT_EQ(make_site_id("costarring"), make_site_id("liquid"));
  issue_cameras({"liquid/0"});
  for (const char* name : {"costarring/0", "Liquid/1"}) {
    EXPECT_THAT([&] { issue_cameras({"nyc/0", name}); },
                ThrowsMessage<InputError>(HasSubstr(R"(same id as the site "liquid")")));
  }
  EXPECT_EQ(open_space().get_ledger().get_entries().size(), 1);
  EXPECT_FALSE(std::filesystem::exists(path_ / "credentials/nyc"));
}

TEST_F(SpaceDirectoryTest, ReissuingRequiresRevocationAndOnlyTheOldCredentialIsRevoked) {
  issue_cameras({"nyc/0-1"});
  const Credential old_credential = load_camera("nyc/0");
  const auto security = create_tls_security_provider(load_camera("nyc/1"));
  ASSERT_TRUE(load_revocations(*security));
  EXPECT_THAT([&] { issue_cameras({"nyc/0"}); }, ThrowsMessage<InputError>(HasSubstr("camera nyc/0 already has")));

  open_space().revoke_members(parse_names(Role::kCamera, {"nyc/0"}));
  issue_cameras({"nyc/0"});
  ASSERT_TRUE(load_revocations(*security));
  EXPECT_TRUE(security->is_revoked(old_credential.get_serial()));
  EXPECT_FALSE(security->is_revoked(load_camera("nyc/0").get_serial()));
}

TEST_F(SpaceDirectoryTest, RevokingASiteRevokesAllItsMembersAndNoOthers) {
  issue_cameras({"nyc/0-2", "lon/0"});
  open_space().issue_credentials(parse_names(Role::kViewer, {"nyc/front-1"}));
  EXPECT_THROW(open_space().revoke_site("nyx"), InputError);
  EXPECT_THROW(open_space().revoke_members(parse_names(Role::kCamera, {"lon/0", "lon/1"})), InputError);
  open_space().revoke_site("nyc");
  const SpaceDirectory space = open_space();
  ASSERT_EQ(space.get_ledger().get_entries().size(), 7);
  const SiteId site = make_site_id("nyc");
  const std::vector<CredentialSerial> serials = space.get_ledger().list_revoked_serials();
  for (const RecordName name : {make_site_record_name(site), make_removal_record_name(site)}) {
    EXPECT_EQ(list_current_records({serials.begin(), serials.end()}, name).size(), 1);
  }
  for (const auto& [credential, is_revoked] : space.get_ledger().get_entries() | std::views::take(5)) {
    EXPECT_EQ(is_revoked, credential.identity.site_name == "nyc");
  }
}

TEST(MemberNamesTest, RangesExpandAndMalformedNamesAreRefused) {
  EXPECT_THAT(
      parse_names(Role::kCamera, {"new-york/65534-65535"}),
      testing::ElementsAre(Identity{Role::kCamera, "new-york", 65534}, Identity{Role::kCamera, "new-york", 65535}));
  for (const char* name : {"nyc", "nyc/", "nyc/x", "nyc/2-1", "nyc/0-", "nyc/0-1000", "nyc/65536", "../0", "a/b/0"}) {
    EXPECT_THAT([&] { parse_names(Role::kCamera, {name}); }, ThrowsMessage<InputError>(HasSubstr(name)));
  }
  EXPECT_THROW(parse_names(Role::kViewer, {"nyc/../../x"}), InputError);
}

TEST(CredentialLedgerTest, ErrorsNameTheFileTheEntryAndTheValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"version": 2, "credentials": []})", "ledger: version is 2"},
      {R"({"version": 1, "credentials": [], "extra": 0})", R"(unknown key "extra")"},
      {R"({"version": 1, "credentials": [{"role": "admin"}]})", R"(ledger: credentials[0]: role "admin")"},
      {R"({"version": 1, "credentials": [{"role": "camera", "name": "a/0", "serial": "12"}]})", R"(serial "12")"},
      {std::string(100'000, '['), "nested deeper"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { CredentialLedger::parse_json(test_case.first, "ledger"); },
                ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace viewcast

#include "platform/security/client_security.h"

#include <gtest/gtest.h>

#include "core/base/error.h"
#include "platform/files/write_file.h"
#include "platform/security/authority.h"
#include "support/temporary_directory.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

constexpr CredentialSerial kFirstSerial{1};
constexpr CredentialSerial kSecondSerial{2};

class ClientSecurityTest : public testing::Test {
 protected:
  ClientSecurityTest() {
    fs::create_directory(path_.parent_path());
    save_credential(authority_);
  }

  void save_credential(const Authority& authority) {
    authority.issue_credential({Role::kCamera, "nyc"}).save_file(path_);
  }
  void receive_list(SecurityProvider& client, const std::vector<CredentialSerial>& serials) {
    EXPECT_TRUE(client.update_revocation_list(authority_.sign_revocation_list(serials.size() + 1, serials)));
  }
  std::vector<fs::path> list_stored_files() {
    std::vector<fs::path> paths(fs::directory_iterator(path_.parent_path()), {});
    std::erase(paths, path_);
    return paths;
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.get_path() / "bundle/credential.pem";
  Authority authority_ = Authority::create_space("test");
};

TEST_F(ClientSecurityTest, ListsOfConcurrentClientsSurviveARestartUntilOneContainsThem) {
  {
    const auto first = load_client_security(path_);
    const auto second = load_client_security(path_);
    receive_list(*first, {kFirstSerial});
    receive_list(*second, {kSecondSerial});
  }
  EXPECT_TRUE(load_client_security(path_)->is_revoked(kFirstSerial));
  EXPECT_TRUE(load_client_security(path_)->is_revoked(kSecondSerial));
  receive_list(*load_client_security(path_), {kFirstSerial, kSecondSerial});
  EXPECT_EQ(list_stored_files().size(), 1);
}

TEST_F(ClientSecurityTest, ABundledListThatAStoredOneContainsIsAccepted) {
  const ByteVector list = authority_.sign_revocation_list(2, {&kFirstSerial, 1});
  write_text_file(path_.parent_path() / "revocations.crl", std::string(list.begin(), list.end()));
  load_client_security(path_);
  receive_list(*load_client_security(path_), {kFirstSerial, kSecondSerial});
  EXPECT_TRUE(load_client_security(path_)->is_revoked(kSecondSerial));
}

TEST_F(ClientSecurityTest, AForeignStoredListIsIgnoredAndADamagedOneIsRefused) {
  receive_list(*load_client_security(path_), {kFirstSerial});
  save_credential(Authority::create_space("test"));
  EXPECT_FALSE(load_client_security(path_)->is_revoked(kFirstSerial));
  fs::resize_file(list_stored_files().at(0), 10);
  EXPECT_THROW(load_client_security(path_), InputError);
}

TEST_F(ClientSecurityTest, AListIsStoredOnceItsDirectoryIsAvailable) {
  auto client = load_client_security(path_);
  fs::rename(path_.parent_path(), directory_.get_path() / "moved");
  receive_list(*client, {kFirstSerial});
  fs::rename(directory_.get_path() / "moved", path_.parent_path());
  client.reset();
  EXPECT_TRUE(load_client_security(path_)->is_revoked(kFirstSerial));
}

}  // namespace
}  // namespace viewcast

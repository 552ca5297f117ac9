#include "daemon/gateway_host/revocation_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "core/base/error.h"
#include "core/gateway/gateway_network.h"
#include "daemon/gateway_host/revocation_worker.h"
#include "platform/files/file_descriptor.h"
#include "platform/files/read_file.h"
#include "platform/security/private_file.h"
#include "support/temporary_directory.h"

namespace viewcast::gateway_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr CredentialSerial kFirst{1};
constexpr CredentialSerial kSecond{2};

std::string make_list(uint64_t version, const std::vector<CredentialSerial>& serials = {}, uint32_t space_id = 1) {
  const ByteVector list = make_simulated_revocation_list(version, serials, space_id);
  return {list.begin(), list.end()};
}

class RevocationFileTest : public testing::Test {
 protected:
  RevocationFileTest() {
    settings.gateway = make_config(0);
    settings.revocation_file = stored_path;
    restart_gateway();
  }

  void restart_gateway(uint32_t space_id = 1) {
    file.reset();
    security = create_simulated_security_provider({}, space_id);
    file = std::make_unique<RevocationFile>(settings, file_path, *security);
  }
  void synchronize_files() {
    EXPECT_THAT(file->load_lists(), IsEmpty());
    EXPECT_EQ(file->store_lists(), "");
  }
  void give_list(const std::string& list) {
    write_private_file(adjacent_path, list);
    synchronize_files();
    fs::remove(adjacent_path);
  }

  TemporaryDirectory directory;
  fs::path state_directory = directory.get_path() / "state";
  fs::path stored_path = state_directory / "stored.crl";
  fs::path adjacent_path = directory.get_path() / "revocations.crl";
  fs::path file_path = directory.get_path() / "gateway.toml";
  GatewayFile settings;
  std::unique_ptr<SecurityProvider> security;
  std::unique_ptr<RevocationFile> file;
};

TEST_F(RevocationFileTest, FileThatAppearsLaterIsLoaded) {
  synchronize_files();
  EXPECT_TRUE(fs::create_directory(state_directory));
  write_private_file(stored_path, make_list(3));
  synchronize_files();
  EXPECT_EQ(file->get_lists().get_version(), 3);
}

TEST_F(RevocationFileTest, FileThatAppearsAfterTheWorkersStartIsAppliedToTheGateway) {
  GatewayNode node{make_address(0, 0), make_config(0), 1};
  RevocationWorker worker(settings, file_path, *node.security);
  EXPECT_THAT(worker.apply_lists(node.get_time(), node.gateway), IsEmpty());
  EXPECT_EQ(node.security->get_revocation_version(), 0);
  fs::create_directory(state_directory);
  write_private_file(stored_path, make_list(3));
  for (int poll_count = 0; poll_count < 3000 && worker.apply_lists(node.get_time(), node.gateway).empty(); ++poll_count)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(node.security->get_revocation_version(), 3);
}

TEST_F(RevocationFileTest, ListFromAPeerIsStored) {
  GatewayNode node{make_address(0, 0), make_config(0), 1};
  {
    const RevocationWorker worker(settings, file_path, *node.security);
    node.gateway.update_revocation_list(node.get_time(), make_simulated_revocation_list(5, {}));
  }
  EXPECT_EQ(read_file(stored_path, 1000), make_list(5));
}

TEST_F(RevocationFileTest, ListBesideTheGatewayFileIsLoadedAndStored) {
  give_list(make_list(4));
  EXPECT_EQ(read_file(stored_path, 1000), make_list(4));
}

TEST_F(RevocationFileTest, ForeignListIsReportedOnce) {
  fs::create_directory(state_directory);
  write_private_file(stored_path, make_list(3, {}, 2));
  EXPECT_THAT(file->load_lists(), testing::ElementsAre(HasSubstr("stored.crl")));
  synchronize_files();
  EXPECT_EQ(file->get_lists().get_version(), 0);
}

TEST_F(RevocationFileTest, DivergentListsSurviveARestartUntilOneContainsThem) {
  give_list(make_list(2, {kFirst}));
  give_list(make_list(3, {kSecond}));
  restart_gateway();
  EXPECT_TRUE(security->is_revoked(kFirst) && security->is_revoked(kSecond));
  give_list(make_list(4, {kFirst, kSecond}));
  EXPECT_EQ(std::distance(fs::directory_iterator(state_directory), {}), 2);
}

TEST_F(RevocationFileTest, AnOlderOrEmptyStoredFileIsRepaired) {
  give_list(make_list(2, {kFirst}));
  for (const std::string& content : {make_list(1), std::string()}) {
    write_private_file(stored_path, content);
    restart_gateway();
    EXPECT_TRUE(security->is_revoked(kFirst));
    file->load_lists();
    EXPECT_EQ(file->store_lists(), "");
    EXPECT_EQ(read_file(stored_path, 1000), make_list(2, {kFirst}));
  }
}

TEST_F(RevocationFileTest, ADamagedFileWithoutACopyPreventsTheStart) {
  give_list(make_list(2, {kFirst}));
  write_private_file(adjacent_path, "");
  EXPECT_THAT([&] { restart_gateway(); }, ThrowsMessage<InputError>(HasSubstr("revocations.crl: expected")));
  write_private_file(adjacent_path, make_list(1));
  for (const auto& entry : fs::directory_iterator(state_directory)) fs::resize_file(entry, 0);
  EXPECT_THAT([&] { restart_gateway(); }, ThrowsMessage<InputError>(HasSubstr("/state/")));
}

TEST_F(RevocationFileTest, TheListsOfAnEarlierAuthorityAreIgnored) {
  give_list(make_list(2, {kFirst}));
  write_private_file(adjacent_path, make_list(1, {}, 2));
  restart_gateway(2);
  EXPECT_EQ(security->get_revocation_version(), 1);
}

TEST_F(RevocationFileTest, AFailedWriteIsRetried) {
  write_private_file(state_directory, "not a directory");
  write_private_file(adjacent_path, make_list(2));
  file->load_lists();
  EXPECT_NE(file->store_lists(), "");
  fs::remove(state_directory);
  synchronize_files();
  EXPECT_EQ(read_file(stored_path, 1000), make_list(2));
}

TEST_F(RevocationFileTest, TheListsOfAnEarlierSiteNameAreLoadedUnlessTheyAreDamaged) {
  settings.state_directory = state_directory;
  settings.revocation_file.clear();
  restart_gateway();
  give_list(make_list(2, {kFirst}));
  write_private_file(state_directory / "site2-gateway-0.crl", "damaged");
  settings.gateway = make_config(1);
  restart_gateway();
  EXPECT_TRUE(security->is_revoked(kFirst));
  synchronize_files();
  EXPECT_TRUE(fs::exists(state_directory / "site0-gateway-0.crl"));
  EXPECT_TRUE(fs::exists(state_directory / "site1-gateway-0.crl"));
}

TEST_F(RevocationFileTest, AListOfAnotherIndexIsLoaded) {
  settings.revocation_file.clear();
  write_private_file(directory.get_path() / "SITE0-gateway-1.crl", make_list(2, {kFirst}));
  restart_gateway();
  EXPECT_TRUE(security->is_revoked(kFirst));
}

TEST_F(RevocationFileTest, AStalledFileDoesNotBlockTheGatewaysThread) {
  GatewayNode node{make_address(0, 0), make_config(0), 1};
  RevocationWorker worker(settings, file_path, *node.security);
  ASSERT_EQ(mkfifo(adjacent_path.c_str(), 0600), 0);
  {
    const FileDescriptor pipe(open(adjacent_path.c_str(), O_WRONLY | O_CLOEXEC));  // Returns once the worker reads.
    node.gateway.update_revocation_list(node.get_time(), make_simulated_revocation_list(1, {}));
    worker.request_storage();
    EXPECT_THAT(worker.apply_lists(node.get_time(), node.gateway), IsEmpty());
    fs::remove(adjacent_path);
  }
  std::vector<std::string> lines;
  for (; lines.empty(); std::this_thread::sleep_for(1ms)) lines = worker.apply_lists(node.get_time(), node.gateway);
  EXPECT_THAT(lines, testing::ElementsAre(HasSubstr("revocations.crl: expected"), "revocation list 1 is in force"));
  EXPECT_EQ(read_file(stored_path, 1000), make_list(1));
}

}  // namespace
}  // namespace viewcast::gateway_test

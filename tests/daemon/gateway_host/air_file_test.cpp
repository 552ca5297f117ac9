#include "daemon/gateway_host/air_file.h"

#include <gtest/gtest.h>

#include "core/base/xxhash.h"
#include "core/gateway/gateway_network.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "support/temporary_directory.h"

namespace viewcast::gateway_test {
namespace {

// Site 0 has stored that it is on the air. Site 1 is its configured peer, and does not run.
class AirFileTest : public testing::Test {
 protected:
  AirFileTest() {
    config_.peers.push_back({make_site_name(1), {make_address(1, 0)}});
    start_gateway();
    get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/false, {});
    file_.reset();
  }

  AirSwitch& get_air_switch() { return node_->gateway.get_air_switch(); }

  void start_gateway() {
    file_.reset();
    node_ = &network_.start_gateway(0, config_);
    file_.emplace(node_->get_time(), path_, get_air_switch(), owner_);
    network_.run_for(6s);
  }

  // Rewrites the file in place, with a valid checksum.
  void replace_trailer(const std::string& trailer) {
    const std::string content = read_file(path_, 1 << 20);
    const size_t header_size = content.find('\n', content.find('\n') + 1) + 1;
    const std::string body = content.substr(header_size, content.rfind("\nviewcast origin ") - header_size) + trailer;
    write_text_file(path_, fmt::format("viewcast air state 1\n{:016x}\n{}", XXH64(body.data(), body.size(), 0), body));
  }

  // Starts a gateway of another site, which has no peers, on the same state directory.
  void start_site(size_t site_index) {
    file_.reset();
    network_.kill_node(*node_);
    // The simulated starts are closer together than the resolution of the files' times.
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path()))
      std::filesystem::last_write_time(entry, entry.last_write_time() - 1s);
    path_.replace_filename(make_site_name(site_index) + "-gateway-0.air");
    node_ = &network_.start_gateway(site_index, make_config(site_index));
    file_.emplace(node_->get_time(), path_, get_air_switch(), owner_);
    network_.run_for(6s);
  }

  // Stores an `off` as release 0.3.0 does, and restarts under another site name.
  void upgrade_with_rename() {
    start_site(0);
    get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/true, {});
    file_.reset();
    replace_trailer("");
    start_site(2);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "site0-gateway-0.air";
  AirFileOwner owner_{"10.0.0.1:7400", "/a/gateway.toml"};
  GatewayNetwork network_;
  GatewayConfig config_ = make_config(0);
  GatewayNode* node_ = nullptr;
  std::optional<AirFile> file_;
};

TEST_F(AirFileTest, ARestartOfTheProcessNeedsNoPeer) {
  start_gateway();
  EXPECT_FALSE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, ANewNameAddressAndPathKeepAnOff) {
  start_site(0);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/true, {});
  owner_ = {"10.0.0.2:7400", "/b/gateway.toml"};
  start_site(2);
  EXPECT_TRUE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, AnUnreadableFileOfAnEarlierNameCountsAsAnOffUntilAnOn) {
  // Unlike a file's mode, this also prevents root from reading it.
  std::filesystem::remove(path_);
  std::filesystem::create_directory(path_);
  std::filesystem::last_write_time(path_, std::filesystem::last_write_time(path_) - 1s);
  start_site(2);
  EXPECT_TRUE(node_->get_status().is_off_air);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/false, {});
  start_site(2);
  EXPECT_FALSE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, AnUnreadableFileOfAPeerIsIgnored) {
  std::filesystem::remove(path_);
  std::filesystem::create_directory(path_);
  owner_.peer_sites = {make_site_id(make_site_name(0))};
  start_site(2);
  EXPECT_FALSE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, ARenameWithTheUpgradeKeepsAnOffOutsideTheServiceUntilAnOn) {
  upgrade_with_rename();
  EXPECT_TRUE(node_->get_status().is_off_air);
  // The file may be that of a running gateway.
  EXPECT_EQ(read_file(directory_.get_path() / "site0-gateway-0.air", 1 << 20).find("origin"), std::string::npos);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/false, {});
  start_site(2);
  EXPECT_FALSE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, ANewSiteIgnoresTheFileOfAPeerOnRelease030) {
  owner_.peer_sites = {make_site_id(make_site_name(0))};
  upgrade_with_rename();
  EXPECT_FALSE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, ASiteThatReturnsToAnEarlierNameAtANewAddressKeepsItsOff) {
  start_site(2);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/true, {});
  owner_.address = "10.0.0.2:7400";
  start_site(0);
  EXPECT_TRUE(node_->get_status().is_off_air);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/false, {});
  start_site(0);
  EXPECT_FALSE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, ARenamedSiteKeepsItsOffCommandsUntilAnOn) {
  start_site(0);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/true, 3);
  for (const size_t site_index : {2, 2, 0, 3}) {
    start_site(site_index);
    EXPECT_TRUE(get_air_switch().get_state().is_off_air(3));
    EXPECT_FALSE(get_air_switch().get_state().is_off_air(4));
  }
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/false, {});
  start_site(3);
  EXPECT_FALSE(get_air_switch().get_state().is_off_air(3));
}

// A gateway at another address, like one of release 0.3.0, reads only the file of its own site.
TEST_F(AirFileTest, TheFileOfASitesEarlierNameKeepsItsOff) {
  start_site(0);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/true, {});
  start_site(2);
  owner_ = {"10.0.0.1:740", "/b/gateway.toml"};
  start_site(0);
  EXPECT_TRUE(node_->get_status().is_off_air);
}

TEST_F(AirFileTest, ASiteThatSharesTheDirectoryIgnoresTheOtherSitesOff) {
  const AirFileOwner first_owner = owner_;
  const AirFileOwner second_owner = owner_ = {"10.0.0.1:740", "/b/gateway.toml"};
  start_site(2);
  owner_ = first_owner;
  start_site(0);
  get_air_switch().apply_command(node_->get_time(), /*is_off_air=*/true, {});
  owner_ = second_owner;
  start_site(2);
  EXPECT_FALSE(node_->get_status().is_off_air);
  start_site(0);
  EXPECT_TRUE(node_->get_status().is_off_air);
}

}  // namespace
}  // namespace viewcast::gateway_test

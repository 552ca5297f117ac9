#include "daemon/gateway_host/known_site_file.h"

#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"
#include "support/temporary_directory.h"

namespace viewcast::gateway_test {
namespace {

// Sites 1 and 2 dial site 0. Site 1 crashes, and the other two restart in turn.
class KnownSiteFileTest : public testing::Test {
 protected:
  KnownSiteFileTest() {
    const GatewayNode& crashed_node = start_dialing_site(1);
    start_dialing_site(2);
    restart_gateway();
    network_.kill_node(crashed_node);
  }

  GatewayNode& start_dialing_site(size_t site_index) {
    GatewayConfig config = make_config(site_index);
    config.peers = {{.addresses = {make_address(0, 0)}}};
    return network_.start_gateway(site_index, config);
  }

  void restart_gateway() {
    node_ = &network_.start_gateway(0, make_config(0));
    KnownSiteFile file(node_->get_time(), path_);
    for (int second = 0; second < 12; ++second) {
      network_.run_for(1s);
      file.update_sites(node_->get_time(), node_->gateway.get_membership());
    }
  }

  void remove_crashed_site() {
    const std::array serials = {make_record_serial(make_removal_record_name(make_site_id("site1")), 1)};
    node_->gateway.update_revocation_list(node_->get_time(), make_simulated_revocation_list(1, serials));
  }

  bool is_site_listed_after_revocation() {
    restart_gateway();
    start_dialing_site(2);
    network_.run_for(6s);
    const auto is_listed = [&] {
      return std::ranges::count(node_->get_status().sites, "site1", &SiteStatus::site_name) > 0;
    };
    EXPECT_TRUE(is_listed());
    remove_crashed_site();
    network_.run_for(15s);
    return is_listed();
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "peers";
  GatewayNetwork network_;
  GatewayNode* node_ = nullptr;
};

TEST_F(KnownSiteFileTest, ACrashedSiteLeavesWhenItIsRevokedAfterRestarts) {
  restart_gateway();
  EXPECT_FALSE(is_site_listed_after_revocation());
}

TEST_F(KnownSiteFileTest, ACrashedSiteThatEveryGatewayHasForgottenIsAbsentUntilItIsRevoked) {
  const auto list_absent_sites = [&] { return node_->get_status().unknown_site_names; };
  network_.kill_node(*node_);
  start_dialing_site(2);
  restart_gateway();
  EXPECT_EQ(list_absent_sites(), std::vector<std::string>{"site1"});
  remove_crashed_site();
  network_.run_for(2s);
  EXPECT_TRUE(list_absent_sites().empty());
}

TEST_F(KnownSiteFileTest, ADamagedFileActsAsAnEmptyOne) {
  ASSERT_EQ(write_state_file(path_, "damaged"), "");
  network_.kill_node(*node_);
  start_dialing_site(2);
  restart_gateway();
  EXPECT_TRUE(node_->get_status().unknown_site_names.empty());
}

}  // namespace
}  // namespace viewcast::gateway_test

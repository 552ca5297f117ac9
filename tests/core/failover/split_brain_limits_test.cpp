// The known issues that remain when a site's gateways lose each other or their clients, each with its control. After a
// fix, an ExpectedFailure test gets the expectation of its control.
#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"
#include "core/viewer/gateway_selector.h"

namespace viewcast::gateway_test {
namespace {

// Site 0 is the studio. It has two gateways, of which gateway 0 is active at first.
class ClaimantLimitsTest : public testing::Test {
 protected:
  // A client's sessions by gateway index. It has none with a gateway that it does not reach.
  using Sessions = std::map<uint16_t, ScriptedPeer*>;

  void start_sites(const std::vector<uint16_t>& gateway_counts) {
    network_.is_reachable = [this](const auto& source, const auto& destination) {
      return !cut_paths_.contains({source, destination});
    };
    for (size_t site_index = 0; site_index < gateway_counts.size(); ++site_index) {
      for (uint16_t index = 0; index < gateway_counts[site_index]; ++index) {
        GatewayConfig config = make_config(site_index, index, gateway_counts[site_index]);
        if (site_index > 0) config.peers = {{.addresses = {make_address(0, 0)}}};
        sites_[site_index].push_back(&network_.start_gateway(site_index, config));
      }
    }
    network_.run_for(5s);
  }

  Sessions connect_client(Role role, const std::vector<uint16_t>& gateway_indexes, size_t site_index = 0) {
    Sessions sessions;
    for (const uint16_t index : gateway_indexes) {
      ScriptedPeer& peer = network_.connect_peer(*sites_[site_index][index], {role, make_site_name(site_index)});
      peer.transport.set_heartbeat_interval(peer.gateway, kClientHeartbeatInterval);
      sessions[index] = &peer;
    }
    network_.run_for(3s);
    return sessions;
  }

  void cut_pair(const SocketAddress& first, const SocketAddress& second, Duration duration) {
    cut_paths_.insert({{first, second}, {second, first}});
    network_.run_for(duration);
  }
  void cut_siblings() { cut_pair(make_address(0, 0), make_address(0, 1), 4s); }

  // The index of the studio's gateway to which site site_index has a link, or -1.
  int get_linked_index(size_t site_index) {
    const std::vector<SiteStatus> statuses = sites_[site_index][0]->get_status().sites;
    const std::optional<LinkStatus>& link = std::ranges::find(statuses, "site0", &SiteStatus::site_name)->link;
    return link ? link->gateway_index : -1;
  }

  GatewayNetwork network_;
  std::map<size_t, std::vector<GatewayNode*>> sites_;
  std::set<std::pair<SocketAddress, SocketAddress>> cut_paths_;
};

class SingleGatewayViewerTest : public ClaimantLimitsTest {
 protected:
  // Adds a viewer that reaches only gateway 0, and cuts all paths between gateways.
  bool does_camera_follow_viewer(bool has_claimant_viewer = false) {
    const Sessions camera = connect_client(Role::kCamera, {0, 1});
    connect_client(Role::kViewer, {0});
    if (has_claimant_viewer) connect_client(Role::kViewer, {1});
    for (const GatewayNode* node : sites_[0]) cut_pair(node->address, make_address(1, 0), 0s);
    cut_siblings();
    GatewaySelector selector;
    for (const auto& [index, session] : camera) {
      const auto peer = static_cast<PeerId>(index + 1);
      selector.add_gateway(TimePoint(), peer, index);
      selector.receive_message(peer, Topic::kGatewayRole, session->messages.at(Topic::kGatewayRole));
    }
    for (const TimePoint now : {TimePoint(), TimePoint(1s)})
      selector.select_gateway(now, [now](PeerId /*peer*/) { return now; });
    return selector.get_active_gateway()->index == 0;
  }
};

TEST_F(SingleGatewayViewerTest, CameraFollowsTheOnlyClaimantWithAViewer) {
  start_sites({2, 1});
  EXPECT_TRUE(does_camera_follow_viewer());
}

TEST_F(SingleGatewayViewerTest, ExpectedFailureCameraFollowsAClaimantWithAsManyClients) {
  start_sites({2, 1});
  EXPECT_FALSE(does_camera_follow_viewer(/*has_claimant_viewer=*/true));
}

TEST_F(SingleGatewayViewerTest, ExpectedFailureCameraOfTheOnlySiteFollowsTheClaimantWithoutViewers) {
  start_sites({2});
  EXPECT_FALSE(does_camera_follow_viewer());
}

class ClaimantWithoutCamerasTest : public ClaimantLimitsTest {
 protected:
  // Only gateway 1 keeps the camera, and site 2 then loses that gateway. Without a link, it would use site 1 as a
  // relay.
  bool has_link_to_claimant_without_cameras(bool has_more_viewers) {
    const Sessions camera = connect_client(Role::kCamera, {0, 1});
    connect_client(Role::kViewer, {0, 1});
    const Sessions viewer = connect_client(Role::kViewer, {0, 1});
    network_.kill_node(*camera.at(0));
    if (has_more_viewers) network_.kill_node(*viewer.at(1));
    cut_siblings();
    cut_pair(make_address(0, 1), make_address(2, 0), 25s);
    EXPECT_EQ(get_linked_index(1), 1);
    return get_linked_index(2) == 0;
  }
};

TEST_F(ClaimantWithoutCamerasTest, SiteUsesTheRelay) {
  start_sites({2, 1, 1});
  EXPECT_FALSE(has_link_to_claimant_without_cameras(/*has_more_viewers=*/false));
}

TEST_F(ClaimantWithoutCamerasTest, ExpectedFailureSiteKeepsTheClaimantIfItHasMoreViewers) {
  start_sites({2, 1, 1});
  EXPECT_TRUE(has_link_to_claimant_without_cameras(/*has_more_viewers=*/true));
}

class RemoteSiteTest : public ClaimantLimitsTest {
 protected:
  // The standby of the site with the lower id, which acts first, has no camera when the active gateways lose each
  // other.
  bool does_standby_without_cameras_take_over() {
    const size_t site_index = make_site_id("site0") < make_site_id("site1") ? 0 : 1;
    start_sites({2, 2});
    connect_client(Role::kCamera, {0}, site_index);
    connect_client(Role::kViewer, {0, 1}, site_index);
    cut_pair(make_address(0, 0), make_address(1, 0), 10s);
    return sites_[site_index][1]->get_status().takeover_count > 0;
  }

  // Gateway 1 stops receiving site 1, which follows it. Returns the time until site 1 has a link to gateway 0.
  Duration measure_recovery_time() {
    start_sites({2, 1});
    cut_siblings();
    EXPECT_EQ(get_linked_index(1), 1);
    cut_paths_.insert({make_address(1, 0), make_address(0, 1)});
    Duration elapsed{};
    for (; elapsed < 30s && get_linked_index(1) != 0; elapsed += 100ms) network_.run_for(100ms);
    return elapsed;
  }
};

TEST_F(RemoteSiteTest, SiteRepairsTheCutForAStandbyWithoutCameras) {
  EXPECT_FALSE(does_standby_without_cameras_take_over());
}

// The timeout of an idle link is 3.2 s.
TEST_F(RemoteSiteTest, SiteLeavesAClaimantThatDoesNotReceiveIt) {
  EXPECT_LT(measure_recovery_time(), 4s);
}

}  // namespace
}  // namespace viewcast::gateway_test

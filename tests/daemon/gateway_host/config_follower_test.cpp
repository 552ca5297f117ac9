#include "daemon/gateway_host/config_follower.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "platform/files/write_file.h"
#include "support/temporary_directory.h"

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

SocketAddress parse_address(std::string_view text) {
  return parse_socket_address(text).value();
}

class ConfigFollowerTest : public testing::Test {
 protected:
  // `text` continues the [site] table.
  void write_file(const std::string& text) {
    write_text_file(path_,
                    "[gateway]\nlisten = '0.0.0.0:7400'\ncredential = 'a.pem'\n"
                    "[site]\nname = 'nyc'\nuplink_mbps = 100\ndownlink_mbps = 100\n" +
                        text);
  }

  ConfigFollower start_follower(const std::string& text) {
    write_file(text);
    GatewayFile file = load_gateway_file(path_);
    file.gateway.receive_buffer_size = 1234;
    ConfigFollower follower(path_, file, file.listen_address, [this](std::string_view name) {
      if (!records_.contains(name)) throw InputError(std::string(name) + " is unknown");
      return records_.at(name);
    });
    run_lookups(follower);
    return follower;
  }

  bool run_lookups(ConfigFollower& follower) {
    return follower.wait_for_changes(now_ += AddressTracker::kRefreshInterval, 60s);
  }

  bool reload_file(ConfigFollower& follower, const std::string& text) {
    write_file(text);
    follower.request_reload();
    return run_lookups(follower);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "gateway.toml";
  std::map<std::string_view, std::vector<SocketAddress>> records_;
  TimePoint now_;
};

TEST_F(ConfigFollowerTest, UnusableAddressesAreLoggedOnceAndLeaveTheOthersInUse) {
  records_["lon.test:1"] = {parse_address("192.0.2.1:1"), parse_address("192.0.2.2:1"), parse_address("[::2]:1")};
  ConfigFollower follower = start_follower("[[peers]]\naddresses = ['gone.test:1', '[::1]:1', 'LON.test:1']");
  EXPECT_THAT(follower.get_config().peers.at(0).addresses,
              ElementsAre(parse_address("192.0.2.1:1"), parse_address("192.0.2.2:1")));
  EXPECT_THAT(follower.take_log_lines(),
              ElementsAre(HasSubstr(R"(set gateway.listen = "[::]:7400")"), HasSubstr("gone.test:1 is unknown")));
  records_["lon.test:1"] = {parse_address("192.0.2.3:1")};
  EXPECT_TRUE(run_lookups(follower));
  EXPECT_EQ(follower.get_config().peers.at(0).addresses, records_["lon.test:1"]);
  EXPECT_THAT(follower.take_log_lines(), IsEmpty());
}

TEST_F(ConfigFollowerTest, SiblingsKeepTheirIndexesAndEveryAddressIsDialed) {
  records_["c.test:1"] = {parse_address("192.0.2.1:1"), parse_address("192.0.2.2:1")};
  const ConfigFollower follower = start_follower("gateways = ['a.test:1', 'b.test:1', 'c.test:1']");
  EXPECT_THAT(follower.get_config().site_gateways,
              ElementsAre(testing::_, SocketAddress{}, parse_address("192.0.2.1:1")));
  EXPECT_THAT(follower.get_config().peers.at(0).addresses, ElementsAre(parse_address("192.0.2.2:1")));
}

TEST_F(ConfigFollowerTest, AnnouncedAddressesFitTheRecordAndCoverEveryGateway) {
  for (uint32_t ip = 1; ip <= kMaxGatewaysPerSite; ++ip)
    records_["a.test:1"].push_back(SocketAddress::from_ipv4(ip, 1));
  const ConfigFollower follower = start_follower("public_addresses = ['a.test:1', '192.0.2.9:1']");
  EXPECT_EQ(follower.get_config().public_addresses.size(), kMaxGatewaysPerSite);
  EXPECT_THAT(follower.get_config().public_addresses, testing::Contains(parse_address("192.0.2.9:1")));
}

TEST_F(ConfigFollowerTest, ReloadAppliesAWholeFileOrNothing) {
  ConfigFollower follower = start_follower("");
  EXPECT_TRUE(reload_file(follower, "[space]\ndeadline_ms = 400\n[[peers]]\naddresses = ['192.0.2.1:1']"));
  EXPECT_FALSE(reload_file(follower, "[space]\ndeadline_ms = 500\n[[peers]]"));
  EXPECT_FALSE(reload_file(follower, "dscp = 34\n[space]\ndeadline_ms = 500\nframes_per_second = 30"));
  EXPECT_THAT(follower.take_log_lines(), ElementsAre(HasSubstr("reloaded"), HasSubstr("peers[0].addresses is missing"),
                                                     HasSubstr("site.dscp, space.frames_per_second needs a restart")));
  EXPECT_EQ(follower.get_config().deadline, 400ms);
  EXPECT_EQ(follower.get_config().peers.size(), 1);
  EXPECT_EQ(follower.get_config().receive_buffer_size, 1234);
}

TEST_F(ConfigFollowerTest, EachKeyIsAppliedOrNeedsARestart) {
  const auto format_config = [](const ConfigFollower& follower) {
    return format_gateway_file({.gateway = follower.get_config()});
  };
  for (const char* text :
       {"public_addresses = ['192.0.2.1:1']", "uplink_limit_mbps = 50", "local_networks = ['192.0.2.0/24']",
        "stage = [1, 0, 0]", "stage_yaw_deg = 90", "dancer_positions = [[1, 0, 0]]", "[space]\ndeadline_ms = 400",
        "[space]\nsync_scope = 'site'", "[space]\nsites = ['nyc', 'lon']", "[[peers]]\naddresses = ['192.0.2.1:1']",
        "[[cameras]]\nindex = 0\nposition = [0, 1, 2]\norientation = [0, 0, 0, 1]"}) {
    ConfigFollower follower = start_follower("");
    const std::string previous_config = format_config(follower);
    EXPECT_TRUE(reload_file(follower, text)) << text;
    EXPECT_NE(format_config(follower), previous_config) << text;
  }
  for (const char* text :
       {"gateways = ['192.0.2.1:1', '192.0.2.2:1']", "starts_off_air = false", "dscp = 34",
        "[space]\nframes_per_second = 30", "[time]\nsource = 'none'", "[http]\nlisten = '127.0.0.1:7480'"}) {
    ConfigFollower follower = start_follower("");
    EXPECT_FALSE(reload_file(follower, text)) << text;
    EXPECT_THAT(follower.take_log_lines(), testing::Contains(HasSubstr("needs a restart"))) << text;
  }
}

}  // namespace
}  // namespace viewcast

#include <gmock/gmock.h>

#include <regex>

#include "core/base/error.h"
#include "daemon/config/gateway_file.h"
#include "platform/files/read_file.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

SocketAddress resolve_numeric_address(std::string_view text) {
  const std::optional<SocketAddress> address = parse_socket_address(text);
  if (!address) throw InputError("expected HOST:PORT");
  return *address;
}

GatewayFile parse_text(std::string_view text) {
  return parse_gateway_file(text, "/etc/viewcast/nyc.toml", resolve_numeric_address);
}

std::string read_manual_example() {
  const std::string manual = read_file(VIEWCAST_SOURCE_DIRECTORY "/docs/configuration.md", 1 << 20);
  const size_t start = manual.find("version = 1");
  return manual.substr(start, manual.find("```", start) - start);
}

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(GatewayFileTest, ManualsExampleIsValid) {
  const GatewayFile file = parse_text(read_manual_example());
  EXPECT_EQ(file.credential_file, "/etc/viewcast/nyc-gateway-0.pem");
  EXPECT_EQ(file.gateway.layout.site_name, "nyc");
  EXPECT_EQ(file.addresses.site_gateways.at(1), "10.0.0.11:7400");
  EXPECT_EQ(file.gateway.uplink_capacity, BitRate::from_mbps(200));
  EXPECT_NEAR(file.gateway.layout.cameras.at(0).horizontal_fov_radians, 1.5708, 1e-4);
}

TEST(GatewayFileTest, MinimalFileHasTheDefaults) {
  const GatewayFile file = parse_text(R"(gateway = {listen = "[::]:7400", credential = "/a.pem"}
                                         site = {name = "relay", uplink_mbps = 1000, downlink_mbps = 1e3})");
  EXPECT_EQ(file.credential_file, "/a.pem");
  EXPECT_EQ(file.gateway.deadline, 300ms);
  EXPECT_EQ(file.gateway.frames_per_second, 15);
  EXPECT_FALSE(file.http);
  EXPECT_EQ(file.time.chrony_address, parse_socket_address("127.0.0.1:323"));
}

TEST(GatewayFileTest, TimeTableSelectsOneSource) {
  const auto parse_time = [](const std::string& table) {
    const GatewayFile file = parse_text(R"(gateway = {listen = "[::]:7400", credential = "/a.pem"}
                                           site = {name = "a", uplink_mbps = 1, downlink_mbps = 1}
                                           time = )" +
                                        table);
    return parse_text(format_gateway_file(file)).time;
  };
  EXPECT_EQ(parse_time("{wall_clock_error_ms = 0.5}").wall_clock_error, 500us);
  EXPECT_FALSE(parse_time("{wall_clock_error_ms = 2}").chrony_address);
  EXPECT_EQ(parse_time("{chrony_address = '[::1]:99'}").chrony_address, parse_socket_address("[::1]:99"));
  EXPECT_FALSE(parse_time("{source = 'none'}").chrony_address);
  for (const auto& error : {std::pair("{source = 'gps'}", "expected chrony, wall_clock or none"),
                            std::pair("{source = 'wall_clock'}", "time.wall_clock_error_ms is missing"),
                            std::pair("{source = 'none', wall_clock_error_ms = 2}", "the time source is none"),
                            std::pair("{wall_clock_error_ms = -1}", "time.wall_clock_error_ms = -1")}) {
    EXPECT_THAT([&] { parse_time(error.first); }, ThrowsMessage<InputError>(HasSubstr(error.second)));
  }
}

TEST(GatewayFileTest, AnEmptyListOfLocalNetworksIsNotTheDefault) {
  std::string text = read_manual_example();
  text.insert(text.find("uplink_mbps"), "local_networks = []\n");
  EXPECT_EQ(parse_text(format_gateway_file(parse_text(text))).gateway.local_networks, std::vector{IpNetwork{}});
}

TEST(GatewayFileTest, WrittenFileReadsBack) {
  GatewayFile file = parse_text(read_manual_example());
  file.gateway.uplink_limit = BitRate::from_mbps(0.5);
  file.gateway.frames_per_second = 29.97F;
  file.gateway.policy = Policy::kHub;
  file.dscp = 34;
  file.gateway.local_networks = {IpNetwork::from_ipv4(0x0A010000, 16), {.ip = {0xFD}, .prefix_length = 48}};
  file.addresses.peers.at(0).addresses = {"studio.test:7400", "[2001:db8::1]:7400"};
  file.gateway.layout.dancer_positions = {{1e-7F, 0, -2.5F}};
  file.revocation_file = "/a \"quoted\" \\ päth\n.crl";
  file.http->site_urls = {"http://[::1]:7480"};
  const GatewayFile copy = parse_text(format_gateway_file(file));
  EXPECT_EQ(copy.revocation_file, file.revocation_file);
  EXPECT_EQ(copy.gateway.uplink_limit, file.gateway.uplink_limit);
  EXPECT_EQ(copy.gateway.frames_per_second, 29.97F);
  EXPECT_EQ(copy.dscp, 34);
  EXPECT_EQ(copy.gateway.local_networks, file.gateway.local_networks);
  EXPECT_EQ(copy.gateway.policy, Policy::kHub);
  EXPECT_EQ(copy.gateway.layout.dancer_positions, file.gateway.layout.dancer_positions);
  EXPECT_EQ(copy.addresses, file.addresses);
  EXPECT_EQ(copy.http->site_urls, file.http->site_urls);
}

std::string make_stage_file(const std::string& origin_field, const std::string& further_cameras = "") {
  return R"(gateway = {listen = "[::]:7400", credential = "/a.pem"}
            cameras = [{index = 0, position = [0, 1, 2], orientation = [0, 0, 0, 1])" +
         origin_field + "}" + further_cameras + R"(]
            [site]
            name = "a"
            uplink_mbps = 1
            downlink_mbps = 1
            stage = [10, 0.5, 0]
            stage_yaw_deg = 90
            dancer_positions = [[1, 0, 0]])";
}

TEST(GatewayFileTest, PlacesStageRelativeCamerasAndWritesThemAsStated) {
  const std::string text = format_gateway_file(parse_text(make_stage_file(", relative_to = 'stage'")));
  const auto is_near = [](const std::vector<float>& values) {
    return testing::Pointwise(testing::FloatNear(1e-5F), values);
  };
  const GatewayFile file = parse_text(text);
  EXPECT_THAT(file.gateway.layout.cameras.at(0).position, is_near({12, 1.5, 0}));
  EXPECT_THAT(file.gateway.layout.cameras.at(0).orientation, is_near({0, 0.707107F, 0, 0.707107F}));
  EXPECT_THAT(file.gateway.layout.dancer_positions.at(0), is_near({10, 0.5, -1}));
  EXPECT_THAT(file.stage_relative_layout.value().cameras.at(0).position, is_near({0, 1, 2}));
  EXPECT_EQ(format_gateway_file(file), text);
}

TEST(GatewayFileTest, CamerasWithoutAnOriginStayInTheSharedSpace) {
  const SiteLayout layout = parse_text(format_gateway_file(parse_text(make_stage_file("")))).gateway.layout;
  EXPECT_THAT(layout.cameras.at(0).position, testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(layout.dancer_positions.at(0), testing::ElementsAre(1, 0, 0));
}

TEST(GatewayFileTest, RejectsUnknownAndMixedPoseOrigins) {
  EXPECT_THAT([] { parse_text(make_stage_file(", relative_to = 'room'")); },
              ThrowsMessage<InputError>(HasSubstr("expected space or stage")));
  const std::string second_camera = ", {index = 1, position = [0, 1, 2], orientation = [0, 0, 0, 1]}";
  EXPECT_THAT([&] { parse_text(make_stage_file(", relative_to = 'stage'", second_camera)); },
              ThrowsMessage<InputError>(HasSubstr("relative_to differs from the first camera's")));
}

TEST(GatewayFileTest, ByteOrderMarkAndCarriageReturnsChangeNothing) {
  const std::string text = read_manual_example();
  EXPECT_EQ(format_gateway_file(parse_text("\xEF\xBB\xBF" + std::regex_replace(text, std::regex("\n"), " \r\n\r\n"))),
            format_gateway_file(parse_text(text)));
}

TEST(GatewayFileTest, ErrorNamesFileFieldAndValue) {
  struct Case {
    std::string original;
    std::string replacement;
    std::string expected_message;
  };
  const std::vector<Case> cases = {
      {"uplink_mbps = 200", "uplink_mbps = -5", "nyc.toml:12: site.uplink_mbps = -5: expected a number from"},
      {"uplink_mbps = 200", "uplink_mbps = nan", "site.uplink_mbps = nan"},
      {"uplink_mbps = 200", "uplink_mbps = \"200\"", "site.uplink_mbps = \"200\": expected a number"},
      {"uplink_mbps = 200", "", "site.uplink_mbps is missing"},
      {"uplink_mbps = 200", "Uplink_Mbps = 200", "site.Uplink_Mbps = 200: unknown key; expected one of name,"},
      {"uplink_mbps = 200", "uplink_mbps = 200,5", "nyc.toml:12:18: "},
      {"uplink_mbps = 200", "local_networks = ['10.0.0.0/']", "expected a network such as"},
      {"uplink_mbps = 200", "local_networks = ['10.0.0.0/33']", "expected a network such as"},
      {"version = 1", "version = 2\nnew_key = 1", "version = 2: expected 1"},
      {"version = 1", "version = '1'", "expected 1, without quotes"},
      {"index = 0", "index = 2", "gateway.index = 2: site.gateways lists 2 addresses"},
      {"name = \"nyc\"", "name = \"new york\"", "site.name = \"new york\": expected 1 to 63 letters"},
      {"name = \"lon\"", "name = \"NYC\"", "peers[0].name = \"NYC\": the name is that of this site"},
      {"10.0.0.11:7400", "10.0.0.11", "site.gateways[1] = \"10.0.0.11\": address \"10.0.0.11\": expected HOST:PORT"},
      {"10.0.0.11:7400", "10.0.0.10:7400", "the address is listed twice"},
      {"203.0.113.10:7400", "0.0.0.0:7400", "site.public_addresses[0] = \"0.0.0.0:7400\": expected an address"},
      {"[2.5, 1.5, 6.0]", "[2.5, 1.5]", "cameras[0].position = [ 2.5, 1.5 ]: expected an array of 3 elements"},
      {"-0.0697, 0.7037", "0, 90", "expected a unit quaternion"},
      {"[[cameras]]", "[cameras]", "cameras = a table: expected an array"},
      {"deadline_ms = 300", "sync_scope = \"room\"", "space.sync_scope = \"room\""},
      {"deadline_ms = 300", "policy = \"fastest\"", "space.policy = \"fastest\""},
      {"version = 1", "\xFF\xFEv", "UTF-16"},
      {"version = 1", "a = " + std::string(100'000, '['), "nested"},
      {"version = 1", repeat_text("a.", 100'000) + "a = 1", "1000 dots"},
      {"version = 1",
       "a = [" + repeat_text("\n{" + repeat_text("a.", 990) + "a = [", 120) + repeat_text("]}", 120) + "]",
       "10000 dots"},
  };
  for (const Case& test_case : cases) {
    std::string text = read_manual_example();
    text.replace(text.find(test_case.original), test_case.original.size(), test_case.replacement);
    EXPECT_THAT([&] { parse_text(text); }, ThrowsMessage<InputError>(testing::AllOf(
                                               HasSubstr("nyc.toml"), HasSubstr(test_case.expected_message))));
  }
}

TEST(GatewayFileTest, UnreadableOrEndlessFileIsRefused) {
  EXPECT_THAT([] { load_gateway_file("/nonexistent/a.toml"); }, ThrowsMessage<InputError>(HasSubstr("No such file")));
  EXPECT_THAT([] { load_gateway_file("/dev/zero"); }, ThrowsMessage<InputError>(HasSubstr("is larger than")));
}

}  // namespace
}  // namespace viewcast

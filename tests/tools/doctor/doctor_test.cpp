// The doctor against session tables on loopback sockets, and its verdicts on given measurements.
#include "tools/doctor/doctor.h"

#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <future>
#include <thread>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/http/http_server.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/tls_security_provider.h"
#include "support/temporary_directory.h"
#include "tools/doctor/assessments.h"
#include "tools/doctor/running_gateway.h"
#include "tools/space/space_directory.h"

namespace viewcast {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

// Answers handshakes on its own thread, and drops datagrams that exceed `mtu`.
class RunningGateway final : public Endpoint, public SessionListener {
 public:
  explicit RunningGateway(const Credential& credential, size_t mtu = 1500, ProtocolSupport protocol = {})
      : security_(create_tls_security_provider(credential)), mtu_(mtu), protocol_(protocol) {}
  ~RunningGateway() override {
    host_.request_stop();
    thread_.join();
  }

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    if (datagram.size() + source.get_header_size() <= mtu_) table_.receive_datagram(now, source, datagram);
  }
  TimePoint advance(TimePoint now) override { return table_.advance(now); }
  void on_session_connected(TimePoint /*now*/, PeerId /*peer*/, const Identity& /*identity*/) override {
    ++session_count;
  }
  void on_session_disconnected(TimePoint /*now*/, PeerId /*peer*/) override {}
  void on_session_packet(TimePoint /*now*/, PeerId /*peer*/, uint64_t /*packet_number*/,
                         ByteSpan /*plaintext*/) override {}
  [[nodiscard]] SocketAddress get_address() const { return host_.get_local_address(); }

  void give_list(const ByteVector& list) {
    std::promise<void> completion;
    host_.post_task([&](TimePoint /*now*/) {
      security_->update_revocation_list(list);
      completion.set_value();
    });
    completion.get_future().wait();
  }

  std::atomic<int> session_count = 0;

 private:
  std::unique_ptr<SecurityProvider> security_;
  size_t mtu_;
  ProtocolSupport protocol_;
  UdpHost host_{{.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)}};
  SessionTable table_{{.seed = generate_seed(), .protocol = protocol_}, *security_, host_, *this};
  std::thread thread_{[this] { host_.run_endpoint(*this); }};
};

struct StatusApplication final : HttpApplication {
  [[nodiscard]] bool is_public_path(const std::string& /*path*/) const override { return true; }
  HttpResponse handle_request(const HttpRequest& /*request*/) override {
    return {.content_type = "application/json", .body = status_json};
  }
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& /*request*/,
                                                   WebSocketNotifier /*notify*/) override {
    return nullptr;
  }

  std::string status_json;
};

auto has_finding(FindingLevel severity, const std::string& subject, const std::string& observation) {
  return Contains(AllOf(Field(&Finding::severity, severity), Field(&Finding::subject, HasSubstr(subject)),
                        Field(&Finding::observation, HasSubstr(observation))));
}

class DoctorTest : public testing::Test {
 protected:
  DoctorTest() {
    space_.issue_credentials(std::array{own_identity_, peer_identity_});
    file_.gateway.layout.site_name = "nyc";
    file_.gateway.uplink_capacity = file_.gateway.downlink_capacity = BitRate::from_mbps(100);
    file_.listen_address = own_gateway_.emplace(load_credential(own_identity_)).get_address();
    file_.credential_file = space_.get_credential_path(own_identity_);
    file_.revocation_file = space_.get_revocation_path();
  }

  Credential load_credential(const Identity& identity) {
    return Credential::load_file(space_.get_credential_path(identity));
  }
  std::vector<Finding> run_doctor(const ServicePaths& service = {}) {
    const std::filesystem::path path = directory_.get_path() / "gateway.toml";
    if (!file_.gateway.peers.empty()) file_.addresses = format_addresses(file_.gateway);
    std::ofstream(path) << format_gateway_file(file_);
    return diagnose_gateway(
        path,
        [records = records_](std::string_view text) {
          if (text != "lon.test:7400") throw InputError(std::string(text) + " is unknown");
          return records;
        },
        service);
  }

  TemporaryDirectory directory_;
  SpaceDirectory space_ = SpaceDirectory::create_space(directory_.get_path() / "space", "test");
  Identity own_identity_{Role::kGateway, "nyc"};
  Identity peer_identity_{Role::kGateway, "lon"};
  std::optional<RunningGateway> own_gateway_;
  GatewayFile file_;
  std::vector<SocketAddress> records_;
};

TEST_F(DoctorTest, SaysWhatTheTimeReferenceVerifies) {
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kWarning, "time reference", "one distant studio at a time"));
  for (const auto& [error, severity, expected] :
       {std::tuple(2ms, FindingLevel::kOk, "the deadline and the 33 ms window"),
        std::tuple(6ms, FindingLevel::kWarning, "may refuse free-running rigs"),
        std::tuple(15ms, FindingLevel::kWarning, "may refuse free-running rigs"),
        std::tuple(17ms, FindingLevel::kWarning, "one studio at a time"),
        std::tuple(90ms, FindingLevel::kWarning, "one studio at a time")}) {
    file_.time.wall_clock_error = error;
    EXPECT_THAT(run_doctor(), has_finding(severity, "time reference", expected));
  }
}

TEST_F(DoctorTest, HealthySetupHasNoErrorAndRunningGatewaysSeeNoSession) {
  const RunningGateway peer(load_credential(peer_identity_));
  file_.gateway.peers = {{"lon", {peer.get_address()}}};
  const std::vector<Finding> findings = run_doctor();
  EXPECT_THAT(findings, testing::Not(Contains(Field(&Finding::severity, FindingLevel::kError))));
  EXPECT_THAT(findings, has_finding(FindingLevel::kOk, "listen address", "is running"));
  EXPECT_THAT(findings, has_finding(FindingLevel::kOk, "path", "MTU at least 1500"));
  EXPECT_EQ(peer.session_count + own_gateway_->session_count, 0);
}

TEST_F(DoctorTest, NamesAnotherReleaseOnTheListenAddress) {
  const ProtocolSupport protocol{.min_version = 3, .max_version = 3};
  file_.listen_address = own_gateway_.emplace(load_credential(own_identity_), 1500, protocol).get_address();
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kError, "listen address", "another release"));
}

TEST_F(DoctorTest, EachKindOfBrokenPathIsToldApart) {
  const RunningGateway silent(load_credential(peer_identity_), 0);
  const RunningGateway tunnelled(load_credential(peer_identity_), 1200);
  const RunningGateway foreign(Authority::create_space("other").issue_credential(peer_identity_));
  const RunningGateway misnamed(load_credential(own_identity_));
  file_.gateway.peers = {
      {"lon", {silent.get_address(), tunnelled.get_address(), foreign.get_address(), misnamed.get_address()}}};
  const std::vector<Finding> findings = run_doctor();
  for (const auto& [gateway, observation] : {std::pair{&silent, "no answer"},
                                             {&tunnelled, "MTU at least 576"},
                                             {&foreign, "not from this space"},
                                             {&misnamed, "gateway nyc/0"}}) {
    EXPECT_THAT(findings,
                has_finding(FindingLevel::kError, format_socket_address(gateway->get_address()), observation));
  }
}

TEST_F(DoctorTest, ProbesEveryAddressOfANameAndNamesUnusableAddresses) {
  const RunningGateway silent(load_credential(peer_identity_), 0);
  const RunningGateway peer(load_credential(peer_identity_));
  records_ = {silent.get_address(), peer.get_address()};
  file_.addresses.peers = {{"lon", {"gone.test:7400", "[::1]:7400", "lon.test:7400"}}};
  const std::vector<Finding> findings = run_doctor();
  EXPECT_THAT(findings, has_finding(FindingLevel::kError, "addresses", "gone.test:7400 is unknown"));
  EXPECT_THAT(findings, has_finding(FindingLevel::kError, "addresses", R"("[::1]:7400" is IPv6 only)"));
  EXPECT_THAT(findings, has_finding(FindingLevel::kWarning, "lon.test:7400 at 127.0.0.1", "no answer"));
  EXPECT_THAT(findings, has_finding(FindingLevel::kOk, "lon.test:7400 at 127.0.0.1", "gateway lon/0"));
}

TEST_F(DoctorTest, NoticesCamerasThatMissTheirStage) {
  SiteLayout& layout = file_.gateway.layout;
  layout.cameras = {{0, {2.5F, 1.5F, 0}, {0, 0.7071F, 0, 0.7071F}, 1.3F, 1.1F},
                    {1, {-2.5F, 1.5F, 0}, {0, -0.7071F, 0, 0.7071F}, 1.3F, 1.1F}};
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kOk, "cameras", "2 with a pose"));
  layout.stage = {8, 0, 0};
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kWarning, "cameras", "8.0 m from the stage"));
  EXPECT_THAT(assess_layout(layout).observation, testing::EndsWith(": 0, 1"));
  layout.dancer_positions = {{0, 0, 0}};
  EXPECT_THAT(assess_layout(layout).remedy, HasSubstr("--stage 8 0 0"));
  layout.stage = {};
  layout.cameras[1].orientation = layout.cameras[0].orientation;
  EXPECT_THAT(assess_layout(layout).observation, testing::EndsWith(": 1"));
}

TEST_F(DoctorTest, WrongAndRevokedCredentialsAreErrors) {
  file_.credential_file = space_.get_credential_path(peer_identity_);
  space_.revoke_site("lon");
  const std::vector<Finding> findings = run_doctor();
  EXPECT_THAT(findings, has_finding(FindingLevel::kError, "credential", "is for gateway lon/0"));
  EXPECT_THAT(findings, has_finding(FindingLevel::kError, "revocations", "is revoked"));
  EXPECT_THAT(findings, has_finding(FindingLevel::kError, "listen address", "cannot listen"));
}

TEST_F(DoctorTest, ReadsTheRevocationListFromEachPathThatTheGatewayReads) {
  space_.revoke_site("nyc");
  file_.state_directory = directory_.get_path();
  file_.revocation_file = directory_.get_path() / "absent.crl";
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kError, "revocations", "absent.crl"));
  file_.revocation_file.clear();
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kWarning, "revocations", "no valid revocation list"));
  for (const char* file_name : {"revocations.crl", "nyc-gateway-0.crl"}) {
    std::filesystem::copy_file(space_.get_revocation_path(), directory_.get_path() / file_name);
    EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kError, "revocations", "is revoked")) << file_name;
    std::filesystem::remove(directory_.get_path() / file_name);
  }
}

TEST_F(DoctorTest, ChecksTheHttpFilesAndTheStateDirectory) {
  const std::filesystem::path key_path = directory_.get_path() / "tls.key";
  std::ofstream(key_path) << "key";
  std::filesystem::permissions(key_path, std::filesystem::perms::all);
  file_.http = {.listen_address = file_.listen_address, .tls_certificate_file = key_path, .tls_key_file = key_path};
  file_.state_directory = key_path;
  own_gateway_.reset();
  const std::vector<Finding> findings = run_doctor();
  EXPECT_THAT(findings, has_finding(FindingLevel::kError, "http", "tls.key: mode 0777 gives every user access"));
  EXPECT_THAT(findings, has_finding(FindingLevel::kError, "state directory", "Not a directory"));
}

TEST_F(DoctorTest, AcceptsOnlyItsOwnGatewayOnTheHttpPortAfterAChangeOfTheUdpPort) {
  own_gateway_.reset();
  const auto run_with_listener = [this](const char* status_json) {
    StatusApplication application;
    application.status_json = status_json;
    const HttpServer server({.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)}, application);
    file_.http = {.listen_address = SocketAddress::from_ipv4(0x7F000001, server.get_origin().port)};
    return run_doctor();
  };
  const auto has_bind_error = has_finding(FindingLevel::kError, "http", "cannot be bound");
  EXPECT_THAT(run_with_listener(R"({"gateways": [{"site": "nyc", "index": 0}]})"),
              AllOf(testing::Not(has_bind_error), has_finding(FindingLevel::kWarning, "running", "gateway.listen")));
  EXPECT_THAT(run_with_listener(R"({"gateways": [{"site": "nyc", "index": 1}]})"), has_bind_error);
  EXPECT_THAT(run_with_listener("another program"), has_bind_error);
}

TEST_F(DoctorTest, ChecksTheStateDirectoryOfTheServiceOnlyForItsFile) {
  const TemporaryDirectory state;
  const auto has_service_directory = has_finding(FindingLevel::kOk, "state directory", state.get_path().string());
  own_gateway_.reset();
  EXPECT_THAT(run_doctor({directory_.get_path() / "gateway.toml", state.get_path()}), has_service_directory);
  EXPECT_THAT(run_doctor({directory_.get_path() / "other.toml", state.get_path()}),
              testing::Not(has_service_directory));
}

TEST_F(DoctorTest, ShowsASettingsMismatchWithAnotherSite) {
  const char* status =
      R"({"problems": [{"kind": "settings_mismatch", "site": "lon", "description": "30 fps", "remedy": ""}]})";
  EXPECT_THAT(assess_status_json(status, "nyc"), has_finding(FindingLevel::kWarning, "lon", "30 fps"));
}

TEST_F(DoctorTest, LearnsOfItsOwnRevocationFromAPeer) {
  RunningGateway peer(load_credential(peer_identity_));
  space_.revoke_site("nyc");
  const std::string list = read_file(space_.get_revocation_path(), kMaxRevocationListSize);
  peer.give_list({list.begin(), list.end()});
  file_.revocation_file.clear();
  file_.gateway.peers = {{"lon", {peer.get_address()}}};
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kError, "path", "which is revoked"));
}

TEST_F(DoctorTest, MissingFilesAreNamed) {
  EXPECT_THAT(diagnose_gateway(directory_.get_path() / "absent.toml"),
              has_finding(FindingLevel::kError, "configuration", "absent.toml"));
  file_.credential_file = directory_.get_path() / "absent.pem";
  EXPECT_THAT(run_doctor(), has_finding(FindingLevel::kError, "credential", "absent.pem"));
}

TEST(AssessmentTest, RepeatsTheRunningGatewaysProblemsOfItsOwnSite) {
  const std::vector<Finding> findings = assess_status_json(R"({"problems": [
      {"kind": "line_queue", "site": "nyc", "description": "TCP fills the queue", "remedy": "enable SQM"},
      {"kind": "line_queue", "site": "lon", "description": "", "remedy": ""},
      {"kind": "address", "site": "nyc", "description": "", "remedy": ""}]})",
                                                           "nyc");
  ASSERT_EQ(findings.size(), 1);
  EXPECT_EQ(format_finding(findings[0]), "warning  running gateway: TCP fills the queue\n         -> enable SQM\n");
}

TEST(AssessmentTest, MachineSettingsGetTheCommandThatFixesThem) {
  EXPECT_THAT(assess_socket_buffer("net.core.rmem_max", 212'992).remedy,
              HasSubstr("sysctl -w net.core.rmem_max=4194304"));
  EXPECT_EQ(assess_socket_buffer("net.core.rmem_max", 4'194'304).severity, FindingLevel::kOk);
  EXPECT_THAT(assess_clock(1200, 1ms).remedy, HasSubstr("clocksource"));
  EXPECT_EQ(assess_clock(30, 25ms).severity, FindingLevel::kWarning);
  EXPECT_EQ(assess_clock(30, 1ms).severity, FindingLevel::kOk);
}

}  // namespace
}  // namespace viewcast

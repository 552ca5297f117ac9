// A real gateway on its thread, and one session on a listener's thread, for which the test plays the socket.
#include "daemon/gateway_web/gateway_browsers.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "core/browser_viewer/browser_viewer.h"
#include "platform/http/http_server.h"
#include "platform/runtime/process_clock.h"
#include "platform/security/authority.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

constexpr PeerId kSocket{1};
const SocketAddress kLoopback = SocketAddress::from_ipv4(0x7F000001, 0);

class ServedBrowser final : Endpoint, HttpApplication, BrowserSockets {
 public:
  ~ServedBrowser() override {
    run_on_loop([this] { session_.reset(); });
    host_.request_stop();
  }

  void open_session(const ViewerLimits& limits) {
    const Credential credential = authority_.issue_credential({Role::kViewer, "nyc", 0, "wall", limits});
    run_on_loop([&] {
      session_ = browsers_.open_session(credential, kLoopback, /*is_guest=*/false, [] {});
      viewer_.open_socket(read_process_clock(), kSocket);
    });
  }

  void run_on_loop(const std::function<void()>& task) {
    const auto done = std::make_shared<std::promise<void>>();
    loop_.post_task([&task, done] {
      task();
      done->set_value();
    });
    done->get_future().wait();
  }

  // Exchanges messages until `condition`, which runs on the listener's thread, holds.
  bool wait_until(const std::function<bool()>& condition) {
    bool result = false;
    for (const TimePoint timeout_time = read_process_clock() + 60s; !result && read_process_clock() < timeout_time;) {
      std::this_thread::sleep_for(2ms);
      run_on_loop([&] {
        receive_messages();
        result = condition();
      });
    }
    return result;
  }

  // Revokes one of two credentials, and then blocks the gateway's thread. Returns is_revoked of both during the block.
  std::pair<bool, bool> check_revocation_during_stall() {
    const Credential revoked = authority_.issue_credential({Role::kViewer, "nyc", 0, "lost"});
    const Credential valid = authority_.issue_credential({Role::kViewer, "nyc", 0, "wall"});
    const auto is_stalled = std::make_shared<std::promise<void>>();
    std::promise<void> may_resume;
    host_.post_task([&, is_stalled, resumption = may_resume.get_future().share()](TimePoint now) {
      gateway_.update_revocation_list(now, authority_.sign_revocation_list(1, std::array{revoked.get_serial()}));
      advance(now);
      is_stalled->set_value();
      resumption.wait();
    });
    is_stalled->get_future().wait();
    const std::pair results(browsers_.is_revoked(revoked), browsers_.is_revoked(valid));
    may_resume.set_value();
    return results;
  }

  // Blocks the gateway's thread with a full task queue, until the result is set.
  std::promise<void> stall_gateway() {
    const auto is_stalled = std::make_shared<std::promise<void>>();
    std::promise<void> may_resume;
    host_.post_task([is_stalled, resumption = may_resume.get_future().share()](TimePoint /*now*/) {
      is_stalled->set_value();
      resumption.wait();
    });
    is_stalled->get_future().wait();
    while (host_.post_task([](TimePoint /*now*/) {})) {
    }
    return may_resume;
  }

  void request_missing_camera() {
    run_on_loop(
        [this] { EXPECT_FALSE(get_core()->set_ranking(read_process_clock(), std::vector<std::string>{"nyc/0"})); });
  }

  // These are for the listener's thread.
  bool is_served() {
    const ViewerCore* core = get_core();
    return core != nullptr && core->get_active_gateway() == kSocket && core->get_layout().sites.size() == 1;
  }
  // Whether the next event has a cause that only the gateway knows.
  bool poll_missing_camera() {
    const std::optional<ViewerEvent> event = get_core()->poll_event(read_process_clock());
    return event &&
           (event->detail.cause == RefusalCause::kCameraOffline || event->detail.cause == RefusalCause::kOffAir);
  }
  ViewerCore* get_core() { return viewer_.get_core(); }
  [[nodiscard]] const std::optional<std::string>& get_error() const { return error_; }

 private:
  void receive_messages() {
    for (std::span<const ByteSpan> parts; !error_ && !(parts = session_->take_message_parts()).empty();) {
      const auto bytes = std::make_shared<ByteVector>();
      for (const ByteSpan part : parts) bytes->insert(bytes->end(), part.begin(), part.end());
      error_ = viewer_.receive_message(read_process_clock(), kSocket, bytes);
    }
    viewer_.advance(read_process_clock());
  }

  void receive_datagram(TimePoint /*now*/, const SocketAddress& /*source*/, MutableByteSpan /*datagram*/) override {}
  TimePoint advance(TimePoint now) override {
    browsers_.advance(now);
    return gateway_.advance(now);
  }
  [[nodiscard]] bool is_public_path(const std::string& /*path*/) const override { return false; }
  HttpResponse handle_request(const HttpRequest& /*request*/) override { return {}; }
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& /*request*/,
                                                   WebSocketNotifier /*notify*/) override {
    return nullptr;
  }
  void send_message(PeerId /*socket*/, ByteSpan message) override { session_->receive_message(message); }
  void on_hello(PeerId /*socket*/, const StreamHello& /*hello*/) override {}

  std::optional<std::string> error_;
  BrowserViewer viewer_{{}, create_ranker("contribution"), *this};
  Authority authority_ = Authority::create_space("test");
  Credential gateway_credential_ = authority_.issue_credential({Role::kGateway, "nyc"});
  std::unique_ptr<SecurityProvider> security_ = create_tls_security_provider(gateway_credential_);
  UdpHost host_{{.listen_address = kLoopback}};
  Gateway gateway_{{.layout = {.site_name = "nyc"},
                    .uplink_capacity = BitRate::from_mbps(100),
                    .downlink_capacity = BitRate::from_mbps(100)},
                   *security_,
                   host_,
                   1};
  EventLoop loop_;
  GatewayBrowsers browsers_{loop_, {gateway_, *security_, host_}, gateway_credential_.get_identity(), {}};
  std::unique_ptr<WebSocketHandler> session_;
  HttpServer server_{load_http_config({.listen_address = kLoopback}), {{loop_, *this}}};
  std::jthread gateway_thread_{[this] { host_.run_endpoint(*this); }};
};

TEST(GatewayBrowsers, ABrowserGetsTheGatewaysRoleLayoutAndStatusOfItsView) {
  ServedBrowser browser;
  browser.open_session({});
  ASSERT_TRUE(browser.wait_until([&] { return browser.is_served(); }));
  browser.request_missing_camera();
  EXPECT_TRUE(browser.wait_until([&] { return browser.poll_missing_camera(); }));
}

TEST(GatewayBrowsers, AViewReachesAGatewayWhoseTaskQueueWasFull) {
  ServedBrowser browser;
  browser.open_session({});
  ASSERT_TRUE(browser.wait_until([&] { return browser.is_served(); }));
  std::promise<void> may_resume = browser.stall_gateway();
  browser.request_missing_camera();
  // The hub's turn, which reports the view, is posted before these.
  for (int index = 0; index < 10; ++index) browser.wait_until([] { return true; });
  may_resume.set_value();
  EXPECT_TRUE(browser.wait_until([&] { return browser.poll_missing_camera(); }));
}

TEST(GatewayBrowsers, TheRevocationCheckIsExactWhileTheGatewaysThreadStalls) {
  EXPECT_EQ(ServedBrowser().check_revocation_during_stall(), std::pair(true, false));
}

TEST(GatewayBrowsers, ASessionEndsWhenItsCredentialExpires) {
  ServedBrowser browser;
  browser.open_session({.expiry_time = read_wall_time() + 1s});
  ASSERT_TRUE(browser.wait_until([&] { return browser.get_error().has_value(); }));
  EXPECT_EQ(browser.get_error(), format_end_reason(SessionEndReason::kAccessEnded));
}

}  // namespace
}  // namespace viewcast

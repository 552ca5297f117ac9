#include "daemon/viewer_hub/viewer_hub.h"

#include <gtest/gtest.h>

#include <future>

#include "platform/http/http_server.h"

namespace viewcast {
namespace {

class EmptyApplication final : public HttpApplication {
  [[nodiscard]] bool is_public_path(const std::string& /*path*/) const override { return false; }
  HttpResponse handle_request(const HttpRequest& /*request*/) override { return {}; }
  std::unique_ptr<WebSocketHandler> open_websocket(const HttpRequest& /*request*/,
                                                   WebSocketNotifier /*notify*/) override {
    return nullptr;
  }
};

// Returns once the loop has continued after the exception.
void throw_in_turn() {
  EventLoop loop;
  EmptyApplication application;
  std::promise<void> has_continued;
  ViewerHub hub(loop, {.site_name = "nyc"}, [](const LastHopReport& /*report*/) {});
  hub.post_task([&](TimePoint /*now*/, LastHop& /*last_hop*/) {
    loop.post_task([&] { has_continued.set_value(); });
    throw std::bad_alloc();
  });
  const HttpServer server(load_http_config({.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)}),
                          {{loop, application}});
  has_continued.get_future().wait();
}

TEST(ViewerHubDeathTest, AnExceptionInATurnEndsTheProcess) {
  EXPECT_DEATH(throw_in_turn(), "bad_alloc");
}

}  // namespace
}  // namespace viewcast

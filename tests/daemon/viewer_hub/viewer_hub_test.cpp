#include "daemon/viewer_hub/viewer_hub.h"

#include <gtest/gtest.h>

#include <future>
#include <set>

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

// The types of the records that a standby is sent after post_drain(reason).
std::set<RecordType> list_records_after_drain(SessionEndReason reason) {
  EventLoop loop;
  EmptyApplication application;
  std::promise<std::set<RecordType>> result;
  std::future<std::set<RecordType>> future = result.get_future();
  ViewerHub hub(loop, {.site_name = "nyc", .is_edge = true}, [](const LastHopReport& /*report*/) {});
  std::unique_ptr<WebSocketHandler> session;
  hub.post_task([&](TimePoint /*now*/, LastHop& /*last_hop*/) {
    session = hub.open_session({}, [] {}, nullptr);
    ByteVector opening;
    append_record(opening, RecordType::kVersions, kStreamVersions);
    append_record(opening, RecordType::kAcknowledgment, encode_message(StreamAcknowledgment{}));
    session->receive_message(opening);
  });
  hub.post_drain(reason);
  hub.post_task([&](TimePoint /*now*/, LastHop& /*last_hop*/) {
    ByteSpan bytes = session->take_message_parts().front();
    std::set<RecordType> types;
    while (const std::optional<WireRecord> record = take_record(bytes)) types.insert(record->type);
    session.reset();
    result.set_value(types);
  });
  const HttpServer server(load_http_config({.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)}),
                          {{loop, application}});
  return future.get();
}

TEST(ViewerHub, AnEdgeWithoutAParentStatesThatAndAsksNobodyToMove) {
  const std::set<RecordType> types = list_records_after_drain(SessionEndReason::kUpstreamLost);
  EXPECT_TRUE(types.contains(RecordType::kParentState));
  EXPECT_FALSE(types.contains(RecordType::kMove));
  EXPECT_TRUE(list_records_after_drain(SessionEndReason::kDraining).contains(RecordType::kMove));
}

TEST(ViewerHubDeathTest, AnExceptionInATurnEndsTheProcess) {
  EXPECT_DEATH(throw_in_turn(), "bad_alloc");
}

}  // namespace
}  // namespace viewcast

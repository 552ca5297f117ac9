#include "daemon/web_bridge/web_bridge.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "core/gateway/gateway.h"
#include "core/wire/bridge_messages.h"
#include "core/wire/view_messages.h"
#include "platform/runtime/udp_host.h"
#include "platform/security/authority.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

// A real gateway on its own thread, and a bridge session for which the test plays the browser.
class WebBridgeTest : public testing::Test {
 protected:
  ~WebBridgeTest() override {
    session_.reset();
    host_.request_stop();
  }

  void send_message(BridgeMessageType type, const ByteVector& header, const ByteVector& body = {}) {
    session_->receive_message(encode_bridge_message(type, header, body));
  }

  // Returns the body of the next message with this type and header.
  ByteVector wait_for_message(BridgeMessageType type, const ByteVector& header = {}) {
    for (const auto timeout_time = std::chrono::steady_clock::now() + 60s;
         std::chrono::steady_clock::now() < timeout_time;) {
      while (const std::optional<ByteVector> bytes = session_->take_message()) {
        const BridgeMessage message = parse_bridge_message(*bytes).value();
        if (message.type == type && std::ranges::equal(message.header, header))
          return {message.body.begin(), message.body.end()};
      }
      std::this_thread::sleep_for(1ms);
    }
    throw std::runtime_error("no message within 60 s");
  }

  Authority authority_ = Authority::create_space("test");
  std::unique_ptr<SecurityProvider> security_ =
      create_tls_security_provider(authority_.issue_credential({Role::kGateway, "nyc"}));
  UdpHost host_{{.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)}};
  Gateway gateway_{{.layout = {.site_name = "nyc"},
                    .uplink_capacity = BitRate::from_mbps(100),
                    .downlink_capacity = BitRate::from_mbps(100),
                    .bridge_token = get_bridge_token()},
                   *security_,
                   host_,
                   1};
  std::jthread gateway_thread_{[this] { host_.run_endpoint(gateway_); }};
  Credential credential_ = authority_.issue_credential({Role::kViewer, "nyc", 0, "browser"});
  WebBridge bridge_{{host_.get_local_address(), {"http://a:1"}, 300ms}};
  std::unique_ptr<WebSocketHandler> session_ = bridge_.open_session(credential_, host_.get_local_address(), [] {});
};

TEST_F(WebBridgeTest, AnnouncesItsGatewayAndPassesControlMessagesBothWays) {
  send_message(BridgeMessageType::kAcknowledgment, encode_message(BridgeAcknowledgment{}));
  const BridgeHello hello = decode_message<BridgeHello>(wait_for_message(BridgeMessageType::kHello, {2, 2})).value();
  EXPECT_EQ(hello.site_name, "nyc");
  EXPECT_EQ(hello.site_urls, std::vector<std::string>{"http://a:1"});

  send_message(BridgeMessageType::kState, encode_message(BridgeTopic{Topic::kViewRequest}),
               encode_message(ViewRequest{.view_id = 7}));
  uint64_t view_id = 0;
  while (view_id == 0) {
    view_id = decode_message<ViewStatus>(
                  wait_for_message(BridgeMessageType::kState, encode_message(BridgeTopic{Topic::kViewStatus})))
                  ->view_id;
  }
  EXPECT_EQ(view_id, 7);
}

TEST_F(WebBridgeTest, ClosesOnAMalformedOrOversizedMessageButNotOnAnUnknownType) {
  send_message(BridgeMessageType{200}, {});
  EXPECT_FALSE(session_->is_closed());
  const ByteVector view_topic = encode_message(BridgeTopic{Topic::kViewRequest});
  const ViewRequest long_request{.ranking = std::vector<StreamId>(kMaxRankingLength + 1)};
  for (const ByteVector& message :
       {ByteVector{2, 9}, encode_bridge_message(BridgeMessageType::kAcknowledgment),
        encode_bridge_message(BridgeMessageType::kState, view_topic, encode_message(long_request)),
        encode_bridge_message(BridgeMessageType::kEvent, view_topic, ByteVector(2000))}) {
    session_ = bridge_.open_session(credential_, host_.get_local_address(), [] {});
    session_->receive_message(message);
    EXPECT_TRUE(session_->is_closed());
  }
  EXPECT_EQ(bridge_.get_counters().session_count, 1);
}

}  // namespace
}  // namespace viewcast

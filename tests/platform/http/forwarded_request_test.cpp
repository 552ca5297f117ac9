#include "platform/http/forwarded_request.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

using Headers = decltype(RequestHead::headers);

constexpr SocketAddress kProxy = SocketAddress::from_ipv4(0x0A000002, 40000);
constexpr SocketAddress kClient = SocketAddress::from_ipv4(0xC0000207, 0);
constexpr SocketAddress kIpv6Client{.ip = {0x20, 0x01, 0x0D, 0xB8}};
constexpr std::array kTrustedProxies{IpNetwork::from_ipv4(0x0A000002, 31)};

TEST(ForwardedRequestTest, AnUntrustedPeerCannotStateAnAddress) {
  EXPECT_EQ(find_forwarded_client({kClient, false, {{"Host", "localhost"}}}, kTrustedProxies), std::nullopt);
  EXPECT_EQ(find_forwarded_client({.peer_address = kClient, .is_http_1_0 = true}, kTrustedProxies),
            kUnknownClientAddress);
  for (const char* name :
       {"Forwarded", "X-Forwarded-For", "x-forwarded-proto", "X-Forwarded-Host", "X-Real-IP", "VIA"}) {
    for (const char* value : {"", "10.1.0.5", "for=10.1.0.5"}) {
      EXPECT_EQ(find_forwarded_client({kClient, false, {{name, value}}}, kTrustedProxies), kUnknownClientAddress)
          << name;
    }
  }
}

TEST(ForwardedRequestTest, ATrustedProxyStatesTheLastUntrustedHop) {
  const std::vector<std::pair<Headers, SocketAddress>> cases = {
      {{{"X-Forwarded-For", "192.0.2.7"}}, kClient},
      {{{"X-Forwarded-For", "192.0.2.7:5000"}}, kClient},
      {{{"X-Forwarded-For", "::ffff:192.0.2.7"}}, kClient},
      {{{"X-Forwarded-For", "2001:db8::"}}, kIpv6Client},
      {{{"X-Forwarded-For", "10.1.0.5, 192.0.2.7, 10.0.0.3"}}, kClient},
      {{{"X-Forwarded-For", "10.1.0.5"}, {"x-forwarded-for", "192.0.2.7"}}, kClient},
      {{{"X-Forwarded-For", "192.0.2.7"}, {"X-Real-IP", "192.0.2.7"}}, kClient},
      {{{"Forwarded", R"(proto=https;For="[2001:db8::]:5000")"}}, kIpv6Client},
      {{{"Forwarded", R"(for=10.1.0.5;by=", for=192.0.2.7)"}}, kClient},
      {{}, kUnknownClientAddress},
      {{{"X-Forwarded-For", ""}}, kUnknownClientAddress},
      {{{"X-Forwarded-For", "10.0.0.3"}}, kUnknownClientAddress},
      {{{"X-Forwarded-For", "10.1.0.5, unix:"}}, kUnknownClientAddress},
      {{{"Forwarded", "for=10.1.0.5, proto=https"}}, kUnknownClientAddress},
      {{{"X-Forwarded-For", "10.1.0.5"}, {"X-Real-IP", "192.0.2.7"}}, kUnknownClientAddress}};
  for (const auto& [headers, expected] : cases) {
    EXPECT_EQ(find_forwarded_client({kProxy, false, headers}, kTrustedProxies), expected)
        << testing::PrintToString(headers);
  }
}

}  // namespace
}  // namespace viewcast

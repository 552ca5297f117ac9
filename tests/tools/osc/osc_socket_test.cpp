#include "tools/osc/osc_socket.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>

namespace viewcast::osc {
namespace {

SocketAddress make_address(std::string_view host, const Socket& listener) {
  return resolve_osc_address(fmt::format("{}:{}", host, listener.get_local_address().port));
}

TEST(OscSocketTest, SendsToABroadcastAddress) {
  Socket listener(resolve_osc_address("127.255.255.255:0"));
  Socket sender(resolve_osc_address("0.0.0.0:0"));
  ASSERT_FALSE(sender.send_datagram(ByteVector{1}, listener.get_local_address()));
  pollfd descriptor{.fd = listener.get_descriptor(), .events = POLLIN};
  ASSERT_EQ(poll(&descriptor, 1, 60'000), 1);
  EXPECT_EQ(listener.poll_datagram().value().bytes, ByteVector{1});
}

TEST(OscSocketTest, KnowsEveryAddressThatReachesIt) {
  const Socket wildcard(resolve_osc_address("0.0.0.0:0"));
  for (const char* host : {"127.0.0.1", "127.0.0.2", "0.0.0.0", "127.255.255.255"})
    EXPECT_TRUE(wildcard.is_reached_by(make_address(host, wildcard))) << host;
  EXPECT_FALSE(wildcard.is_reached_by(make_address("[::1]", wildcard)));
  const Socket loopback(resolve_osc_address("0"));
  for (const char* host : {"127.0.0.1", "0.0.0.0"}) EXPECT_TRUE(loopback.is_reached_by(make_address(host, loopback)));
  EXPECT_FALSE(loopback.is_reached_by(make_address("127.0.0.2", loopback)));
  EXPECT_FALSE(wildcard.is_reached_by(loopback.get_local_address()));
}

}  // namespace
}  // namespace viewcast::osc

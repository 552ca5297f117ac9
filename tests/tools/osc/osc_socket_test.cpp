#include "tools/osc/osc_socket.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "platform/runtime/process_clock.h"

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

TEST(OscSocketTest, DatesADatagramByItsArrivalAndNotByItsRead) {
  Socket listener(resolve_osc_address("0"));
  Socket sender = Socket::connect_to(listener.get_local_address());
  // The kernel enables timestamps in a deferred task, and dates earlier datagrams by their read.
  Duration arrival_time = Duration::max();
  Duration readable_time{};
  for (int attempt = 0; attempt < 500 && arrival_time > readable_time + 5ms; ++attempt) {
    ASSERT_FALSE(listener.poll_datagram());
    const Duration drain_time = listener.get_drain_time();
    ASSERT_FALSE(sender.send_datagram(ByteVector{1}, listener.get_local_address()));
    pollfd descriptor{.fd = listener.get_descriptor(), .events = POLLIN};
    ASSERT_EQ(poll(&descriptor, 1, 60'000), 1);
    readable_time = read_api_clock();
    std::this_thread::sleep_for(20ms);
    arrival_time = listener.poll_datagram().value().arrival_time;
    EXPECT_GE(arrival_time, drain_time);
    EXPECT_EQ(listener.get_drain_time(), arrival_time);
  }
  EXPECT_LE(arrival_time, readable_time + 5ms);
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

// Real sockets on loopback. The test waits for an event, and fails only after a timeout far beyond any scheduling
// delay.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_socket.h"

namespace viewcast {
namespace {

// Blocks in every second turn until a datagram has reached `receiver`, or for as long as notices are sent.
class BlockingEndpoint final : public Endpoint {
 public:
  BlockingEndpoint(UdpHost& host, const UdpSocket& receiver) : host_(host), receiver_(receiver) {}

  void receive_datagram(TimePoint /*now*/, const SocketAddress& /*source*/, MutableByteSpan /*datagram*/) override {}
  TimePoint advance(TimePoint now) override {
    if (turn_count_++ % 2 == 0) return now + 1us;
    pollfd request{.fd = receiver_.get_descriptor(), .events = POLLIN};
    if (poll(&request, 1, static_cast<int>(to_milliseconds(kMaxLivenessTime))) > 0 || now > end_time_)
      host_.request_stop();
    return now + 1us;
  }

 private:
  UdpHost& host_;
  const UdpSocket& receiver_;
  int turn_count_ = 0;
  TimePoint end_time_ = read_process_clock() + 20s;
};

TEST(LivenessSenderTest, NoticesLeaveWhileTheEndpointBlocks) {
  const UdpHostConfig config{.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)};
  const UdpSocket receiver(config);
  UdpHost host(config);
  host.set_liveness_notices({{receiver.get_local_address(), {1, 2, 3}}});
  BlockingEndpoint endpoint(host, receiver);
  host.run_endpoint(endpoint);
  ByteVector datagram(3);
  ASSERT_EQ(recv(receiver.get_descriptor(), datagram.data(), datagram.size(), MSG_TRUNC), 3);
  EXPECT_EQ(datagram, (ByteVector{1, 2, 3}));
}

}  // namespace
}  // namespace viewcast

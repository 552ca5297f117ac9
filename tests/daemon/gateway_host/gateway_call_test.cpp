#include "daemon/gateway_host/gateway_call.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(GatewayCallTest, AClosedQueueReleasesWaitingAndLaterCalls) {
  UdpHost host({.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)});
  const auto token = std::make_shared<int>();
  ASSERT_TRUE(host.post_task([token](TimePoint /*now*/) {}));
  host.close_task_queue();
  EXPECT_EQ(token.use_count(), 1);
  EXPECT_EQ(call_on_gateway_thread(host, [token](TimePoint /*now*/) { return 1; }), std::nullopt);
  EXPECT_EQ(token.use_count(), 1);
}

}  // namespace
}  // namespace viewcast

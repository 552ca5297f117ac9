// A CPU quota stops all threads of the active gateway, so its standby receives neither heartbeats nor liveness notices.
#include <gtest/gtest.h>

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

uint64_t count_takeovers(Duration announced_period) {
  GatewayNetwork network;
  GatewayNode& active = network.start_gateway(0, make_config(0, 0, 2));
  const GatewayNode& standby = network.start_gateway(0, make_config(0, 1, 2));
  active.gateway.set_cpu_quota_period(announced_period);
  network.run_for(3s);
  EXPECT_TRUE(active.gateway.is_active());
  bool is_stopped = false;
  network.is_reachable = [&](const SocketAddress& source, const SocketAddress& /*destination*/) {
    return !is_stopped || source != active.address;
  };
  for (int period_index = 0; period_index < 30; ++period_index) {
    is_stopped = true;
    network.run_for(85ms);
    is_stopped = false;
    network.run_for(15ms);
  }
  return standby.get_status().takeover_count;
}

TEST(CpuQuota, AGatewayThatAnnouncesItsQuotaIsNotReplacedWhenTheQuotaRunsOut) {
  EXPECT_GT(count_takeovers(0ms), 0);
  EXPECT_EQ(count_takeovers(100ms), 0);
}

}  // namespace
}  // namespace viewcast::gateway_test

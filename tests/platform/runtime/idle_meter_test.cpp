#include "platform/runtime/idle_meter.h"

#include <gtest/gtest.h>

#include <sstream>

namespace viewcast {
namespace {

TEST(IdleMeterTest, CountsIdleAndStolenTimeOfTheAllowedCoresSinceThePreviousCall) {
  cpu_set_t cores{};
  CPU_SET(1, &cores);
  IdleMeter meter;
  std::istringstream first(
      "cpu  1 0 0 0 0 0 0 0 0 0\ncpu0 0 0 0 100 0 0 0 0 0 0\ncpu1 100 0 0 0 0 0 0 0 0 0\nintr 5\n");
  EXPECT_EQ(meter.measure_idle_share(first, cores), 0);
  std::istringstream second("cpu  1 0 0 0 0 0 0 0 0 0\ncpu0 0 0 0 200 0 0 0 0 0 0\ncpu1 130 5 15 20 5 4 6 15 9 0\n");
  EXPECT_DOUBLE_EQ(meter.measure_idle_share(second, cores), 0.4);
  std::istringstream empty;
  EXPECT_EQ(meter.measure_idle_share(empty, cores), 0);
}

}  // namespace
}  // namespace viewcast

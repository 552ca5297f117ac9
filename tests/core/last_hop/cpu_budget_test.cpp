#include "core/last_hop/cpu_budget.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(CpuBudgetTest, TheLimitEndsAfterASaturationDuringWhichNothingWasSent) {
  CpuBudget budget;
  for (int index = 0; index < 3; ++index) budget.record_load(1, BitRate(), BitRate());
  ASSERT_EQ(budget.get_rate(), BitRate());
  for (int index = 0; index < 20; ++index) budget.record_load(0.1, BitRate(), BitRate::from_mbps(5));
  EXPECT_FALSE(budget.get_rate());
}

}  // namespace
}  // namespace viewcast

#include "lab/planner/audience_plan.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace viewcast::planner {
namespace {

TEST(AudiencePlan, TenGigabitEdgesAreLimitedByTheirUplinkAndGetOneSpare) {
  const AudienceRequest request{.spectator_count = 10'000};
  EXPECT_EQ(format_audience_text(request, plan_audience(request)),
            "10000 spectators of 3 Mbps need 5 edges of 8 cores and 10000 Mbps, of which one is a spare.\n"
            "An edge serves 3000 spectators, limited by its uplink.\n"
            "The edges send 33.3 Gbit/s in all, which is 15 TB an hour.\n");
  EXPECT_EQ(plan_audience({.spectator_count = 9000}).edge_count, 4);
}

TEST(AudiencePlan, AFastUplinkLeavesTheCpuAsTheLimit) {
  const AudiencePlan small = plan_audience({10'000, 3, 2, 100'000});
  const AudiencePlan large = plan_audience({10'000, 3, 8, 100'000});
  EXPECT_TRUE(large.is_limited_by_cpu);
  EXPECT_EQ(large.spectators_per_edge / 4, small.spectators_per_edge);
  EXPECT_LT(plan_audience({10'000, 12, 8, 100'000}).spectators_per_edge, large.spectators_per_edge);
}

TEST(AudiencePlan, RefusesAnUplinkBelowOneSpectator) {
  EXPECT_THROW(plan_audience({10, 12, 8, 10}), InputError);
}

TEST(AudiencePlanTest, RefusesMoreEdgesThanASpaceCanHave) {
  EXPECT_EQ(plan_audience({.spectator_count = 189'000}).edge_count, 64);
  EXPECT_THROW(plan_audience({.spectator_count = 189'001}), InputError);
}

}  // namespace
}  // namespace viewcast::planner

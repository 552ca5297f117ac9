#include "core/forest/admission.h"

#include <gtest/gtest.h>

#include <vector>

#include "core/forest/resource.h"

namespace viewcast {
namespace {

Claim make_claim(Budget* budget, float density, double mbps) {
  return {.density = density, .rate = BitRate::from_mbps(mbps), .budgets = {budget, nullptr}};
}

Claim make_optional_claim(Budget* budget, float density, double mbps) {
  Claim claim = make_claim(budget, density, mbps);
  claim.is_optional = true;
  return claim;
}

TEST(AdmissionTest, OptionalClaimsLeave12PercentOfTheCapacityToOthers) {
  Budget budget = make_budget(BitRate::from_mbps(100));
  std::vector claims{make_claim(&budget, 4, 82), make_optional_claim(&budget, 3, 5), make_optional_claim(&budget, 2, 2),
                     make_claim(&budget, 1, 11)};
  admit_claims(claims);
  EXPECT_EQ(claims[1].full_budget, nullptr);
  EXPECT_EQ(claims[2].full_budget, &budget);
  EXPECT_EQ(claims[3].full_budget, nullptr);
}

TEST(AdmissionTest, AnAdmittedOptionalClaimStaysWhileItFits) {
  Budget budget = make_budget(BitRate::from_mbps(100));
  std::vector claims{make_claim(&budget, 2, 80), make_optional_claim(&budget, 1, 10)};
  claims[1].was_admitted = true;
  admit_claims(claims);
  EXPECT_EQ(claims[1].full_budget, nullptr);
}

TEST(AdmissionTest, AnAdmittedClaimSurvivesOnlyABriefDipOfTheCapacity) {
  Resource resource;
  TimePoint now;
  const auto is_admitted = [&](double capacity_mbps) {
    std::array claims{Claim{.rate = BitRate::from_mbps(101),
                            .budgets = {resource.reset_budget(BitRate::from_mbps(capacity_mbps))},
                            .was_admitted = true}};
    admit_claims(claims);
    resource.finish_round(now += 100ms);
    return claims[0].full_budget == nullptr;
  };
  for (int round = 0; round < 3; ++round) EXPECT_TRUE(is_admitted(100));
  for (int round = 0; round < 10; ++round) EXPECT_TRUE(is_admitted(98));
  EXPECT_FALSE(is_admitted(98));
  EXPECT_TRUE(is_admitted(100));
  EXPECT_FALSE(is_admitted(90));
}

TEST(AdmissionTest, ARefusedOptionalClaimSetsNoPrice) {
  Resource resource;
  Budget* budget = resource.reset_budget(BitRate::from_mbps(100));
  std::vector claims{make_claim(budget, 2, 80), make_optional_claim(budget, 1, 10)};
  admit_claims(claims);
  ASSERT_EQ(claims[1].full_budget, budget);
  for (const Claim& claim : claims) resource.record_claim(claim);
  resource.finish_round(TimePoint(1s));
  EXPECT_EQ(resource.get_price(), 0);
}

}  // namespace
}  // namespace viewcast

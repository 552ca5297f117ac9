#include "core/last_hop/cpu_cost_model.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

CpuCostModel measure_model(double busy_share, double work) {
  CpuCostModel model;
  for (int count = 0; count < 100; ++count) model.record_load(busy_share, work);
  return model;
}

TEST(CpuCostModel, PredictsInProportionToTheMeasuredCost) {
  EXPECT_NEAR(measure_model(0.45, 1000).get_max_work(0.85), 2000, 1);
  EXPECT_NEAR(measure_model(0.45, 500).get_max_work(0.85), 1000, 1);
  EXPECT_NEAR(measure_model(1, 1000).predict_load(800), 0.8, 0.001);
}

TEST(CpuCostModel, AStallOfTheHostChangesNoPrediction) {
  CpuCostModel model = measure_model(0.15, 300);
  for (int count = 0; count < 2; ++count) model.record_load(1, 300);
  EXPECT_NEAR(model.get_max_work(0.85), 2400, 1);
}

TEST(CpuCostModel, TheLoadOfOtherWorkIsNotThatOfTheOnlyViewer) {
  EXPECT_GT(measure_model(0.6, 1).get_max_work(0.85), 50);
}

}  // namespace
}  // namespace viewcast

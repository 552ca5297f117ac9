#include <gtest/gtest.h>

#include "lab/fault_search/schedule_check.h"

namespace viewcast::fault_search {
namespace {

TEST(RuleSeverityTest, AnEarlierViolationDoesNotHideAMoreSevereOne) {
  checker::Report report;
  const auto add_violation = [&](const std::string& kind, Duration time) {
    checker::Violation& violation = report.violations.emplace_back();
    violation.kind = kind;
    violation.time = time;
    return describe_worst_violation(report).failure_kind;
  };
  EXPECT_EQ(add_violation("view_change.recovery", 1s), "view_change.recovery");
  EXPECT_EQ(add_violation("rank_order.false_cause", 2s), "rank_order.false_cause");
  EXPECT_EQ(add_violation("integrity.late", 4s), "integrity.late");
  EXPECT_EQ(add_violation("integrity.order", 5s), "integrity.late");
  EXPECT_EQ(add_violation("unknown.rule", 3s), "unknown.rule");
}

}  // namespace
}  // namespace viewcast::fault_search

#include "core/privacy/air_rules.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(AirRules, OnlyUnmarkedDataOfASourceOnTheAirLeavesTheStudio) {
  struct Row {
    AirStatus status;
    bool is_private;
    bool reaches_outsider;
  };
  for (const auto& [status, is_private, reaches_outsider] : {
           Row{AirStatus::kOffSinceStart, false, false},
           Row{AirStatus::kOffSinceStart, true, false},
           Row{AirStatus::kOffByCommand, false, false},
           Row{AirStatus::kOffByCommand, true, false},
           Row{AirStatus::kOn, false, true},
           Row{AirStatus::kOn, true, false},
       }) {
    SCOPED_TRACE(testing::Message() << "status " << static_cast<int>(status) << ", is_private " << is_private);
    EXPECT_TRUE(may_deliver(status, is_private, Recipient::kInsideViewer));
    EXPECT_EQ(may_deliver(status, is_private, Recipient::kOutsider), reaches_outsider);
  }
}

TEST(AirRules, AnOffNeedsEveryGatewayAndSourceAndAnOnNeedsEither) {
  using enum AirOutcome;
  struct Row {
    AirConfirmation confirmation;
    AirOutcome off_outcome;
    AirOutcome on_outcome;
  };
  const std::vector<Row> rows = {
      {{false, {}, {}, 2}, kNotStored, kNotStored},
      {{true, {}, {}, 2}, kConfirmed, kConfirmed},
      {{true, {}, {}, 0}, kConfirmed, kConfirmed},
      {{true, {}, {}, 0, true}, kNoSource, kConfirmed},
      {{true, {}, {}, 1, true}, kConfirmed, kConfirmed},
      {{true, {}, {"camera-1"}, 0}, kSourcesMissing, kConfirmed},
      {{true, {}, {"camera-1"}, 1}, kSourcesMissing, kConfirmed},
      {{true, {1}, {}, 2}, kGatewaysMissing, kConfirmed},
      {{true, {1}, {}, 0}, kGatewaysMissing, kGatewaysMissing},
      {{true, {1}, {"camera-1"}, 0}, kGatewaysMissing, kGatewaysMissing},
      {{true, {1}, {"camera-1"}, 1}, kGatewaysMissing, kSourcesMissing},
      {{true, {1}, {"camera-1"}, 0, false, 0, 0, true}, kGatewaysMissing, kConfirmed},
  };
  for (size_t index = 0; index < rows.size(); ++index) {
    EXPECT_EQ(judge_confirmation(rows[index].confirmation, true), rows[index].off_outcome) << "row " << index;
    EXPECT_EQ(judge_confirmation(rows[index].confirmation, false), rows[index].on_outcome) << "row " << index;
  }
}

}  // namespace
}  // namespace viewcast

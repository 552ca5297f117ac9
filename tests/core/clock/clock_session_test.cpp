#include "core/clock/clock_session.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// The error that a session with equal delays adds to its own bound of 1 ms, after sessions with a round trip of 140 ms.
Duration compute_added_error(Duration round_trip, bool is_established) {
  const PathDelays earlier{.outbound = 70ms, .inbound = 70ms};
  const PathDelays delays{.outbound = round_trip / 2, .inbound = round_trip / 2};
  ClockSession session(SiteId{2}, false, PathHistory{.latest = earlier, .fastest = earlier});
  session.record_estimate({.excess_error = 1ms,
                           .causal_interval = {-delays.inbound, delays.outbound},
                           .delays = delays,
                           .base_delays = delays,
                           .is_established = is_established,
                           .least_round_trip = round_trip});
  return session.apply_evidence({}).value_or(ClockCorrection{}).alternative_error;
}

TEST(ClockSessionTest, NewSessionCoversABacklogThatEarlierSessionsDidNotHave) {
  EXPECT_EQ(compute_added_error(150ms, false), 4ms);
  EXPECT_EQ(compute_added_error(140ms, false), 0ms);
  EXPECT_EQ(compute_added_error(130ms, false), 0ms);
  EXPECT_EQ(compute_added_error(150ms, true), 0ms);
}

}  // namespace
}  // namespace viewcast

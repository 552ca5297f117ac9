// A link or last hop is shaped to less than one stream for a while, and is then fast again.
#include <gtest/gtest.h>

#include "core/capacity/test_network.h"

namespace viewcast::testing {
namespace {

struct Shaper {
  double mbps = 0;
  double burst_kb = 0;
  double duration_s = 0;
};

// The parameters are the path's kind, and whether the sender ignores the estimate and saturates the path.
class ShaperRecoveryTest : public ::testing::TestWithParam<std::tuple<PathKind, bool>> {
 protected:
  // From the shaper's removal until the estimate was last below one stream, observed for 35 s.
  static double measure_recovery_time_s(const Shaper& shaper) {
    const auto [kind, is_saturated] = GetParam();
    scenario::Scenario scenario = make_mesh(2, 200,
                                            {.mbps = 1000,
                                             .delay_ms = kind == PathKind::kRemote ? 20 : 0.1,
                                             .jitter_ms = 0.1,
                                             .queue = {.burst_kb = shaper.burst_kb}});
    const double removal_time_s = 2 + shaper.duration_s;
    add_link_event(scenario, 2, 1, &scenario::LinkSettings::mbps, shaper.mbps);
    add_link_event(scenario, removal_time_s, 1, &scenario::LinkSettings::mbps, 1000);
    TestNetwork network(scenario, {.path_kind = kind});
    network.get_flow(0, 1).demand = 6;
    network.get_flow(0, 1).has_spread_phases = true;
    network.get_flow(0, 1).min_admitted_count = is_saturated ? 1 : 0;
    double low_time_s = 0;
    network.run_until(removal_time_s + 35, [&] {
      if (network.get_link_mbps(0, 1) < kStreamMbps * 1.1) low_time_s = network.get_time_s();
    });
    EXPECT_GT(low_time_s, 2) << "the shaper did not lower the estimate";
    return low_time_s - removal_time_s;
  }

  static void check_recovery_times(double duration_s, double max_time_s) {
    for (const double burst_kb : {0, 3, 8, 15, 64, 500}) {
      for (const double mbps : {2, 4, 8, 12}) {
        SCOPED_TRACE(::testing::Message() << mbps << " Mbps, " << burst_kb << " kB");
        EXPECT_LT(measure_recovery_time_s({.mbps = mbps, .burst_kb = burst_kb, .duration_s = duration_s}), max_time_s);
      }
    }
  }
};

TEST_P(ShaperRecoveryTest, TheEstimateRecoversWithin20SecondsOfAShortFault) {
  check_recovery_times(14, 20);
}

TEST_P(ShaperRecoveryTest, TheEstimateRecoversWithin30SecondsOfALongFault) {
  check_recovery_times(100, 30);
}

INSTANTIATE_TEST_SUITE_P(Paths, ShaperRecoveryTest,
                         ::testing::Combine(::testing::Values(PathKind::kLocal, PathKind::kRemote), ::testing::Bool()));

}  // namespace
}  // namespace viewcast::testing

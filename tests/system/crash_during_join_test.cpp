#include "system/system_test.h"

namespace viewcast {
namespace {

// A viewer at site b changes its view at kChangeTimeS. Its first frame arrives a round trip of 360 ms later.
class CrashDuringJoinTest : public SystemTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr double kChangeTimeS = 3;

  CrashDuringJoinTest() {
    scenario_.links[0].settings.delay_ms = 180;
    add_viewer(scenario_, 1, {"a/0"});
    scenario_.viewers[0].rankings.push_back({.time_s = kChangeTimeS, .streams = {"a/1"}});
  }
};

TEST_P(CrashDuringJoinTest, TheViewTakesEffectWithin500MsAndNoGapIsLonger) {
  add_event(kChangeTimeS + (GetParam() / 1000.0), {},
            scenario::GatewayFault{.site_index = 1, .signal = scenario::Signal::kKill});
  run_scenario(5);
  EXPECT_LE(find_first_delivery("v0", "a/1", kChangeTimeS).time_s, kChangeTimeS + 0.5);
  EXPECT_LE(report_.scores.blank_ms.max, 500);
}

INSTANTIATE_TEST_SUITE_P(CrashDelayMs, CrashDuringJoinTest, testing::Values(100, 200, 300, 350));

}  // namespace
}  // namespace viewcast

// The checks of a viewer with the sync scope `independent`.
#include <gmock/gmock.h>

#include "lab/checker/recorded_run.h"

namespace viewcast::checker {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// From 10 s on, the lowest rank a/0 has its own instants, which precede those of b by 60 ms.
class IndependentSitesRun : public RecordedRun {
 protected:
  IndependentSitesRun() {
    scenario_.viewers[0].sync_scope = scenario::SyncScope::kIndependent;
    change_view({"b/0", "b/1", "a/0"}, 100);
    remove_frames("a/0", 100, kTickCount);
    for (int tick = 101; tick < kTickCount; ++tick)
      add_event(get_delivery_time(tick) - 60ms, make_instant(2, tick, {"a/0"}));
  }
};

TEST_F(IndependentSitesRun, InstantsOfOneSiteArePermittedOnlyInThisScope) {
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  EXPECT_GT(check().scores.view_quality, 0.99);
  scenario_.viewers[0].sync_scope = scenario::SyncScope::kSite;
  EXPECT_THAT(get_violation_kinds(), Contains("rank_order.gap"));
}

TEST_F(IndependentSitesRun, AHigherRankIsHeldUntilItsNextFrameIsOverdue) {
  remove_instants(150, 151);
  EXPECT_THAT(get_violation_kinds(), IsEmpty());
  for (int tick = 160; tick < 163; ++tick) {
    std::erase_if(events_, [&](const history::ViewerEvent& event) { return event.time == get_delivery_time(tick); });
  }
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.gap"));
}

TEST_F(IndependentSitesRun, AHigherRankThatItsSitesLastInstantLacksIsNotHeld) {
  remove_frames("b/1", 150, 151);
  EXPECT_THAT(get_violation_kinds(), ElementsAre("rank_order.gap"));
}

TEST_F(IndependentSitesRun, TheWindowHoldsWithinASite) {
  get_frame("b/1", 150).capture_time += 34ms;
  EXPECT_THAT(get_violation_kinds(), ElementsAre("synchronization.spread"));
}

TEST_F(IndependentSitesRun, AnInstantHoldsOneSite) {
  get_instant(100) = make_instant(2, 100, {"b/0", "b/1", "a/0"});
  EXPECT_THAT(get_violation_kinds(), ElementsAre("synchronization.site"));
}

}  // namespace
}  // namespace viewcast::checker

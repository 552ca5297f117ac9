#include "core/forest/change_history.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// Runs a cycle that only count_excess_changes of at least 3 ends. Returns in how many seconds the node changed.
int run_cycle(ChangeHistory& history, Duration duration) {
  int second_count = 0;
  for (TimePoint now; now < TimePoint(duration); now += 1s) {
    history.decay_count(now);
    if (history.count_excess_changes() < 3) ++second_count;
    while (history.count_excess_changes() < 3) history.record_change(now);
  }
  return second_count;
}

TEST(ChangeHistory, DecayRestartsACycleOnlyOnceInTenMinutes) {
  ChangeHistory history;
  EXPECT_EQ(run_cycle(history, 10min), 2);
}

TEST(ChangeHistory, DecayResumesWhenTheViewsChange) {
  ChangeHistory history;
  run_cycle(history, 2min);
  history.record_view_change();
  EXPECT_GT(history.count_excess_changes(), 0);
  history.decay_count(TimePoint(2min));
  EXPECT_EQ(history.count_excess_changes(), 0);
}

}  // namespace
}  // namespace viewcast

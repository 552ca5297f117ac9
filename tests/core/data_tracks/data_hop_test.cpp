#include "core/data_tracks/data_hop.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

// Schedules a message of 10 fragments, and returns how many copies of each fragment the hop sends.
std::vector<int> count_sent_copies(double capacity_mbps, size_t copy_count) {
  constexpr int kFragmentCount = 10;
  const TimePoint now(1s);
  DataHop hop;
  hop.set_rates(BitRate::from_mbps(capacity_mbps), BitRate::from_mbps(0.5));
  std::vector<int> counts(kFragmentCount, 1);
  for (int index = 0; index < kFragmentCount; ++index) {
    const DataHop::Packet packet{1050, index, kFragmentCount, 200ms};
    hop.schedule_first_copy(now, packet);
    for (size_t copy_index = 1; copy_index < copy_count; ++copy_index)
      counts[index] += hop.schedule_redundant_copy(now, packet, copy_index) != kNever ? 1 : 0;
  }
  return counts;
}

TEST(DataHopTest, EveryFragmentGetsASecondCopyBeforeAnyGetsAThird) {
  for (const size_t copy_count : {2, 3, 4})
    EXPECT_THAT(count_sent_copies(0.4, copy_count), testing::Each(testing::Ge(2))) << copy_count;
}

TEST(DataHopTest, AWideLineGetsEveryCopy) {
  EXPECT_THAT(count_sent_copies(5, 4), testing::Each(4));
}

}  // namespace
}  // namespace viewcast

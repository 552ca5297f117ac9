#include "core/data_tracks/data_allocator.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

TEST(DataAllocatorTest, ASmallTrackDisplacesAnAdmittedOneOnlyUnderARateLimit) {
  const DataTrackDescriptor large{"a", "mesh", "", 800'000, 50};
  const DataTrackDescriptor small{"a", "voice", "", 128'000, 50};
  const DataRouter::Selections selections{{large.get_id(), {.route = {large}}}, {small.get_id(), {.route = {small}}}};
  const BitRate share = large.get_allocated_rate() * 2.1;
  for (const bool has_rate_limit : {false, true}) {
    DataAllocator allocator;
    DataSubscriptions subscriptions{.tracks = {large.get_id()}};
    DataNeighbor neighbor{.site = make_site_id("b"), .subscriptions = &subscriptions};
    if (has_rate_limit) neighbor.rate_limit = share;
    allocator.allocate_copies(TimePoint(10s), share, selections, std::span(&neighbor, 1));
    EXPECT_EQ(allocator.can_admit(small.get_id(), small.get_allocated_rate(), neighbor.site), has_rate_limit);

    subscriptions.tracks.push_back(small.get_id());
    allocator.allocate_copies(TimePoint(11s), share, selections, std::span(&neighbor, 1));
    EXPECT_EQ(allocator.get_edges(small.get_id()).contains(neighbor.site), has_rate_limit);
    EXPECT_NE(allocator.can_admit(large.get_id(), large.get_allocated_rate(), neighbor.site), has_rate_limit);
  }
}

}  // namespace
}  // namespace viewcast

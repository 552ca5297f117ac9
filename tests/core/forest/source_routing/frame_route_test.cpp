#include "core/forest/source_routing/frame_route.h"

#include <gtest/gtest.h>

#include "core/base/frame_info.h"
#include "core/forest/source_routing/planned_tree.h"
#include "core/forest/source_routing/queue_model.h"

namespace viewcast {
namespace {

// Site 1 is the source, and each further site the child of the one before.
PlannedTree make_chain(uint32_t site_count, uint16_t deadline_ms) {
  PlannedTree tree{.track = {SiteId{1}, 0, 1}};
  for (uint32_t site = 2; site <= site_count; ++site) {
    tree.edges.push_back({.parent = SiteId{site - 1},
                          .child = SiteId{site},
                          .value = CoarseNumber(1000),
                          .deadline_ms = deadline_ms,
                          .delay_ms = 30,
                          .capacity_mbps = CoarseNumber(100),
                          .has_keyframe = true});
  }
  return tree;
}

TEST(FrameRoute, TheDeepestTreeReachesEverySiteAndFitsADescription) {
  std::vector<ChildEdge> edges = split_route(make_chain(kMaxRoutedSiteCount, 60000).make_route(1000, false));
  for (uint32_t site = 2; site <= kMaxRoutedSiteCount; ++site) {
    ASSERT_EQ(edges.size(), 1);
    EXPECT_EQ(edges[0].child, SiteId{site});
    EXPECT_EQ(edges[0].deadline_delay, 60s);
    EXPECT_LE(edges[0].target_delay, 60s - ((kMaxRoutedSiteCount - site) * 30ms));
    EXPECT_LE(edges[0].route.size(), kMaxRouteSize);
    edges = split_route(decode_route(edges[0].route));
  }
  EXPECT_TRUE(edges.empty());
}

TEST(FrameRoute, ASiteThatAwaitsAKeyFrameGetsNoOtherFrame) {
  PlannedTree tree = make_chain(3, 300);
  tree.edges[1].has_keyframe = false;
  EXPECT_EQ(tree.make_route(1000, false).size(), 1);
  EXPECT_EQ(tree.make_route(1000, true).size(), 2);
}

TEST(FrameRoute, RejectsEveryTruncationAndARepeatedSite) {
  std::vector<RouteHop> route = make_chain(4, 300).make_route(1000, true);
  const ByteVector bytes = split_route(route).at(0).route;
  ASSERT_EQ(decode_route(bytes).size(), 2);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_TRUE(decode_route(ByteSpan(bytes).first(size)).empty()) << size;
  route[2].site = route[1].site;
  EXPECT_TRUE(decode_route(split_route(route).at(0).route).empty());
}

}  // namespace
}  // namespace viewcast

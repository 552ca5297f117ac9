#include "daemon/edge_host/redirect_targets.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const EdgeId kOwnEdge{make_site_id("eu"), 0};
const EdgeId kSiblingEdge{make_site_id("eu"), 1};
const EdgeId kDistantEdge{make_site_id("us"), 0};

EdgeFile make_edge_file() {
  return {.viewer_site_names = {"us"},
          .parents = {{"hub", {"hub:7400"}}, {"eu", {"eu0:7400", "eu1:7400"}}, {"us", {"us0:7400"}}}};
}

TEST(RedirectTargets, AreTheUrlsOfTheLiveEdges) {
  const RedirectTargets targets(make_edge_file(), {"eu0", "eu1", "us0"}, kOwnEdge);
  EXPECT_THAT(targets.list_live_urls(std::array{kDistantEdge, kSiblingEdge}), ElementsAre("eu1", "us0"));
  EXPECT_THAT(targets.list_live_urls(std::array{kDistantEdge}), ElementsAre("us0"));
  EXPECT_THAT(targets.list_live_urls({}), IsEmpty());
}

TEST(RedirectTargets, AreEmptyWhileAnEdgeIsDeadAndSomeEdgeHasNoUrl) {
  const RedirectTargets targets(make_edge_file(), {"eu0", "eu1"}, kOwnEdge);
  EXPECT_THAT(targets.list_live_urls(std::array{kDistantEdge, kSiblingEdge}), ElementsAre("eu0", "eu1"));
  EXPECT_THAT(targets.list_live_urls(std::array{kDistantEdge}), IsEmpty());
}

}  // namespace
}  // namespace viewcast

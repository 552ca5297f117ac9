#include "core/gateway/unprovable_sites.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr StreamId kFirst{SiteId{1}, 0};
constexpr StreamId kSecond{SiteId{2}, 0};
constexpr StreamId kThird{SiteId{3}, 0};

class UnprovableSitesTest : public testing::Test {
 protected:
  void report_error(Duration error) {
    RefusalDetail detail = RefusalDetail::make_clock_error(kSecond.site, error);
    detail.peer_site = kFirst.site;
    sites_.record_refusals(std::array{StreamStatus{.stream = kSecond, .detail = detail}});
  }
  std::set<StreamId> update_streams(Duration margin) {
    return sites_.update_hidden_streams(ranking_, [margin](SiteId) { return margin; });
  }

  UnprovableSites sites_;
  std::vector<StreamStatus> ranking_{{.stream = kFirst, .state = StreamState::kFlowing},
                                     {.stream = kSecond, .state = StreamState::kFlowing},
                                     {.stream = kThird, .state = StreamState::kFlowing}};
};

TEST_F(UnprovableSitesTest, OnlyAnErrorAboveTheWindowHidesASite) {
  report_error(30ms);
  EXPECT_THAT(update_streams(20ms), IsEmpty());
  report_error(40ms);
  EXPECT_THAT(update_streams(20ms), ElementsAre(kSecond));
}

TEST_F(UnprovableSitesTest, ASiteIsHiddenOnlyWhileTheOtherOneIsShown) {
  report_error(40ms);
  ranking_[1].state = StreamState::kNoBandwidth;
  EXPECT_THAT(update_streams(20ms), ElementsAre(kSecond));
  ranking_[0].state = StreamState::kNoBandwidth;
  EXPECT_THAT(update_streams(20ms), IsEmpty());
}

TEST_F(UnprovableSitesTest, SmallMarginsEndTheReport) {
  report_error(40ms);
  EXPECT_THAT(update_streams(4ms), IsEmpty());
  EXPECT_THAT(update_streams(20ms), IsEmpty());
}

}  // namespace
}  // namespace viewcast

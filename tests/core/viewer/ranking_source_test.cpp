#include "core/viewer/ranking_source.h"

#include <gmock/gmock.h>

#include <numbers>

#include "core/view/stage_placement.h"

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::FloatNear;

// Camera 0 is on the studio's +Z side, and camera 1 on its -Z side. Both face the stage.
SiteLayout make_site(const std::string& name, const std::array<float, 3>& stage, float yaw_radians = 0) {
  return place_site({.site_name = name,
                     .stage = stage,
                     .cameras = {{0, {0, 1, 2.5}, {0, 0, 0, 1}, 1.5, 1.5}, {1, {0, 1, -2.5}, {0, 1, 0, 0}, 1.5, 1.5}},
                     .stage_yaw_radians = yaw_radians});
}

class RankingSourceTest : public testing::Test {
 protected:
  RankingSourceTest() {
    EXPECT_FALSE(source_.set_viewpoint(now_, {.position = {0, 1, 5}, .fov_radians = 1.5, .max_stream_count = 1}));
  }

  std::string get_best_stream() const { return source_.get_stream_name(source_.get_ranking().at(0)); }

  TimePoint now_{1s};
  RankingSource source_{create_ranker("")};
};

TEST_F(RankingSourceTest, TurningAStageChangesItsBestCamera) {
  ASSERT_FALSE(source_.set_layout(now_, {{make_site("nyc", {})}}));
  EXPECT_EQ(get_best_stream(), "nyc/0");
  ASSERT_FALSE(source_.set_layout(now_, {{make_site("nyc", {}, std::numbers::pi_v<float>)}}));
  EXPECT_EQ(get_best_stream(), "nyc/1");
}

TEST_F(RankingSourceTest, ASiteBeyondTheDeadlineLosesItsRankUntilItsStatusExpires) {
  ASSERT_FALSE(source_.set_layout(now_, {{make_site("far", {}), make_site("near", {2, 0, -2})}}));
  ASSERT_EQ(get_best_stream(), "far/0");
  StreamStatus status{.stream = source_.get_ranking().front(), .state = StreamState::kUnreachable};
  status.detail.cause = RefusalCause::kSlowCamera;
  EXPECT_FALSE(source_.record_statuses(now_, {&status, 1}));
  status.detail.cause = RefusalCause::kPathTooLong;
  EXPECT_TRUE(source_.record_statuses(now_, {&status, 1}));
  EXPECT_EQ(get_best_stream(), "near/0");
  EXPECT_FALSE(source_.record_statuses(now_ + 9s, {}));
  EXPECT_TRUE(source_.record_statuses(now_ + 11s, {}));
  EXPECT_EQ(get_best_stream(), "far/0");
}

TEST_F(RankingSourceTest, ALateSiteReturnsAsSoonAsAStreamFlows) {
  ASSERT_FALSE(source_.set_layout(now_, {{make_site("far", {}), make_site("near", {2, 0, -2})}}));
  std::vector<StreamStatus> statuses;
  for (const char* name : {"far/0", "far/1"}) {
    statuses.push_back({.stream = *parse_stream_name(name), .state = StreamState::kUnreachable});
    statuses.back().detail.cause = RefusalCause::kSlowCamera;
  }
  EXPECT_TRUE(source_.record_statuses(now_, statuses));
  statuses.pop_back();
  EXPECT_FALSE(source_.record_statuses(now_ + 20s, statuses));
  statuses.front().state = StreamState::kFlowing;
  EXPECT_TRUE(source_.record_statuses(now_ + 21s, statuses));
  EXPECT_EQ(get_best_stream(), "far/0");
}

TEST_F(RankingSourceTest, RejectsAnAspectRatioWithoutARectangle) {
  for (const auto& [fov_radians, aspect_ratio] : {std::pair(1.F, -1.0), {1.F, std::nan("")}, {1.F, 1e9}, {4.F, 1.0}}) {
    EXPECT_THAT(
        source_.set_viewpoint(now_, {.fov_radians = fov_radians, .max_stream_count = 1, .aspect_ratio = aspect_ratio}),
        testing::Optional(testing::HasSubstr("aspect_ratio")));
  }
}

TEST_F(RankingSourceTest, OnlyStageRelativeDancersMoveWithTheStage) {
  source_.set_live_dancers(now_, {{{make_site_id("nyc"), {{1, 0, 0}}, true}, {make_site_id("lon"), {{1, 0, 0}}}}});
  constexpr float kYawRadians = std::numbers::pi_v<float> / 2;
  for (const float x : {3.0F, -4.0F}) {
    const SpaceLayout layout{{make_site("nyc", {x, 0, 0}, kYawRadians), make_site("lon", {x, 0, 0}, kYawRadians)}};
    ASSERT_FALSE(source_.set_layout(now_, layout));
    EXPECT_THAT(source_.get_layout().sites.at(0).dancer_positions.at(0),
                ElementsAre(FloatNear(x, 1e-5F), FloatNear(0, 1e-5F), FloatNear(-1, 1e-5F)));
    EXPECT_THAT(source_.get_layout().sites.at(1).dancer_positions.at(0), ElementsAre(1, 0, 0));
  }
}

TEST_F(RankingSourceTest, AHiddenSiteStaysInTheLayoutAndLeavesTheRanking) {
  const SpaceLayout layout{{make_site("nyc", {}), make_site("lon", {1, 0, -6})}};
  ASSERT_FALSE(source_.set_layout(now_, layout));
  ASSERT_EQ(get_best_stream(), "nyc/0");
  ASSERT_FALSE(source_.set_hidden_sites(now_, std::vector<std::string>{"NYC", "absent"}));
  EXPECT_EQ(get_best_stream(), "lon/0");
  ASSERT_FALSE(source_.set_layout(now_, layout));
  source_.set_live_dancers(now_, {{{make_site_id("nyc"), {{0, 0, 1}}}}});
  EXPECT_THAT(source_.set_hidden_sites(now_, std::vector<std::string>{"a/b"}).value(), testing::HasSubstr("\"a/b\""));
  EXPECT_EQ(get_best_stream(), "lon/0");
  EXPECT_EQ(source_.get_layout().sites.size(), 2);
  source_.set_live_dancers(now_, {});
  ASSERT_FALSE(source_.set_hidden_sites(now_, {}));
  EXPECT_EQ(get_best_stream(), "nyc/0");
}

}  // namespace
}  // namespace viewcast

#include "core/view/coverage_ranker.h"

#include <gmock/gmock.h>

#include <numbers>
#include <set>

#include "core/view/contribution_ranker.h"

namespace viewcast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

constexpr float kRadiansPerDegree = std::numbers::pi_v<float> / 180;

// A level camera that looks at the origin. An azimuth of 0 is on +Z, and one of 90 degrees on +X.
CameraLayout make_camera(uint16_t index, float azimuth_degrees, float distance = 3) {
  const float angle = azimuth_degrees * kRadiansPerDegree;
  return {.camera_index = index,
          .position = {distance * std::sin(angle), 1, distance * std::cos(angle)},
          .orientation = {0, std::sin(angle / 2), 0, std::cos(angle / 2)},
          .horizontal_fov_radians = 90 * kRadiansPerDegree,
          .vertical_fov_radians = 60 * kRadiansPerDegree};
}

SiteLayout make_site(const std::string& name, const std::vector<float>& azimuths_degrees, float stage_x = 0) {
  SiteLayout site{.site_name = name, .stage = {stage_x, 0, 0}};
  for (const float azimuth : azimuths_degrees) {
    site.cameras.push_back(make_camera(static_cast<uint16_t>(site.cameras.size()), azimuth));
    site.cameras.back().position[0] += stage_x;
  }
  return site;
}

Viewpoint make_viewpoint(float azimuth_degrees, size_t max_stream_count, float distance = 4) {
  const CameraLayout pose = make_camera(0, azimuth_degrees, distance);
  return {pose.position, pose.orientation, 90 * kRadiansPerDegree, max_stream_count};
}

StreamId get_stream(std::string_view name) {
  return *parse_stream_name(name);
}

std::vector<StreamId> rank_once(const std::vector<SiteLayout>& sites, const Viewpoint& viewpoint) {
  CoverageRanker ranker;
  ranker.set_layout({sites});
  return ranker.rank_streams(viewpoint);
}

TEST(CoverageRankerTest, RanksACloseOrNarrowViewOfEachDancerOfAGroup) {
  for (const size_t dancer_count : {1, 16, 20, 64}) {
    SiteLayout site{.site_name = "a"};
    for (uint16_t index = 0; index < 8; ++index) site.cameras.push_back(make_camera(index, 45.0F * index, 4));
    const auto get_azimuth = [&](size_t index) {
      return 360 * static_cast<float>(index) / static_cast<float>(dancer_count);
    };
    for (size_t index = 0; index < dancer_count; ++index) {
      site.dancer_positions.push_back(make_camera(0, get_azimuth(index), 2).position);
      site.dancer_positions.back()[1] = 0;
    }
    for (size_t index = 0; index < dancer_count; ++index) {
      for (const float fov_radians : {0.05F, 0.2F, 0.5F}) {
        // From a radius of 1 m, outward.
        Viewpoint viewpoint = make_viewpoint(get_azimuth(index) + 180, 4, -1);
        viewpoint.position[1] = 1.55F;
        viewpoint.fov_radians = fov_radians;
        viewpoint.aspect_ratio = 16.0F / 9;
        EXPECT_THAT(rank_once({site}, viewpoint), Not(IsEmpty()))
            << index << " of " << dancer_count << ", " << fov_radians;
        viewpoint.position[1] = 2.2F;
        EXPECT_THAT(rank_once({site}, viewpoint), IsEmpty()) << index << " of " << dancer_count << ", " << fov_radians;
      }
    }
  }
}

TEST(CoverageRankerTest, IsTheDefaultAndTheReferenceFormulaIsAvailableByName) {
  EXPECT_NE(dynamic_cast<CoverageRanker*>(create_ranker("").get()), nullptr);
  EXPECT_NE(dynamic_cast<CoverageRanker*>(create_ranker("coverage").get()), nullptr);
  EXPECT_NE(dynamic_cast<ContributionRanker*>(create_ranker("contribution").get()), nullptr);
}

TEST(CoverageRankerTest, PrefersAnotherSideToANearDuplicate) {
  EXPECT_THAT(rank_once({make_site("a", {20, 22, -45})}, make_viewpoint(0, 2)), Contains(get_stream("a/2")));
}

TEST(CoverageRankerTest, RanksNoDancerOutsideARectangularPicture) {
  const std::vector<float> azimuths{0, 45, 90, 135, 180, 225, 270, 315};
  const std::vector sites{make_site("center", azimuths), make_site("side", azimuths, 3.2F)};
  const auto count_side_streams = [&](double aspect_ratio) {
    Viewpoint viewpoint = make_viewpoint(0, 8);
    viewpoint.aspect_ratio = aspect_ratio;
    return std::ranges::count(rank_once(sites, viewpoint), make_site_id("side"), &StreamId::site);
  };
  EXPECT_GE(count_side_streams(0), 3);
  EXPECT_GE(count_side_streams(16.0 / 9), 3);
  EXPECT_EQ(count_side_streams(9.0 / 16), 0);
}

TEST(CoverageRankerTest, ALateSiteKeepsOnlyTheLastRank) {
  const std::vector<float> azimuths{0, 45, 90, 135, 180, 225, 270, 315};
  CoverageRanker ranker;
  ranker.set_layout({{make_site("late", azimuths), make_site("timely", azimuths, 2)}});
  const std::array late_sites{make_site_id("late")};
  EXPECT_GE(std::ranges::count(ranker.rank_streams(make_viewpoint(0, 6)), late_sites[0], &StreamId::site), 3);
  ranker.set_late_sites(late_sites);
  const std::vector<StreamId> ranking = ranker.rank_streams(make_viewpoint(0, 6));
  ASSERT_THAT(ranking, SizeIs(6));
  EXPECT_EQ(std::ranges::find(ranking, late_sites[0], &StreamId::site), ranking.end() - 1);
  EXPECT_EQ(std::ranges::count(ranker.rank_streams(make_viewpoint(0, 3)), late_sites[0], &StreamId::site), 0);
}

TEST(CoverageRankerTest, TheWearersOwnBodyRanksBelowAPartner) {
  const std::vector<float> azimuths{0, 45, 90, 135, 180, 225, 270, 315};
  const std::vector sites{make_site("own", azimuths), make_site("partner", azimuths, -2.5F)};
  for (const float offset : {0.0F, 0.1F, -0.1F}) {
    for (const float height : {1.5F, 1.7F}) {
      const Viewpoint viewpoint{
          {offset, height, 0}, make_camera(0, 90).orientation, 110 * kRadiansPerDegree, /*max_stream_count=*/6};
      const std::vector<StreamId> ranking = rank_once(sites, viewpoint);
      EXPECT_LE(std::ranges::count(ranking, make_site_id("own"), &StreamId::site), 1) << offset << " " << height;
      EXPECT_EQ(ranking.at(0).site, make_site_id("partner"));
    }
  }
  const Viewpoint downward{{-0.1F, 1.6F, 0}, {-0.7071F, 0, 0, 0.7071F}, 90 * kRadiansPerDegree, 6};
  EXPECT_THAT(rank_once(sites, downward), Contains(testing::Field(&StreamId::site, make_site_id("own"))));
}

TEST(CoverageRankerTest, GivesEachVisibleSiteAStreamBeforeAnyGetsTwo) {
  Viewpoint viewpoint = make_viewpoint(0, 2);
  EXPECT_THAT(rank_once({make_site("a", {0, 10, 350}), make_site("b", {330}, 2.5F)}, viewpoint),
              Contains(get_stream("b/0")));
  viewpoint.fov_radians = 20 * kRadiansPerDegree;
  EXPECT_THAT(rank_once({make_site("b", {330}, 2.5F)}, viewpoint), IsEmpty());
}

TEST(CoverageRankerTest, OmitsACameraWhoseFrustumMissesTheDancer) {
  SiteLayout site = make_site("a", {0, 30});
  site.cameras[0].orientation = make_camera(0, 90).orientation;
  EXPECT_THAT(rank_once({site}, make_viewpoint(0, 2)), ElementsAre(get_stream("a/1")));
  site.cameras[0].horizontal_fov_radians = 0;  // Unknown.
  EXPECT_THAT(rank_once({site}, make_viewpoint(0, 1)), ElementsAre(get_stream("a/0")));
}

TEST(CoverageRankerTest, PrefersTheNearerOfTwoCamerasInLine) {
  const SiteLayout site{.site_name = "a", .cameras = {make_camera(0, 0, 9), make_camera(1, 0, 3)}};
  EXPECT_THAT(rank_once({site}, make_viewpoint(0, 1)), ElementsAre(get_stream("a/1")));
}

TEST(CoverageRankerTest, AvoidsACameraThatADancerBehindTheViewerOccludes) {
  SiteLayout site = make_site("a", {0, 35});
  EXPECT_THAT(rank_once({site}, make_viewpoint(0, 1, 1.5F)), ElementsAre(get_stream("a/0")));
  site.dancer_positions = {{0, 0, 0}, {0, 0, 2.2F}};
  EXPECT_THAT(rank_once({site}, make_viewpoint(0, 1, 1.5F)), ElementsAre(get_stream("a/1")));
}

TEST(CoverageRankerTest, RanksNothingForADancerBehindTheViewer) {
  SiteLayout site = make_site("a", {0, 90, 180});
  site.dancer_positions = {{0, 0, 7}};
  EXPECT_THAT(rank_once({site}, make_viewpoint(0, 3)), IsEmpty());
}

TEST(CoverageRankerTest, PoseJitterChangesNothingAndARealMoveDoes) {
  CoverageRanker ranker;
  ranker.set_layout({{make_site("a", {0, 45, 90, 135, 180, 225, 270, 315})}});
  size_t stateless_change_count = 0;
  for (int azimuth = 0; azimuth < 360; ++azimuth) {
    const auto rank_at = [&](int offset) { return ranker.rank_streams(make_viewpoint(azimuth + offset, 2)); };
    ranker.set_current_ranking({});
    const std::vector<StreamId> ranking = rank_at(0);
    stateless_change_count += rank_at(1) != ranking ? 1 : 0;
    ranker.set_current_ranking(ranking);
    EXPECT_EQ(rank_at(-1), ranking) << azimuth;
    EXPECT_EQ(rank_at(1), ranking) << azimuth;
    EXPECT_THAT(rank_at(180), Not(Contains(ranking[0]))) << azimuth;
  }
  EXPECT_GE(stateless_change_count, 8);
}

TEST(CoverageRankerTest, DegenerateLayoutsGiveDistinctStreamsWithinTheLimit) {
  SiteLayout crowd = make_site("crowd", {0, 0, 0, 10, 20});
  crowd.dancer_positions.resize(256);
  crowd.cameras[4].position = {0, 0, 0};
  const SiteLayout distant = make_site("distant", {0}, 3e38F);
  for (const float distance : {0.0F, 4.0F}) {
    const auto ranking = rank_once({crowd, distant, {.site_name = "empty"}}, make_viewpoint(0, 3, distance));
    EXPECT_THAT(std::set(ranking.begin(), ranking.end()), SizeIs(3));
  }
}

}  // namespace
}  // namespace viewcast

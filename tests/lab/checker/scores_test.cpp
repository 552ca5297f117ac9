// The expected values are computed by hand from the definitions in docs/scenarios.md. 180 ticks are scored.
#include <nlohmann/json.hpp>

#include "lab/checker/recorded_run.h"

namespace viewcast::checker {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using ScoresTest = RecordedRun;

constexpr double kEpsilon = 1e-9;

TEST_F(ScoresTest, FaultlessRunHasFullQuality) {
  const Scores scores = check().scores;
  EXPECT_NEAR(scores.view_quality, 1, kEpsilon);
  EXPECT_EQ(scores.latency_ms.count, 180);
  EXPECT_EQ(scores.latency_ms.p50, 80);
  EXPECT_EQ(scores.excess_latency_ms.max, 50);
  EXPECT_EQ(scores.blank_ms.max, 100);
  EXPECT_EQ(scores.quality_by_second.size(), 20);
}

TEST_F(ScoresTest, ALastPartialSecondHasNoQuality) {
  scenario_.duration_s = 19.2;
  EXPECT_THAT(check().scores.quality_by_second, testing::AllOf(testing::SizeIs(19), testing::Each(testing::Le(1))));
}

TEST_F(ScoresTest, RankWeighsItsReciprocal) {
  remove_frames("b/1", 110, kTickCount);
  refuse_stream(11s, "b/1", "bandwidth");
  const Scores scores = check().scores;
  EXPECT_NEAR(scores.view_quality, 1 - (0.5 * 3 / 11), kEpsilon);
  EXPECT_THAT(scores.delivery_by_rank, ElementsAre(1, DoubleNear(0.5, kEpsilon), 1));
  EXPECT_EQ(scores.refusal_count, 1);
  EXPECT_NEAR(scores.status_flips_per_viewer_minute, 60.0 / 18, kEpsilon);
}

TEST_F(ScoresTest, WarmupIsNotScored) {
  remove_instants(0, 20);
  EXPECT_NEAR(check().scores.view_quality, 1, kEpsilon);
}

TEST_F(ScoresTest, OnlyTheFirstInstantOfATickCounts) {
  remove_frames("b/2", 50, 51);
  get_frame("b/2", 50).capture_time += 10ms;
  add_event(get_delivery_time(50) + 1ms, make_instant(1, 50, {"b/2"}));
  EXPECT_NEAR(check().scores.view_quality, 1 - (2.0 / 11 / 180), kEpsilon);
}

TEST_F(ScoresTest, OldViewScoresZeroDuringASwitch) {
  change_view({"b/3"}, 103);
  const Scores scores = check().scores;
  EXPECT_NEAR(scores.view_quality, 177.0 / 180, kEpsilon);
  EXPECT_EQ(scores.switch_ms.max, 380);
  EXPECT_EQ(scores.blank_ms.max, 400);
  EXPECT_EQ(scores.view_refused_share, 0);
}

TEST_F(ScoresTest, RefusedChangeCountsAlsoAfterItsTopStreamArrived) {
  change_view({"b/3"}, 101);
  add_event(10450ms, history::ViewRefused{2, "timeout"});
  EXPECT_EQ(check().scores.view_refused_share, 1);
}

TEST_F(ScoresTest, SwitchWithoutEffectLastsUntilTheEnd) {
  change_view({"b/3"}, kTickCount);
  EXPECT_EQ(check().scores.switch_ms.max, 10'000);
  EXPECT_EQ(check().scores.view_refused_share, 1);
}

TEST_F(ScoresTest, ExcessLatencyFollowsTheShortestPathAtTheTime) {
  scenario_.sites.push_back({.name = "relay"});
  scenario_.links.push_back({{0, 2}, {.delay_ms = 20}});
  scenario_.links.push_back({{2, 1}, {.delay_ms = 25}});
  scenario_.events.push_back(
      {5, {}, scenario::SetLink{{0, 1}, scenario::make_link_change(&scenario::LinkSettings::delay_ms, 70)}});
  const Distribution excess = check().scores.excess_latency_ms;
  EXPECT_EQ(excess.max, 50);
  EXPECT_EQ(excess.p50, 35);
}

TEST_F(ScoresTest, PoseViewerIsScoredAgainstTheReferenceRanking) {
  // From beyond b/3, and a little toward b/0, with site a outside the field of view: the ranking is b/3, b/0.
  scenario_.viewers[0].rankings.clear();
  scenario_.viewers[0].fov_deg = 40;
  scenario_.viewers[0].poses = {{0, {9, 1, -4}, {8, 1, 0}}};
  EXPECT_NEAR(check().scores.view_quality, 1.0 / 3, kEpsilon);
}

TEST_F(ScoresTest, WorstViewerAndSiteAreReported) {
  scenario::add_viewer(scenario_, 0, {"b/0"});
  const auto json = nlohmann::json::parse(format_report_json(check()));
  EXPECT_NEAR(json["view_quality"], 0.5, kEpsilon);
  EXPECT_NEAR(json["worst_site_quality"], 0.5, kEpsilon);
  EXPECT_EQ(json["worst_viewer_quality"], 0);
  EXPECT_EQ(json["violations"]["load.viewer"], 1);
}

}  // namespace
}  // namespace viewcast::checker

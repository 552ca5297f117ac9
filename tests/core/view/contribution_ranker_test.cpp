#include "core/view/contribution_ranker.h"

#include <gmock/gmock.h>

#include <numbers>

#include "core/view/stream_predictor.h"
#include "core/wire/view_messages.h"

namespace viewcast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr float kPi = std::numbers::pi_v<float>;

// Camera 0 is on +X of the stage, and camera 2 on +Z.
SiteLayout make_ring(const std::string& name, const std::array<float, 3>& stage) {
  SiteLayout site{.site_name = name, .stage = stage};
  for (uint16_t index = 0; index < 8; ++index) {
    const float angle = kPi * static_cast<float>(index) / 4;
    site.cameras.push_back({index, {stage[0] + (2.5F * std::cos(angle)), 1.5F, stage[2] + (2.5F * std::sin(angle))}});
  }
  return site;
}

// A yaw of 0 looks along -Z, and one of pi / 2 along -X.
Viewpoint make_viewpoint(float x, float z, float yaw, size_t max_stream_count) {
  return {{x, 1, z}, {0, std::sin(yaw / 2), 0, std::cos(yaw / 2)}, kPi / 2, max_stream_count};
}

StreamId get_stream(std::string_view name) {
  return *parse_stream_name(name);
}

class ContributionRankerTest : public testing::Test {
 protected:
  ContributionRankerTest() {
    ranker_.set_layout({{make_ring("near", {0, 0, 0}), make_ring("far", {0, 0, -9}), make_ring("left", {-9, 0, 4})}});
  }

  ContributionRanker ranker_;
  StreamPredictor predictor_;
};

TEST_F(ContributionRankerTest, RanksByAngleAndDistanceAndOmitsCamerasThatFaceTheViewer) {
  EXPECT_THAT(ranker_.rank_streams(make_viewpoint(0.1F, 4, 0, 5)),
              ElementsAre(get_stream("near/2"), get_stream("near/1"), get_stream("near/3"), get_stream("far/2"),
                          get_stream("far/1")));
}

TEST_F(ContributionRankerTest, OmitsSitesOutsideTheCone) {
  EXPECT_THAT(ranker_.rank_streams(make_viewpoint(0, 4, kPi / 2, 1)), ElementsAre(get_stream("left/0")));
  EXPECT_THAT(ranker_.rank_streams(make_viewpoint(0, 4, kPi, 6)), IsEmpty());
}

TEST_F(ContributionRankerTest, PredictsTheSiteThatATurningViewerWillFace) {
  predictor_.record_viewpoint(TimePoint(0ms), make_viewpoint(0.1F, 4, 0, 1));
  predictor_.record_viewpoint(TimePoint(100ms), make_viewpoint(0.1F, 4, 0.3F, 1));
  const std::vector ranking{get_stream("near/2")};
  const auto predicted = predictor_.predict_streams(TimePoint(100ms), ranker_, ranking);
  ASSERT_FALSE(predicted.empty());
  EXPECT_EQ(predicted.front().stream, get_stream("left/0"));
  EXPECT_THAT(predicted, Contains(Field(&PredictedStream::stream, get_stream("near/1"))));
  EXPECT_THAT(predicted, testing::Not(Contains(Field(&PredictedStream::stream, ranking.front()))));
  EXPECT_THAT(predictor_.get_expected_weights(), Contains(Field(&PredictedStream::stream, get_stream("left/0"))));
}

TEST_F(ContributionRankerTest, AViewerThatWalksAroundTheStageStaysOnItsCircle) {
  for (const int index : {0, 1}) {
    const float angle = 0.3F * static_cast<float>(index);
    predictor_.record_viewpoint(TimePoint(index * 100ms),
                                make_viewpoint(3 * std::sin(angle), 3 * std::cos(angle), angle, 1));
  }
  const Viewpoint viewpoint = predictor_.extrapolate_viewpoint(400ms);
  EXPECT_NEAR(viewpoint.position[0], 3 * std::sin(1.5), 0.02);
  EXPECT_NEAR(viewpoint.position[2], 3 * std::cos(1.5), 0.02);
}

TEST_F(ContributionRankerTest, AStreamIsImminentOnceAbout150MsBeforeItIsRanked) {
  std::vector<Duration> imminent_times;
  Duration time{};
  for (;; time += 33ms) {
    const Viewpoint viewpoint = make_viewpoint(0, 4, static_cast<float>(to_seconds(time)), 1);
    const std::vector<StreamId> ranking = ranker_.rank_streams(viewpoint);
    if (ranking == std::vector{get_stream("left/0")} || time > 2s) break;
    predictor_.record_viewpoint(TimePoint(time), viewpoint);
    predictor_.predict_streams(TimePoint(time), ranker_, ranking);
    if (std::ranges::count(predictor_.take_imminent_streams(), get_stream("left/0"), &PredictedStream::stream) > 0)
      imminent_times.push_back(time);
  }
  ASSERT_EQ(imminent_times.size(), 1);
  EXPECT_NEAR(to_milliseconds(time - imminent_times[0]), 150, 33);
}

TEST_F(ContributionRankerTest, PredictsOnlyNeighborsAtLowWeightForAViewerAtRest) {
  for (const Duration time : {0ms, 100ms}) predictor_.record_viewpoint(TimePoint(time), make_viewpoint(0.1F, 4, 0, 1));
  const auto predicted = predictor_.predict_streams(TimePoint(100ms), ranker_, std::vector{get_stream("near/2")});
  ASSERT_EQ(predicted.size(), 2);
  EXPECT_EQ(predicted.front().stream, get_stream("near/1"));
  EXPECT_LE(predicted.front().weight, 0.1F);
  EXPECT_THAT(predictor_.get_expected_weights(), IsEmpty());
}

TEST_F(ContributionRankerTest, AViewerThatSetsNoFurtherPoseIsAtRest) {
  predictor_.record_viewpoint(TimePoint(0ms), make_viewpoint(0.1F, 4, 0, 1));
  predictor_.record_viewpoint(TimePoint(100ms), make_viewpoint(0.1F, 4, 0.3F, 1));
  const auto predicted = predictor_.predict_streams(TimePoint(700ms), ranker_, std::vector{get_stream("near/2")});
  EXPECT_THAT(predicted, testing::Not(Contains(Field(&PredictedStream::stream, get_stream("left/0")))));
  EXPECT_THAT(predictor_.get_expected_weights(), IsEmpty());
}

}  // namespace
}  // namespace viewcast

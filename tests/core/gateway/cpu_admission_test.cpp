#include "core/gateway/cpu_admission.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

using Limits = std::vector<uint8_t>;
constexpr uint8_t kAll = kMaxLayerCount;

// Each viewer ranks two streams of two layers, and each layer costs 100 Mbps.
class CpuAdmissionTest : public testing::Test {
 protected:
  CpuAdmissionTest() {
    for (TrackDescriptor& layer : layers_)
      layer.rate = BitRate::from_mbps(100) - BitRate::from_transfer(CpuAdmission::kLayerCostBytes, 100ms);
  }

  void add_viewer(ViewerClass viewer_class, bool accepts_partial_frames = true) {
    viewers_.push_back({viewer_class, viewers_.size(), accepts_partial_frames, streams_});
  }

  void record_load(double busy_share, Duration batch_wait = 200ms) {
    admission_.record_load(busy_share, batch_wait);
    for (const CpuViewer& viewer : viewers_) admission_.add_claims(viewer);
    admission_.update_cutoff();
  }

  [[nodiscard]] Limits get_limits() const {
    Limits limits;
    for (const CpuViewer& viewer : viewers_) {
      for (size_t index = 0; index < streams_.size(); ++index)
        limits.push_back(admission_.get_layer_limit(viewer, index));
    }
    return limits;
  }

  // Each different result while the loop stays saturated.
  std::vector<Limits> list_reductions() {
    std::vector<Limits> results;
    for (int count = 0; count < 40; ++count) {
      record_load(1);
      if (results.empty() || results.back() != get_limits()) results.push_back(get_limits());
    }
    return results;
  }

  std::array<TrackDescriptor, 2> layers_;
  std::array<LastHopStream, 2> streams_{{{.layers = layers_, .weight = 1}, {.layers = layers_, .weight = 0.5}}};
  std::vector<CpuViewer> viewers_;
  CpuAdmission admission_{100ms};
};

TEST_F(CpuAdmissionTest, ShedsUpperLayersThenGuestsThenOutsideViewersThenTheStudio) {
  add_viewer(ViewerClass::kGuest);
  add_viewer(ViewerClass::kOutside);
  add_viewer(ViewerClass::kInside);
  const std::vector<Limits> reductions = list_reductions();
  ASSERT_EQ(reductions.size(), 7);
  EXPECT_EQ(reductions[0], Limits(6, kAll));
  EXPECT_EQ(reductions[1], (Limits{kAll, 1, 1, 1, kAll, kAll}));
  EXPECT_EQ(reductions[2], (Limits{1, 0, 1, 1, kAll, kAll}));
  EXPECT_EQ(reductions[3], (Limits{0, 0, 1, 0, kAll, kAll}));
  EXPECT_EQ(reductions[4], (Limits{0, 0, 0, 0, kAll, kAll}));
  EXPECT_EQ(reductions[5], (Limits{0, 0, 0, 0, kAll, 1}));
  EXPECT_EQ(reductions[6], (Limits{0, 0, 0, 0, 1, 1}));
}

TEST_F(CpuAdmissionTest, RefusesWholeStreamsOfAViewerThatNeedsWholeFrames) {
  for (int count = 0; count < 3; ++count) add_viewer(ViewerClass::kOutside, /*accepts_partial_frames=*/false);
  const std::vector<Limits> reductions = list_reductions();
  for (const Limits& limits : reductions) EXPECT_EQ(std::ranges::count(limits, 1), 0);
  EXPECT_EQ(reductions.at(1), (Limits{kAll, kAll, kAll, kAll, 0, 0}));
}

TEST_F(CpuAdmissionTest, ShedsLaterWhileFramesAreInTime) {
  for (int count = 0; count < 3; ++count) add_viewer(ViewerClass::kOutside);
  for (int count = 0; count < 10; ++count) record_load(1, 50ms);
  EXPECT_EQ(get_limits(), Limits(6, kAll));
  record_load(1, 50ms);
  EXPECT_NE(get_limits(), Limits(6, kAll));
}

TEST_F(CpuAdmissionTest, HandshakesDisplaceUpperLayersButNoViewer) {
  for (int count = 0; count < 3; ++count) add_viewer(ViewerClass::kOutside);
  record_load(0.5);
  for (int count = 0; count < 50; ++count) ASSERT_TRUE(admission_.accept_newcomer(ViewerClass::kOutside, 0));
  record_load(1);
  EXPECT_EQ(get_limits(), Limits(6, 1));
  EXPECT_TRUE(admission_.accept_newcomer(ViewerClass::kOutside, 0));
  record_load(1);
  EXPECT_EQ(get_limits(), Limits(6, 1));
  EXPECT_FALSE(admission_.accept_newcomer(ViewerClass::kOutside, 0));
}

TEST_F(CpuAdmissionTest, AdmitsEverythingAgainOnceTheLoopHasTime) {
  for (int count = 0; count < 3; ++count) add_viewer(ViewerClass::kOutside);
  ASSERT_NE(list_reductions().back(), Limits(6, kAll));
  for (int count = 0; count < 30; ++count) record_load(0.5);
  EXPECT_EQ(get_limits(), Limits(6, kAll));
}

}  // namespace
}  // namespace viewcast

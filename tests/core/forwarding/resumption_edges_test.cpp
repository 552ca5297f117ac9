#include "core/forwarding/resumption_edges.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

// The number of frames that take an edge whose request ended with frame 0.
int count_resumed_frames(Duration first_interval, Duration later_interval, uint32_t first_frame_number = 1) {
  constexpr Duration kPeriod = 100ms;
  ResumptionEdges edges;
  FrameInfo info;
  edges.record_edges(info.capture_time, info, kPeriod, std::vector<ChildEdge>{{.child = make_site_id("b")}});
  info.capture_time += first_interval;
  int frame_count = 0;
  for (info.frame_number = first_frame_number; info.frame_number < 200; ++info.frame_number) {
    for (const ChildEdge& edge : edges.route_frame(info, 2s)) frame_count += edge.is_speculative ? 1 : 0;
    edges.record_edges(info.capture_time, info, kPeriod, {});
    info.capture_time += later_interval;
  }
  return frame_count;
}

TEST(ResumptionEdgesTest, OnlyAPauseOfTheCameraRestoresAnEdge) {
  EXPECT_EQ(count_resumed_frames(5s, 100ms), 20);
  EXPECT_EQ(count_resumed_frames(100ms, 100ms), 0);
  EXPECT_EQ(count_resumed_frames(5s, 100ms, /*first_frame_number=*/10), 0);
}

TEST(ResumptionEdgesTest, RepeatedPausesNeitherEndNorRenewAnEdge) {
  EXPECT_EQ(count_resumed_frames(1s, 1s), 20);
}

}  // namespace
}  // namespace viewcast

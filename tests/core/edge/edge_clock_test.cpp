#include "core/edge/edge_clock.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr TimePoint kEdgeTime{1000s};
constexpr Duration kHopError = 20ms;
// The parent's clock is really this far ahead of the edge's.
constexpr Duration kTrueHopOffset = 7s;

// The parameter is the error of the edge's estimate of that offset.
class EdgeClockTest : public testing::TestWithParam<Duration> {
 protected:
  PacketEstimate hop_{.time = kEdgeTime, .offset = kTrueHopOffset + GetParam(), .absolute_error = kHopError};
};

TEST_P(EdgeClockTest, TheReferenceContainsTheTruthAndAddsOnlyTheHopsError) {
  constexpr Duration kParentOffset = 50'000s;
  const GatewayClock parent{
      .reference = {.state = ReferenceState::kTracking, .time = kEdgeTime, .offset = kParentOffset, .error = 2ms}};
  const TimeReference reference = translate_parent_clock(parent, hop_, {}).reference;
  EXPECT_TRUE(TimeInterval::from_middle(reference.get_offset(kEdgeTime), reference.error)
                  .contains(TimeInterval::from_middle(kParentOffset + kTrueHopOffset, 2ms)));
  EXPECT_LE(reference.error, 2ms + kHopError + 1ms);
}

TEST_P(EdgeClockTest, BoundsOfTheOriginAndOfOtherSitesContainTheTruth) {
  constexpr Duration kSiteOffset = -300s;  // The parent's time less the site's.
  const TimePoint parent_time = kEdgeTime + kTrueHopOffset;
  const GatewayClock parent{
      .peer_clocks = {{.clock_id = 2, .peer_time = parent_time - kSiteOffset, .offset = kSiteOffset, .error = 30ms}}};
  const GatewayClock clock = translate_parent_clock(parent, hop_, std::array{OriginClock{1, hop_}});
  ASSERT_EQ(clock.peer_clocks.size(), 2);
  EXPECT_FALSE(clock.reference.is_trusted());
  EXPECT_TRUE(clock.peer_clocks[0]
                  .translate_stamp({.capture_time = parent_time})
                  .contains(TimeInterval::from_middle(kEdgeTime.time_since_epoch(), 0us)));
  const TimeInterval interval = clock.peer_clocks[1].translate_stamp({.capture_time = parent_time - kSiteOffset});
  EXPECT_TRUE(interval.contains(TimeInterval::from_middle(kEdgeTime.time_since_epoch(), 30ms)));
  EXPECT_LT(interval.get_error(), 30ms + kHopError + 2ms);
}

TEST_P(EdgeClockTest, AShiftOrAWiderErrorOfTheHopNeedsANewClock) {
  PacketEstimate current = hop_;
  current.time += 500ms;
  EXPECT_TRUE(is_hop_covered(hop_, current));
  current.offset += 1ms;
  EXPECT_FALSE(is_hop_covered(hop_, current));
  current.absolute_error -= 1ms;
  EXPECT_TRUE(is_hop_covered(hop_, current));
}

INSTANTIATE_TEST_SUITE_P(EstimateErrors, EdgeClockTest, testing::Values(-kHopError, 0us, kHopError));

}  // namespace
}  // namespace viewcast

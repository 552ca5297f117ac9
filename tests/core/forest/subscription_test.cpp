#include <gtest/gtest.h>

#include "core/forest/inbox.h"
#include "core/forest/local_demand.h"
#include "core/forest/parent_requests.h"
#include "core/forest/snapshot.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr SiteId kParent{1};
constexpr SiteId kOtherParent{2};

struct LaterSnapshot {
  static constexpr bool kIsCompact = true;
  uint32_t version = 0;

  static auto tie_fields(auto& self) { return std::tie(self.version); }
};

class SubscriptionTest : public ::testing::Test {
 protected:
  SubscriptionTest() {
    site_.neighbors.try_emplace(kParent);
    subscription_.join({.parent = kParent, .request = {.id = 1}});
  }
  bool receive_answer(const Answer& answer, const std::vector<Request>& requests = {}) {
    now_ += 1ms;
    return apply_message(site_, now_, kParent, Topic::kForestPeering,
                         encode_message(PeeringMessage{requests, {answer}})) != MessageResult::kRejected;
  }
  void start_flow() {
    receive_answer({.request_id = 1, .verdict = Verdict::kGranted});
    EXPECT_EQ(subscription_.get_state(), SubscriptionState::kGranted);
    subscription_.record_frame(now_, {.capture_time = now_}, true);
  }

  TimePoint now_{10s};
  SiteState site_{ForestConfig{.site = SiteId{3}}};
  TreeNode& node_ = site_.get_or_add_node({kParent, 0});
  Subscription& subscription_ = node_.subscription;
};

TEST_F(SubscriptionTest, APeeringThatRequestsACatalogTwiceIsRejected) {
  const PeeringMessage message{.requested_catalogs = {SiteId{3}, SiteId{4}, SiteId{3}}};
  EXPECT_EQ(apply_message(site_, now_, kParent, Topic::kForestPeering, encode_message(message)),
            MessageResult::kRejected);
}

TEST_F(SubscriptionTest, ADisplacedTrackIsRejoiningWithItsCauseUntilFramesArriveAgain) {
  EXPECT_EQ(subscription_.get_state(), SubscriptionState::kRequested);
  start_flow();
  EXPECT_EQ(subscription_.get_state(), SubscriptionState::kFlowing);
  const RefusalDetail cause = RefusalDetail::make_uplink_full(kParent, BitRate::from_mbps(80));
  receive_answer({.request_id = 1, .verdict = Verdict::kRefused, .status = {{StreamState::kNoBandwidth, cause}}});
  EXPECT_EQ(subscription_.get_state(), SubscriptionState::kRefused);
  EXPECT_EQ(subscription_.get_status(), (TrackStatus{StreamState::kRejoining, cause}));
  start_flow();
  EXPECT_EQ(subscription_.get_status(), TrackStatus{StreamState::kFlowing});
}

TEST_F(SubscriptionTest, TheReplacementTakesOverWhenTheParentIsLostDuringAMove) {
  start_flow();
  subscription_.begin_move({.parent = kOtherParent, .max_bid = 0.1F});
  subscription_.remove_parent(kParent);
  ASSERT_EQ(subscription_.get_state(), SubscriptionState::kRequested);
  EXPECT_EQ(subscription_.get_request()->max_bid, kInfiniteCost);
  subscription_.remove_parent(kOtherParent);
  EXPECT_EQ(subscription_.get_state(), SubscriptionState::kIdle);
}

TEST_F(SubscriptionTest, AnUnknownVerdictIsARefusalAndTheRestOfItsMessageCounts) {
  ASSERT_TRUE(receive_answer({.request_id = 1, .verdict = Verdict{99}}, {{.track = {site_.config.site, 4}}}));
  EXPECT_TRUE(subscription_.get_request()->is_refused_as(StreamState::kUnreachable));
  EXPECT_EQ(site_.nodes.at({site_.config.site, 4}).child_requests.size(), 1U);
}

TEST_F(SubscriptionTest, TheStallTimeoutFollowsTheDescriptor) {
  start_flow();
  const auto expect_stall_between = [&](Duration minimum, Duration maximum) {
    EXPECT_FALSE(is_stalled(now_ + minimum, node_));
    EXPECT_TRUE(is_stalled(now_ + maximum, node_));
  };
  expect_stall_between(300ms, 400ms);
  node_.descriptor.is_inter_coded = true;
  expect_stall_between(900ms, 1s);
  node_.descriptor = {.period = 1s};
  expect_stall_between(3s, 3200ms);
}

TEST_F(SubscriptionTest, ASnapshotOfALaterVersionIsRejected) {
  RequestIssuer issuer(1);
  EXPECT_TRUE(apply_snapshot(site_, issuer, now_, encode_message(LaterSnapshot{1})));
  EXPECT_FALSE(apply_snapshot(site_, issuer, now_, encode_message(LaterSnapshot{2})));
}

TEST_F(SubscriptionTest, WeightsAddUpOverViewsAndPredictionsStayBelowEveryRank) {
  const ViewDemand view{.streams = {{{kOtherParent, 0}, 1}, {{kOtherParent, 1}, 0.5F}},
                        .predicted = {{{kOtherParent, 2}, 1}}};
  LocalDemand demand(site_);
  demand.set_views({view, view});
  demand.update_consumers(now_);
  const auto get_consumer = [&](uint16_t index) { return site_.nodes.at({kOtherParent, index}).local_consumers.at(0); };
  EXPECT_FLOAT_EQ(get_consumer(0).value, 2 * (1 + forest_parameters::kBlankCost));
  EXPECT_FLOAT_EQ(get_consumer(1).value, 1);
  EXPECT_LT(get_consumer(2).value, 1.F / 64);
  EXPECT_TRUE(get_consumer(2).is_speculative);
}

TEST_F(SubscriptionTest, RepeatedUnrepairedGapsInAnInterCodedLayerFailItsParent) {
  node_.track.layer = 1;
  node_.descriptor = {.period = 33ms, .is_inter_coded = true};
  subscription_.apply_answer(now_, kParent, {.request_id = 1, .verdict = Verdict::kGranted});
  RequestIssuer issuer(1);
  const TimePoint start_time = now_;
  const auto record_frame = [&](uint32_t number) {
    const FrameInfo info{.frame_number = number, .capture_time = start_time + (number * 33ms), .is_keyframe = false};
    subscription_.record_frame(now_, info, true);
  };
  // Every 15th frame is missing. Those up to frame 90 are repaired five frames later.
  for (uint32_t number = 1; number < 160; ++number) {
    now_ += 33ms;
    if (number % 15 != 0) record_frame(number);
    if (number % 15 == 5 && number <= 95) record_frame(number - 5);
    settle_requests(site_, issuer, now_, node_);
    EXPECT_EQ(subscription_.get_state(), number <= 151 ? SubscriptionState::kFlowing : SubscriptionState::kFailed)
        << number;
  }
}

}  // namespace
}  // namespace viewcast

#include "core/viewer/frame_subscription.h"

#include <gmock/gmock.h>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr PeerId kActive{1};
constexpr PeerId kStandby{2};

class FrameSubscriptionTest : public testing::Test, public GatewayChannel {
 protected:
  FrameSubscriptionTest() {
    subscription.set_streams({stream}, {});
    add_gateway(kActive, {.is_active = true, .term = 1});
  }

  void send_state(TimePoint /*now*/, PeerId gateway, Topic /*topic*/, ByteSpan value) override {
    rankings[gateway] = decode_message<ViewRequest>(value).value().ranking;
  }
  void send_event(TimePoint /*now*/, PeerId gateway, Topic /*topic*/, ByteSpan /*event*/) override {
    keyframe_request_gateways.push_back(gateway);
  }
  [[nodiscard]] TimePoint get_last_receive_time(PeerId /*gateway*/) const override { return now; }

  void add_gateway(PeerId gateway, const GatewayRole& role) {
    subscription.add_gateway(now, gateway, static_cast<uint16_t>(gateway));
    subscription.receive_message(gateway, Topic::kGatewayRole, encode_message(role));
    const StreamStatus status{.stream = stream, .layers = {{.descriptor = {.is_inter_coded = true}}}};
    subscription.receive_message(gateway, Topic::kViewStatus, encode_message(ViewStatus{1, {status}}));
    subscription.advance(now);
  }

  std::optional<SubscribedFrame> parse_keyframe(uint8_t layer, Duration age) {
    return subscription.parse_frame(now, {.track = make_track_id(stream, layer), .capture_time = now - age}, bytes);
  }

  StreamId stream{.site = make_site_id("nyc")};
  ByteVector bytes = encode_frame_envelope({.sequence = 9});
  TimePoint now{100s};
  std::map<PeerId, std::vector<StreamId>> rankings;
  std::vector<PeerId> keyframe_request_gateways;
  FrameSubscription subscription{{.keyframe_interval = 2s}, *this};
};

TEST_F(FrameSubscriptionTest, AGatewayThatTakesOverGetsTheRankingAndTheKeyFrameRequests) {
  now += 100ms;
  add_gateway(kStandby, {.is_active = true, .term = 2});
  EXPECT_THAT(rankings[kStandby], testing::ElementsAre(stream));
  EXPECT_THAT(keyframe_request_gateways, testing::ElementsAre(kActive, kStandby));
  subscription.remove_gateway(kStandby);
  EXPECT_TRUE(subscription.get_status().streams.empty());
}

TEST_F(FrameSubscriptionTest, AKeyFrameSuspendsTheRequestsForTheInterval) {
  ASSERT_TRUE(parse_keyframe(0, 0ms));
  subscription.advance(now += 1999ms);
  EXPECT_EQ(keyframe_request_gateways.size(), 1);
  subscription.advance(now += 1ms);
  subscription.advance(now += 1ms);
  EXPECT_EQ(keyframe_request_gateways.size(), 2);
}

TEST_F(FrameSubscriptionTest, OnlyAMalformedFrameIsRejected) {
  EXPECT_EQ(parse_keyframe(0, 5s).value().envelope.sequence, 9);
  EXPECT_FALSE(parse_keyframe(1, 0ms));
  bytes.clear();
  EXPECT_FALSE(parse_keyframe(0, 0ms));
}

}  // namespace
}  // namespace viewcast

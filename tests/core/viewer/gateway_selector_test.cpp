#include "core/viewer/gateway_selector.h"

#include <gtest/gtest.h>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

// The parameter is the index of the gateway with the higher term.
class GatewaySelectorTest : public testing::TestWithParam<uint16_t> {
 protected:
  GatewaySelectorTest() {
    for (const uint16_t index : {0, 1}) {
      selector_.add_gateway(now_, get_peer(index), index);
      receive_isolated_claim(index, {2, 2});
    }
  }

  static PeerId get_peer(int index) { return static_cast<PeerId>(index + 1); }

  void receive_isolated_claim(int index, const ReachedClientCounts& counts) {
    const ClientGatewayRole claim{{.is_active = true}, index == GetParam() ? 2U : 1U, counts};
    selector_.receive_message(get_peer(index), Topic::kGatewayRole, encode_message(claim));
  }

  // Selects now and after `duration`, and returns the index of the followed gateway.
  int select_after(Duration duration) {
    for (const Duration step : {Duration(), duration}) {
      now_ += step;
      selector_.select_gateway(now_, [this](PeerId /*peer*/) { return now_; });
    }
    return selector_.get_active_gateway()->index;
  }

  int lower_term_index_ = 1 - GetParam();
  TimePoint now_{10s};
  GatewaySelector selector_;
};

INSTANTIATE_TEST_SUITE_P(Indexes, GatewaySelectorTest, testing::Values(0, 1));

TEST_P(GatewaySelectorTest, FollowsTheIsolatedClaimantThatKeepsReachingMoreClients) {
  EXPECT_EQ(select_after(1s), GetParam());
  receive_isolated_claim(lower_term_index_, {2, 3});
  EXPECT_EQ(select_after(250ms), lower_term_index_);
  receive_isolated_claim(GetParam(), {1, 8});
  EXPECT_EQ(select_after(1s), lower_term_index_);
}

TEST_P(GatewaySelectorTest, IgnoresAClientThatOneClaimantCountsEarlier) {
  EXPECT_EQ(select_after(1s), GetParam());
  receive_isolated_claim(lower_term_index_, {2, 3});
  EXPECT_EQ(select_after(200ms), GetParam());
  receive_isolated_claim(GetParam(), {2, 3});
  for (int step = 0; step < 5; ++step) EXPECT_EQ(select_after(100ms), GetParam());
}

TEST_P(GatewaySelectorTest, PrefersAClaimantThatReachesAnotherSiteAtOnce) {
  EXPECT_EQ(select_after(1s), GetParam());
  selector_.receive_message(get_peer(lower_term_index_), Topic::kGatewayRole,
                            encode_message(GatewayRole{.is_active = true, .term = 1}));
  EXPECT_EQ(select_after(0ms), lower_term_index_);
}

}  // namespace
}  // namespace viewcast

#include <gmock/gmock.h>

#include "core/gateway/gateway_network.h"

namespace viewcast::gateway_test {
namespace {

ByteVector make_list(uint64_t version, uint64_t serial) {
  return make_simulated_revocation_list(version, std::array{CredentialSerial{serial}});
}

TEST(RevocationService, DivergentListsAccumulateAtEveryGateway) {
  GatewayNetwork network;
  const auto start_site = [&](size_t site_index) -> GatewayNode& {
    GatewayConfig config = make_config(site_index);
    if (site_index > 0) config.peers = {{.addresses = {make_address(0, 0)}}};
    return network.start_gateway(site_index, config);
  };
  GatewayNode& first = start_site(0);
  GatewayNode& second = start_site(1);
  first.gateway.update_revocation_list(first.get_time(), make_list(2, 1));
  network.run_for(2s);
  second.gateway.update_revocation_list(second.get_time(), make_list(3, 2));
  second.gateway.update_revocation_list(second.get_time(), make_list(2, 3));
  GatewayNode& late = start_site(2);
  network.run_for(2s);
  for (const GatewayNode* node : {&first, &second, &late}) {
    for (const uint64_t serial : {1, 2, 3, 4})
      EXPECT_EQ(node->security->is_revoked(CredentialSerial{serial}), serial < 4);
    EXPECT_THAT(node->security->get_revocations().get_lists()[0].signed_bytes, make_list(3, 2));
  }
}

TEST(RevocationService, TheStatusNamesASiblingUntilItHasTheNewestList) {
  GatewayNetwork network;
  GatewayNode& node = network.start_gateway(0, make_config(0, 0, 2));
  node.gateway.update_revocation_list(node.get_time(), make_list(2, 1));
  network.run_for(3s);
  const auto names_sibling = testing::Contains("gateway site0/1");
  EXPECT_THAT(node.get_status().revocations.unconfirmed_members, names_sibling);
  network.start_gateway(0, make_config(0, 1, 2));
  network.run_for(3s);
  EXPECT_THAT(node.get_status().revocations.unconfirmed_members, testing::Not(names_sibling));
}

TEST(RevocationService, ListsBeyondTheMessageLimitStayInForceLocally) {
  const auto sender = create_simulated_security_provider({});
  const auto receiver = create_simulated_security_provider({});
  for (uint64_t serial = 1; serial <= 100; ++serial) EXPECT_TRUE(sender->update_revocation_list(make_list(2, serial)));
  EXPECT_TRUE(sender->is_revoked(CredentialSerial{100}));
  EXPECT_TRUE(receiver->update_divergent_lists(sender->encode_divergent_lists()));
  EXPECT_EQ(receiver->get_revocations().get_lists().size(), kMaxDivergentListCount);
}

}  // namespace
}  // namespace viewcast::gateway_test

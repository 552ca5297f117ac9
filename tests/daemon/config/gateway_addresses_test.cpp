#include "daemon/config/gateway_addresses.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

TEST(GatewayAddressesTest, TheMachinesOwnNameIsNotAnnouncedAsLoopback) {
  const AddressTexts texts{.public_addresses = {"nyc.example.org:7400"}};
  AddressTracker tracker([](std::string_view) { return std::vector{SocketAddress::from_ipv4(0x7F000101, 7400)}; });
  tracker.set_texts(list_address_texts(texts));
  tracker.poll_changes(TimePoint());
  tracker.wait_for_lookups(20s);
  tracker.poll_changes(TimePoint());
  const auto local_address = SocketAddress::from_ipv4(0xCB00710A, 7400);
  const GatewayConfig config = apply_addresses({}, texts, tracker, local_address);
  EXPECT_THAT(config.public_addresses, testing::ElementsAre(local_address));
  EXPECT_THAT(config.address_problems, testing::ElementsAre(testing::HasSubstr("nyc.example.org")));
}

}  // namespace
}  // namespace viewcast

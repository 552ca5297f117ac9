#include "core/forest/routes.h"

#include <gtest/gtest.h>

namespace viewcast {
namespace {

constexpr SiteId kSource{1};
constexpr SiteId kFirstRelay{2};
constexpr SiteId kLastRelay{3};
constexpr SiteId kChild{5};

// The site has a session only with kLastRelay, 40 ms away.
class RouteDelayErrorTest : public testing::Test {
 protected:
  // Returns the error that the site then advertises.
  Duration receive_route(Duration delay, uint16_t delay_error_ms) {
    constexpr TimePoint kNow(10s);
    Neighbor& relay = site_.neighbors[kLastRelay];
    relay.path = {.one_way_delay = 40ms, .last_receive_time = kNow};
    relay.path_time = kNow;
    relay.routes[kSource] = {kSource, delay, 2, kFirstRelay, std::nullopt, delay_error_ms};
    update_routes(site_, kNow);
    const Route route = make_routes_message(site_, kNow + 1s, kChild).routes.at(0);
    EXPECT_EQ(route.get_delay_error(), get_route_delay_error(site_, kSource));
    return route.get_delay_error();
  }

  SiteState site_{ForestConfig{.site = SiteId{4}}};
};

TEST_F(RouteDelayErrorTest, IncludesTheCoarseClockOfADistantRelay) {
  site_.delay_errors[kLastRelay] = 4ms;
  EXPECT_EQ(receive_route(200ms, 50), 50ms);
  site_.delay_errors[kLastRelay] = 20ms;
  EXPECT_EQ(receive_route(200ms, 50), 70ms);
}

TEST_F(RouteDelayErrorTest, IsRepeatedAfterASmallChange) {
  EXPECT_EQ(receive_route(200ms, 50), 50ms);
  EXPECT_EQ(receive_route(203ms, 56), 50ms);
  EXPECT_EQ(receive_route(203ms, 63), 60ms);
}

}  // namespace
}  // namespace viewcast

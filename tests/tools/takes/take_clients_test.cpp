#include "tools/takes/take_clients.h"

#include <gtest/gtest.h>

namespace viewcast::takes {
namespace {

TEST(TakeClientsTest, AStartWaitsOnlyForTheNearestRecorderThatCanPassItOn) {
  std::vector<viewcast_track_info> tracks{{.track = "home/music"}};
  EXPECT_EQ(compute_subscription_delay(tracks), 0us);
  tracks.push_back({.track = "syd/recorder", .route_delay_us = 900'000});
  EXPECT_EQ(compute_subscription_delay(tracks), 1s);
  tracks.push_back({.track = "lon/recorder", .route_delay_us = 180'000});
  tracks.push_back({.track = "nyc/recorder", .state = VIEWCAST_TRACK_OFF_AIR, .route_delay_us = 20'000});
  EXPECT_EQ(compute_subscription_delay(tracks), 540ms);
  tracks.push_back({.track = "home/recorder"});
  EXPECT_EQ(compute_subscription_delay(tracks), 0us);
}

}  // namespace
}  // namespace viewcast::takes

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "core/forest/audience/audience_policy.h"
#include "core/forest/demand.h"
#include "core/forest/forest_network.h"

namespace viewcast::testing {
namespace {

// Three regions of 14 sites. Site s0 can send one copy of each of its cameras, and no frame can visit a second distant
// region in time.
class AudienceTest : public ::testing::Test {
 protected:
  static constexpr int kRegionSize = 14;
  static constexpr int kSiteCount = 3 * kRegionSize;
  static constexpr int kCameraCount = 3;

  AudienceTest() {
    for (int index = 0; index < kSiteCount; ++index) {
      network_.add_site(get_name(index), index == 0 ? kCameraCount : 12, index == 0 ? kCameraCount : 0);
      for (int other = 0; other < index; ++other)
        network_.set_link(get_name(index), get_name(other), index / kRegionSize == other / kRegionSize ? 20ms : 150ms);
    }
    // The most distant sites ask first.
    for (int index = kSiteCount - 1; index > 0; --index) {
      network_.set_demand(get_name(index), {{"s0/0", 1}, {"s0/1", 1}, {"s0/2", 1}});
      network_.run_for(25ms);
    }
    network_.run_for(4500ms);
  }

  static std::string get_name(int index) { return fmt::format("s{}", index); }

  [[nodiscard]] int count_flowing_tracks(const std::string& absent_site = "") const {
    int count = 0;
    for (int index = kCameraCount; index < kSiteCount * kCameraCount; ++index) {
      const std::string site = get_name(index / kCameraCount);
      if (site != absent_site &&
          network_.get_state(site, fmt::format("s0/{}", index % kCameraCount)) == StreamState::kFlowing)
        ++count;
    }
    return count;
  }

  ForestNetwork network_;
};

TEST_F(AudienceTest, EverySiteGetsEveryTrackAndATakeoverAtTheSourceKeepsTheTrees) {
  EXPECT_EQ(count_flowing_tracks(), (kSiteCount - 1) * kCameraCount);
  network_.fail_over("s0");
  network_.run_for(20ms);
  const size_t edge_change_count = network_.get_edge_change_count();
  network_.run_for(2500ms);
  EXPECT_EQ(network_.get_edge_change_count(), edge_change_count);
  EXPECT_FALSE(network_.has_seen_loop());
}

TEST_F(AudienceTest, TreeIsRebuiltWhenItsRootFails) {
  std::string root = get_name(kSiteCount - 1);
  for (int depth = 0; depth < kSiteCount && network_.get_parent(root, "s0/0") != "s0"; ++depth)
    root = network_.get_parent(root, "s0/0");
  network_.remove_site(root);
  network_.run_for(2s);
  EXPECT_EQ(count_flowing_tracks(root), (kSiteCount - 2) * kCameraCount);
}

// Returns for how long the detector reports a surge. get_site_count takes the seconds since the cameras started.
Duration measure_surge_time(const auto& get_site_count) {
  SurgeDetector detector;
  Duration surge_time{};
  for (Duration time{}; time < 60s; time += 50ms) {
    detector.record_audience(TimePoint(time), static_cast<size_t>(get_site_count(to_seconds(time))), true);
    if (detector.is_surging(TimePoint(time))) surge_time += 50ms;
  }
  return surge_time;
}

TEST(SurgeDetector, ReportsOnlyASuddenRiseBeyondOneNeighbourhood) {
  const Duration surge_time = measure_surge_time([](double time_s) { return time_s < 5 ? 4 : 50; });
  EXPECT_GT(surge_time, 1500ms);
  EXPECT_LT(surge_time, 4s);
  EXPECT_EQ(measure_surge_time([](double time_s) { return time_s < 0.5 ? 0 : 50; }), 0s);
  EXPECT_EQ(measure_surge_time([](double time_s) { return time_s < 5 ? 1 : 15; }), 0s);
  EXPECT_EQ(measure_surge_time([](double time_s) { return time_s; }), 0s);
}

struct MessageCounter final : ForestListener {
  void send_state(TimePoint /*now*/, SiteId /*neighbor*/, Topic /*topic*/, ByteSpan /*value*/,
                  bool /*is_urgent*/) override {
    ++message_count;
  }
  void on_child_added(TimePoint /*now*/, TrackId /*track*/, const ChildEdge& /*edge*/, Duration /*age*/) override {}
  void on_child_removed(TimePoint /*now*/, TrackId /*track*/, SiteId /*child*/) override {}
  void on_track_state_changed(TimePoint /*now*/, TrackId /*track*/, StreamState /*state*/) override {}
  void request_neighbor(TimePoint /*now*/, SiteId /*site*/) override {}

  int message_count = 0;
};

TEST(AudiencePolicy, AudienceThatArrivesBeforeTheFirstFrameIsNoSurge) {
  for (const bool has_frames : {false, true}) {
    SiteState site({.site = make_site_id("source")});
    const std::vector<TrackDescriptor> layers(has_frames ? 1 : 0, {.rate = BitRate::from_mbps(15)});
    site.catalog.set_site_catalog({site.config.site, {{0, layers}}});
    MessageCounter listener;
    AudiencePolicy policy(site, listener);
    for (Duration time{}; time < 3s; time += 50ms) policy.exchange_state(TimePoint(time));
    for (int index = 0; index < 20; ++index)
      site.neighbors[make_site_id(fmt::format("s{}", index))].requested_catalogs = {site.config.site};
    policy.exchange_state(TimePoint(3s));
    EXPECT_EQ(listener.message_count, has_frames ? 20 : 0);
  }
}

TEST(RelayDemand, TargetLeavesTimeToSendEveryCopy) {
  SiteState site({.site = make_site_id("relay")});
  site.uplink_capacity = BitRate::from_mbps(300);
  TreeNode& node = site.get_or_add_node({make_site_id("source"), 0});
  node.descriptor.rate = BitRate::from_mbps(15);
  std::vector<Duration> target_delays;
  for (int index = 0; index < 10; ++index) {
    const SiteId child = make_site_id(fmt::format("child{}", index));
    site.neighbors[child].path = {.one_way_delay = 30ms + (index * 10us), .capacity = site.uplink_capacity};
    const SubtreeDemand demand{.value = 1, .deadline_delay = 280ms, .target_delay = 280ms};
    node.child_requests.push_back({.child = child, .request = {.demand = demand}, .is_carried = true});
    update_demand(site, TimePoint(), node);
    target_delays.push_back(node.demand.target_delay);
  }
  EXPECT_GE(target_delays.front() - target_delays.back(), 30ms);  // The transfer time of 9 frames.
}

}  // namespace
}  // namespace viewcast::testing

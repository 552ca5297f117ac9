// Figures that suggest another cause or time than the real one.
#include <gmock/gmock.h>

#include "daemon/monitoring/diagnosis.h"
#include "daemon/monitoring/monitored_run.h"
#include "daemon/monitoring/watchers.h"

namespace viewcast {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

// Site a has links to b and c. The viewer at b is refused its stream of 2 Mbps.
class RefusedStreamTest : public testing::Test {
 protected:
  [[nodiscard]] SpaceStatus make_status(const RefusalDetail& detail) const {
    const LayerStatus layer{.state = StreamState::kNoBandwidth, .descriptor = {.rate = BitRate::from_mbps(2)}};
    const StreamStatus stream{
        .stream = {make_site_id("a"), 0}, .state = StreamState::kNoBandwidth, .detail = detail, .layers = {layer}};
    GatewayStatus receiver{.site_name = "b"};
    if (detail.cause != RefusalCause::kNone) receiver.viewers = {{.streams = {stream}}};
    return merge_reports(now_, sender_, {receiver, {.site_name = "c"}});
  }

  // Returns the events after the link to b has had a queue of 40 ms, and that to c one of other_queue_delay.
  std::vector<std::string> list_events_of_full_link(Duration other_queue_delay, LineCondition condition = {}) {
    SpaceMonitor monitor;
    for (; now_ < TimePoint(5s); now_ += 1s) monitor.record_status(make_status({}));
    const BitRate capacity = BitRate::from_mbps(1);
    for (; now_ < TimePoint(20s); now_ += 1s) {
      const int has_queue = now_ < TimePoint(10s) ? 1 : 0;
      sender_.sites[0].link = {.one_way_delay = 50ms + (has_queue * 40ms), .capacity = capacity};
      sender_.sites[0].link->condition = condition;
      sender_.sites[1].link = {.one_way_delay = 50ms + (has_queue * other_queue_delay), .capacity = link_.capacity};
      monitor.record_status(make_status(RefusalDetail::make_link_full(make_site_id("a"), make_site_id("b"), capacity)));
    }
    return describe_faults(monitor.get_history().events, Severity::kNotice);
  }

  TimePoint now_;
  LinkStatus link_{.one_way_delay = 50ms, .capacity = BitRate::from_mbps(60)};
  GatewayStatus sender_{.site_name = "a",
                        .is_active = true,
                        .uplink_capacity = BitRate::from_mbps(60),
                        .sites = {{make_site_id("b"), "b", 0, link_}, {make_site_id("c"), "c", 0, link_}}};
};

TEST_F(RefusedStreamTest, AQueueOnAllLinksIsAFullUplinkAndNoLongerRoute) {
  EXPECT_THAT(list_events_of_full_link(40ms), ElementsAre(StartsWith("uplink_full a: the uplink of a is full")));
}

TEST_F(RefusedStreamTest, OtherTrafficThatDelaysAllLinksIsInTheUplink) {
  sender_.tree_nodes = {
      {.state = StreamState::kFlowing, .children = {make_site_id("b")}, .rate = BitRate::from_mbps(1)}};
  EXPECT_THAT(list_events_of_full_link(40ms, {.competing_delay = 40ms}),
              testing::UnorderedElementsAre(StartsWith("uplink_full a"), HasSubstr("a queue of 40 ms in the uplink")));
}

TEST_F(RefusedStreamTest, AQueueOnOneLinkIsAFullLink) {
  EXPECT_THAT(list_events_of_full_link(0ms), Contains(StartsWith("link_full a: the link from a to b is full")));
}

TEST_F(RefusedStreamTest, ALinkIntoAFullDownlinkIsNotBlamedUnlessTheDownlinkHasRoom) {
  const auto list_faults = [&](double downlink_mbps) {
    const SiteId receiver = make_site_id("b");
    SpaceMonitor monitor;
    for (now_ = {}; now_ < TimePoint(40s); now_ += 1s) {
      monitor.record_status(make_status(
          now_ < TimePoint(5s) ? RefusalDetail::make_downlink_full(receiver, BitRate::from_mbps(downlink_mbps))
                               : RefusalDetail::make_link_full(make_site_id("a"), receiver, BitRate::from_mbps(1))));
    }
    return describe_faults(monitor.list_problems());
  };
  EXPECT_THAT(list_faults(2), ElementsAre(StartsWith("downlink_full b")));
  EXPECT_THAT(list_faults(20), ElementsAre(StartsWith("link_full a")));
}

TEST_F(RefusedStreamTest, AViewerWhoseRefusalChangesItsLineAlwaysHasAProblem) {
  const BitRate capacity = BitRate::from_mbps(1);
  const std::array details{RefusalDetail::make_link_full(make_site_id("a"), make_site_id("b"), capacity),
                           RefusalDetail::make_link_full(make_site_id("c"), make_site_id("b"), capacity),
                           RefusalDetail::make_uplink_full(make_site_id("c"), capacity)};
  SpaceMonitor monitor;
  for (int second = 0; second < 25; ++second, now_ += 1s) {
    monitor.record_status(make_status(second < 5 ? RefusalDetail::make_uplink_full(make_site_id("a"), capacity)
                                                 : details.at(second / 3 % 3)));
    EXPECT_EQ(describe_faults(monitor.list_problems()).empty(), second < 3) << second;
  }
}

TEST_F(RefusedStreamTest, ASitesOnlyLinkMayBeItsUplink) {
  sender_.sites.pop_back();
  const RefusalDetail detail = RefusalDetail::make_link_full(make_site_id("a"), make_site_id("b"), link_.capacity);
  EXPECT_THAT(describe_faults(diagnose_space(make_status(detail))),
              ElementsAre(HasSubstr("the link from a to b or the uplink of a ")));
}

TEST_F(RefusedStreamTest, ALineIsFullOnlyIfItsFiguresLeaveNoRoom) {
  const RefusalDetail detail = RefusalDetail::make_uplink_full(make_site_id("a"), BitRate::from_mbps(1));
  EXPECT_THAT(describe_faults(diagnose_space(make_status(detail))),
              ElementsAre(HasSubstr("was full, but its newest estimate has room, with 0.0 of 60.0 Mbps")));
  sender_.uplink_capacity = detail.capacity;
  EXPECT_THAT(describe_faults(diagnose_space(make_status(detail))),
              ElementsAre(HasSubstr("is full: another 2.0 Mbps")));
}

TEST(Attribution, ARevokedGatewayBlamesNoOtherSite) {
  const GatewayStatus gateway{.site_name = "a",
                              .is_active = true,
                              .sites = {{make_site_id("b"), "b"}},
                              .revocations = {.is_gateway_revoked = true}};
  EXPECT_THAT(describe_faults(diagnose_space(merge_reports({}, gateway, {}))),
              ElementsAre(StartsWith("gateway_revoked a")));
}

TEST(Attribution, OffAirDatesFromTheLastOffAlthoughNoStatusShowedTheOn) {
  SpaceMonitor monitor;
  GatewayStatus gateway{.site_name = "a", .is_active = true, .is_off_air = true};
  for (TimePoint now; now < TimePoint(12s); now += 1s) {
    gateway.on_air_count = now < TimePoint(7s) ? 0 : 1;
    monitor.record_status(merge_reports(now, gateway, {}));
  }
  const std::vector<Problem> problems = monitor.list_problems();
  const auto problem = std::ranges::find(problems, "off_air", &Problem::kind);
  ASSERT_NE(problem, problems.end());
  EXPECT_EQ(problem->start_time, TimePoint(7s));
}

TEST(Attribution, ACutBetweenSiblingsCostsNoViewerOnTheReplacedGateway) {
  scenario::Scenario scenario = make_scenario(R"({"type": "partition_gateways", "site": "c", "duration_s": 40})");
  scenario.viewers[0].rankings[0].streams = {"b/0", "c/0", "a/0"};
  simulator::Simulation simulation(scenario);
  simulation.run_until(2s);
  const Gateway* replaced_gateway = simulation.find_active_gateway(2);
  for (Duration time = 7s; time < 40s; time += 1s) {
    simulation.run_until(time);
    const SpaceStatus status = merge_reports(TimePoint(time), simulation.get_gateway_status(2, *replaced_gateway),
                                             {{.site_name = "a"}, {.site_name = "b"}});
    EXPECT_THAT(describe_faults(diagnose_space(status)),
                ElementsAre(ContainsRegex("^gateway_down c: .*another gateway is serving the site[^;]*$")));
    EXPECT_THAT(status.gateway.viewers, testing::IsEmpty());
  }
}

TEST(Attribution, AViewerThatOnlyTheReplacedGatewayServesStaysListed) {
  const GatewayStatus gateway{.is_active = true,
                              .sites = {{.follows_sibling = true}},
                              .viewers = {{.streams = {{.state = StreamState::kUnreachable}}}}};
  EXPECT_EQ(merge_reports({}, gateway, {}).gateway.viewers.size(), 1);
}

TEST(Watchers, OmitAnOutsideListenerThatTheGatewayRefuses) {
  SpaceStatus status{.gateway = {.site_name = "a"}};
  for (const bool is_outside : {true, false})
    status.gateway.viewers.push_back({.is_outside = is_outside, .data_tracks = {{make_site_id("a"), "music"}}});
  EXPECT_EQ(list_watchers(status).size(), 2);
  status.gateway.is_off_air = true;
  EXPECT_THAT(list_watchers(status), ElementsAre(testing::Field(&Watcher::is_outside, false)));
}

TEST(Attribution, TheWaitForAKeyFrameAfterARefusalIsNoLossOfTheViewer) {
  const auto measure_max_lost_share = [](Duration first_frame_delay) {
    SiteMeter meter;
    float max_lost_share = 0;
    for (Duration time{}; time < 25s; time += SiteMeter::kSampleInterval) {
      const ViewerStatus viewer{.streams = {{.state = time < 10s ? StreamState::kOffline : StreamState::kFlowing}},
                                .quality = time < 10s + first_frame_delay ? 0.0F : 1.0F};
      GatewayStatus status{.is_active = true, .viewers = {viewer}};
      meter.record_status(TimePoint(time), status);
      meter.add_measurements(status);
      max_lost_share = std::max(max_lost_share, status.viewers[0].lost_share);
    }
    return max_lost_share;
  };
  EXPECT_EQ(measure_max_lost_share(3s), 0);
  EXPECT_EQ(measure_max_lost_share(10s), 1);
}

TEST(Attribution, BurstyLossIsShownAtItsRatio) {
  scenario::Scenario scenario = make_scenario(
      R"({"time_s": 10, "type": "set_link", "sites": ["b", "c"], "loss_percent": 15, "loss_burst_packets": 20})");
  scenario.stream.mbps = 3;
  MonitoredRun run(scenario);
  EXPECT_THAT(run.list_faults_at(18s), Contains(ContainsRegex("^path_lossy b: the link to c loses 1[0-9]% of")));
}

}  // namespace
}  // namespace viewcast

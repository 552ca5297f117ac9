// Asymmetric routes and wrong clocks. Four sites each watch all four, and the faults are at site a.
#include "system/system_test.h"

namespace viewcast {
namespace {

using scenario::LinkSettings;

class TimeTest : public SystemTest {
 protected:
  TimeTest() {
    scenario_ = scenario::make_mesh_scenario(4, 50);
    scenario_.stream.mbps = 0.5;
    for (scenario::Link& link : scenario_.links) {
      link.settings.jitter_ms = 1;
      link.settings.loss_percent = 0.5;
    }
    for (size_t index = 0; index < 4; ++index) {
      scenario_.sites[index].camera_count = 1;
      std::vector<std::string> ranking = streams_;
      std::ranges::rotate(ranking, ranking.begin() + static_cast<ptrdiff_t>((index + 1) % 4));
      add_viewer(scenario_, index, ranking);
    }
  }

  void set_references(std::optional<double> error_ms) {
    for (scenario::Site& site : scenario_.sites) site.wall_clock_error_ms = error_ms;
  }

  // Between site a and the next `site_count` sites.
  void set_delays(double time_s, double outbound_ms, double inbound_ms, size_t site_count = 3) {
    for (size_t index = 1; index <= site_count; ++index) {
      add_event(time_s, {},
                scenario::SetLink{{0, index}, make_link_change(&LinkSettings::delay_ms, outbound_ms), true});
      add_event(time_s, {}, scenario::SetLink{{index, 0}, make_link_change(&LinkSettings::delay_ms, inbound_ms), true});
    }
  }

  // Their largest gap is 8.3 ms.
  void add_evenly_phased_rigs() {
    for (double phase_ms = 0; scenario::Site & site : scenario_.sites) {
      site.rig = scenario::Rig{.phase_ms = phase_ms += 100.0 / 12, .publish_delay_ms = 60};
    }
  }

  void restart_gateway(double time_s, int gateway_index, scenario::Signal signal) {
    add_event(time_s, 1, scenario::GatewayFault{.gateway_index = gateway_index, .signal = signal});
  }

  // From `start_s` on, every viewer gets 97% of the frames of its first rank_count streams, and of every other stream
  // that stands granted at duration_s.
  void run_with_top_streams(size_t rank_count, double start_s, double duration_s) {
    run_scenario(duration_s);
    for (size_t index = 0; index < scenario_.viewers.size(); ++index) {
      const std::string& viewer_name = scenario_.viewers[index].name;
      for (size_t rank = 1; rank <= streams_.size(); ++rank) {
        const std::string& stream = streams_[(index + rank) % streams_.size()];
        if (rank > rank_count && get_stream_status(viewer_name, stream, duration_s) != "granted") continue;
        EXPECT_LE(count_missed_frames(viewer_name, stream, start_s, duration_s - 1),
                  0.03 * 15 * (duration_s - 1 - start_s))
            << viewer_name << " " << stream;
      }
    }
  }

  void run_with_all_streams(double start_s, double duration_s) {
    run_with_top_streams(streams_.size(), start_s, duration_s);
  }

  [[nodiscard]] history::TimingClaim get_last_timing(const std::string& viewer_name) const {
    history::TimingClaim last;
    for (const history::ViewerEvent& event : get_events(viewer_name)) {
      if (const auto* instant = std::get_if<history::Instant>(&event.detail)) last = instant->timing;
    }
    return last;
  }

  std::vector<std::string> streams_{"a/0", "b/0", "c/0", "d/0"};
};

class ReferenceTimeTest : public TimeTest {
 protected:
  ReferenceTimeTest() { set_references(2); }
};

TEST_F(ReferenceTimeTest, StandingAsymmetryHasNoEffect) {
  set_delays(0, 180, 80);
  run_with_all_streams(2, 10);
  EXPECT_TRUE(get_last_timing("v0").is_deadline_verified);
  EXPECT_TRUE(get_last_timing("v0").is_window_verified);
}

TEST_F(ReferenceTimeTest, StreamWith15MillisecondsToSpareFlows) {
  set_delays(0, 283, 183);
  run_with_all_streams(4, 14);
}

TEST_F(ReferenceTimeTest, OnlyTheDirectionThatMissesTheDeadlineIsRefused) {
  set_delays(0, 380, 240);
  run_scenario(10);
  EXPECT_EQ(get_stream_status("v1", "a/0", 10), "unreachable");
  EXPECT_LE(count_missed_frames("v0", "b/0", 4, 9), 2);
}

TEST_F(ReferenceTimeTest, AsymmetryThatEndsHasNoEffect) {
  set_delays(0, 60, 280);
  set_delays(6, 60, 60);
  run_with_all_streams(7, 14);
}

TEST_F(ReferenceTimeTest, FreeRunningRigsFitOnAsymmetricRoutes) {
  add_evenly_phased_rigs();
  set_delays(0, 180, 80);
  run_with_all_streams(5, 12);
}

TEST_F(ReferenceTimeTest, StepsOfTheWallClockHaveNoEffect) {
  add_evenly_phased_rigs();
  set_delays(0, 180, 80);
  add_event(5, {}, scenario::SetClock{.site_index = 0, .offset_ms = -25});
  add_event(6, {}, scenario::SetClock{.site_index = 1, .offset_ms = 3'600'000});
  add_event(9, {}, scenario::SetClock{.site_index = 1, .offset_ms = -3'600'000});
  run_with_all_streams(5, 14);
}

TEST_F(ReferenceTimeTest, StepRightAfterTheReturnFromAnotherHasNoEffect) {
  add_evenly_phased_rigs();
  add_event(3, {}, scenario::SetClock{.site_index = 0, .offset_ms = -200});
  add_event(4, {}, scenario::SetClock{.site_index = 0, .offset_ms = 200});
  add_event(4.4, {}, scenario::SetClock{.site_index = 0, .offset_ms = 25});
  run_with_all_streams(3, 8);
}

TEST_F(ReferenceTimeTest, GatewayThatStartedWithAWrongClockCoversItsCorrection) {
  set_references(0.5);
  add_event(2, {}, scenario::SetClock{.site_index = 0, .offset_ms = -8});
  restart_gateway(2, 1, scenario::Signal::kKill);
  add_event(6, {}, scenario::SetClock{.site_index = 0, .offset_ms = 8});
  restart_gateway(9, 0, scenario::Signal::kKill);
  run_with_all_streams(11, 20);
}

TEST_F(ReferenceTimeTest, RestartedGatewaysLearnOfAStepFromTheirSiblings) {
  set_references(0.5);
  for (const double step_ms : {-8, 40}) {
    scenario_.events.clear();
    add_event(2, {}, scenario::SetClock{.site_index = 0, .offset_ms = step_ms});
    restart_gateway(3, 0, scenario::Signal::kKill);
    restart_gateway(5, 1, scenario::Signal::kKill);
    run_with_all_streams(7, 10);
  }
}

TEST_F(ReferenceTimeTest, OnlyGatewayRemembersAStepBeforeOrDuringItsRestart) {
  set_references(0.5);
  scenario_.sites[0].gateway_count = 1;
  for (const double step_time_s : {2.0, 3.5}) {
    scenario_.events.clear();
    add_event(step_time_s, {}, scenario::SetClock{.site_index = 0, .offset_ms = 40});
    restart_gateway(3, 0, scenario::Signal::kKill);
    std::ranges::sort(scenario_.events, {}, &scenario::Event::time_s);
    run_with_all_streams(7, 11);
  }
}

TEST_F(ReferenceTimeTest, WrongStepThatMatchesTheAsymmetryBreaksNoPromise) {
  set_delays(0, 140, 60);
  for (const double step_ms : {-40, 40}) {
    add_event(step_ms < 0 ? 3 : 7, {}, scenario::SetClock{.site_index = 0, .offset_ms = step_ms});
    add_event(step_ms < 0 ? 6 : 10, {}, scenario::SetClock{.site_index = 0, .offset_ms = -step_ms});
  }
  run_with_all_streams(16, 20);
}

TEST_F(ReferenceTimeTest, ReferenceThatLiesFromTheStartIsNotUsed) {
  add_event(0, {}, scenario::SetClock{.site_index = 0, .offset_ms = 70});
  set_delays(0, 100, 100, 2);  // Only the link to d is short enough to prove it.
  run_with_top_streams(1, 2, 16);
  EXPECT_TRUE(get_last_timing("v0").is_deadline_verified);
  for (const char* viewer_name : {"v0", "v1", "v2"}) {
    for (const char* stream : {"b/0", "c/0", "d/0"}) EXPECT_LE(count_missed_frames(viewer_name, stream, 2, 15), 5);
  }
  EXPECT_EQ(get_stream_status("v0", "a/0", 16), "unsynchronized");
}

TEST_F(ReferenceTimeTest, SiteWithoutAReferenceStillTakesPart) {
  scenario_.sites[0].wall_clock_error_ms.reset();
  set_delays(0, 100, 80);
  run_with_top_streams(1, 2, 10);
  for (const char* stream : {"b/0", "c/0", "d/0"}) EXPECT_LE(count_missed_frames("v0", stream, 2, 9), 3);
  EXPECT_EQ(get_stream_status("v1", "a/0", 10), "unsynchronized");
}

class SourcelessTimeTest : public TimeTest {
 protected:
  SourcelessTimeTest() { set_references(std::nullopt); }
};

TEST_F(SourcelessTimeTest, StandingAsymmetryBreaksNoPromise) {
  set_delays(0, 180, 100);
  run_with_top_streams(1, 3, 12);
  EXPECT_EQ(get_stream_status("v0", "a/0", 12), "unsynchronized");
}

TEST_F(SourcelessTimeTest, AsymmetryThatEndsGraduallyBreaksNoPromise) {
  for (int step = 0; step <= 20; ++step) set_delays(step == 0 ? 0 : 6 + (step / 2.0), 110, 10 + (5 * step));
  run_with_top_streams(1, 20, 30);
}

TEST_F(SourcelessTimeTest, PacketsProveTheWindowBetweenNearbySites) {
  for (scenario::Link& link : scenario_.links) link.settings.delay_ms = 10;
  run_with_all_streams(2, 10);
}

TEST_F(SourcelessTimeTest, RelayProvesASiteAfterItsDirectLinkFails) {
  add_link_change(4, &LinkSettings::loss_percent, 100);
  run_scenario(30);
  EXPECT_LE(count_missed_frames("v0", "b/0", 7, 29), 0.03 * 15 * 22);
}

TEST_F(SourcelessTimeTest, RelayProvesASiteWhoseDirectRoundTripMissesTheDeadline) {
  set_delays(0, 200, 200, 1);
  scenario_.viewers.clear();
  add_viewer(scenario_, 0, {"b/0"});
  run_scenario(12);
  EXPECT_LE(count_missed_frames("v0", "b/0", 3, 11), 2);
}

// With references, and without.
class RouteChangeTest : public TimeTest, public testing::WithParamInterface<bool> {
 protected:
  RouteChangeTest() {
    if (!GetParam()) set_references(std::nullopt);
  }

  // Packets alone prove no frame across a round trip above the deadline, so only the other sites' streams are required.
  void run_with_distant_site(double start_s, double duration_s) {
    if (GetParam()) return run_with_all_streams(start_s, duration_s);
    run_scenario(duration_s);
    EXPECT_LE(count_missed_frames("v1", "c/0", start_s, duration_s - 1), 0.03 * 15 * (duration_s - 1 - start_s));
  }

  // Packets alone prove only the top rank at these delays.
  void run_with_provable_streams(double start_s, double duration_s) {
    run_with_top_streams(GetParam() ? streams_.size() : 1, start_s, duration_s);
  }
};

TEST_F(TimeTest, CoarseReferencesRefuseOnlyTheRigsThatMayNotFit) {
  set_references(10);
  add_evenly_phased_rigs();
  run_with_top_streams(1, 5, 12);
  EXPECT_TRUE(get_last_timing("v0").is_deadline_verified);
  EXPECT_TRUE(get_last_timing("v0").is_window_verified);
  // Two neighbouring rigs are 8.3 ms apart, and fit with 20 ms of error. Three do not.
  for (const scenario::Viewer& viewer : scenario_.viewers) {
    const auto get_status = [&](const std::string& stream) { return get_stream_status(viewer.name, stream, 12); };
    EXPECT_GE(std::ranges::count(streams_, "granted", get_status), 2);
    EXPECT_GE(std::ranges::count(streams_, "unsynchronized", get_status), 1);
  }
}

TEST_F(TimeTest, PacketsProveTheTopSiteWhereReferencesProveNothing) {
  set_references(2000);
  set_delays(0, 150, 50);
  run_with_top_streams(1, 2, 10);
  EXPECT_TRUE(get_last_timing("v3").is_deadline_verified);
}

TEST_F(TimeTest, PacketsOfARelayProveASiteWithoutADirectLink) {
  set_references(2000);
  std::erase_if(scenario_.links,
                [](const scenario::Link& link) { return link.site_indexes[0] + link.site_indexes[1] == 1; });
  scenario_.viewers.clear();
  add_viewer(scenario_, 0, {"b/0"});
  for (int index = 0; index < 4; ++index, ++scenario_.seed) {
    run_scenario(14);
    EXPECT_LE(count_missed_frames("v0", "b/0", 8, 13), 2);
    EXPECT_TRUE(get_last_timing("v0").is_deadline_verified);
  }
}

TEST_F(TimeTest, CoarseReferencesKeepThePromisesForTriggeredCameras) {
  set_references(7);
  set_delays(0, 180, 80);
  run_with_all_streams(3, 10);
}

TEST_F(TimeTest, AsymmetryOfOtherRoutesDoesNotAffectASymmetricRoute) {
  add_evenly_phased_rigs();
  for (const size_t voter : {1U, 2U}) {
    for (const std::array<size_t, 2> sites : {std::array<size_t, 2>{3, voter}, {voter, 0}})
      add_event(0, {}, scenario::SetLink{sites, make_link_change(&LinkSettings::delay_ms, 69.0), true});
  }
  scenario_.viewers.clear();
  add_viewer(scenario_, 0, {"d/0", "a/0"});
  add_viewer(scenario_, 3, {"a/0", "d/0"});
  for (const double phase_ms : {0, 16}) {
    scenario_.sites[3].rig = scenario::Rig{.phase_ms = phase_ms, .publish_delay_ms = 60};
    run_scenario(10);
    EXPECT_LE(count_missed_frames("v0", "d/0", 4, 9), 2);
  }
}

// A link that gets shorter plays the queue, which is constant and loses nothing.
TEST_F(TimeTest, QueueThatStoodSinceTheStartLeavesNoLastingError) {
  set_delays(0, 60, 160);
  set_delays(8, 60, 60);
  run_scenario(30);
  EXPECT_LE(count_missed_frames("v0", "b/0", 23, 29), 2);
}

TEST_F(TimeTest, RouteThatHealsLeavesNoLastingError) {
  for (const int gateway_count : {2, 1}) {
    scenario_.events.clear();
    scenario_.sites[0].gateway_count = gateway_count;
    set_delays(0, 140, 40);
    set_delays(8, 140, 140);
    for (int index = 0; index < gateway_count; ++index)
      restart_gateway(22 + (7 * index), index, scenario::Signal::kKill);
    run_scenario(43);
    EXPECT_LE(count_missed_frames("v0", "b/0", 35, 42), 2);
  }
}

TEST_F(TimeTest, DetourOfOneLinkAmongThreeSitesKeepsEveryStream) {
  scenario_ = scenario::make_mesh_scenario(3, 60);
  scenario_.stream.mbps = 0.5;
  streams_.pop_back();
  for (size_t index = 0; index < streams_.size(); ++index) {
    scenario_.sites[index].camera_count = 1;
    add_viewer(scenario_, index, streams_);
  }
  for (const double outbound_ms : {85, 105, 130}) {
    scenario_.events.clear();
    set_delays(8, outbound_ms, 60, 1);
    run_scenario(30);
    for (const scenario::Viewer& viewer : scenario_.viewers) {
      for (const std::string& stream : streams_)
        EXPECT_LE(count_missed_frames(viewer.name, stream, 10, 29), 2) << outbound_ms << " " << viewer.name << stream;
    }
  }
}

TEST_F(TimeTest, OppositeChangesOfOneLinkAreNoPause) {
  set_delays(0, 70, 70, 1);
  set_delays(12, 125, 15, 1);
  run_with_all_streams(22, 28);
}

TEST_F(TimeTest, SiteThatRestartsBehindARestingQueueKeepsThePromises) {
  for (const int gateway_index : {0, 1}) add_event(3, 12, scenario::GatewayFault{.gateway_index = gateway_index});
  set_delays(5, 50, 150);
  set_delays(30, 50, 50);
  run_with_all_streams(36, 42);
}

TEST_F(TimeTest, LinkWithModerateAsymmetryKeepsEveryStream) {
  for (const double outbound_ms : {70, 100}) {
    scenario_.events.clear();
    set_delays(0, outbound_ms, 40, 1);
    run_with_all_streams(8, 20);
  }
}

TEST_F(TimeTest, SiteThatStartsDuringADownloadKeepsThePromisesAndRecovers) {
  scenario_.queue_ms = 250;
  scenario_.sites[0].downlink_mbps = 50;
  for (const int gateway_index : {0, 1}) add_event(0, 14, scenario::GatewayFault{.gateway_index = gateway_index});
  add_event(1, 29, scenario::TcpTransfer{.site_index = 0, .is_download = true});
  run_with_all_streams(36, 44);
}

// An uplink that is overestimated from the start keeps a full queue, half of which every session takes for clock
// offset.
TEST_F(SystemTest, HandshakesOfManySitesRaiseNoUplinkEstimate) {
  scenario_ = scenario::make_mesh_scenario(24);
  for (scenario::Site& site : scenario_.sites)
    std::tie(site.uplink_mbps, site.downlink_mbps, site.camera_count) = std::tuple(1.6, 3.2, 0);
  for (auto& [sites, settings] : scenario_.links)
    settings = {
        .mbps = 4, .delay_ms = static_cast<double>(20 + (((sites[0] * 7) + (sites[1] * 13)) % 120)), .jitter_ms = 1};
  for (scenario_.seed = 13; scenario_.seed <= 15; ++scenario_.seed) {
    scenario_.warmup_s = 0;
    run_scenario(0.1);
    for (size_t index = 0; index < scenario_.sites.size(); ++index) {
      const GatewayStatus status = simulation_->get_gateway_status(index, *simulation_->find_active_gateway(index));
      EXPECT_LE(status.uplink_capacity.to_bps(), 1.6e6) << "seed " << scenario_.seed << ", site " << index;
    }
  }
}

// Without references, a detour from 80 and 80 ms to 180 and 80 ms has the packet times of routes of 30 and 130 ms that
// change to 130 and 130 ms. The promises must hold in both cases.
class RestartDuringDetourTest : public RouteChangeTest {
 protected:
  void add_rolling_restart(double outbound_bias_ms) {
    set_delays(0, 80 + outbound_bias_ms, 80 - outbound_bias_ms);
    set_delays(8, 180 + outbound_bias_ms, 80 - outbound_bias_ms);
    restart_gateway(11, 0, scenario::Signal::kTerminate);
    restart_gateway(15, 1, scenario::Signal::kTerminate);
  }

  void add_only_gateway_restart(double outbound_bias_ms) {
    scenario_.sites[0].gateway_count = 1;
    set_delays(0, 80 + outbound_bias_ms, 80 - outbound_bias_ms);
    set_delays(6, 180 + outbound_bias_ms, 80 - outbound_bias_ms);
    restart_gateway(9, 0, scenario::Signal::kKill);
  }
};

TEST_P(RestartDuringDetourTest, RollingRestartKeepsTheProvableStreams) {
  for (const double outbound_bias_ms : {0, -50}) {
    scenario_.events.clear();
    add_rolling_restart(outbound_bias_ms);
    run_with_provable_streams(8, 32);
  }
}

TEST_P(RestartDuringDetourTest, RestartOfTheOnlyGatewayKeepsTheProvableStreams) {
  for (const double outbound_bias_ms : {0, -50}) {
    scenario_.events.clear();
    add_only_gateway_restart(outbound_bias_ms);
    run_with_provable_streams(GetParam() ? 11 : 12, 27);
  }
}

INSTANTIATE_TEST_SUITE_P(References, RestartDuringDetourTest, testing::Bool(), testing::PrintToStringParamName());

TEST_P(RouteChangeTest, DirectionThatIsShorterForSomeSecondsHasNoEffect) {
  set_delays(0, 180, 180);
  set_delays(5, 180, 80);
  set_delays(10, 180, 180);
  run_with_distant_site(4, 35);
}

TEST_P(RouteChangeTest, DirectionsThatGetShorterOneAfterTheOtherHaveNoEffect) {
  set_delays(0, 180, 180);
  set_delays(8, 180, 80);
  set_delays(11, 80, 80);
  run_with_distant_site(7, 28);
}

TEST_P(RouteChangeTest, OneAsymmetricLinkHasNoEffect) {
  set_delays(0, 140, 40, 1);
  run_with_provable_streams(3, 15);
}

TEST_P(RouteChangeTest, OneAsymmetricLinkHasNoEffectWhenAThirdSiteIsGone) {
  set_delays(0, 140, 40, 1);
  for (const int gateway_index : {0, 1})
    add_event(5, {}, scenario::GatewayFault{.site_index = 3, .gateway_index = gateway_index});
  run_scenario(25);
  EXPECT_LE(count_missed_frames("v0", "b/0", 8, 24), 7);
  if (GetParam()) {
    EXPECT_LE(count_missed_frames("v1", "a/0", 8, 24), 7);
  }
}

TEST_P(RouteChangeTest, OnlyGatewayThatRestartsBehindAOneWayDelayRecoversWhenItEnds) {
  scenario_.sites[0].gateway_count = 1;
  restart_gateway(5, 0, scenario::Signal::kKill);
  set_delays(22, 50, 50);
  const std::vector events = scenario_.events;
  for (const double inbound_ms : {100, 250, 650}) {
    scenario_.events = events;
    set_delays(5.5, 50, inbound_ms);
    run_with_provable_streams(29, 36);
  }
}

TEST_P(RouteChangeTest, DelaysThatDriftFrom180To20MillisecondsAndBackHaveNoEffect) {
  set_delays(0, 180, 180);
  for (int step = 1; step <= 80; ++step) {
    const double delay_ms = 20 + (4 * std::abs(step - 40));
    set_delays(6 + (step / 2.0), delay_ms, delay_ms);
  }
  run_with_distant_site(6, 70);
}

INSTANTIATE_TEST_SUITE_P(References, RouteChangeTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace viewcast

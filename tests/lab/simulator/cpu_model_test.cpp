#include "lab/simulator/cpu_model.h"

#include "lab/simulator/host_model.h"
#include "system/system_test.h"

namespace viewcast::simulator {
namespace {

class CpuModelTest : public SystemTest {
 protected:
  CpuModelTest() {
    scenario_.stream.layers = {{.mbps = 0.1, .utility = 0.25}, {.mbps = 3, .utility = 1}};
    scenario_.stream.mbps = 3.1;
    add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  }

  HostStatistics measure_host(double cpu_share) {
    scenario_.sites[1].host = {.cpu_share = cpu_share};
    run_scenario(1);
    return *simulation_->find_host_statistics(1, 0);
  }
};

TEST_F(CpuModelTest, SameSeedTakesTheSameCpuTime) {
  const HostStatistics first = measure_host(0.5);
  EXPECT_GT(first.cpu_time, 0us);
  EXPECT_EQ(measure_host(0.5).cpu_time, first.cpu_time);
}

TEST_F(CpuModelTest, WorkLastsItsCpuTimeDividedByTheShare) {
  const HostStatistics statistics = measure_host(0.25);
  EXPECT_NEAR(to_seconds(statistics.busy_time) / to_seconds(statistics.cpu_time), 4, 0.05);
}

TEST_F(CpuModelTest, OverloadedGatewayShedsUpperLayersAndRecovers) {
  scenario_.sites[1].gateway_count = 1;
  add_event(1, 7, scenario::LoadHost{1, {.cpu_share = 0.03}});
  add_event(8, {}, scenario::LoadHost{1, {.cpu_share = 1}});
  start_scenario(18);
  simulation_->run_until(7s);
  const GatewayStatus status = simulation_->get_gateway_status(1, *simulation_->find_gateway(1, 0));
  EXPECT_EQ(status.viewers.at(0).streams.at(3).layers.at(1).detail.cause, RefusalCause::kCpuFull);
  finish_scenario();
  for (const char* stream : {"a/0", "a/1", "a/2", "a/3"})
    EXPECT_EQ(count_missed_frames(scenario_.viewers[0].name, stream, 6, 7.5), 0) << stream;
  EXPECT_THAT(get_quality(6, 8), testing::AllOf(testing::Gt(0.4), testing::Lt(0.95)));
  EXPECT_GT(get_quality(16, 17), 0.99);
}

TEST_F(CpuModelTest, SuddenLongTurnsCauseNoTakeover) {
  add_event(2, 3, scenario::LoadHost{1, {.turn_ms = 120, .cpu_share = 1}});
  start_scenario(6);
  simulation_->run_to_end();
  for (const int index : {0, 1})
    EXPECT_EQ(simulation_->get_gateway_status(1, *simulation_->find_gateway(1, index)).takeover_count, 0);
}

TEST_F(CpuModelTest, AnotherSiteIsToldThatTheSenderLacksCpuTime) {
  scenario_.sites[0].gateway_count = 1;
  add_event(1, 5, scenario::LoadHost{0, {.turn_ms = 200, .cpu_share = 1}});
  start_scenario(6);
  simulation_->run_until(5s);
  const GatewayStatus status = simulation_->get_gateway_status(1, *simulation_->find_gateway(1, 0));
  EXPECT_EQ(status.viewers.at(0).streams.at(0).detail, RefusalDetail::make_cpu_full(make_site_id("a")));
}

}  // namespace
}  // namespace viewcast::simulator

// The latency beyond the fastest path, while capacity is ample.
#include "system/system_test.h"

namespace viewcast {
namespace {

class AddedLatencyTest : public SystemTest {
 protected:
  // Of the frames that `viewer_name` got from start_s on.
  [[nodiscard]] double get_mean_latency_ms(const std::string& viewer_name, const std::string& stream,
                                           double start_s) const {
    std::vector<double> latencies_ms;
    for (const Delivery& delivery : list_deliveries(viewer_name, stream)) {
      if (delivery.time_s >= start_s) latencies_ms.push_back(1000 * (delivery.time_s - delivery.capture_time_s));
    }
    EXPECT_GE(latencies_ms.size(), 10);
    return std::reduce(latencies_ms.begin(), latencies_ms.end()) / static_cast<double>(latencies_ms.size());
  }
};

// Site c is 100 ms from the source, and 50 ms from site b, which already has the stream. After the move, frames
// overtake those that are still on the old path.
TEST_F(AddedLatencyTest, AStreamTakesTheFastestPathInsteadOfTheNearestHolder) {
  scenario_ = scenario::make_mesh_scenario(3, 100);
  scenario_.stream.fps = 30;
  scenario_.stream.layers = {{0.15, 0.25}, {1.35, 1}};
  scenario_.links[2].settings.delay_ms = 50;
  add_viewer(scenario_, 1, {"a/0"});
  add_viewer(scenario_, 2, {"c/0"}).rankings.push_back({2, {"a/0"}});
  run_scenario(7);
  EXPECT_LT(get_mean_latency_ms("v1", "a/0", 5), 100 + 10);
  EXPECT_EQ(report_.scores.layer_drops_per_viewer_minute, 0);
  EXPECT_EQ(count_missed_frames("v1", "a/0", 2.5, 6.5), 0);
}

// Each view takes 8 ms of the source's uplink. Interleaved by rank, both would wait for nearly all 16 ms.
TEST_F(AddedLatencyTest, OneViewCompletesBeforeTheNextOneBegins) {
  scenario_ = scenario::make_mesh_scenario(3);
  scenario_.sites[0].uplink_mbps = 50;
  scenario_.links[2].settings.delay_ms = 100;
  for (const size_t site_index : {1, 2}) add_viewer(scenario_, site_index, {"a/0", "a/1", "a/2", "a/3"});
  run_scenario(6);
  EXPECT_LT(std::min(get_mean_latency_ms("v0", "a/0", 4), get_mean_latency_ms("v1", "a/0", 4)), 30 + 13);
}

// The stream takes 70% of the uplink, so each frame that the successor repeats delays the next three.
TEST_F(AddedLatencyTest, ASuccessorRepeatsUpperLayersOfOnlyOnePeriod) {
  scenario_.stream.fps = 30;
  scenario_.stream.layers = {{0.25, 0.4}, {3.75, 1}};
  scenario_.sites[0].gateway_count = 2;
  scenario_.sites[0].uplink_mbps = 24;
  add_viewer(scenario_, 1, {"a/0", "a/1", "a/2", "a/3"});
  add_event(5, {}, scenario::GatewayFault{.site_index = 0});
  run_scenario(6);
  EXPECT_LT(get_mean_latency_ms("v0", "a/0", 5), 69);
  EXPECT_EQ(report_.scores.layer_drops_per_viewer_minute, 0);
  EXPECT_EQ(count_missed_frames("v0", "a/0", 4, 5.7), 0);
}

}  // namespace
}  // namespace viewcast

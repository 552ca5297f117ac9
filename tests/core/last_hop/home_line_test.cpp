// Spectators of an edge on home lines. Each requests four streams of 0.15 and 0.6 Mbps.
#include "core/base/random.h"
#include "core/last_hop/show.h"

namespace viewcast {
namespace {

constexpr int kInstantCount = 450;

ShowOptions make_edge_show() {
  return {.deadline = 600ms, .config = {.site_name = "nyc", .is_edge = true}};
}

// Of the four streams, how many have `layer` in an average instant.
double count_streams(ShowViewer& viewer, size_t layer) {
  int frame_count = 0;
  for (uint16_t camera = 0; camera < 4; ++camera) frame_count += viewer.counts.frames[camera].at(layer);
  return static_cast<double>(frame_count) / kInstantCount;
}

// The parameters are the number of browsers, and the rate of their line in Mbps.
using SharedHomeLine = testing::TestWithParam<std::pair<int, double>>;

TEST_P(SharedHomeLine, CarriesEveryBrowsersLayerZeroWithoutAGapWhoeverCameFirst) {
  const auto [viewer_count, mbps] = GetParam();
  Show show(make_edge_show());
  LinkOptions link = make_link(mbps, 15ms);
  link.line_idle_time = std::make_shared<Duration>();
  for (int index = 0; index < viewer_count; ++index) {
    show.add_viewer(link);
    show.run_for(5s);
  }
  show.measure(15s, kInstantCount * kPeriod);
  double upper_layer_count = 0;
  for (const auto& viewer : show.viewers) {
    EXPECT_GT(count_streams(*viewer, 0), 3.95);
    EXPECT_LT(viewer->counts.max_gap, 300ms);
    upper_layer_count += count_streams(*viewer, 1);
  }
  // A longer queue would be the price of using all of the line.
  if (mbps >= 5) {
    EXPECT_GT(0.6 * (viewer_count + upper_layer_count), 0.7 * mbps);
  }
}

INSTANTIATE_TEST_SUITE_P(Lines, SharedHomeLine,
                         testing::Values(std::pair(2, 4.0), std::pair(2, 5.5), std::pair(3, 2.5), std::pair(3, 8.0)));

// Each 100 ms have their own rate. With stall_probability, the radio then delivers nothing for 200 ms.
LinkOptions make_radio_link(const std::vector<double>& rates_mbps, Duration one_way_delay, double stall_probability,
                            Random& random) {
  std::vector<Duration> read_times(rates_mbps.size() + 1);
  for (size_t index = 0; index < rates_mbps.size(); ++index) {
    if (random.draw_uniform() < stall_probability) read_times[index] = read_times[index + 1] = (index + 2) * 100ms;
  }
  return {.get_mbps = [=](Duration time) { return rates_mbps.at(time / 100ms); },
          .get_one_way_delay = [=](Duration) { return one_way_delay; },
          .get_read_time = [=](Duration time) { return std::max(time, read_times.at(time / 100ms)); }};
}

TEST(HomeLine, WiFiWithStallsKeepsEveryLayer) {
  for (const uint64_t seed : {1, 2, 3}) {
    Random random(seed);
    std::vector<double> rates_mbps;
    while (rates_mbps.size() < 400) rates_mbps.insert(rates_mbps.end(), 5, random.draw_uniform(8, 60));
    Show show(make_edge_show());
    ShowViewer& viewer = show.add_viewer(make_radio_link(rates_mbps, 12ms, 0.02, random));
    show.measure(3s, kInstantCount * kPeriod);
    EXPECT_GT(count_streams(viewer, 1), 3.95) << seed;
    EXPECT_LT(viewer.counts.max_gap, 500ms) << seed;
  }
}

TEST(HomeLine, AMobileLineThatDipsKeepsLayerZero) {
  for (const uint64_t seed : {1, 2, 3}) {
    Random random(seed);
    std::vector<double> rates_mbps;
    while (rates_mbps.size() < 400) {
      const double mbps = random.draw_uniform() < 0.15 ? random.draw_uniform(1, 2.5) : random.draw_uniform(5, 25);
      rates_mbps.insert(rates_mbps.end(), 10 + random.draw_index(30), mbps);
    }
    Show show(make_edge_show());
    ShowViewer& viewer = show.add_viewer(make_radio_link(rates_mbps, 30ms, 0.005, random));
    show.measure(3s, kInstantCount * kPeriod);
    EXPECT_GT(count_streams(viewer, 0), 3.9) << seed;
    EXPECT_LT(viewer.counts.max_gap, 500ms) << seed;
  }
}

}  // namespace
}  // namespace viewcast

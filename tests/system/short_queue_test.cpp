// A downlink that falls below its configured rate behind a queue too short to show as a standing delay.
#include "system/system_test.h"

namespace viewcast {
namespace {

class ShortQueueTest : public SystemTest, public testing::WithParamInterface<scenario::QueueSettings> {};

TEST_P(ShortQueueTest, OnlyLowerRanksYieldToASlowerDownlink) {
  scenario_ = scenario::make_mesh_scenario(4, 40);
  scenario_.stream.mbps = 3.6;
  for (scenario::Site& site : scenario_.sites) {
    site.camera_count = 2;
    site.uplink_mbps = site.downlink_mbps = 200;
  }
  for (scenario::Link& link : scenario_.links) link.settings.mbps = 1000;
  scenario_.sites[3].downlink_queue = GetParam();
  scenario::add_viewer(scenario_, 3, {"a/0", "b/0", "c/0", "a/1", "b/1", "c/1"});
  add_event(5, {}, scenario::SetSite{.site_index = 3, .downlink_mbps = 14});
  run_scenario(26);
  for (const char* stream : {"a/0", "b/0"}) EXPECT_LE(count_missed_frames("v0", stream, 10, 25), 22) << stream;
  EXPECT_EQ(get_stream_status("v0", "c/1", 25), "bandwidth");
}

INSTANTIATE_TEST_SUITE_P(ShapersAndPolicers, ShortQueueTest,
                         testing::Values(scenario::QueueSettings{.queue_ms = 10},
                                         scenario::QueueSettings{.queue_ms = 15},
                                         scenario::QueueSettings{.queue_ms = 0, .burst_kb = 32}));

}  // namespace
}  // namespace viewcast

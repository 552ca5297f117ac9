// The cases that print a line are the source of the figures in docs/benchmarks.md.
#include <fmt/core.h>

#include "core/link/test_network.h"

namespace viewcast::link_test {
namespace {

struct RepairResult {
  double on_time_ratio = 0;
  double repair_ratio = 0;  // Repair bytes per payload byte.
  double wire_overhead = 0;
  double reported_overhead = 0;
  Duration p99_delay{};
  Duration max_delay{};
};

class LossRepairTest : public TestNetwork {
 protected:
  static constexpr uint16_t kTrackCount = 4;

  RepairResult measure_repair(const LinkSettings& settings, size_t period_count = 500, float priority = 1) {
    TestNode& source = add_gateway(200);
    TestNode& sink = add_gateway();
    connect_nodes(source, sink, settings);
    run_for(3s);
    subscribe_tracks(source, {&sink, priority}, kTrackCount);
    publish_frames(source, 45, kTrackCount, frame_size);
    reset_frame_delays();
    const TransportStatistics before = source.transport.get_statistics();
    publish_frames(source, period_count, kTrackCount, frame_size);
    RepairResult result{.reported_overhead = source.get_path_status(sink).wire_overhead};
    run_for(400ms);

    const TransportStatistics after = source.transport.get_statistics();
    const auto get_bytes = [&](TrafficKind kind) {
      return static_cast<double>(after.get_sent_bytes(kind) - before.get_sent_bytes(kind));
    };
    std::vector<Duration> delays;
    for (const auto& [track, track_delays] : sink.frame_delays) {
      delays.insert(delays.end(), track_delays.begin(), track_delays.end());
    }
    std::ranges::sort(delays);
    result.on_time_ratio = static_cast<double>(std::ranges::upper_bound(delays, 290ms) - delays.begin()) /
                           static_cast<double>(period_count * kTrackCount);
    result.repair_ratio = get_bytes(TrafficKind::kRepair) / get_bytes(TrafficKind::kPayload);
    result.wire_overhead = (get_bytes(TrafficKind::kRepair) + get_bytes(TrafficKind::kPayload)) /
                           static_cast<double>(after.sent_frame_bytes - before.sent_frame_bytes);
    result.p99_delay = delays.at(delays.size() * 99 / 100);
    result.max_delay = delays.back();
    fmt::print("policy {} delay {} ms loss {}%: on time {:.2f}%, repair {:.2f}%, wire {:.4f}, p99 {:.0f} ms\n",
               static_cast<int>(config.repair_policy), settings.delay_ms, settings.loss_percent,
               100 * result.on_time_ratio, 100 * result.repair_ratio, result.wire_overhead,
               to_milliseconds(result.p99_delay));
    return result;
  }

  static LinkSettings make_lossy_link(double delay_ms) {
    return {.mbps = 200, .delay_ms = delay_ms, .jitter_ms = 1, .loss_percent = 1, .loss_burst_packets = 2};
  }

  uint32_t frame_size = kFrameSize;
};

TEST_F(LossRepairTest, ParityRepairsALongLossyLink) {
  const RepairResult result = measure_repair(make_lossy_link(180), 1000);
  EXPECT_GE(result.on_time_ratio, 0.995);
  EXPECT_LE(result.repair_ratio, 0.12);
  EXPECT_NEAR(result.reported_overhead, result.wire_overhead, 0.02);
}

// A full path would give a frame of 3 packets no parity, and lose 1.5% of such frames.
TEST_F(LossRepairTest, SpareCapacityBuysParityThatAdmissionDoesNotCount) {
  frame_size = 4000;
  const RepairResult result = measure_repair({.mbps = 200, .delay_ms = 180, .jitter_ms = 1, .loss_percent = 0.5}, 5000);
  EXPECT_GE(result.on_time_ratio, 0.9995);
  EXPECT_GT(result.wire_overhead, 1.2);
  EXPECT_LE(result.repair_ratio, 0.5);
  EXPECT_LT(result.reported_overhead, 1.16);
}

// A retransmission would arrive a round trip of 100 ms later, for 3% of the frames.
TEST_F(LossRepairTest, SpareParityAvoidsRetransmissionDelayOnAnIdleUplink) {
  frame_size = 4000;
  const RepairResult result = measure_repair({.mbps = 200, .delay_ms = 50, .loss_percent = 1}, 1000);
  EXPECT_LT(result.p99_delay, 60ms);
  EXPECT_LT(result.reported_overhead, 1.16);
}

TEST_F(LossRepairTest, ALowPriorityGetsLessParity) {
  const RepairResult result = measure_repair(make_lossy_link(180), 1000, 0.2F);
  EXPECT_GE(result.on_time_ratio, 0.99);
  EXPECT_LE(result.repair_ratio, 0.1);
}

TEST_F(LossRepairTest, ACleanLongLinkCarriesLittleRepair) {
  const RepairResult result = measure_repair({.mbps = 200, .delay_ms = 180, .jitter_ms = 1});
  EXPECT_EQ(result.on_time_ratio, 1);
  EXPECT_LT(result.repair_ratio, 0.015);
  EXPECT_LT(result.wire_overhead, 1.052);
}

TEST_F(LossRepairTest, TypicalLossOnALongLinkNeedsOneParitySymbol) {
  const RepairResult result = measure_repair({.mbps = 200, .delay_ms = 180, .jitter_ms = 1, .loss_percent = 0.02});
  EXPECT_GE(result.on_time_ratio, 0.999);
  EXPECT_LT(result.repair_ratio, 0.015);
  EXPECT_NEAR(result.reported_overhead, result.wire_overhead, 0.005);
}

TEST_F(LossRepairTest, TheHybridIsCheaperThanParityOnAShortLink) {
  const RepairResult hybrid = measure_repair(make_lossy_link(20));
  config.repair_policy = RepairPolicy::kFecOnly;
  const RepairResult parity_only = measure_repair(make_lossy_link(20));
  config.repair_policy = RepairPolicy::kNackOnly;
  const RepairResult retransmission_only = measure_repair(make_lossy_link(20));
  EXPECT_GE(hybrid.on_time_ratio, 0.999);
  EXPECT_GE(retransmission_only.on_time_ratio, 0.999);
  EXPECT_LT(hybrid.repair_ratio, parity_only.repair_ratio * 0.6);
}

TEST_F(LossRepairTest, RetransmissionAloneFailsOnALongLinkAndNeverLeavesLate) {
  config.repair_policy = RepairPolicy::kNackOnly;
  const RepairResult result = measure_repair(make_lossy_link(180));
  EXPECT_LT(result.on_time_ratio, 0.8);
  EXPECT_EQ(result.repair_ratio, 0);
}

TEST_F(LossRepairTest, HeavyBurstLossOnAFullLinkStaysInBudget) {
  config.repair_policy = RepairPolicy::kNackOnly;
  const RepairResult result =
      measure_repair({.mbps = 65, .delay_ms = 20, .loss_percent = 25, .loss_burst_packets = 10}, 200);
  EXPECT_LE(result.repair_ratio, 0.21);
  EXPECT_LE(result.max_delay, 300ms);
}

TEST_F(LossRepairTest, RetransmissionsStopAtTheirBudget) {
  config.repair_policy = RepairPolicy::kNackOnly;
  TestNode& source = add_gateway();
  TestNode& sink = add_gateway();
  connect_nodes(source, sink, {.mbps = 1000, .delay_ms = 5});
  run_for(3s);
  subscribe_tracks(source, {&sink}, 1);
  change_link(source, sink, &LinkSettings::loss_percent, 40);
  publish_frames(source, 300);
  const TransportStatistics statistics = source.transport.get_statistics();
  EXPECT_GT(statistics.get_drop_count(DropCause::kRepairBudget), 0);
  EXPECT_LE(statistics.get_sent_bytes(TrafficKind::kRepair), statistics.get_sent_bytes(TrafficKind::kPayload) * 0.21);
}

TEST_F(LossRepairTest, ASegmentStartsAnewWhenItsHeaderCannotReachIt) {
  config.repair_policy = RepairPolicy::kNackOnly;
  TestNode& source = add_gateway();
  TestNode& relay = add_gateway(20'000);
  TestNode& sink = add_gateway();
  connect_nodes(source, relay, {.mbps = 1000, .delay_ms = 80});
  connect_nodes(relay, sink, {.mbps = 20'000, .delay_ms = 1});
  run_for(3s);
  subscribe_tracks(source, {&relay}, 1);
  subscribe_tracks(relay, {&sink}, 2);
  // The relay waits 160 ms for one symbol, and meanwhile sends more than 2^15 other packets to the sink.
  drop_filter = [&, index = 0](const TestNode& node, size_t size) mutable {
    return &node == &source && size > 1280 && size < 1500 && index++ == 5;
  };
  source.publish_frame(make_track(0), kFrameSize);
  run_for(100ms);
  for (int frame = 0; frame < 40'000; ++frame) {
    relay.publish_frame(make_track(1), 10);
    if (frame % 100 == 0) run_for(250us);
  }
  run_for(200ms);
  EXPECT_EQ(sink.get_frame_count(make_track(0)), 1);
}

TEST_F(LossRepairTest, TheLossOfAnyOnePacketIsRepairedWithinARoundTrip) {
  config.repair_policy = RepairPolicy::kNackOnly;
  TestNode& source = add_gateway();
  TestNode& sink = add_gateway();
  connect_nodes(source, sink, {.mbps = 1000, .delay_ms = 10});
  run_for(3s);
  subscribe_tracks(source, {&sink}, 1);
  constexpr int kSymbolCount = 87;
  for (int lost_index = 0; lost_index < kSymbolCount; ++lost_index) {
    drop_filter = [&, index = 0](const TestNode& node, size_t size) mutable {
      return &node == &source && size > 1280 && size < 1500 && index++ == lost_index;
    };
    publish_frames(source, 1);
  }
  EXPECT_EQ(sink.get_frame_count(make_track(0)), kSymbolCount);
  EXPECT_EQ(source.transport.get_statistics().retransmitted_packet_count, kSymbolCount);
  EXPECT_LT(sink.get_max_delay(make_track(0)), 50ms);
}

}  // namespace
}  // namespace viewcast::link_test

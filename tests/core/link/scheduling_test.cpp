#include "core/link/test_network.h"

namespace viewcast::link_test {
namespace {

class SchedulingTest : public TestNetwork {
 protected:
  static constexpr size_t kPeriodCount = 90;

  // The uplink carries 6 tracks.
  TestNode& add_source() {
    config.uplink_limit = BitRate::from_mbps(100);
    return add_gateway(100);
  }
  TestNode& add_child(TestNode& source, double delay_ms, double mbps = 400) {
    TestNode& child = add_gateway();
    connect_nodes(source, child, {.mbps = mbps, .delay_ms = delay_ms});
    run_for(3s);
    return child;
  }
  void run_tracks(TestNode& source, uint16_t track_count) {
    publish_frames(source, 30, track_count);
    reset_frame_delays();
    publish_frames(source, kPeriodCount, track_count);
    run_for(400ms);
  }
  // Five tracks of high priority go to a near child, and one of low priority to a far child.
  size_t count_far_frames(SchedulingPolicy policy) {
    config.scheduling_policy = policy;
    TestNode& source = add_source();
    TestNode& near_child = add_child(source, 20);
    TestNode& far_child = add_child(source, 245);
    subscribe_tracks(source, {&near_child, 5}, 5);
    subscribe_tracks(source, {&far_child, 1}, 1);
    run_tracks(source, 5);
    EXPECT_EQ(near_child.get_frame_count(make_track(4)), kPeriodCount);
    return far_child.get_frame_count(make_track(0));
  }
};

TEST_F(SchedulingTest, TargetsDeliverWhatStrictPriorityMakesLate) {
  EXPECT_EQ(count_far_frames(SchedulingPolicy::kPriorityWithinTargets), kPeriodCount);
  EXPECT_EQ(count_far_frames(SchedulingPolicy::kEarliestTarget), kPeriodCount);
  EXPECT_LT(count_far_frames(SchedulingPolicy::kStrictPriority), kPeriodCount / 2);
}

TEST_F(SchedulingTest, AHighPriorityLeavesFirstWhileOthersHaveTimeToSpare) {
  TestNode& source = add_source();
  TestNode& near_child = add_child(source, 20);
  TestNode& far_child = add_child(source, 40);
  subscribe_tracks(source, {&far_child, 1}, 5);
  subscribe_tracks(source, {&near_child, 16}, 1);
  run_tracks(source, 5);
  EXPECT_EQ(far_child.get_frame_count(make_track(4)), kPeriodCount);
  EXPECT_LT(near_child.get_max_delay(make_track(0)), 20ms + 11ms + 11ms);  // Delay, transfer and paced backlog.
}

TEST_F(SchedulingTest, ASenderThatRunsOnlyEvery6MillisecondsStillFillsItsUplink) {
  TestNode& source = add_gateway(100);
  TestNode& child = add_child(source, 20);
  subscribe_tracks(source, {&child}, 6);
  constexpr Duration kTurnInterval = 6ms;
  for (size_t period = 0; period < kPeriodCount; ++period) {
    for (uint16_t index = 0; index < 6; ++index) source.publish_frame(make_track(index), kFrameSize);
    for (Duration time{}; time + kTurnInterval <= kFramePeriod; time += kTurnInterval) {
      run_for(10us);
      source.is_paused = true;
      run_for(kTurnInterval - 10us);
      source.is_paused = false;
    }
    run_for(kFramePeriod % kTurnInterval);
  }
  run_for(400ms);
  for (uint16_t index = 0; index < 6; ++index) EXPECT_EQ(child.get_frame_count(make_track(index)), kPeriodCount);
}

TEST_F(SchedulingTest, ABacklogOnAFullUplinkDoesNotDelayTheNextFramesOfDeepSubtrees) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 20);
  subscribe_tracks(source, {.child = &child, .priority = 50, .target_delay = 10ms}, 6);
  publish_frames(source, 30, 6);
  for (uint16_t index = 0; index < 2 * 6; ++index) source.publish_frame(make_track(index % 6), kFrameSize);
  publish_frames(source, 5, 6);
  child.frame_delays.clear();  // reset_frame_delays would let the backlog drain.
  publish_frames(source, 10, 6);
  for (uint16_t index = 0; index < 6; ++index) {
    const auto is_fresh = [](Duration delay) { return delay < 20ms + kFramePeriod + 15ms; };
    EXPECT_GE(std::ranges::count_if(child.frame_delays[make_track(index)], is_fresh), 8) << index;
  }
}

TEST_F(SchedulingTest, ASeededPathReportsItsPredecessorsWireOverhead) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 20);
  PathSeed seed = source.get_path_status(child).seed;
  seed.wire_overhead += 0.5F;
  source.transport.seed_path(source.get_local_time(), source.get_peer(child), seed);
  EXPECT_NEAR(source.get_path_status(child).wire_overhead, seed.wire_overhead, 0.05);
}

TEST_F(SchedulingTest, OverloadDropsOnlyTheLowestPrioritiesAndCountsEachDrop) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 40);
  constexpr uint16_t kTrackCount = 30;
  for (uint16_t index = 0; index < kTrackCount; ++index) {
    source.subscriptions.emplace(make_track(index), TestNode::Subscription{&child, index + 1.0F});
  }
  run_tracks(source, kTrackCount);
  size_t frame_count = 0;
  for (const auto& [track, delays] : child.frame_delays) {
    frame_count += delays.size();
    EXPECT_LE(child.get_max_delay(track), 295ms);
  }
  for (uint16_t index = kTrackCount - 6; index < kTrackCount; ++index) {
    EXPECT_EQ(child.get_frame_count(make_track(index)), kPeriodCount) << index;
  }
  EXPECT_GE(frame_count, 6 * kPeriodCount);
  const TransportStatistics statistics = source.transport.get_statistics();
  EXPECT_EQ(statistics.sent_frame_count + statistics.get_drop_count(DropCause::kSendOverload) +
                statistics.get_drop_count(DropCause::kSendDeadline),
            (30 + kPeriodCount) * kTrackCount);
  EXPECT_LT(child.transport.get_statistics().get_drop_count(DropCause::kReceiveIncomplete), frame_count / 20);
}

TEST_F(SchedulingTest, AStandingBacklogLowersTheReportedCapacityUntilItDrains) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 40);
  TestNode& slow_child = add_child(source, 40, 40);
  const auto get_uplink_mbps = [&] { return source.transport.get_uplink_capacity().to_mbps(); };
  subscribe_tracks(source, {&child}, 7);
  publish_frames(source, 45, 6);
  EXPECT_GT(get_uplink_mbps(), 99);
  publish_frames(source, 45, 7);
  EXPECT_LT(get_uplink_mbps(), 96);

  source.subscriptions.clear();
  subscribe_tracks(source, {&slow_child}, 3);
  publish_frames(source, 45, 3);
  EXPECT_LT(source.get_path_status(slow_child).capacity.to_mbps(), 38.5);
  publish_frames(source, 15, 1);
  EXPECT_GT(get_uplink_mbps(), 99);
  EXPECT_GT(source.get_path_status(slow_child).capacity.to_mbps(), 39);
}

TEST_F(SchedulingTest, ABacklogLosesItsOldestFrames) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 40);
  subscribe_tracks(source, {&child}, 1);
  source.is_paused = true;
  publish_frames(source, 10);
  source.is_paused = false;
  run_for(60ms);
  for (const FramePointer& frame : child.transport.get_cached_frames(make_track(0))) {
    EXPECT_GE(frame->get_info().frame_number, 7);
  }
  run_for(300ms);
  EXPECT_EQ(child.get_frame_count(make_track(0)), 3);
  EXPECT_EQ(source.transport.get_statistics().get_drop_count(DropCause::kSendDeadline), 7);
}

TEST_F(SchedulingTest, SpeculativeFramesGetOnlyWhatIsLeft) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 40);
  TestNode& speculative_child = add_child(source, 20);
  subscribe_tracks(source, {&child, 0.1F}, 5);
  subscribe_tracks(source, {.child = &speculative_child, .priority = 10, .is_speculative = true}, 5);
  run_tracks(source, 5);
  EXPECT_EQ(child.get_frame_count(make_track(4)), kPeriodCount);
  EXPECT_LT(child.get_max_delay(make_track(4)), 40ms + 55ms + 15ms);
  size_t speculative_count = 0;
  for (const auto& [track, delays] : speculative_child.frame_delays) speculative_count += delays.size();
  EXPECT_GE(speculative_count, kPeriodCount);
}

TEST_F(SchedulingTest, TheQueueHoldsOneTickOfEverySubscription) {
  constexpr uint16_t kTrackCount = 100;
  TestNode& source = add_source();
  std::vector<TestNode*> children;
  for (int index = 0; index < 32; ++index) {
    children.push_back(&add_gateway());
    connect_nodes(source, *children.back(), {.mbps = 400, .delay_ms = 10});
    subscribe_tracks(source, {children.back()}, kTrackCount);
  }
  run_for(3s);
  publish_frames(source, 3, kTrackCount, 50);
  run_for(400ms);
  EXPECT_EQ(source.transport.get_statistics().get_drop_count(DropCause::kSendQueueFull), 0);
  for (const TestNode* child : children) EXPECT_EQ(child->get_frame_count(make_track(0)), 3);
}

TEST_F(SchedulingTest, AFullQueueEvictsByServiceClassAndPriority) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 20);
  source.subscriptions = {{make_track(0), {.child = &child, .priority = 2, .deadline_delay = 200ms}},
                          {make_track(1), {.child = &child, .priority = 9, .is_speculative = true}},
                          {make_track(2), {.child = &child, .priority = 1}}};
  for (const auto& [index, frame_count] : {std::pair<uint16_t, int>{0, 10}, {1, 10}, {2, 2500}}) {
    for (int count = 0; count < frame_count; ++count, ++source.next_frame_number)
      source.publish_frame(make_track(index), 50);
  }
  run_for(400ms);
  EXPECT_GT(source.transport.get_statistics().get_drop_count(DropCause::kSendQueueFull), 450);
  EXPECT_EQ(child.get_frame_count(make_track(0)), 10);
  EXPECT_EQ(child.get_frame_count(make_track(1)), 0);
}

TEST_F(SchedulingTest, Layer0LeavesFirstAndSurvivesAnOverloadOfUpperLayers) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 40);
  constexpr uint16_t kStreamCount = 8;
  const auto make_upper_track = [](uint16_t index) { return make_track_id(make_track(index).get_stream(), 1); };
  subscribe_tracks(source, {.child = &child, .priority = 0.1F, .descriptor = {.layer_count = 2}}, kStreamCount);
  for (uint16_t index = 0; index < kStreamCount; ++index) {
    source.subscriptions.insert(
        {make_upper_track(index), {.child = &child, .priority = 10, .descriptor = {.layer_count = 2}}});
  }
  for (size_t period = 0; period < kPeriodCount; ++period) {
    for (uint16_t index = 0; index < kStreamCount; ++index) source.publish_frame(make_upper_track(index), kFrameSize);
    publish_frames(source, 1, kStreamCount, kFrameSize / 10);
  }
  run_for(400ms);
  for (uint16_t index = 0; index < kStreamCount; ++index) {
    EXPECT_EQ(child.get_frame_count(make_track(index)), kPeriodCount);
    EXPECT_LT(child.get_max_delay(make_track(index)), 40ms + 10ms + 11ms);  // Delay, transfer and paced backlog.
  }
}

// The tick takes 134 ms, and has 125 ms. The key frame has the least priority per byte.
TEST_F(SchedulingTest, ASmallOverloadBreaksTheLeastValuableChainsAndSparesTheKeyFrame) {
  TestNode& source = add_source();
  TestNode& child = add_child(source, 160);
  constexpr uint16_t kTrackCount = 6;
  for (uint16_t index = 0; index < kTrackCount; ++index) {
    source.subscriptions.insert(
        {make_track(index), {.child = &child, .priority = 1 / (index + 1.0F), .descriptor = {.is_inter_coded = true}}});
    source.publish_frame(make_track(index), index == 0 ? 8 * kFrameSize : kFrameSize, index == 0);
  }
  run_for(400ms);
  for (uint16_t index = 0; index < 4; ++index) EXPECT_EQ(child.get_frame_count(make_track(index)), 1) << index;
  EXPECT_EQ(child.get_frame_count(make_track(kTrackCount - 1)), 0);
}

TEST_F(SchedulingTest, ASlowLinkDoesNotIdleTheUplink) {
  TestNode& source = add_source();
  TestNode& slow_child = add_child(source, 40, 20);
  TestNode& fast_child = add_child(source, 40);
  subscribe_tracks(source, {&slow_child, 5}, 3);
  subscribe_tracks(source, {&fast_child, 1}, 4);
  run_tracks(source, 4);
  for (uint16_t index = 0; index < 4; ++index) EXPECT_EQ(fast_child.get_frame_count(make_track(index)), kPeriodCount);
}

}  // namespace
}  // namespace viewcast::link_test

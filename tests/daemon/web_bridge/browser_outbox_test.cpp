#include "daemon/web_bridge/browser_outbox.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace viewcast {
namespace {

using testing::ElementsAre;

constexpr TimePoint kStart{100s};

StreamId make_stream(uint16_t camera_index) {
  return {SiteId{1}, camera_index};
}

class BrowserOutboxTest : public testing::Test {
 protected:
  BrowserOutboxTest() { outbox_.receive_acknowledgment(kStart, {.send_time = kStart}); }

  void push_frame(uint16_t camera_index, uint32_t frame_number, size_t size = 10, uint8_t layer = 0) {
    const TimePoint capture_time = kStart + frame_number * 1ms;
    outbox_.push_frame({make_track_id(make_stream(camera_index), layer), frame_number, capture_time}, ByteVector(size),
                       capture_time + 300ms);
  }

  // Returns the frame numbers.
  std::vector<uint32_t> take_frames(Duration time = 0s) {
    std::vector<uint32_t> frame_numbers;
    while (const auto bytes = outbox_.take_message(kStart + time)) {
      taken_size_ += bytes->size();
      frame_numbers.push_back(decode_message<BridgeFrame>(parse_bridge_message(*bytes)->header)->info.frame_number);
    }
    return frame_numbers;
  }

  BrowserOutbox outbox_;
  uint64_t taken_size_ = 0;
};

TEST_F(BrowserOutboxTest, SendsTheHelloThenTheNewestStateThenFrames) {
  push_frame(0, 1);
  outbox_.push_state(Topic::kViewStatus, ByteVector{1});
  outbox_.push_state(Topic::kViewStatus, ByteVector{2});
  outbox_.push_hello({});
  EXPECT_EQ(parse_bridge_message(*outbox_.take_message(kStart))->type, BridgeMessageType::kHello);
  EXPECT_EQ(outbox_.take_message(kStart)->back(), 2);
  EXPECT_THAT(take_frames(), ElementsAre(1));
}

TEST_F(BrowserOutboxTest, SendsInRankOrderAndEachStreamInCaptureOrder) {
  outbox_.set_ranking({make_stream(2), make_stream(1)});
  push_frame(9, 1);
  push_frame(1, 2);
  push_frame(2, 4);
  push_frame(2, 3);
  EXPECT_THAT(take_frames(), ElementsAre(3, 4, 2, 1));
}

TEST_F(BrowserOutboxTest, DropsAndCountsFramesAtTheirDeadline) {
  push_frame(0, 1);
  push_frame(0, 2);
  EXPECT_THAT(take_frames(301ms), ElementsAre(2));
  EXPECT_EQ(outbox_.take_dropped_frame_count(), 1);
}

TEST_F(BrowserOutboxTest, StopsAtAFullWindowAndDropsTheOldestUntilThePageReads) {
  push_frame(0, 0, kBridgeWindowSize);
  ASSERT_THAT(take_frames(), ElementsAre(0));
  for (uint32_t frame_number = 1; frame_number <= 6; ++frame_number) push_frame(0, frame_number, kMaxFrameSize);
  EXPECT_THAT(take_frames(), ElementsAre());
  outbox_.receive_acknowledgment(kStart, {kStart, taken_size_});
  EXPECT_THAT(take_frames(), ElementsAre(3));
  EXPECT_EQ(outbox_.take_dropped_frame_count(), 2);
}

TEST_F(BrowserOutboxTest, HoldsFramesButNotHeartbeatsWhileThePageLagsBehind) {
  push_frame(0, 1);
  ASSERT_THAT(take_frames(), ElementsAre(1));
  push_frame(0, 2);
  EXPECT_THAT(take_frames(151ms), ElementsAre());
  outbox_.push_heartbeat();
  EXPECT_TRUE(outbox_.take_message(kStart + 151ms));
  outbox_.receive_acknowledgment(kStart + 160ms, {kStart + 160ms, taken_size_});
  EXPECT_THAT(take_frames(160ms), ElementsAre(2));
}

TEST_F(BrowserOutboxTest, SendsLayer0OfEveryStreamBeforeAnUpperLayer) {
  outbox_.set_ranking({make_stream(0), make_stream(1)});
  push_frame(0, 1, 10, 2);
  push_frame(0, 2, 10, 1);
  push_frame(1, 3);
  EXPECT_THAT(take_frames(), ElementsAre(3, 2, 1));
}

TEST_F(BrowserOutboxTest, ALaggingPageAndAFullQueueLoseUpperLayersFirst) {
  push_frame(0, 1);
  ASSERT_THAT(take_frames(), ElementsAre(1));
  push_frame(0, 2);
  for (uint32_t frame_number = 3; frame_number <= 6; ++frame_number) push_frame(0, frame_number, kMaxFrameSize, 1);
  EXPECT_THAT(take_frames(100ms), ElementsAre(2));
  EXPECT_EQ(outbox_.take_dropped_frame_count(), 1);
}

struct StreamOptions {
  bool accepts_partial_frames = true;
  Duration time_left = 200ms;        // When a frame reaches the bridge.
  Duration lower_rank_extra_time{};  // Added to `time_left` of the other streams, as for a nearer studio.
  bool has_own_deadline = false;     // Whether the viewer's deadline, and not the space's, ends `time_left`.
};

// Sends six streams of 15 fps and 5 Mbps in all for 13 s. Returns, by layer, how many of the top stream's last 150
// frames arrive in time. With `initial_delay`, that is the one-way delay of the first 0.5 s, and heartbeats are sent.
std::array<int, 3> count_timely_frames(double link_mbps, Duration final_delay,
                                       std::optional<Duration> initial_delay = std::nullopt,
                                       const StreamOptions& options = {}) {
  constexpr std::array<size_t, 3> kLayerSizes{2000, 2000, 3000};
  BrowserOutbox outbox;
  outbox.set_ranking({make_stream(0), make_stream(1), make_stream(2), make_stream(3), make_stream(4)});
  outbox.set_viewer_options(options.accepts_partial_frames, options.has_own_deadline ? options.time_left : Duration());
  std::map<TimePoint, uint64_t> acknowledgments{{kStart, 0}};
  TimePoint idle_time = kStart;
  TimePoint acknowledgment_time = kStart;
  uint64_t received_size = 0;
  std::array<int, 3> counts{};
  for (uint32_t time_ms = 0; time_ms < 14000; ++time_ms) {
    const TimePoint now = kStart + time_ms * 1ms;
    const Duration one_way_delay = time_ms < 500 ? initial_delay.value_or(final_delay) : final_delay;
    if (initial_delay && time_ms % 50 == 0) outbox.push_heartbeat();
    for (uint16_t index = 0; time_ms % 66 == 0 && time_ms / 66 < 200 && index < 18; ++index) {
      const Duration time_left = options.time_left + (index < 3 ? 0ms : options.lower_rank_extra_time);
      outbox.push_frame({make_track_id(make_stream(index / 3), index % 3), time_ms / 66, now},
                        ByteVector(kLayerSizes.at(index % 3)), now + (options.has_own_deadline ? 300ms : time_left));
    }
    for (; !acknowledgments.empty() && acknowledgments.begin()->first <= now;
         acknowledgments.erase(acknowledgments.begin()))
      outbox.receive_acknowledgment(now, {now, acknowledgments.begin()->second});
    while (const auto bytes = outbox.take_message(now)) {
      idle_time = std::max(idle_time, now) + from_seconds(8e-6 * static_cast<double>(bytes->size()) / link_mbps);
      received_size += bytes->size();
      if (idle_time >= acknowledgment_time + 20ms) {
        acknowledgment_time = idle_time;
        acknowledgments[idle_time + (2 * one_way_delay)] = received_size;
      }
      if (parse_bridge_message(*bytes)->type != BridgeMessageType::kFrame) continue;
      const FrameInfo info = decode_message<BridgeFrame>(parse_bridge_message(*bytes)->header)->info;
      if (info.track.camera_index == 0 && info.frame_number >= 50 &&
          idle_time + (2 * one_way_delay) <= kStart + info.frame_number * 66ms + options.time_left)
        ++counts.at(info.track.layer);
    }
  }
  return counts;
}

TEST(BrowserOutbox, ASlowLinkKeepsTheFrameRateOfTheTopStream) {
  for (const double link_mbps : {0.6, 1.2, 2.0, 4.0})
    EXPECT_EQ(count_timely_frames(link_mbps, 5ms)[0], 150) << link_mbps;
}

TEST(BrowserOutbox, ASlowLinkKeepsEveryLayerOfTheTopStreamIfTheViewerNeedsWholeFrames) {
  for (const double link_mbps : {1.2, 1.5, 2.0, 3.0, 4.0}) {
    EXPECT_THAT(count_timely_frames(link_mbps, 5ms, 5ms, {.accepts_partial_frames = false}), ElementsAre(150, 150, 150))
        << link_mbps;
  }
}

TEST(BrowserOutbox, LowerRanksLeaveCapacityForATopStreamWithLittleTimeLeft) {
  for (StreamOptions options : {StreamOptions{}, {.lower_rank_extra_time = 200ms}, {.has_own_deadline = true}}) {
    options.accepts_partial_frames = false;
    for (const Duration time_left : {60ms, 70ms, 90ms}) {
      options.time_left = time_left;
      for (const double link_mbps : {2.0, 2.5, 3.0, 4.0}) {
        EXPECT_THAT(count_timely_frames(link_mbps, 1ms, 1ms, options), testing::Each(testing::Ge(140)))
            << link_mbps << " Mbps, " << time_left.count();
      }
    }
  }
}

TEST(BrowserOutbox, ASlowAndDistantLinkKeepsTheFrameRateOfTheTopStream) {
  for (const Duration time_left : {170ms, 220ms, 280ms}) {
    for (const double link_mbps : {1.5, 2.5, 3.0, 3.5})
      EXPECT_EQ(count_timely_frames(link_mbps, 50ms, 50ms, {.time_left = time_left})[0], 150) << link_mbps;
  }
}

TEST(BrowserOutbox, ADistantLinkKeepsEveryLayer) {
  EXPECT_THAT(count_timely_frames(100, 60ms), ElementsAre(150, 150, 150));
}

TEST(BrowserOutbox, ARoundTripThatRisesKeepsEveryLayer) {
  for (const Duration delay : {40ms, 50ms, 70ms, 90ms})
    EXPECT_THAT(count_timely_frames(100, delay, 5ms), testing::Each(testing::Ge(140))) << delay.count();
}

TEST(BrowserOutbox, TheQueueOfASlowLinkDoesNotCountAsItsRoundTrip) {
  for (const double link_mbps : {0.6, 1.2, 2.0, 4.0})
    EXPECT_EQ(count_timely_frames(link_mbps, 5ms, 5ms)[0], 150) << link_mbps;
}

TEST(BrowserOutbox, SendsTheHelloButNoFrameBeforeItKnowsTheBrowsersClock) {
  BrowserOutbox outbox;
  outbox.push_hello({});
  outbox.push_frame({}, {}, kNever);
  EXPECT_EQ(parse_bridge_message(outbox.take_message(kStart).value())->type, BridgeMessageType::kHello);
  EXPECT_FALSE(outbox.take_message(kStart));
}

TEST_F(BrowserOutboxTest, NamesACongestedLinkInTheStatusOfDroppedLayersUntilTheDropsEnd) {
  const auto take_status = [&](Duration time) {
    const ByteVector bytes = outbox_.take_message(kStart + time).value();
    taken_size_ += bytes.size();
    return decode_message<ViewStatus>(parse_bridge_message(bytes)->body).value();
  };
  ViewStatus status;
  for (const uint16_t index : {0, 1})
    status.streams.push_back({.stream = make_stream(index), .state = StreamState::kFlowing, .layers = {{}, {}}});
  Duration time{};
  for (const Duration round_trip_time : {0ms, 200ms, 200ms, 200ms}) {
    outbox_.push_state(Topic::kViewStatus, encode_message(status));
    take_status(time);
    outbox_.push_frame({}, {}, kNever);
    ASSERT_EQ(take_frames(time).size(), 1);
    time += round_trip_time;
    outbox_.receive_acknowledgment(kStart + time, {kStart + time, taken_size_});
  }
  push_frame(1, 1, 10, 1);
  status = take_status(time);
  EXPECT_EQ(status.streams.at(0).layers.at(1).detail.cause, RefusalCause::kNone);
  EXPECT_EQ(status.streams.at(1).layers.at(1).detail.cause, RefusalCause::kLastHopFull);
  EXPECT_EQ(take_status(time + 3s).streams.at(1).layers.at(1).detail.cause, RefusalCause::kNone);
}

TEST(BridgeVersions, ALaterVersionWithAdditionsIsAcceptedAndAMismatchNamesBothVersions) {
  EXPECT_EQ(check_bridge_versions(ByteVector{9, 2, 77}, "a", "b"), std::nullopt);
  EXPECT_EQ(check_bridge_versions(ByteVector{9, 8}, "a", "b"),
            "a has version 9 of the bridge protocol, and b has version 2; upgrade b");
  EXPECT_EQ(check_bridge_versions({}, "a", "b"),
            "a has version 1 of the bridge protocol, and b has version 2; upgrade a");
}

TEST(BrowserClock, NeverMakesAFrameLookYoungerUnderDriftAndJitter) {
  for (const double drift_ratio : {-800e-6, 0.0, 800e-6}) {
    const auto to_browser_time = [&](Duration time) {
      return TimePoint(from_seconds(to_seconds(time) * (1 + drift_ratio)) - 7s);
    };
    Random random(1);
    BrowserClock clock;
    for (Duration time = 0s; time < 600s; time += 50ms) {
      const TimePoint now(time + from_milliseconds(random.draw_uniform(1, 20)));
      clock.add_sample(now, to_browser_time(time));
      const Duration error = clock.to_browser_time(now, now) - to_browser_time(now.time_since_epoch());
      ASSERT_LT(error, 0us);
      ASSERT_GT(error, time < 5s ? -21ms : -8ms);
    }
    EXPECT_FALSE(clock.is_void());
  }
}

TEST(BrowserPing, RenewsLanEvidenceOnlyIfThePagesScriptHasBeenNear) {
  for (const bool is_near : {false, true}) {
    BrowserOutbox outbox;
    BridgeAcknowledgment acknowledgment;
    for (Duration elapsed{}; elapsed < 30s; elapsed += 100ms) {
      const TimePoint now(elapsed);
      if (outbox.start_due_ping(now)) outbox.receive_pong(now + 1ms);
      outbox.push_heartbeat();
      acknowledgment.received_size += outbox.take_message(now).value().size();
      acknowledgment.send_time = now + (is_near && elapsed < 1s ? 2ms : 50ms);
      outbox.receive_acknowledgment(acknowledgment.send_time, acknowledgment);
      if (elapsed < 1s) continue;
      ASSERT_EQ(outbox.get_lan_evidence().is_valid_at(now), is_near);
    }
  }
}

TEST(BrowserClock, SurvivesADelaySpikeAndIsVoidAfterASuspend) {
  for (const Duration lag_duration : {1s, 3s}) {
    BrowserClock clock;
    for (Duration time = 0s; time < 10s; time += 50ms) {
      const bool is_lagging = time >= 5s && time < 5s + lag_duration;
      clock.add_sample(TimePoint(time), TimePoint(is_lagging ? time - 500ms : time));
    }
    EXPECT_EQ(clock.is_void(), lag_duration == 3s);
  }
}

}  // namespace
}  // namespace viewcast

// A BrowserOutbox sends a track and one stream over a modelled link, which is slow from 2 s to slow_end_time.
#include <gtest/gtest.h>

#include "daemon/web_bridge/browser_outbox.h"

namespace viewcast {
namespace {

struct LinkOptions {
  double slow_mbps = 4;
  Duration round_trip_time = 2ms;
  std::vector<size_t> layer_sizes{8000, 25000, 92000};
  size_t keyframe_size = 0;  // Unless 0, the stream is inter-coded, with one key frame in 30.
  bool accepts_partial_frames = false;
  bool has_congestion_window = false;
  // These two exclude round_trip_time.
  Duration frame_time_left = 115ms;
  Duration packet_time_left = 115ms;
  Duration start_time = 8s;  // Of the 20 s that are counted.
  Duration slow_end_time = 28s;
};

struct TimelyCounts {
  int packet_count = 0;               // Of 1,000.
  std::array<int, 3> frame_counts{};  // By layer, of 303.
};

// TCP's congestion avoidance: the window grows by one segment in a round trip, and restarts after 200 ms without load.
class CongestionWindow {
 public:
  Duration send_message(Duration start_time, size_t size, Duration round_trip_time) {
    if (size < kSegmentSize) return {};
    if (start_time > end_time_ + 200ms) segment_count_ = 10;
    const double round_count = static_cast<double>(size) / kSegmentSize / segment_count_;
    segment_count_ += round_count;
    end_time_ = start_time + from_seconds(round_count * to_seconds(round_trip_time));
    return end_time_ - start_time;
  }

 private:
  static constexpr size_t kSegmentSize = 1500;
  double segment_count_ = 10;
  Duration end_time_{};
};

void push_messages(BrowserOutbox& outbox, uint32_t time_ms, const LinkOptions& options) {
  const TimePoint now(time_ms * 1ms);
  if (time_ms % 20 == 0)
    outbox.push_data_packet({.capture_time = now}, ByteVector(100),
                            now + options.round_trip_time + options.packet_time_left);
  for (size_t layer = 0; time_ms % 66 == 0 && layer < options.layer_sizes.size(); ++layer) {
    const bool is_large = options.keyframe_size > 0 && time_ms / 66 % 30 == 0;
    outbox.push_frame({.track = make_track_id({SiteId{1}, 0}, static_cast<uint8_t>(layer)),
                       .frame_number = time_ms,
                       .capture_time = now,
                       .is_keyframe = is_large || options.keyframe_size == 0},
                      ByteVector(is_large ? options.keyframe_size : options.layer_sizes[layer]),
                      now + options.round_trip_time + options.frame_time_left);
  }
}

TimelyCounts count_timely_messages(const LinkOptions& options) {
  BrowserOutbox outbox;
  outbox.set_viewer_options(options.accepts_partial_frames, {});
  std::map<Duration, uint64_t> acknowledgments{{0s, 0}};
  Duration idle_time{};
  Duration acknowledgment_time{};
  uint64_t received_size = 0;
  TimelyCounts counts;
  CongestionWindow window;
  for (uint32_t time_ms = 0; time_ms * 1ms < options.start_time + 20s; ++time_ms) {
    const Duration time = time_ms * 1ms;
    const TimePoint now(time);
    push_messages(outbox, time_ms, options);
    while (!acknowledgments.empty() && acknowledgments.begin()->first <= time)
      outbox.receive_acknowledgment(now, {now, acknowledgments.extract(acknowledgments.begin()).mapped()});
    while (const auto bytes = outbox.take_message(now)) {
      const double link_mbps = time >= 2s && time < options.slow_end_time ? options.slow_mbps : 100;
      idle_time = std::max(idle_time, time);
      const Duration window_time = window.send_message(idle_time, bytes->size(), options.round_trip_time);
      idle_time += std::max(from_seconds(8e-6 * static_cast<double>(bytes->size()) / link_mbps),
                            options.has_congestion_window ? window_time : Duration());
      received_size += bytes->size();
      if (idle_time >= acknowledgment_time + 20ms) {
        acknowledgment_time = idle_time;
        acknowledgments[idle_time + options.round_trip_time] = received_size;
      }
      if (time < options.start_time) continue;
      const auto message = parse_bridge_message(*bytes).value();
      if (message.type == BridgeMessageType::kFrame) {
        const FrameInfo info = decode_message<BridgeFrame>(message.header).value().info;
        if (idle_time <= (info.frame_number * 1ms) + options.frame_time_left)
          ++counts.frame_counts.at(info.track.layer);
      } else if (idle_time <= time + options.packet_time_left) {
        ++counts.packet_count;
      }
    }
  }
  return counts;
}

TEST(BrowserFrameLimiter, FramesThatExceedTheLinkDoNotMakeTrackPacketsLate) {
  for (LinkOptions options :
       {LinkOptions{}, {.frame_time_left = 290ms}, {.layer_sizes = {125000}}, {.round_trip_time = 60ms}}) {
    for (const double link_mbps : {4.0, 6.0}) {
      options.slow_mbps = link_mbps;
      EXPECT_GE(count_timely_messages(options).packet_count, 970) << link_mbps;
    }
  }
}

TEST(BrowserFrameLimiter, LayersThatFitKeepTheirFrameRate) {
  const TimelyCounts counts = count_timely_messages({.slow_mbps = 5, .accepts_partial_frames = true});
  EXPECT_GE(counts.packet_count, 970);
  EXPECT_GE(counts.frame_counts[0], 290);
}

TEST(BrowserFrameLimiter, AnInterCodedStreamThatFitsKeepsItsKeyFrames) {
  EXPECT_EQ(
      count_timely_messages({.layer_sizes = {8000}, .keyframe_size = 100000, .frame_time_left = 290ms}).frame_counts[0],
      303);
}

TEST(BrowserFrameLimiter, AllFramesReturnAfterTheLinkRecovers) {
  for (const auto& layer_sizes : {std::vector<size_t>{125000}, {500, 200000}, {8000, 25000, 92000}}) {
    const TimelyCounts counts = count_timely_messages({.layer_sizes = layer_sizes, .start_time = 37s});
    EXPECT_EQ(counts.packet_count, 1000);
    EXPECT_EQ(counts.frame_counts.at(layer_sizes.size() - 1), 303);
  }
}

TEST(BrowserFrameLimiter, FramesReturnAlthoughProbesMeasureOnlyTheCongestionWindow) {
  // After 8 Mbps, a probe is no faster than before.
  for (const auto& [slow_mbps, start_time] : {std::pair(2.0, 42s), {8.0, 70s}}) {
    const TimelyCounts counts = count_timely_messages({.slow_mbps = slow_mbps,
                                                       .round_trip_time = 30ms,
                                                       .layer_sizes = {125000},
                                                       .has_congestion_window = true,
                                                       .start_time = start_time});
    EXPECT_EQ(counts.packet_count, 1000) << slow_mbps;
    EXPECT_EQ(counts.frame_counts[0], 303) << slow_mbps;
  }
}

// Known issues: expect 1,000 once they are fixed.
TEST(BrowserFrameLimiter, ExpectedFailureProbesKeyFramesAndTheMinimumQueueMakePacketsLate) {
  EXPECT_LT(count_timely_messages({.layer_sizes = {125000}}).packet_count, 1000);
  EXPECT_LT(
      count_timely_messages({.layer_sizes = {8000}, .keyframe_size = 100000, .frame_time_left = 290ms}).packet_count,
      1000);
  EXPECT_LT(count_timely_messages({.frame_time_left = 290ms, .packet_time_left = 50ms}).packet_count, 1000);
}

// Known issues: once they are fixed, each run meets the limit of the control before it.
TEST(BrowserFrameLimiter, ExpectedFailureADistantBrowserLosesPacketsInASuspensionAndGetsFramesLate) {
  LinkOptions options{.slow_mbps = 8, .round_trip_time = 30ms, .layer_sizes = {125000}, .has_congestion_window = true};
  options.slow_end_time = 60s;
  EXPECT_GE(count_timely_messages(options).packet_count, 970);
  options.start_time = 32s;
  EXPECT_LT(count_timely_messages(options).packet_count, 970);

  options.start_time = 105s;
  EXPECT_EQ(count_timely_messages(options).frame_counts[0], 303);
  options.start_time = 70s;
  EXPECT_LT(count_timely_messages(options).frame_counts[0], 303);
}

}  // namespace
}  // namespace viewcast

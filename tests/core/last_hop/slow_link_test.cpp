// One viewer on a link that is slow, distant or unsteady. The counts are of what its application gets.
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/last_hop/show.h"

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::Ge;

constexpr Duration kCountedTime = 300 * kPeriod;
constexpr int kFrameCount = 299;  // At least, in kCountedTime.
constexpr int kAudioCount = 987;  // Of 990. Up to three may be on their way at either end.
const ViewerConfig kWholeFrames{};
const ViewerConfig kPartialFrames{.accepts_partial_frames = true};

ViewerCounts count_deliveries(const ShowOptions& options, const LinkOptions& link,
                              const ViewerConfig& config = kPartialFrames, Duration warmup_time = 4s) {
  Show show(options);
  ShowViewer& viewer = show.add_viewer(link, config);
  show.measure(warmup_time, kCountedTime);
  EXPECT_EQ(viewer.error, std::nullopt);
  // The tests' minimum counts tolerate what is in flight at either end of kCountedTime, but no loss.
  EXPECT_EQ(viewer.counts.skipped_audio_count, 0);
  if (viewer.counts.frames[0][0] >= kFrameCount - 3) {
    EXPECT_EQ(viewer.counts.skipped_frame_counts[0], 0);
  }
  return viewer.counts;
}

// Six streams of 5 Mbps in all, which have time_left when they reach the LastHop.
ShowOptions make_six_streams(Duration time_left = 200ms) {
  return {.cameras = std::vector<CameraOptions>(6, {.layer_sizes = {2000, 2000, 3000}, .delay = 300ms - time_left})};
}

// One stream and one audio track, which have 115 ms left after the round trip.
ShowOptions make_stream_with_audio(std::vector<size_t> layer_sizes, Duration round_trip_time = 2ms) {
  return {.cameras = {{.layer_sizes = std::move(layer_sizes), .delay = 185ms - round_trip_time}},
          .audio_track_count = 1,
          .audio_size = 100,
          .audio_delay = 185ms - round_trip_time};
}

// The link has 100 Mbps before 3 s and after end_time.
LinkOptions make_slowing_link(double slow_mbps, Duration round_trip_time = 2ms, Duration end_time = 1h) {
  return {.get_mbps = [=](Duration time) { return time >= 3s && time < end_time ? slow_mbps : 100; },
          .get_one_way_delay = [=](Duration) { return round_trip_time / 2; }};
}

TEST(SlowLink, ThreeStudiosWithSoundAreSteadyAt1200Kbps) {
  for (const double burst_size : {0.0, 4000.0, 16000.0}) {
    for (const Duration delay : {1ms, 20ms}) {
      ShowOptions options = make_six_streams();
      for (size_t index = 0; index < 6; ++index) options.cameras[index].delay = 20ms + (index % 3 * 45ms);
      options.audio_track_count = 2;
      LinkOptions link = make_link(1.2, delay);
      link.burst_size = burst_size;
      ViewerCounts counts = count_deliveries(options, link, kPartialFrames, 6s);
      SCOPED_TRACE(testing::Message() << burst_size << " bytes, " << delay.count() << " us");
      EXPECT_GE(counts.audio_count, 2 * kAudioCount);
      EXPECT_EQ(counts.stream_set_change_count, 0);
      for (const uint16_t camera_index : {0, 1, 2}) EXPECT_GE(counts.frames[camera_index][0], kFrameCount);
      EXPECT_LT(counts.max_gap, 200ms);
    }
  }
}

// Twice a second, the page reads nothing for up to max_stall_ms.
std::function<Duration(Duration)> make_stalling_reader(uint64_t seed, uint64_t max_stall_ms) {
  return [=](Duration time) -> Duration {
    Random random((seed * 1000) + (time / 500ms));
    const Duration start_time = (time / 500ms * 500ms) + (1ms * random.draw_index(300));
    const Duration end_time = start_time + (1ms * random.draw_index(max_stall_ms));
    return time >= start_time && time < end_time ? end_time : time;
  };
}

TEST(SlowLink, ThreeStudiosWithSoundAreSteadyAlthoughTcpJoinsMessagesAndThePageStalls) {
  ShowOptions options{.cameras = std::vector<CameraOptions>(6, {.layer_sizes = {1500, 2500, 3000}}),
                      .audio_track_count = 2,
                      .audio_size = 270,
                      .audio_delay = 65ms};
  for (size_t index = 0; index < 6; ++index) options.cameras[index].delay = index % 3 == 0 ? 3ms : 45ms;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    LinkOptions link = make_slowing_link(1.15 + (0.001 * static_cast<double>(seed)));
    link.burst_size = 4000;
    link.packet_size = seed % 2 == 0 ? 3028 : 1514;
    link.get_read_time = make_stalling_reader(seed, 60);
    SCOPED_TRACE(seed);
    EXPECT_GE(count_deliveries(options, link, kPartialFrames, 7s).frames[2][0], kFrameCount - 3);
  }
}

TEST(SlowLink, RefusesWhatDoesNotFitAndNamesTheLastHop) {
  Show show(make_six_streams());
  ShowViewer& viewer = show.add_viewer(make_link(1.2));
  show.measure(4s, kCountedTime);
  EXPECT_THAT(viewer.counts.frames[2], ElementsAre(Ge(kFrameCount), 0, 0, 0));
  EXPECT_EQ(viewer.counts.frames[5][0], 0);
  for (const uint16_t camera_index : {0, 5}) EXPECT_EQ(viewer.get_cause(camera_index), RefusalCause::kLastHopFull);
  EXPECT_THAT(show.demand.streams.at({kSite, 0}).viewer_counts, ElementsAre(1, 0, 0, 0));
  EXPECT_EQ(show.demand.streams.at({kSite, 5}).viewer_counts[0], 0);
}

// Known issue: the cause is stated only with the first reduction of the budget.
TEST(SlowLink, ExpectedFailureTheFirstMissingLayersHaveNoCause) {
  Show show(make_six_streams());
  const ShowViewer& viewer = show.add_viewer(make_slowing_link(4.8));
  show.run_for(2s);
  Duration causeless_time{};
  for (int step = 0; step < 600; ++step) {
    show.run_for(10ms);
    if (viewer.get_cause(5) == RefusalCause::kNoFrames) causeless_time += 10ms;
  }
  EXPECT_GT(causeless_time, 0ms);
  EXPECT_LT(causeless_time, 1s);
  EXPECT_EQ(viewer.get_cause(5), RefusalCause::kLastHopFull);
}

TEST(SlowLink, CarriesNoStatusForARateThatVaries) {
  const auto measure_received_size = [](double rate_step, Duration period_step) {
    Show show(make_six_streams());
    const ShowViewer& viewer = show.add_viewer();
    show.measure(2s, 0s);
    for (int step = 0; step < 30; ++step) {
      StreamStatus status = show.make_status(0);
      TrackDescriptor& descriptor = status.layers[0].descriptor;
      descriptor.rate = descriptor.rate * (1 + (rate_step * (step % 2)));
      descriptor.period += period_step * (step % 2);
      show.send_input(UpstreamStatuses{.streams = {status}});
      show.run_for(kPeriod);
    }
    return viewer.counts.received_size;
  };
  const size_t steady_size = measure_received_size(0, 0ms);
  EXPECT_EQ(measure_received_size(0.2, 1ms), steady_size);
  EXPECT_GT(measure_received_size(0, 10ms), steady_size);
}

TEST(SlowLink, KeepsTheFrameRateOfTheTopStream) {
  for (const double mbps : {0.6, 1.2, 2.0, 4.0})
    EXPECT_GE(count_deliveries(make_six_streams(), make_link(mbps, 5ms)).frames[0][0], kFrameCount) << mbps;
}

TEST(SlowLink, KeepsEveryLayerOfTheTopStreamIfTheViewerNeedsWholeFrames) {
  for (const double mbps : {1.2, 1.5, 2.0, 3.0, 4.0})
    EXPECT_GE(count_deliveries(make_six_streams(), make_link(mbps, 5ms), kWholeFrames).frames[0][2], kFrameCount)
        << mbps;
}

TEST(SlowLink, LowerRanksLeaveCapacityForATopStreamWithLittleTimeLeft) {
  for (const Duration time_left : {60ms, 70ms, 90ms}) {
    ShowOptions near_lower_ranks = make_six_streams(time_left + 200ms);
    near_lower_ranks.cameras[0].delay = 300ms - time_left;
    for (const auto& [options, config] : {std::pair(make_six_streams(time_left), kWholeFrames),
                                          {near_lower_ranks, kWholeFrames},
                                          {make_six_streams(300ms), {.deadline = time_left}}}) {
      for (const double mbps : {2.0, 2.5, 3.0, 4.0}) {
        EXPECT_GE(count_deliveries(options, make_link(mbps), config).frames[0][2], 280)
            << mbps << " Mbps, " << time_left.count() << " us, " << options.cameras[1].delay.count();
      }
    }
  }
}

TEST(SlowLink, ADistantOneKeepsTheFrameRateOfTheTopStream) {
  for (const Duration time_left : {170ms, 220ms, 280ms}) {
    for (const double mbps : {1.5, 2.5, 3.0, 3.5}) {
      EXPECT_GE(count_deliveries(make_six_streams(time_left), make_link(mbps, 50ms)).frames[0][0], kFrameCount)
          << mbps << " Mbps, " << time_left.count() << " us";
    }
  }
}

TEST(SlowLink, AStreamThatExceedsItHasALowerFrameRate) {
  const ViewerCounts counts = count_deliveries({.cameras = {{.layer_sizes = {30000}}}}, make_link(2));
  EXPECT_GE(counts.instant_count, 140);
  EXPECT_LT(counts.max_gap, 300ms);
}

TEST(SlowLink, FramesThatExceedItMakeNoPacketLate) {
  ShowOptions early_frames = make_stream_with_audio({8000, 25000, 92000});
  early_frames.cameras[0].delay = 8ms;
  ShowOptions urgent_packets = early_frames;
  urgent_packets.audio_delay = 248ms;
  for (const double mbps : {4.0, 6.0}) {
    for (const ShowOptions& options : {make_stream_with_audio({8000, 25000, 92000}), make_stream_with_audio({125000}),
                                       early_frames, urgent_packets}) {
      EXPECT_GE(count_deliveries(options, make_slowing_link(mbps), kWholeFrames, 7s).audio_count, kAudioCount)
          << mbps << " Mbps, " << options.audio_delay.count() << " us";
    }
    const ShowOptions distant = make_stream_with_audio({8000, 25000, 92000}, 60ms);
    EXPECT_GE(count_deliveries(distant, make_slowing_link(mbps, 60ms), kWholeFrames, 7s).audio_count, kAudioCount);
  }
}

TEST(SlowLink, LayersThatFitKeepTheirFrameRateBesideAudio) {
  ViewerCounts counts =
      count_deliveries(make_stream_with_audio({8000, 25000, 92000}), make_slowing_link(6), kPartialFrames, 7s);
  EXPECT_GE(counts.audio_count, kAudioCount);
  EXPECT_THAT(counts.frames[0], ElementsAre(Ge(kFrameCount), Ge(kFrameCount), 0, 0));
}

TEST(SlowLink, AnInterCodedStreamThatFitsKeepsItsKeyFramesAndMakesNoPacketLate) {
  ShowOptions options = make_stream_with_audio({8000});
  options.cameras[0] = {.layer_sizes = {8000}, .delay = 8ms, .keyframe_size = 100000};
  ViewerCounts counts = count_deliveries(options, make_slowing_link(4), kWholeFrames, 7s);
  EXPECT_GE(counts.frames[0][0], kFrameCount - 3);
  EXPECT_GE(counts.audio_count, kAudioCount);
}

TEST(SlowLink, AllFramesReturnAfterItRecovers) {
  for (const auto& layer_sizes : {std::vector<size_t>{125000}, {500, 200000}, {8000, 25000, 92000}}) {
    for (const ViewerConfig& config : {kWholeFrames, kPartialFrames}) {
      ViewerCounts counts =
          count_deliveries(make_stream_with_audio(layer_sizes), make_slowing_link(4, 2ms, 29s), config, 37s);
      EXPECT_GE(counts.audio_count, kAudioCount);
      EXPECT_GE(counts.frames[0].at(layer_sizes.size() - 1), kFrameCount) << layer_sizes[0];
    }
  }
}

TEST(SlowLink, ADistantOneLosesNoPacketAndItsFramesReturnAlthoughTheCongestionWindowIsSmall) {
  for (const double mbps : {2.0, 8.0}) {
    LinkOptions link = make_slowing_link(mbps, 30ms, 61s);
    link.has_congestion_window = true;
    Show show(make_stream_with_audio({125000}, 30ms));
    ShowViewer& viewer = show.add_viewer(link, kWholeFrames);
    show.measure(7s, 50s);
    EXPECT_GE(viewer.counts.audio_count, 2499) << mbps;
    EXPECT_EQ(viewer.counts.skipped_audio_count, 0) << mbps;
    show.measure(13s, kCountedTime);
    EXPECT_GE(viewer.counts.audio_count, kAudioCount) << mbps;
    EXPECT_GE(viewer.counts.frames[0][0], kFrameCount) << mbps;
  }
}

TEST(AmpleLink, ADistantOneKeepsEveryLayer) {
  EXPECT_GE(count_deliveries(make_six_streams(), make_link(100, 60ms)).frames[5][2], kFrameCount);
}

TEST(AmpleLink, ARoundTripThatRisesKeepsEveryLayer) {
  for (const Duration delay : {40ms, 50ms, 70ms, 90ms}) {
    LinkOptions link = make_link(100);
    link.get_one_way_delay = [=](Duration time) { return time < 1500ms ? 5ms : delay; };
    EXPECT_GE(count_deliveries(make_six_streams(), link).frames[5][2], 280) << delay.count();
  }
}

TEST(AmpleLink, APageThatReadsInBurstsKeepsEveryLayer) {
  for (const Duration interval : {30ms, 100ms, 150ms}) {
    LinkOptions link = make_link(100);
    link.get_read_time = [=](Duration time) { return ((time / interval) + 1) * interval; };
    const ViewerCounts counts = count_deliveries(make_six_streams(280ms), link);
    EXPECT_GE(counts.frames.at(5)[2], kFrameCount - 3) << interval.count();
    EXPECT_GE(counts.instant_count, kFrameCount) << interval.count();
  }
}

TEST(AmpleLink, AStallOfThePageRefusesNothing) {
  LinkOptions link = make_link(100);
  link.get_read_time = [](Duration time) { return time % 4s < 600ms ? (time / 4s * 4s) + 600ms : time; };
  Show show(make_six_streams());
  show.add_viewer(link);
  for (int step = 0; step < 200; ++step) {
    show.run_for(100ms);
    ASSERT_EQ(show.last_hop.get_statistics(show.get_time()).limited_session_count, 0) << step;
  }
}

TEST(UnsteadyLink, ADipCostsOneShortGapAndEveryLayerReturns) {
  for (const double mbps : {1.5, 2.5}) {
    for (const Duration start_time : {8000ms, 8070ms, 8140ms, 8210ms}) {
      LinkOptions link = make_link(20, 20ms);
      link.get_mbps = [=](Duration time) { return time > start_time && time < 11s ? mbps : 20; };
      Show show({.cameras = std::vector<CameraOptions>(4, {.delay = 100ms}), .deadline = 600ms});
      ShowViewer& viewer = show.add_viewer(link);
      show.measure(5s, 11s);
      EXPECT_LT(viewer.counts.max_gap, 500ms) << mbps << " Mbps from " << start_time.count();
      show.measure(0s, 30 * kPeriod);
      EXPECT_GE(viewer.counts.frames[3][1], 29) << mbps << " Mbps from " << start_time.count();
    }
  }
}

TEST(UnsteadyLink, ALinkThatHasDippedBeforeIsWatchedMoreClosely) {
  for (const Duration start_time : {18000ms, 18070ms, 18140ms, 18210ms}) {
    LinkOptions link = make_link(20, 20ms);
    link.get_mbps = [=](Duration time) { return (time > 8s && time < 10s) || time > start_time ? 0.8 : 20; };
    Show show({.cameras = std::vector<CameraOptions>(4, {.delay = 100ms}), .deadline = 600ms});
    ShowViewer& viewer = show.add_viewer(link);
    show.measure(5s, 10s);
    EXPECT_LT(viewer.counts.max_gap, 1200ms);
    show.measure(0s, 6s);
    EXPECT_LT(viewer.counts.max_gap, 700ms) << start_time.count();
  }
}

}  // namespace
}  // namespace viewcast

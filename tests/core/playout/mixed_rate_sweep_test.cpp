// Two cameras whose sensors do not have the space's rate, at all phases.
#include <fmt/format.h>

#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

constexpr Duration kSpacePeriod = 66667us;
constexpr TimePoint kCheckStartTime{2s};
constexpr TimePoint kCheckEndTime{14s};

struct SensorCamera {
  char letter = 'A';  // For get_stream.
  double sensor_rate = 30;
  bool selects_exposures = false;  // It publishes only the exposure that is nearest to each tick of the space.
  bool is_inter_coded = false;
  Duration phase{};
  Duration latency = 30ms;
  bool has_reference = true;
};

class MixedRateRun : public PlayoutDriver {
 public:
  // `cameras` are in rank order.
  MixedRateRun(SyncScope scope, const std::vector<SensorCamera>& cameras)
      : PlayoutDriver(300ms, kSpacePeriod, {.sync_scope = scope}),
        description_(fmt::format("scope {}; fps/phase/latency:", static_cast<int>(scope))) {
    std::vector<StreamId> ranking;
    for (const SensorCamera& camera : cameras) {
      ranking.push_back(get_stream(camera.letter));
      schedule_camera(camera);
      description_ += fmt::format(" {}/{}/{}", camera.sensor_rate, camera.phase.count(), camera.latency.count());
    }
    schedule_view(TimePoint(-50ms), ranking);
    run_until(kCheckEndTime + 300ms);
  }

  // Expects every frame of the camera `letter`, and no refusal other than between_captures.
  void expect_every_frame(char letter) const { EXPECT_TRUE(has_every_frame(letter)); }

  [[nodiscard]] testing::AssertionResult has_every_frame(
      char letter, RefusalCause other_cause = RefusalCause::kBetweenCaptures) const {
    size_t frame_count = 0;
    size_t refusal_count = 0;
    for (const auto& [time, event] : get_events()) {
      for (const PlayoutFrame& frame : event.frames) {
        if (frame.stream == get_stream(letter) && is_checked(frame.capture_time)) ++frame_count;
      }
      if (is_checked(time) && event.stream == get_stream(letter) && event.reason != RefusalReason::kNone &&
          event.detail.cause != RefusalCause::kBetweenCaptures && event.detail.cause != other_cause)
        ++refusal_count;
    }
    return testing::AssertionResult(frame_count == frame_counts_.at(letter) && refusal_count == 0)
           << fmt::format("{} has {} of {} frames and {} refusals; {}", letter, frame_count, frame_counts_.at(letter),
                          refusal_count, description_);
  }

  void expect_complete_instants() const {
    const auto is_incomplete = [this](const TimedEvent& timed) {
      return is_checked(timed.time) && timed.event.frames.size() != frame_counts_.size();
    };
    EXPECT_EQ(std::ranges::count_if(get_events(), is_incomplete), 0) << description_;
  }

 private:
  static bool is_checked(TimePoint time) { return time >= kCheckStartTime && time < kCheckEndTime; }

  void schedule_camera(const SensorCamera& camera) {
    const StreamId stream = get_stream(camera.letter);
    const Duration sensor_period = from_seconds(1 / camera.sensor_rate);
    const TrackDescriptor descriptor{.period = camera.selects_exposures ? kSpacePeriod : sensor_period,
                                     .is_inter_coded = camera.is_inter_coded};
    schedule_status(
        TimePoint(-49ms),
        {.stream = stream, .state = StreamState::kFlowing, .layers = {{StreamState::kFlowing, descriptor}}});
    uint64_t sequence = 0;
    for (TimePoint time(camera.phase); time < kCheckEndTime + 1s; time += sensor_period) {
      if (camera.selects_exposures && (time.time_since_epoch() + (sensor_period / 2)) % kSpacePeriod >= sensor_period)
        continue;
      if (is_checked(time)) ++frame_counts_[camera.letter];
      const FrameInfo info{.track = make_track_id(stream, 0),
                           .capture_time = time,
                           .is_keyframe = !camera.is_inter_coded || sequence % 7 == 0,
                           .sender_stamp = {kGatewayClockId, time + kGatewayClockOffset}};
      schedule_frame(time + camera.latency, info,
                     {.epoch = 1,
                      .sequence = sequence++,
                      .site_stamp = {static_cast<uint32_t>(stream.site), time + 1h},
                      .grid_state = GridState::kMissed,
                      .reference_stamp = camera.has_reference ? make_reference_stamp(time) : ReferenceStamp()});
    }
  }

  std::string description_;
  std::map<char, size_t> frame_counts_;  // Of the captures for which is_checked holds.
};

// Calls run_case(phase, latency).
void sweep_timing(const std::function<void(Duration, Duration)>& run_case) {
  for (Duration phase = 0ms; phase < kSpacePeriod; phase += 4762us) {
    for (const Duration latency : {10ms, 70ms, 150ms}) run_case(phase, latency);
  }
}

TEST(MixedRateSweepTest, SelectedExposuresLoseNoFrameBesideAFasterInterCodedStream) {
  for (const SyncScope scope : {SyncScope::kSpace, SyncScope::kSite}) {
    for (const double sensor_rate : {16, 20, 24, 25, 26, 27, 28, 50}) {
      for (const double faster_rate : {25, 30, 60}) {
        sweep_timing([&](Duration phase, Duration latency) {
          const MixedRateRun run(
              scope, {{'A', sensor_rate, true, true, 3ms, latency}, {'P', faster_rate, false, true, phase}});
          run.expect_every_frame('A');
          run.expect_every_frame('P');
        });
      }
    }
  }
}

// After a fix, add the rate to the test above instead.
TEST(MixedRateSweepTest, ExpectedFailureSensorOf29FpsLosesFramesBeside25Fps) {
  size_t failure_count = 0;
  sweep_timing([&](Duration phase, Duration latency) {
    const MixedRateRun run(SyncScope::kSpace, {{'A', 29, true, true, 3ms, latency}, {'P', 25, false, true, phase}});
    if (!run.has_every_frame('A') || !run.has_every_frame('P')) ++failure_count;
  });
  EXPECT_GT(failure_count, 0);
}

// A known issue: expect 0 once it is fixed. SelectedExposuresLoseNoFrame* has the same rates with time references.
TEST(MixedRateSweepTest, ExpectedFailureSensorOf24FpsLosesFramesWithoutTimeReferences) {
  size_t failure_count = 0;
  sweep_timing([&](Duration phase, Duration latency) {
    std::vector<SensorCamera> cameras{{'A', 24, true, true, 3ms, latency}, {'P', 30, false, true, phase}};
    for (SensorCamera& camera : cameras) camera.has_reference = false;
    if (!MixedRateRun(SyncScope::kSpace, cameras).has_every_frame('A')) ++failure_count;
  });
  EXPECT_GT(failure_count, 0);
}

TEST(MixedRateSweepTest, ATopRankNearTheSpacesRateHasOnlyTransientRefusals) {
  for (const auto& rates : {std::pair(14.3, 30.0), {14.5, 30}, {14.8, 30}, {16, 30}, {30, 16}, {30, 14.5}, {20, 24}}) {
    sweep_timing([&](Duration phase, Duration latency) {
      const MixedRateRun run(SyncScope::kSite,
                             {{'A', rates.first, true, true, 3ms, latency}, {'P', rates.second, true, true, phase}});
      EXPECT_TRUE(run.has_every_frame('A', RefusalCause::kFrameMissing));
      EXPECT_TRUE(run.has_every_frame('P', RefusalCause::kFrameMissing));
    });
  }
}

TEST(MixedRateSweepTest, AFasterIntraCodedTopRankContributesTheFrameThatFitsALaterCamera) {
  for (const double faster_rate : {20.0, 24.0, 25.0, 29.9, 30.0, 30.1, 50.0, 60.0}) {
    sweep_timing([&](Duration phase, Duration latency) {
      const MixedRateRun run(SyncScope::kSpace, {{'A', faster_rate}, {'B', 15, false, false, 1s + phase, latency}});
      run.expect_every_frame('B');
      run.expect_complete_instants();
    });
  }
}

TEST(MixedRateSweepTest, WithSiteScopeAFasterIntraCodedCameraContributesTheFrameNearestToItsRig) {
  for (const auto& rate_and_spread : {std::pair(20.0, 14ms), {24, 22ms}, {25, 24ms}}) {
    sweep_timing([&](Duration phase, Duration latency) {
      const MixedRateRun run(SyncScope::kSite, {{'A', rate_and_spread.first},
                                                {'B', 15, false, false, phase, latency},
                                                {'C', 15, false, false, phase + rate_and_spread.second, latency}});
      run.expect_every_frame('B');
      run.expect_complete_instants();
    });
  }
}

TEST(MixedRateSweepTest, WithSiteScopeASiteOfOneFasterIntraCodedCameraIsInEveryInstant) {
  for (const double faster_rate : {20, 24, 25}) {
    sweep_timing([&](Duration phase, Duration latency) {
      const MixedRateRun run(SyncScope::kSite, {{'A', faster_rate}, {'P', 15, false, false, phase, latency}});
      run.expect_every_frame('P');
      run.expect_complete_instants();
    });
  }
}

}  // namespace
}  // namespace viewcast

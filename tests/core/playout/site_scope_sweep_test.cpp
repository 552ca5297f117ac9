// SyncScope::kSite delivers every timely frame, at any phases of cameras that are slower than the space.
#include <fmt/format.h>

#include <random>

#include "core/playout/playout_test.h"

namespace viewcast {
namespace {

constexpr Duration kSpacePeriod = 66667us;
constexpr Duration kDeadline = 300ms;
constexpr TimePoint kJoinEndTime{kJoinTimeout};  // A joining stream holds back the lower ranks.
constexpr TimePoint kCheckEndTime{4s};
constexpr TimePoint kEndTime = kCheckEndTime + kDeadline;

struct SweepCamera {
  char site = 'a';
  double frames_per_second = 15;
  Duration phase{};
  Duration latency = 30ms;
};

struct SweepCase {
  std::vector<SweepCamera> cameras;  // In rank order.
  Duration capture_jitter{};
  Duration arrival_jitter{};
  bool has_reference = false;
  bool is_inter_coded = false;  // The cameras send key frames only until all have joined.
};

Duration draw_duration(std::mt19937& random, Duration limit) {
  return Duration(static_cast<int64_t>(random()) % (limit.count() + 1));
}

class SweepRun : public PlayoutDriver {
 public:
  explicit SweepRun(SweepCase sweep_case)
      : PlayoutDriver(kDeadline, kSpacePeriod, {.sync_scope = SyncScope::kSite}), case_(std::move(sweep_case)) {
    for (const SweepCamera& camera : case_.cameras) schedule_camera(camera);
    schedule_view(TimePoint(-50ms), ranking_);
    run_until(kEndTime);
  }

  [[nodiscard]] testing::AssertionResult check_events() {
    std::string violation;
    for (const auto& [time, event] : get_events()) {
      if (event.type == ViewerEvent::Type::kInstant) {
        violation = check_instant(time, event.frames);
      } else if (time > kJoinEndTime + kDeadline && event.reason != RefusalReason::kNone &&
                 event.detail.cause != RefusalCause::kBetweenCaptures) {
        violation = fmt::format("camera {} has {}", event.stream.camera_index, get_cause_name(event.detail.cause));
      }
      if (!violation.empty()) return describe_failure(time, violation);
    }
    if (missing_frames_.empty()) return testing::AssertionSuccess();
    const auto& [key, time] = *missing_frames_.begin();
    return describe_failure(time, fmt::format("{} lost frames, one of camera {}", missing_frames_.size(), key.first));
  }

  [[nodiscard]] int64_t count_frames(uint16_t camera_index) {
    int64_t frame_count = 0;
    for (const auto& [time, event] : get_events()) {
      frame_count += std::ranges::count(event.frames, ranking_.at(camera_index), &PlayoutFrame::stream);
    }
    return frame_count;
  }

 private:
  void schedule_camera(const SweepCamera& camera) {
    const StreamId stream{.site = make_site_id(std::string(1, camera.site)),
                          .camera_index = static_cast<uint16_t>(ranking_.size())};
    ranking_.push_back(stream);
    const Duration period = from_seconds(1 / camera.frames_per_second);
    schedule_status(TimePoint(-49ms),
                    {.stream = stream,
                     .state = StreamState::kFlowing,
                     .layers = {{StreamState::kFlowing, {.period = period, .is_inter_coded = case_.is_inter_coded}}}});
    std::mt19937 random(stream.camera_index + static_cast<uint32_t>(camera.phase.count()));
    uint64_t sequence = 0;
    for (TimePoint due_time(camera.phase); due_time < kEndTime + kDeadline; due_time += period, ++sequence) {
      const TimePoint time = due_time + draw_duration(random, case_.capture_jitter);
      if (time > kJoinEndTime && time < kCheckEndTime) missing_frames_[{stream.camera_index, sequence}] = time;
      schedule_frame(
          time + camera.latency + draw_duration(random, case_.arrival_jitter),
          {.track = make_track_id(stream, 0),
           .capture_time = time,
           .is_keyframe = !case_.is_inter_coded || time < kJoinEndTime + period,
           .sender_stamp = {kGatewayClockId, time + kGatewayClockOffset}},
          {.epoch = 1,
           .sequence = sequence,
           .site_stamp = {static_cast<uint32_t>(camera.site), time + 1h},
           .grid_state = GridState::kMissed,
           .reference_stamp = case_.has_reference ? std::optional(make_reference_stamp(time)) : std::nullopt});
    }
  }

  // Returns the broken promise, or an empty string.
  std::string check_instant(TimePoint now, std::span<const PlayoutFrame> frames) {
    TimePoint start_time = kNever;
    for (const PlayoutFrame& frame : frames) {
      missing_frames_.erase({frame.stream.camera_index, frame.sequence});
      const TimePoint capture_time = frame.timing.viewer_stamp.capture_time;
      start_time = std::min(start_time, capture_time);
      for (const PlayoutFrame& other : frames) {
        const Duration window = other.stream.site == frame.stream.site ? 33ms : 33ms + kSpacePeriod;
        if (other.timing.viewer_stamp.capture_time - capture_time > window) return "an instant exceeds the window";
      }
    }
    if (now - start_time > kDeadline) return "a frame is late";
    return start_time > std::exchange(instant_start_time_, start_time) ? "" : "an instant is out of order";
  }

  [[nodiscard]] testing::AssertionResult describe_failure(TimePoint time, const std::string& violation) const {
    std::string text =
        fmt::format("{} at {} us; has_reference {}, jitter {} and {} us; site/fps/phase/latency:", violation,
                    time.time_since_epoch().count(), case_.has_reference, case_.capture_jitter.count(),
                    case_.arrival_jitter.count());
    for (const auto& [site, rate, phase, latency] : case_.cameras)
      text += fmt::format(" {}/{}/{}/{}", site, rate, phase.count(), latency.count());
    return testing::AssertionFailure() << text;
  }

  SweepCase case_;
  std::vector<StreamId> ranking_;
  std::map<std::pair<uint16_t, uint64_t>, TimePoint> missing_frames_;  // By camera index and sequence.
  TimePoint instant_start_time_ = kDistantPast;
};

TEST(SiteScopeSweepTest, ThreeSlowerCamerasOfOneSiteLoseNoFrameInAnyRankOrder) {
  for (Duration phase = 0ms; phase < kSpacePeriod; phase += 11ms) {
    std::vector<SweepCamera> cameras{{'a', 7.5, 0ms}, {'a', 7.5, 22ms}, {'a', 7.5, 45ms}, {'b', 15, phase}};
    const auto get_key = [](const SweepCamera& camera) { return std::pair(camera.site, camera.phase); };
    for (bool has_next = true; has_next; has_next = std::ranges::next_permutation(cameras, {}, get_key).found)
      EXPECT_TRUE(SweepRun({.cameras = cameras}).check_events());
  }
}

TEST(SiteScopeSweepTest, TwoSlowerCamerasOfOneSiteLoseNoFrameAtAnyDistance) {
  for (const Duration phase : {0ms, 17ms, 33ms, 50ms}) {
    for (Duration distance = 0ms; distance < 2 * kSpacePeriod; distance += 1ms)
      EXPECT_TRUE(SweepRun({.cameras = {{'b', 15, phase}, {'a', 7.5, 0ms}, {'a', 7.5, distance}}}).check_events());
  }
}

TEST(SiteScopeSweepTest, CamerasOf2FpsAwaitEachOther) {
  for (Duration distance = 0ms; distance < kSpacePeriod; distance += 5ms)
    EXPECT_TRUE(SweepRun({.cameras = {{'a', 2, 50ms}, {'b', 2, 50ms + distance, 100ms}}}).check_events());
}

TEST(SiteScopeSweepTest, FramesThatArriveNearTheDeadlineAreDelivered) {
  for (Duration phase = 0ms; phase < kSpacePeriod; phase += 3ms) {
    const std::vector<SweepCamera> cameras{{'b', 15, phase, 250ms}, {'a', 7.5, 0ms, 250ms}, {'a', 10, 45ms, 250ms}};
    EXPECT_TRUE(SweepRun({.cameras = cameras, .has_reference = true}).check_events());
  }
}

TEST(SiteScopeSweepTest, ALocalCamerasPhaseCostsADistantTopRankNoFrame) {
  for (Duration phase = 0ms; phase < kSpacePeriod; phase += 2ms) {
    const std::vector<SweepCamera> cameras{{'b', 15, phase, 275ms}, {'a', 15, 0ms, 1ms}};
    EXPECT_TRUE(SweepRun({.cameras = cameras, .has_reference = true}).check_events());
  }
}

// Without a reference, a frame that follows another site's by 16 ms could not enter the next instant.
TEST(SiteScopeSweepTest, ADistantSiteKeepsItsInstantIfItIsNotProvablyLater) {
  for (Duration latency = 250ms; latency <= 266ms; latency += 2ms) {
    const std::vector<SweepCamera> cameras{{'a', 15, 0ms, 20ms}, {'b', 15, 16ms, latency}};
    EXPECT_TRUE(SweepRun({.cameras = cameras, .is_inter_coded = true}).check_events());
  }
}

TEST(SiteScopeSweepTest, TheBoundaryDoesNotMoveForALowerRankAtTheCostOfAHigherOne) {
  const SweepCamera top_camera{'b', 15, 0ms, 270ms};
  const int64_t expected_count = SweepRun({.cameras = {top_camera}, .has_reference = true}).count_frames(0);
  for (Duration phase = 24ms; phase <= 32ms; phase += 2ms) {
    SweepRun run({.cameras = {top_camera, {'c', 15, phase, 285ms}}, .has_reference = true});
    EXPECT_GE(run.count_frames(0), expected_count - 1) << phase.count();  // The last instant may be pending.
  }
}

// In either order, the later site's frame arrives after the earlier site's frame has expired.
TEST(SiteScopeSweepTest, ExpectedFailureTwoDistantSitesHalfAPeriodApartLoseFrames) {
  for (const Duration latency : {250ms, 275ms}) {
    const std::vector<SweepCamera> cameras{{'b', 15, 33ms, latency}, {'c', 15, 0ms, latency}};
    EXPECT_EQ(static_cast<bool>(SweepRun({.cameras = cameras, .has_reference = true}).check_events()),
              latency == 250ms);
  }
}

TEST(SiteScopeSweepTest, DefersAStreamThatHasNotBeenDeliveredYet) {
  // The two cameras of site b share an instant, so their distance must be less than the 25 ms before the deadline.
  for (Duration phase = 42ms; phase < kSpacePeriod; phase += 3ms) {
    const std::vector<SweepCamera> cameras{
        {'b', 15, phase, 275ms}, {'a', 15, 36ms, 1ms}, {'c', 15, 10ms, 260ms}, {'b', 5, 125ms, 275ms}};
    EXPECT_TRUE(SweepRun({.cameras = cameras, .has_reference = true}).check_events());
  }
}

TEST(SiteScopeSweepTest, SlowerCamerasBreakNoChain) {
  for (const double rate : {15, 30, 60}) {
    for (Duration phase = 0ms; phase < kSpacePeriod; phase += 7ms) {
      const std::vector<SweepCamera> cameras{{'a', 9.7, phase}, {'b', rate, 9ms}, {'b', 7.5, 45ms}};
      EXPECT_TRUE(SweepRun({.cameras = cameras, .capture_jitter = 4ms, .is_inter_coded = true}).check_events());
    }
  }
}

// The parameters are the numbers of sites, of cameras at the space's rate, and of slower cameras.
class SiteScopeRandomSweepTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t, uint32_t>> {
 protected:
  // A site's cameras at the space's rate capture within the sync window, as those of a rig must.
  static SweepCase draw_case(uint32_t seed) {
    constexpr std::array kSlowerRates{2.0, 3.75, 5.0, 6.0, 7.5, 7.5, 9.7, 10.0, 12.0, 12.5};
    const auto [site_count, faster_count, slower_count] = GetParam();
    std::seed_seq seeds{seed, site_count, faster_count, slower_count};
    std::mt19937 random(seeds);
    SweepCase result{.capture_jitter = seed % 2 == 0 ? 0ms : 4ms,
                     .arrival_jitter = seed % 3 == 0 ? 0ms : 20ms,
                     .has_reference = seed % 4 < 2};
    std::vector<Duration> rig_phases(site_count);
    for (Duration& phase : rig_phases) phase = draw_duration(random, kSpacePeriod);
    for (uint32_t index = 0; index < faster_count + slower_count; ++index) {
      const size_t site_index = random() % site_count;
      SweepCamera camera{.site = static_cast<char>('a' + site_index),
                         .phase = rig_phases[site_index] + draw_duration(random, 25ms),
                         .latency = 5ms + draw_duration(random, 120ms)};
      if (index >= faster_count) {
        camera.frames_per_second = kSlowerRates.at(random() % kSlowerRates.size());
        camera.phase = draw_duration(random, 2 * kSpacePeriod);
      }
      result.cameras.push_back(camera);
      std::swap(result.cameras.back(), result.cameras[random() % result.cameras.size()]);
    }
    return result;
  }
};

TEST_P(SiteScopeRandomSweepTest, DeliversEveryFrameInSync) {
  for (uint32_t seed = 0; seed < 120; ++seed) EXPECT_TRUE(SweepRun(draw_case(seed)).check_events()) << "seed " << seed;
}

INSTANTIATE_TEST_SUITE_P(CameraCounts, SiteScopeRandomSweepTest,
                         testing::Combine(testing::Values(1U, 2U, 4U), testing::Values(0U, 1U, 2U, 5U),
                                          testing::Values(1U, 3U, 6U)));

}  // namespace
}  // namespace viewcast

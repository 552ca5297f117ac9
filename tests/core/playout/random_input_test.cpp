// Playout must keep the promises whatever arrives. Each seed draws views, gateway states, losses, delays, layers, rigs
// and clock errors that need not be consistent with each other, and the independent checker judges the result.
#include <gmock/gmock.h>

#include "core/playout/random_run.h"

namespace viewcast {
namespace {

constexpr int kCameraCount = 3;
constexpr Duration kRunDuration = 12s;

// What a track's frames meet on their way.
struct PathConditions {
  Duration latency{};
  Duration clock_error{};
  Duration error_bound{};
  double loss_ratio = 0;
};

class RandomRun : private RandomChoices {
 public:
  RandomRun(uint64_t seed, bool has_independent_sites)
      : RandomChoices(seed),
        scenario_(draw_scenario(has_independent_sites)),
        driver_(from_milliseconds(scenario_.deadline_ms), from_seconds(1 / scenario_.stream.fps), get_options()) {
    for (const scenario::Site& site : scenario_.sites) {
      const std::vector<TimePoint> capture_times = draw_capture_times(site.rig.has_value());
      for (uint16_t index = 0; index < kCameraCount; ++index) {
        streams_.push_back({make_site_id(site.name), index});
        draw_frames(streams_.back(), capture_times, site.wall_clock_error_ms.has_value());
        draw_states(streams_.back());
      }
    }
    draw_views();
  }

  checker::Report check_run() {
    driver_.run_until(TimePoint(kRunDuration));
    for (const TimedEvent& timed : driver_.get_events())
      history_.viewers["viewer"].push_back(make_history_event(timed));
    return checker::check_run(scenario_, history_);
  }
  [[nodiscard]] size_t get_wakeup_count() const { return driver_.get_wakeup_count(); }
  uint64_t get_withheld_frame_count() { return driver_.get_playout().get_statistics().withheld_frame_count; }
  [[nodiscard]] size_t get_event_count() const { return driver_.get_events().size(); }

 private:
  scenario::Scenario draw_scenario(bool has_independent_sites) {
    scenario::Scenario scenario{.duration_s = to_seconds(kRunDuration), .warmup_s = 0};
    scenario.deadline_ms = draw_choice({100, 300, 300, 800});
    scenario.stream.fps = draw_choice({5, 15, 15, 30, 60});
    scenario.stream.keyframe_interval = draw_choice({1, 1, 4});
    scenario.stream.layers.resize(draw_choice({0U, 2U, 4U}));
    for (scenario::LayerSettings& layer : scenario.stream.layers) layer.keyframe_interval = draw_choice({1, 1, 3, 4});
    const bool has_references = draw_choice({false, true});
    for (const char* name : kSiteNames) {
      scenario::Site& site = scenario.sites.emplace_back(scenario::Site{.name = name, .camera_count = kCameraCount});
      if (has_references) site.wall_clock_error_ms = to_milliseconds(PlayoutDriver::kReferenceError);
      if (draw_choice({false, true})) site.rig.emplace();
    }
    scenario.links = {{.site_indexes = {0, 1}, .settings = {.mbps = 100}},
                      {.site_indexes = {0, 2}, .settings = {.mbps = 100}}};
    scenario::Viewer& viewer = scenario.viewers.emplace_back(scenario::Viewer{.name = "viewer"});
    viewer.accepts_partial_frames = draw_choice({false, true, true});
    viewer.sync_scope = draw_choice({scenario::SyncScope::kSpace, scenario::SyncScope::kSite});
    if (has_independent_sites) viewer.sync_scope = scenario::SyncScope::kIndependent;
    if (draw_choice({false, false, true})) viewer.deadline_ms = scenario.deadline_ms * 0.75;
    scenario.events = {{.action = scenario::SetCamera{.stream = "remote/0", .phase_ms = 30}}};
    return scenario;
  }

  [[nodiscard]] PlayoutOptions get_options() const {
    const scenario::Viewer& viewer = scenario_.viewers.front();
    return {.sync_scope = static_cast<SyncScope>(viewer.sync_scope),
            .deadline = from_milliseconds(viewer.deadline_ms.value_or(0)),
            .accepts_partial_frames = viewer.accepts_partial_frames};
  }

  // A rig has its own phase, drifts fast, and sometimes switches to the exposures half a period away.
  std::vector<TimePoint> draw_capture_times(bool is_rig) {
    const Duration period = from_seconds((is_rig ? random_.draw_uniform(0.99, 1.01) : 1) / scenario_.stream.fps);
    std::vector<TimePoint> times;
    for (Duration time = is_rig ? draw_duration(0ms, period) : 0us; time < kRunDuration; time += period) {
      times.emplace_back(time);
      if (is_rig && random_.draw_index(50) == 0) time += draw_choice({-1, 1}) * period / 2;
    }
    return times;
  }

  PathConditions draw_conditions(Duration max_asymmetry_error) {
    const Duration error_bound = draw_choice({0us, 500us, 500us, 500us, 5000us, 40000us});
    return {.latency = draw_duration(1ms, from_milliseconds(scenario_.deadline_ms * 1.1)),
            .clock_error = draw_choice({-1, 0, 0, 1}) * (max_asymmetry_error + error_bound),
            .error_bound = error_bound,
            .loss_ratio = draw_choice({0.0, 0.0, 0.0, 0.05, 0.5, 1.0})};
  }

  void draw_frames(StreamId stream, std::span<const TimePoint> capture_times, bool has_reference) {
    Duration max_asymmetry_error = has_reference ? 50ms : 10ms;
    if (stream.site == PlayoutDriver::kLocalSite) max_asymmetry_error = 0ms;
    const Duration phase = draw_choice({0, 0, 0, 1}) * draw_duration(0ms, driver_.get_tick_time(1).time_since_epoch());
    const Duration reference_error = draw_choice({-1, 1}) * PlayoutDriver::kReferenceError;
    const std::vector<scenario::LayerSettings> layers = scenario_.stream.list_layers();
    std::vector<PathConditions> paths(layers.size());
    for (uint64_t sequence = 0; sequence < capture_times.size(); ++sequence) {
      const TimePoint capture_time = capture_times[sequence] + phase;
      FrameEnvelope envelope{
          .sequence = sequence,
          .site_stamp = {.clock_id = draw_choice({0U, 1U, 1U, 1U}), .capture_time = capture_time + 1h},
          .grid_state = phase == 0us ? GridState::kUnaligned : GridState::kMissed,
          .grid_offset = 10ms * std::ssize(streams_),
          .layer_count = static_cast<uint8_t>(layers.size())};
      if (has_reference) envelope.reference_stamp = PlayoutDriver::make_reference_stamp(capture_time + reference_error);
      std::vector<history::CapturedLayer> captured;
      for (uint8_t layer = 0; layer < envelope.layer_count; ++layer) {
        if (sequence == 0 || random_.draw_uniform() < 1 / scenario_.stream.fps)
          paths[layer] = draw_conditions(max_asymmetry_error);
        const bool is_keyframe =
            (sequence + stream.camera_index) % static_cast<uint64_t>(layers[layer].keyframe_interval) == 0;
        captured.push_back({.digest = PlayoutDriver::get_digest(sequence, layer), .is_keyframe = is_keyframe});
        send_copies({.track = make_track_id(stream, layer), .capture_time = capture_time, .is_keyframe = is_keyframe},
                    envelope, paths[layer]);
      }
      history_.frames.push_back({.stream = get_name(stream),
                                 .capture_time = capture_time.time_since_epoch(),
                                 .digest = captured.front().digest,
                                 .is_keyframe = captured.front().is_keyframe,
                                 .upper_layers = {captured.begin() + 1, captured.end()}});
    }
  }

  // info.capture_time is the true one.
  void send_copies(FrameInfo info, const FrameEnvelope& envelope, const PathConditions& path) {
    const TimePoint arrival_time = info.capture_time + path.latency;
    info.capture_time += path.clock_error;
    info.clock_error = path.error_bound;
    info.sender_stamp = {PlayoutDriver::kGatewayClockId, info.capture_time + PlayoutDriver::kGatewayClockOffset,
                         path.error_bound};
    for (int copy_count = draw_choice({1, 1, 1, 2}); copy_count > 0; --copy_count) {
      if (random_.draw_uniform() < path.loss_ratio) continue;
      const Duration jitter = draw_duration(0ms, draw_choice({1ms, 1ms, 100ms}));
      driver_.schedule_frame(arrival_time + jitter, info, envelope, draw_choice({0, 1}) * jitter);
    }
  }

  StreamState draw_state() {
    return draw_choice({StreamState::kJoining, StreamState::kFlowing, StreamState::kFlowing, StreamState::kNoBandwidth,
                        StreamState::kUnreachable});
  }

  void draw_states(StreamId stream) {
    for (Duration time{}; time < kRunDuration; time += draw_duration(1ms, 3s)) {
      StreamStatus status{.stream = stream, .state = draw_state()};
      for (const scenario::LayerSettings& layer : scenario_.stream.list_layers()) {
        status.layers.push_back({draw_state(),
                                 {.is_inter_coded = layer.keyframe_interval > 1 && draw_choice({false, true}),
                                  .publish_delay = draw_choice({0ms, 200ms})}});
      }
      status.layers.resize(random_.draw_index(kMaxLayerCount + 2));
      driver_.schedule_status(TimePoint(time), status);
    }
  }

  void draw_views() {
    const Duration max_interval = draw_choice({40ms, 400ms, 4000ms});
    for (Duration time{}; time < kRunDuration; time += draw_duration(1ms, max_interval)) {
      std::swap(streams_[random_.draw_index(streams_.size())], streams_[random_.draw_index(streams_.size())]);
      const auto length = static_cast<ptrdiff_t>(random_.draw_index(50) == 0 ? 0 : draw_choice({1, 4, 6, 6}));
      driver_.schedule_view(TimePoint(time), {streams_.begin(), streams_.begin() + length},
                            draw_choice({1ms, 1ms, 1ms, 150ms, 900ms}));
    }
  }

  scenario::Scenario scenario_;
  PlayoutDriver driver_;
  std::vector<StreamId> streams_;
  history::RunHistory history_;
};

void check_random_runs(uint64_t seed_count, bool has_independent_sites) {
  const size_t timeline_count = has_independent_sites ? kSiteNames.size() : 1;
  size_t event_count = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    RandomRun run(seed, has_independent_sites);
    for (const checker::Violation& violation : run.check_run().violations) {
      // The drawn input is not a scenario's load.
      if (violation.kind.starts_with("load")) continue;
      FAIL() << "seed " << seed << ": " << violation.kind << " at " << violation.time.count()
             << " us: " << violation.detail;
    }
    ASSERT_LT(run.get_wakeup_count(), 10'000 * timeline_count) << "seed " << seed;
    EXPECT_EQ(run.get_withheld_frame_count(), 0) << "seed " << seed;
    event_count += run.get_event_count();
  }
  EXPECT_GT(event_count, seed_count * 100);
}

TEST(RandomInputTest, KeepsEveryPromiseWithoutBusyPolling) {
  check_random_runs(600, /*has_independent_sites=*/false);
}

TEST(RandomInputTest, KeepsEveryPromiseWithIndependentSites) {
  check_random_runs(300, /*has_independent_sites=*/true);
}

}  // namespace
}  // namespace viewcast

// The gate by itself. Whatever is proposed to it, its output must keep the promises; and it must pass what keeps them.
#include "core/playout/delivery_gate.h"

#include <gmock/gmock.h>

#include "core/playout/random_run.h"

namespace viewcast {
namespace {

constexpr Duration kRunDuration = 12s;
constexpr Duration kPeriod = 66667us;
constexpr uint8_t kLayerCount = 3;
constexpr uint64_t kEpochFrameCount = 70;

FrameLayer make_layer(uint64_t index, size_t layer, bool is_keyframe) {
  using DigestBytes = std::array<uint8_t, sizeof(uint64_t)>;
  const auto digest =
      std::make_shared<DigestBytes>(std::bit_cast<DigestBytes>(PlayoutDriver::get_digest(index, layer)));
  return {.is_keyframe = is_keyframe, .payload = *digest, .owner = digest};
}

// Proposes arbitrary statuses, and arbitrary frames for arbitrary views. Only the capture intervals are true.
class ArbitraryRun : private RandomChoices {
 public:
  explicit ArbitraryRun(uint64_t seed) : RandomChoices(seed) {
    settings_.options.accepts_partial_frames = draw_choice({false, true, true});
    settings_.sync_scope = draw_choice({SyncScope::kSpace, SyncScope::kSite});
    scenario_.stream.layers.resize(kLayerCount);
    for (scenario::LayerSettings& layer : scenario_.stream.layers) layer.keyframe_interval = draw_choice({1, 2, 5});
    for (const char* name : kSiteNames) {
      scenario_.sites.push_back({.name = name, .camera_count = 2});
      for (uint16_t index = 0; index < 2; ++index) {
        streams_.push_back({make_site_id(name), index});
        phases_[streams_.back()] = draw_duration(0ms, 40ms);
        record_captures(streams_.back());
      }
    }
    scenario_.links = {{.site_indexes = {0, 1}, .settings = {.mbps = 100}},
                       {.site_indexes = {0, 2}, .settings = {.mbps = 100}}};
    scenario::Viewer& viewer = scenario_.viewers.emplace_back(scenario::Viewer{.name = "viewer"});
    viewer.accepts_partial_frames = settings_.options.accepts_partial_frames;
    if (settings_.sync_scope == SyncScope::kSite) viewer.sync_scope = scenario::SyncScope::kSite;
  }

  checker::Report check_run() {
    for (; now_ < TimePoint(kRunDuration); now_ = std::min(now_ + draw_duration(1ms, 30ms), gate_.get_next_timeout())) {
      // A playout that proposes nothing for a while must not make the gate miss a timeout.
      if (random_.draw_index(400) == 0) resume_time_ = now_ + 1500ms;
      if (now_ >= resume_time_) make_proposal();
      while (record_event(gate_.take_view_event()) || record_event(gate_.poll_timeout(now_))) {
      }
    }
    return checker::check_run(scenario_, history_);
  }
  [[nodiscard]] size_t get_frame_count() const { return frame_count_; }

 private:
  [[nodiscard]] TimePoint get_capture_time(StreamId stream, uint64_t index) const {
    return TimePoint((kPeriod * static_cast<int64_t>(index)) + phases_.at(stream));
  }
  [[nodiscard]] bool is_keyframe(uint64_t index, size_t layer) const {
    return index % static_cast<uint64_t>(scenario_.stream.layers[layer].keyframe_interval) == 0;
  }

  void record_captures(StreamId stream) {
    for (uint64_t index = 0; index <= uint64_t{kRunDuration / kPeriod}; ++index) {
      history_.frames.push_back({.stream = get_name(stream),
                                 .capture_time = get_capture_time(stream, index).time_since_epoch(),
                                 .digest = PlayoutDriver::get_digest(index, 0),
                                 .is_keyframe = is_keyframe(index, 0)});
      for (size_t layer = 1; layer < kLayerCount; ++layer) {
        history_.frames.back().upper_layers.push_back(
            {.digest = PlayoutDriver::get_digest(index, layer), .is_keyframe = is_keyframe(index, layer)});
      }
    }
  }

  PlayoutFrame draw_frame(StreamId stream) {
    const int64_t age = draw_choice({1, 2, 2, 2, 2, 2, 3, 4, 5, 80});
    const auto index = static_cast<uint64_t>(std::max<int64_t>(0, (now_.time_since_epoch() / kPeriod) - age));
    const TimePoint capture_time = get_capture_time(stream, index);
    const Duration max_error = draw_choice({0ms, 2ms, 2ms, 20ms, 100ms});
    const TimePoint earliest_time = capture_time - draw_duration(0ms, max_error);
    const FrameLayer base = make_layer(index, 0, is_keyframe(index, 0));
    PlayoutFrame frame{.stream = stream,
                       .epoch = index / kEpochFrameCount,
                       .sequence = index % kEpochFrameCount,
                       .capture_time = earliest_time,
                       .timing = {.capture_time = earliest_time,
                                  .earliest_time = earliest_time,
                                  .latest_time = capture_time + draw_duration(0ms, max_error)},
                       .is_keyframe = base.is_keyframe,
                       .payload = base.payload,
                       .owner = base.owner,
                       .published_layer_count = kLayerCount};
    const size_t layer_count = draw_choice({1U, 2U, 3U, 3U, 3U});
    for (size_t layer = 1; layer < layer_count; ++layer) {
      frame.upper_layers.push_back(make_layer(index, layer, is_keyframe(index, layer)));
    }
    return frame;
  }

  StreamId draw_stream() { return streams_[random_.draw_index(streams_.size())]; }

  void make_proposal() {
    const uint64_t view_id = gate_.get_views().get_latest_view().id + 1 - draw_choice({0U, 1U, 1U, 1U, 1U, 2U, 3U});
    if (random_.draw_index(40) == 0) {
      std::swap(streams_.front(), streams_[random_.draw_index(streams_.size())]);
      gate_.add_view(now_, {streams_.begin(), streams_.begin() + draw_choice({0, 1, 3, 3, 4, 6})});
    }
    if (random_.draw_index(4) == 0) gate_.acknowledge_view(view_id);
    if (random_.draw_index(2) == 0 && !gate_.get_views().has_event()) {
      const RefusalReason reason = random_.draw_index(4) == 0 ? RefusalReason::kUnreachable : RefusalReason::kNone;
      record_event(gate_.report_status(now_, draw_stream(), {.reason = reason}));
    }
    std::vector<PlayoutFrame> frames(random_.draw_index(12));
    for (PlayoutFrame& frame : frames) frame = draw_frame(draw_stream());
    record_event(gate_.admit_instant(now_, view_id, std::move(frames)));
  }

  bool record_event(const std::optional<ViewerEvent>& event) {
    if (!event) return false;
    frame_count_ += event->frames.size();
    history_.viewers["viewer"].push_back(make_history_event({now_, *event}));
    return true;
  }

  scenario::Scenario scenario_{.duration_s = to_seconds(kRunDuration), .warmup_s = 0};
  history::RunHistory history_;
  PlayoutSettings settings_;
  DeliveryGate gate_{settings_};
  std::vector<StreamId> streams_;
  std::map<StreamId, Duration> phases_;
  TimePoint now_;
  TimePoint resume_time_;
  size_t frame_count_ = 0;
};

TEST(DeliveryGateTest, ArbitraryProposalsKeepEveryPromise) {
  constexpr uint64_t kSeedCount = 300;
  size_t frame_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    ArbitraryRun run(seed);
    for (const checker::Violation& violation : run.check_run().violations) {
      // The proposals are not a scenario's load.
      ASSERT_THAT(violation.kind, testing::StartsWith("load")) << "seed " << seed << ": " << violation.detail;
    }
    frame_count += run.get_frame_count();
  }
  EXPECT_GT(frame_count, kSeedCount * 20);
}

class TwoStreamGateTest : public testing::Test {
 protected:
  static constexpr StreamId kTop{SiteId{1}, 0};
  static constexpr StreamId kSecond{SiteId{2}, 0};

  TwoStreamGateTest() {
    gate_.add_view({}, {kTop, kSecond});
    gate_.acknowledge_view(1);
    while (gate_.take_view_event()) {
    }
    for (const StreamId stream : {kTop, kSecond}) gate_.report_status({}, stream, {});
  }

  static PlayoutFrame make_frame(StreamId stream, int tick, Duration delay = 0ms) {
    const TimePoint time((kPeriod * tick) + delay);
    return {.stream = stream,
            .sequence = static_cast<uint64_t>(tick),
            .capture_time = time,
            .timing = {.capture_time = time, .earliest_time = time, .latest_time = time}};
  }

  size_t count_admitted_frames(Duration age, std::vector<PlayoutFrame> frames) {
    const TimePoint now = frames.front().capture_time + age;
    return gate_.admit_instant(now, 1, std::move(frames)).value_or(ViewerEvent{}).frames.size();
  }

  PlayoutSettings settings_;
  DeliveryGate gate_{settings_};
};

TEST_F(TwoStreamGateTest, DeadlineAndWindowHaveNoMargin) {
  EXPECT_EQ(count_admitted_frames(300ms, {make_frame(kTop, 0), make_frame(kSecond, 0, 33ms)}), 2);
  EXPECT_EQ(count_admitted_frames(300ms, {make_frame(kTop, 1), make_frame(kSecond, 1, 33001us)}), 1);
  EXPECT_EQ(count_admitted_frames(300001us, {make_frame(kTop, 2)}), 0);
}

TEST_F(TwoStreamGateTest, OnlyARefusalPermitsAnAbsence) {
  settings_.tick_period = kPeriod / 2;
  EXPECT_EQ(count_admitted_frames(10ms, {make_frame(kTop, 0)}), 1);
  EXPECT_EQ(count_admitted_frames(10ms, {make_frame(kSecond, 0, 30ms)}), 0);
  gate_.report_status(TimePoint(320ms), kTop, {.reason = RefusalReason::kUnsynchronized});
  EXPECT_EQ(count_admitted_frames(290ms, {make_frame(kSecond, 0, 30ms)}), 1);
}

}  // namespace
}  // namespace viewcast

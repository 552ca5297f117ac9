#include "lab/simulator/frame_accounting.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "lab/checker/path_delays.h"
#include "lab/simulator/viewer_replays.h"

namespace viewcast::simulator {
namespace {

struct StageMeans {
  StageMilliseconds means{};
  double frame_count = 0;

  void add_frame(const std::array<Duration, kDeadlineStageNames.size()>& stages) {
    ++frame_count;
    for (size_t index = 0; index < means.size(); ++index)
      means[index] += (to_milliseconds(stages[index]) - means[index]) / frame_count;
  }
};

struct Totals {
  checker::PathDelays path_delays;
  StageMeans keyframes;
  StageMeans other_frames;
  std::set<std::pair<size_t, uint64_t>> shown_layers;  // Site index and digest.
  double shown_byte_count = 0;
};

// Adds one viewer's instants to the totals.
class InstantCounter final : public checker::ViewerObserver {
 public:
  InstantCounter(const checker::ViewerState& state, const SiteTrace& trace, Totals& totals)
      : ViewerObserver(state), trace_(trace), totals_(totals) {}

  void on_instant(const checker::ResolvedInstant& instant) override {
    if (!state_.run.is_scored(state_.now)) return;
    Duration last_arrival_time{};
    for (const checker::ResolvedFrame& frame : instant.frames) {
      const auto time = find_arrival_time(state_.viewer.site_index, frame, instant.count_layers(frame.stream));
      last_arrival_time = std::max(last_arrival_time, time.value_or(0us));
    }
    for (const checker::ResolvedFrame& frame : instant.frames) {
      if (state_.is_remote(frame.stream)) add_frame(frame, instant.count_layers(frame.stream), last_arrival_time);
    }
  }

 private:
  // When the first layer_count layers were complete at the site.
  [[nodiscard]] std::optional<Duration> find_arrival_time(size_t site_index, const checker::ResolvedFrame& frame,
                                                          size_t layer_count) const {
    if (frame.source == nullptr) return std::nullopt;
    Duration latest_time{};
    for (TrackId track = make_track_id(parse_stream_name(state_.get_name(frame.stream)).value(), 0);
         track.layer < static_cast<uint8_t>(layer_count); ++track.layer) {
      const auto frame_number = trace_.find_frame_number(track, frame.source->capture_time);
      const auto time = frame_number ? trace_.find_arrival_time(site_index, track, *frame_number) : std::nullopt;
      if (!time) return std::nullopt;
      latest_time = std::max(latest_time, *time);
    }
    return latest_time;
  }

  void add_frame(const checker::ResolvedFrame& frame, size_t layer_count, Duration last_arrival_time) {
    const scenario::Scenario& scenario = state_.run.get_scenario();
    const size_t site_index = state_.viewer.site_index;
    const size_t source_index = state_.run.get_stream(frame.stream).site_index.value_or(site_index);
    const auto source_time = find_arrival_time(source_index, frame, layer_count);
    const auto arrival_time = find_arrival_time(site_index, frame, layer_count);
    if (!source_time || !arrival_time) return;
    double byte_count = 0;
    for (size_t index = 0; index < layer_count; ++index) {
      const history::CapturedLayer layer = frame.source->get_layer(index);
      byte_count += layer.size;
      if (totals_.shown_layers.emplace(site_index, layer.digest).second) totals_.shown_byte_count += layer.size;
    }
    const Duration capture_time = frame.source->capture_time;
    const Duration camera_delay = state_.run.get_stream(frame.stream).camera.get_settings(capture_time).publish_delay;
    const Duration propagation =
        from_milliseconds(totals_.path_delays.compute_delays_ms(site_index, capture_time)[source_index]);
    const double mbps = std::min(scenario.sites[source_index].uplink_mbps, scenario.sites[site_index].downlink_mbps);
    const Duration serialization = BitRate::from_mbps(mbps * scenario.rate_scale).get_transfer_time(byte_count);
    const bool is_keyframe = frame.source->get_layer(layer_count - 1).is_keyframe &&
                             scenario.stream.list_layers()[layer_count - 1].keyframe_interval > 1;
    (is_keyframe ? totals_.keyframes : totals_.other_frames)
        .add_frame({camera_delay, *source_time - capture_time - camera_delay, propagation, serialization,
                    *arrival_time - *source_time - propagation - serialization, last_arrival_time - *arrival_time,
                    state_.now - last_arrival_time, capture_time + scenario.get_deadline(state_.viewer) - state_.now});
  }

  const SiteTrace& trace_;
  Totals& totals_;
};

}  // namespace

FrameAccounting account_for_frames(Simulation& simulation, const SiteTrace& trace) {
  const scenario::Scenario& scenario = simulation.get_scenario();
  Totals totals{.path_delays = checker::PathDelays(scenario, checker::PathDelays::Outages::kIgnored)};
  replay_viewers(simulation, [&](const checker::ViewerState& state) {
    return std::make_unique<InstantCounter>(state, trace, totals);
  });
  double uplink_byte_count = 1;
  for (size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    uplink_byte_count += static_cast<double>(
        simulation.get_network().get_uplink(site_index).get_statistics(simulation.get_time()).byte_count);
  }
  return {totals.keyframes.means, totals.other_frames.means, totals.shown_byte_count / uplink_byte_count};
}

std::string format_frame_accounting(const FrameAccounting& accounting) {
  std::string text = fmt::format("{:<26}{:>7}{:>7}\n", "ms of the deadline", "other", "key");
  for (size_t index = 0; index < kDeadlineStageNames.size(); ++index) {
    text += fmt::format("ms_{:<23}{:7.1f}{:7.1f}\n", kDeadlineStageNames[index], accounting.other_frame_stages[index],
                        accounting.keyframe_stages[index]);
  }
  return text + fmt::format("{:<26}{:7.3f}\n", "shown_byte_share", accounting.shown_byte_share);
}

}  // namespace viewcast::simulator

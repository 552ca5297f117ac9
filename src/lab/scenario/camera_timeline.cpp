#include "lab/scenario/camera_timeline.h"

#include <algorithm>
#include <cmath>

namespace viewcast::scenario {
namespace {

void set_frame_rate(double fps, double space_fps, const std::optional<Rig>& rig, CameraSettings& settings) {
  settings.tick_stride = std::max(1, static_cast<int>(std::lround(space_fps / fps)));
  if (fps > space_fps) {
    settings.fps = rig ? rig->sensor_fps : fps;
  } else {
    settings.fps = std::min(space_fps, rig ? rig->sensor_fps : space_fps) / settings.tick_stride;
  }
}

}  // namespace

CameraTimeline::CameraTimeline(const Scenario& scenario, std::string_view stream_name) {
  const auto site_index = scenario.find_source_site(stream_name);
  const std::optional<Rig> rig = site_index ? scenario.sites[*site_index].rig : std::nullopt;
  const Duration rig_delay = from_milliseconds(rig ? rig->publish_delay_ms : 0);
  entries_.push_back({.publish_delay = rig_delay});
  set_frame_rate(scenario.stream.fps, scenario.stream.fps, rig, entries_.back());
  for (const Event& event : scenario.events) {
    const auto* change = std::get_if<SetCamera>(&event.action);
    if (change == nullptr || change->stream != stream_name) continue;
    CameraSettings settings = entries_.back();
    settings.start_time = event.get_start_time();
    if (change->publish_delay_ms) {
      settings.publish_delay = std::max(rig_delay, from_milliseconds(*change->publish_delay_ms));
    }
    if (change->phase_ms) settings.phase = from_milliseconds(*change->phase_ms);
    settings.ignores_grid = change->ignores_grid.value_or(settings.ignores_grid);
    settings.rate_factor = change->rate_factor.value_or(settings.rate_factor);
    if (change->fps) set_frame_rate(*change->fps, scenario.stream.fps, rig, settings);
    entries_.push_back(settings);
  }
}

const CameraSettings& CameraTimeline::get_settings(Duration true_time) const {
  return *std::prev(std::ranges::upper_bound(entries_, true_time, {}, &CameraSettings::start_time));
}

Duration CameraTimeline::get_pipeline_delay(Duration true_time) const {
  Duration delay = get_settings(true_time).publish_delay;
  for (size_t index = 1; index < entries_.size() && entries_[index].start_time <= true_time; ++index) {
    const Duration earlier_delay = entries_[index - 1].publish_delay;
    if (true_time < entries_[index].start_time + earlier_delay) delay = std::max(delay, earlier_delay);
  }
  return delay;
}

}  // namespace viewcast::scenario

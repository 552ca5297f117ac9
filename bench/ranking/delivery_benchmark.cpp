// Usage: delivery_benchmark RUN_DIRECTORY...
//
// Scores what the pose viewers of a run received against the ground truth; see journal/layered-payload.md. A
// viewer shows its last instant from its current pose. A prefix of layers has the linear resolution of its utility.
#include <fmt/core.h>

#include <algorithm>
#include <numbers>

#include "core/view/look_at.h"
#include "ground_truth.h"
#include "lab/history/history_files.h"
#include "lab/scenario/gateway_setup.h"
#include "lab/scenario/geometry.h"
#include "lab/scenario/scenario_file.h"

namespace viewcast::ranking_benchmark {
namespace {

// Not a multiple of a frame period.
constexpr double kSampleIntervalSeconds = 0.49;
// An older instant counts as a blank view.
constexpr Duration kMaxInstantAge = 250ms;
constexpr size_t kMinDancerPixelCount = 10;
constexpr double kArcminutesPerRadian = 60 * 180 / std::numbers::pi;

struct Mean {
  double sum = 0;
  size_t count = 0;

  void add_value(double value) {
    sum += value;
    ++count;
  }
  [[nodiscard]] double get_value() const { return sum / static_cast<double>(count); }
};

struct Scores {
  Mean missing_pixel_share;
  Mean missing_dancer_share;
  Mean error_meters;
  Mean error_radians;
};

std::vector<ReceivedStream> find_shown_streams(const scenario::Scenario& scenario,
                                               const std::vector<history::ViewerEvent>& events, Duration time) {
  const std::vector<scenario::LayerSettings> layers = scenario.stream.list_layers();
  std::vector<ReceivedStream> streams;
  for (const history::ViewerEvent& event : events) {
    const auto* instant = std::get_if<history::Instant>(&event.detail);
    if (instant == nullptr || event.time > time || event.time < time - kMaxInstantAge) continue;
    streams.clear();
    for (const history::DeliveredFrame& frame : instant->frames) {
      const double utility = layers.at(frame.get_layer_count() - 1).utility;
      streams.push_back({parse_stream_name(frame.stream).value(), static_cast<int>(std::lround(1 / utility))});
    }
  }
  return streams;
}

void score_view(const GroundTruth& truth, const Viewpoint& viewpoint, std::span<const ReceivedStream> streams,
                Scores& scores) {
  Scores view;
  std::map<SiteId, Mean> missing_shares;
  for (const SurfacePoint& point : truth.find_surface_points(viewpoint)) {
    const std::optional<float> error = truth.measure_error(point.position, streams);
    for (Mean* share : {&view.missing_pixel_share, &missing_shares[point.site]}) share->add_value(error ? 0 : 1);
    if (!error) continue;
    view.error_meters.add_value(*error);
    view.error_radians.add_value(*error / (point.position - Eigen::Vector3f(viewpoint.position.data())).norm());
  }
  if (view.missing_pixel_share.count < kMinDancerPixelCount) return;
  scores.missing_pixel_share.add_value(view.missing_pixel_share.get_value());
  for (const auto& [site, share] : missing_shares) {
    if (share.count >= kMinDancerPixelCount) scores.missing_dancer_share.add_value(share.get_value() == 1 ? 1 : 0);
  }
  if (view.error_meters.count == 0) return;
  scores.error_meters.add_value(view.error_meters.get_value());
  scores.error_radians.add_value(view.error_radians.get_value());
}

void score_run(const std::filesystem::path& directory) {
  const scenario::Scenario scenario = scenario::load_scenario(directory / "scenario.json");
  const history::RunHistory history = history::read_run_history(directory);
  SpaceLayout layout;
  std::ranges::transform(scenario.sites, std::back_inserter(layout.sites), scenario::make_site_layout);
  Scores scores;
  for (Duration time = from_seconds(scenario.warmup_s); to_seconds(time) < scenario.duration_s;
       time += from_seconds(kSampleIntervalSeconds)) {
    const GroundTruth truth(layout, to_seconds(time));
    for (const scenario::Viewer& viewer : scenario.viewers) {
      if (viewer.poses.empty()) continue;
      const scenario::KeyPose pose = interpolate_pose(viewer.poses, to_seconds(time));
      const Viewpoint viewpoint{to_floats(pose.position), compute_orientation(pose.position, pose.look_at),
                                static_cast<float>(viewer.fov_deg * std::numbers::pi / 180)};
      score_view(truth, viewpoint, find_shown_streams(scenario, history.viewers.at(viewer.name), time), scores);
    }
  }
  if (scores.missing_pixel_share.count == 0)
    throw std::runtime_error(directory.string() + ": no pose viewer faces a dancer");
  fmt::print("| {} | {} | {:.1f} | {:.1f} | {:.1f} | {:.1f} |\n", directory.string(), scores.missing_pixel_share.count,
             100 * scores.missing_pixel_share.get_value(), 100 * scores.missing_dancer_share.get_value(),
             1000 * scores.error_meters.get_value(), kArcminutesPerRadian * scores.error_radians.get_value());
}

}  // namespace
}  // namespace viewcast::ranking_benchmark

int main(int argument_count, char** arguments) try {
  fmt::print(
      "| run | views | missing pixels, % | missing dancers, % | error, mm | error, arcminutes |\n"
      "| --- | --- | --- | --- | --- | --- |\n");
  std::for_each(arguments + 1, arguments + argument_count, viewcast::ranking_benchmark::score_run);
} catch (const std::exception& error) {
  fmt::print(stderr, "delivery_benchmark: {}\n", error.what());
  return 1;
}

#include "checker/scored_ranking.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "scenario/geometry.h"

namespace viewcast::checker {
namespace {

using scenario::Vector3;

Vector3 subtract_vectors(const Vector3& first, const Vector3& second) {
  return {first[0] - second[0], first[1] - second[1], first[2] - second[2]};
}

double compute_dot_product(const Vector3& first, const Vector3& second) {
  return (first[0] * second[0]) + (first[1] * second[1]) + (first[2] * second[2]);
}

// NaN if either vector is zero.
double compute_cosine(const Vector3& first, const Vector3& second) {
  return compute_dot_product(first, second) /
         std::sqrt(compute_dot_product(first, first) * compute_dot_product(second, second));
}

Ranking compute_reference_ranking(const RunIndex& run, const scenario::Viewer& viewer, const scenario::KeyPose& pose) {
  const Vector3 look_direction = subtract_vectors(pose.look_at, pose.position);
  const double minimum_cosine = std::cos(viewer.fov_deg / 2 * std::numbers::pi / 180);
  std::vector<std::pair<double, StreamIndex>> negated_scores;
  const std::vector<scenario::Site>& sites = run.get_scenario().sites;
  for (size_t site_index = 0; site_index < sites.size(); ++site_index) {
    const Vector3 center = scenario::get_stage_center(sites[site_index]);
    const Vector3 to_viewer = subtract_vectors(pose.position, center);
    const bool is_in_view = -compute_cosine(look_direction, to_viewer) >= minimum_cosine;
    for (int camera = 0; is_in_view && camera < sites[site_index].camera_count; ++camera) {
      const Vector3 to_camera = subtract_vectors(scenario::get_camera_position(sites[site_index], camera), center);
      const double score = compute_cosine(to_camera, to_viewer) / compute_dot_product(to_viewer, to_viewer);
      if (score > 0) negated_scores.emplace_back(-score, run.get_first_stream(site_index) + camera);
    }
  }
  Ranking ranking(std::min<size_t>(negated_scores.size(), viewer.max_streams));
  std::ranges::partial_sort(negated_scores, negated_scores.begin() + std::ssize(ranking));
  for (size_t position = 0; position < ranking.size(); ++position) ranking[position] = negated_scores[position].second;
  return ranking;
}

}  // namespace

Ranking compute_scored_ranking(RunIndex& run, const scenario::Viewer& viewer, Duration time) {
  if (!viewer.poses.empty())
    return compute_reference_ranking(run, viewer, scenario::interpolate_pose(viewer.poses, to_seconds(time)));
  const auto next = std::ranges::upper_bound(viewer.rankings, to_seconds(time), {}, &scenario::RankingEntry::time_s);
  return next == viewer.rankings.begin() ? Ranking{} : run.resolve_ranking(std::prev(next)->streams);
}

double get_total_weight(const Ranking& ranking) {
  double total = 0;
  for (size_t position = 0; position < ranking.size(); ++position) total += get_rank_weight(position);
  return total;
}

}  // namespace viewcast::checker

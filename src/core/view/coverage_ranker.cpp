#include "core/view/coverage_ranker.h"

#include <algorithm>
#include <limits>
#include <map>
#include <numbers>
#include <numeric>
#include <utility>

namespace viewcast {
namespace {

using body_model::Dancer;
using body_model::kSampleCount;
using body_model::SampleValues;
using geometry::Quaternion;
using geometry::Vector;

constexpr float kMaxVisibility = 255;
// The share of a sample's weight that one certain view removes. The rest stands for the model's error, and orders the
// cameras that add only redundancy.
constexpr float kCoveredShare = 0.95F;
// A stream, or its rank, is replaced only by one with this many times its gain.
constexpr float kHysteresisFactor = 1.6F;
constexpr size_t kLateRankDivisor = 4;

float compute_gain(const SampleValues& weights, std::span<const uint8_t, kSampleCount> visibilities) {
  // Independent partial sums vectorize without reassociation.
  constexpr size_t kLaneCount = 32;
  std::array<float, kLaneCount> sums{};
  for (size_t index = 0; index < kSampleCount; index += kLaneCount) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      sums[lane] += weights[index + lane] * static_cast<float>(visibilities[index + lane]);
    }
  }
  return std::accumulate(sums.begin(), sums.end(), 0.0F);
}

void remove_covered_weight(SampleValues& weights, std::span<const uint8_t, kSampleCount> visibilities) {
  for (size_t index = 0; index < kSampleCount; ++index) {
    weights[index] *= 1 - (kCoveredShare / kMaxVisibility * static_cast<float>(visibilities[index]));
  }
}

void apply_occluders(const Dancer& dancer, const Vector& position, std::span<const Dancer> occluders,
                     SampleValues& values) {
  for (const Dancer& occluder : occluders) {
    if (&occluder != &dancer) apply_occluder(dancer, position, occluder.floor_position, values);
  }
}

// The distance to the dancer if her bounding sphere meets the view's cone, and otherwise infinity.
double find_visible_distance(const Vector& floor_position, const Vector& position, const Vector& direction,
                             double half_angle_radians) {
  const Vector offset = floor_position + Vector{0, body_model::kCenterHeightMeters, 0} - position;
  const double distance = compute_length(offset);
  const bool is_visible = distance <= body_model::kBoundingRadiusMeters ||
                          std::acos(std::clamp(compute_cosine(offset, direction), -1.0, 1.0)) <
                              half_angle_radians + std::asin(body_model::kBoundingRadiusMeters / distance);
  return is_visible ? distance : std::numeric_limits<double>::infinity();
}

void compute_picture_weights(const Dancer& dancer, const Viewpoint& viewpoint, SampleValues& weights) {
  const Vector position = Vector::from_array(viewpoint.position);
  const Quaternion orientation = Quaternion::from_array(viewpoint.orientation);
  const double half_angle_radians = static_cast<double>(viewpoint.fov_radians) / 2;
  compute_view_weights(dancer, position, orientation.rotate_vector(geometry::kForward), half_angle_radians, weights);
  if (viewpoint.aspect_ratio > 0) {
    const double half_height = std::tan(half_angle_radians) / std::hypot(1.0, viewpoint.aspect_ratio);
    clip_to_picture(dancer, position, orientation, half_height * viewpoint.aspect_ratio, half_height, weights);
  }
}

bool has_gain(const SampleValues& weights, const auto& cameras) {
  return std::ranges::any_of(cameras,
                             [&](const auto& camera) { return compute_gain(weights, camera.visibilities) > 0; });
}

}  // namespace

CoverageRanker::Site CoverageRanker::make_site(const SiteLayout& layout) {
  Site site{.name = layout.site_name, .layout = layout};
  const auto positions = get_dancer_positions(layout);
  const size_t dancer_count = std::min(positions.size(), kMaxDancerCountPerSite);
  for (size_t index = 0; index < dancer_count; ++index) {
    site.dancers.push_back({.floor_position = Vector::from_array(positions[index * positions.size() / dancer_count]),
                            .begin_index = index * kSampleCount / dancer_count,
                            .end_index = (index + 1) * kSampleCount / dancer_count});
  }
  site.cameras = make_cameras(layout, site.dancers, site.dancers);
  return site;
}

std::vector<CoverageRanker::Camera> CoverageRanker::make_cameras(const SiteLayout& layout,
                                                                 std::span<const Dancer> dancers,
                                                                 std::span<const Dancer> occluders) {
  std::vector<Camera> cameras;
  const SiteId site_id = make_site_id(layout.site_name);
  for (const CameraLayout& camera_layout : layout.cameras) {
    const Vector position = Vector::from_array(camera_layout.position);
    SampleValues visibilities{};
    for (const Dancer& dancer : dancers) {
      compute_camera_visibilities(dancer, position, Quaternion::from_array(camera_layout.orientation),
                                  camera_layout.horizontal_fov_radians, camera_layout.vertical_fov_radians,
                                  visibilities);
      apply_occluders(dancer, position, occluders, visibilities);
    }
    Camera camera{.stream = {.site = site_id, .camera_index = camera_layout.camera_index}};
    std::ranges::transform(visibilities, camera.visibilities.begin(),
                           [](float visibility) { return static_cast<uint8_t>(visibility * kMaxVisibility); });
    cameras.push_back(camera);
  }
  std::ranges::stable_sort(cameras, {}, &Camera::stream);
  return cameras;
}

void CoverageRanker::set_layout(const SpaceLayout& layout) {
  sites_.clear();
  for (const SiteLayout& site : layout.sites) {
    if (!site.cameras.empty()) sites_.push_back(make_site(site));
  }
  std::ranges::stable_sort(sites_, {}, &Site::name);
}

void CoverageRanker::update_site(const SiteLayout& site) {
  const auto entry = std::ranges::find(sites_, site.site_name, &Site::name);
  if (entry != sites_.end()) *entry = make_site(site);
}

void CoverageRanker::set_current_ranking(std::span<const StreamId> ranking) {
  current_ranking_.assign(ranking.begin(), ranking.end());
}

bool CoverageRanker::set_offline_streams(std::span<const StreamId> streams) {
  offline_streams_ = {streams.begin(), streams.end()};
  return true;
}

bool CoverageRanker::set_late_sites(std::span<const SiteId> sites) {
  late_sites_ = {sites.begin(), sites.end()};
  return true;
}

void CoverageRanker::weigh_close_up(const Viewpoint& viewpoint, VisibleSite& visible_site) {
  const Vector position = Vector::from_array(viewpoint.position);
  const Vector direction = Quaternion::from_array(viewpoint.orientation).rotate_vector(geometry::kForward);
  const double half_angle_radians = static_cast<double>(viewpoint.fov_radians) / 2;
  const Site& site = *visible_site.site;
  double min_distance = std::numeric_limits<double>::infinity();
  for (const auto& floor_position : get_dancer_positions(site.layout)) {
    const Dancer dancer{.floor_position = Vector::from_array(floor_position), .end_index = kSampleCount};
    const double distance = find_visible_distance(dancer.floor_position, position, direction, half_angle_radians);
    if (distance >= min_distance) continue;
    SampleValues weights{};
    compute_picture_weights(dancer, viewpoint, weights);
    const bool is_at_center = is_trunk_on_ray(dancer, position, direction);
    if (!is_at_center && std::ranges::max(weights) == 0) continue;
    std::vector<Camera> cameras = make_cameras(site.layout, {&dancer, 1}, site.dancers);
    // Even these samples are too sparse for the picture, so the dancer's whole near side stands for it.
    if (is_at_center && !has_gain(weights, cameras))
      compute_view_weights(dancer, position, direction, std::numbers::pi, weights);
    if (!has_gain(weights, cameras)) continue;
    min_distance = distance;
    visible_site.weights = weights;
    visible_site.close_up = std::make_unique<Site>(Site{.cameras = std::move(cameras)});
    visible_site.site = visible_site.close_up.get();
  }
}

std::vector<CoverageRanker::VisibleSite> CoverageRanker::weigh_visible_sites(const Viewpoint& viewpoint) const {
  const Vector position = Vector::from_array(viewpoint.position);
  const Vector direction = Quaternion::from_array(viewpoint.orientation).rotate_vector(geometry::kForward);
  const double half_angle_radians = static_cast<double>(viewpoint.fov_radians) / 2;
  std::vector<std::pair<double, size_t>> distances;
  for (size_t index = 0; index < sites_.size(); ++index) {
    double distance = std::numeric_limits<double>::infinity();
    for (const auto& floor_position : get_dancer_positions(sites_[index].layout)) {
      distance = std::min(
          distance, find_visible_distance(Vector::from_array(floor_position), position, direction, half_angle_radians));
    }
    if (std::isfinite(distance)) distances.emplace_back(distance, index);
  }
  std::ranges::sort(distances);
  distances.resize(std::min(distances.size(), kMaxVisibleSiteCount));

  std::vector<VisibleSite> visible_sites;
  visible_sites.reserve(distances.size());
  for (const auto& [distance, index] : distances) visible_sites.push_back({.site = &sites_[index]});
  for (VisibleSite& visible_site : visible_sites) {
    for (const Dancer& dancer : visible_site.site->dancers) {
      compute_picture_weights(dancer, viewpoint, visible_site.weights);
      for (const VisibleSite& other : visible_sites) {
        apply_occluders(dancer, position, other.site->dancers, visible_site.weights);
      }
    }
  }
  for (VisibleSite& visible_site : visible_sites) {
    if (!has_gain(visible_site.weights, visible_site.site->cameras)) weigh_close_up(viewpoint, visible_site);
    visible_site.uncovered_weights = visible_site.weights;
  }
  return visible_sites;
}

std::vector<CoverageRanker::Candidate> CoverageRanker::list_candidates(std::vector<VisibleSite>& visible_sites) const {
  std::vector<Candidate> candidates;
  for (VisibleSite& visible_site : visible_sites) {
    for (const Camera& camera : visible_site.site->cameras) {
      Candidate candidate{.camera = &camera, .visible_site = &visible_site};
      const auto current = std::ranges::find(current_ranking_, camera.stream);
      if (current != current_ranking_.end()) candidate.current_rank = current - current_ranking_.begin();
      candidates.push_back(candidate);
    }
  }
  return candidates;
}

std::vector<CoverageRanker::Candidate> CoverageRanker::select_candidates(std::vector<Candidate> candidates,
                                                                         size_t count, const auto& is_incumbent) {
  for (Candidate& candidate : candidates) {
    candidate.gain = std::numeric_limits<float>::infinity();
    candidate.is_stale = true;
  }
  std::vector<Candidate> selection;
  while (selection.size() < count) {
    auto best = candidates.end();
    float best_score = 0;
    for (auto candidate = candidates.begin(); candidate != candidates.end(); ++candidate) {
      const float factor = is_incumbent(*candidate, selection.size()) ? kHysteresisFactor : 1;
      if (candidate->gain * factor > best_score && std::exchange(candidate->is_stale, false)) {
        candidate->gain = compute_gain(candidate->visible_site->uncovered_weights, candidate->camera->visibilities);
      }
      if (candidate->gain * factor > best_score) {
        best = candidate;
        best_score = candidate->gain * factor;
      }
    }
    if (best == candidates.end()) break;
    remove_covered_weight(best->visible_site->uncovered_weights, best->camera->visibilities);
    for (Candidate& candidate : candidates) candidate.is_stale |= candidate.visible_site == best->visible_site;
    selection.push_back(*best);
    candidates.erase(best);
  }
  for (const Candidate& selected : selection) selected.visible_site->uncovered_weights = selected.visible_site->weights;
  return selection;
}

std::vector<CoverageRanker::Candidate> CoverageRanker::select_streams(std::vector<Candidate> candidates,
                                                                      size_t count) const {
  const auto is_incumbent = [](const Candidate& candidate, size_t /*rank*/) {
    return candidate.current_rank.has_value();
  };
  const auto is_offline = [this](const Candidate& candidate) {
    return offline_streams_.contains(candidate.camera->stream);
  };
  std::vector<Candidate> live_candidates = candidates;
  std::erase_if(live_candidates, is_offline);
  std::vector<Candidate> selection = select_candidates(live_candidates, count, is_incumbent);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return is_offline(candidate) && std::ranges::count(selection, candidate.visible_site, &Candidate::visible_site) > 0;
  });
  if (candidates.size() == live_candidates.size()) return selection;
  return select_candidates(std::move(candidates), count, is_incumbent);
}

std::vector<CoverageRanker::Candidate> CoverageRanker::select_site_cameras(const std::vector<Candidate>& candidates) {
  std::map<const VisibleSite*, std::vector<Candidate>> candidates_by_site;
  for (const Candidate& candidate : candidates) candidates_by_site[candidate.visible_site].push_back(candidate);
  const auto is_ranked = [](const Candidate& candidate, size_t /*rank*/) { return candidate.current_rank.has_value(); };
  std::vector<Candidate> cameras;
  for (auto& [site, site_candidates] : candidates_by_site)
    std::ranges::copy(select_candidates(std::move(site_candidates), 1, is_ranked), std::back_inserter(cameras));
  return select_candidates(cameras, cameras.size(), is_ranked);
}

std::vector<StreamId> CoverageRanker::rank_streams(const Viewpoint& viewpoint) {
  std::vector<VisibleSite> visible_sites = weigh_visible_sites(viewpoint);
  std::vector<Candidate> candidates = list_candidates(visible_sites);
  const auto is_late = [this](const Candidate& candidate) {
    return late_sites_.contains(candidate.camera->stream.site);
  };
  std::vector<Candidate> late_cameras;
  std::ranges::copy_if(candidates, std::back_inserter(late_cameras), is_late);
  late_cameras = select_site_cameras(late_cameras);
  std::erase_if(candidates, is_late);
  const size_t count = viewpoint.max_stream_count;
  std::vector<Candidate> selection =
      select_streams(std::move(candidates), count - std::min(late_cameras.size(), count / kLateRankDivisor));
  selection = select_candidates(selection, selection.size(),
                                [](const Candidate& candidate, size_t rank) { return candidate.current_rank == rank; });
  late_cameras.resize(std::min(late_cameras.size(), count - selection.size()));
  selection.insert(selection.end(), late_cameras.begin(), late_cameras.end());
  std::vector<StreamId> ranking(selection.size());
  std::ranges::transform(selection, ranking.begin(), [](const Candidate& entry) { return entry.camera->stream; });
  return ranking;
}

}  // namespace viewcast

#include "core/viewer/ranking_source.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>

#include "core/view/stage_placement.h"

namespace viewcast {
namespace {

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedLength = 80;
  return '"' + std::string(text.substr(0, kMaxQuotedLength)) + (text.size() > kMaxQuotedLength ? "...\"" : "\"");
}

bool is_finite(std::span<const float> values) {
  return std::ranges::all_of(values, [](float value) { return std::isfinite(value); });
}

// Returns false if the quaternion is not finite or has no length.
bool normalize_quaternion(std::array<float, 4>& quaternion) {
  double square_sum = 0;
  for (const double value : quaternion) square_sum += value * value;
  if (!std::isfinite(square_sum) || square_sum == 0) return false;
  for (float& value : quaternion) value = static_cast<float>(value / std::sqrt(square_sum));
  return true;
}

std::optional<std::string> normalize_site(SiteLayout& site) {
  const std::string subject = "layout of site " + quote_text(site.site_name);
  if (!is_valid_name(site.site_name)) return subject + ": site_name must be 1 to 63 letters, digits, '-', '_' or '.'";
  if (site.dancer_positions.size() > RankingSource::kMaxDancerCountPerSite) {
    return subject + ": dancer_count " + std::to_string(site.dancer_positions.size()) + " exceeds " +
           std::to_string(RankingSource::kMaxDancerCountPerSite);
  }
  if (!is_finite(site.stage) || !std::ranges::all_of(site.dancer_positions, is_finite)) {
    return subject + ": stage and dancer_positions must be finite";
  }
  if (!std::isfinite(site.stage_yaw_radians)) return subject + ": the stage's yaw must be finite";
  std::set<uint16_t> indices;
  for (CameraLayout& camera : site.cameras) {
    const auto describe_camera = [&] { return subject + ": camera_index " + std::to_string(camera.camera_index); };
    if (!indices.insert(camera.camera_index).second) return describe_camera() + " is repeated";
    if (!is_finite(camera.position) || !normalize_quaternion(camera.orientation) ||
        !is_finite(std::array{camera.horizontal_fov_radians, camera.vertical_fov_radians})) {
      return describe_camera() + " needs a finite pose and field of view, and an orientation other than 0";
    }
  }
  return std::nullopt;
}

std::optional<std::string> normalize_layout(SpaceLayout& layout) {
  size_t camera_count = 0;
  for (const SiteLayout& site : layout.sites) camera_count += site.cameras.size();
  if (layout.sites.size() > RankingSource::kMaxLayoutSiteCount || camera_count > RankingSource::kMaxLayoutCameraCount) {
    return "layout has " + std::to_string(layout.sites.size()) + " sites and " + std::to_string(camera_count) +
           " cameras; the limits are " + std::to_string(RankingSource::kMaxLayoutSiteCount) + " and " +
           std::to_string(RankingSource::kMaxLayoutCameraCount);
  }
  std::set<SiteId> site_ids;
  for (SiteLayout& site : layout.sites) {
    if (auto error = normalize_site(site)) return error;
    if (!site_ids.insert(make_site_id(site.site_name)).second) {
      return "layout repeats site " + quote_text(site.site_name);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> RankingSource::set_stream_names(std::span<const std::string> stream_names) {
  if (stream_names.size() > kMaxRankingLength) {
    return "ranking has " + std::to_string(stream_names.size()) + " streams; the limit is " +
           std::to_string(kMaxRankingLength);
  }
  std::vector<StreamId> ranking;
  for (const std::string& name : stream_names) {
    const auto stream = parse_stream_name(name);
    if (!stream || std::ranges::find(ranking, *stream) != ranking.end()) {
      return "ranking[" + std::to_string(ranking.size()) + "] = " + quote_text(name) +
             (stream ? " is repeated" : " is not of the form SITE/INDEX");
    }
    ranking.push_back(*stream);
  }
  if (site_spellings_.size() > kMaxSiteNameCount) {
    std::erase_if(site_spellings_,
                  [this](const auto& entry) { return std::ranges::count(ranking_, entry.first) == 0; });
  }
  for (size_t index = 0; index < ranking.size(); ++index) {
    const std::string site_name = stream_names[index].substr(0, stream_names[index].find('/'));
    record_site_name(site_name);
    site_spellings_[ranking[index]] = site_name;
  }
  ranking_ = std::move(ranking);
  ranker_->set_current_ranking(ranking_);
  predicted_.clear();
  viewpoint_.reset();
  offline_streams_ = {};
  avoided_streams_.clear();
  ranker_->set_offline_streams({});
  late_sites_ = {};
  ranker_->set_late_sites({});
  return std::nullopt;
}

std::optional<std::string> RankingSource::set_viewpoint(TimePoint now, Viewpoint viewpoint) {
  if (!is_finite(viewpoint.position)) return "viewpoint position must be finite";
  if (!normalize_quaternion(viewpoint.orientation)) return "viewpoint orientation must be finite and other than 0";
  if (const bool is_in_range = viewpoint.fov_radians > 0 && viewpoint.fov_radians <= 2 * std::numbers::pi_v<float>;
      !is_in_range) {
    return "viewpoint fov_radians = " + std::to_string(viewpoint.fov_radians) + " is not in (0, 2 pi]";
  }
  constexpr double kMaxAspectRatio = 1000;
  if (const bool is_in_range = viewpoint.aspect_ratio >= 1 / kMaxAspectRatio &&
                               viewpoint.aspect_ratio <= kMaxAspectRatio &&
                               viewpoint.fov_radians < std::numbers::pi_v<float>;
      viewpoint.aspect_ratio != 0 && !is_in_range) {
    return "viewpoint aspect_ratio = " + std::to_string(viewpoint.aspect_ratio) +
           " must be 0, or in [0.001, 1000] with fov_radians below pi";
  }
  if (viewpoint.max_stream_count == 0 || viewpoint.max_stream_count > kMaxRankingLength) {
    return "viewpoint max_stream_count = " + std::to_string(viewpoint.max_stream_count) + " is not in [1, " +
           std::to_string(kMaxRankingLength) + "]";
  }
  if (!viewpoint_) {
    site_spellings_.clear();
    for (const SiteLayout& site : layout_.sites) record_site_name(site.site_name);
  }
  viewpoint_ = viewpoint;
  predictor_.record_viewpoint(now, viewpoint);
  rank_viewpoint(now);
  return std::nullopt;
}

std::optional<std::string> RankingSource::set_layout(TimePoint now, SpaceLayout layout) {
  if (auto error = normalize_layout(layout)) return error;
  layout_ = std::move(layout);
  configured_dancers_.clear();
  for (const SiteLayout& site : layout_.sites) {
    record_site_name(site.site_name);
    configured_dancers_.push_back(site.dancer_positions);
  }
  apply_live_dancers();
  set_ranker_layout();
  rank_viewpoint(now);
  return std::nullopt;
}

std::optional<std::string> RankingSource::set_hidden_sites(TimePoint now, std::span<const std::string> site_names) {
  if (site_names.size() > kMaxLayoutSiteCount) {
    return "at most " + std::to_string(kMaxLayoutSiteCount) + " sites can be hidden";
  }
  std::set<SiteId> sites;
  for (const std::string& name : site_names) {
    if (!is_valid_name(name)) return "hidden site " + quote_text(name) + " is not a site's name";
    sites.insert(make_site_id(name));
  }
  hidden_sites_ = std::move(sites);
  set_ranker_layout();
  rank_viewpoint(now);
  return std::nullopt;
}

void RankingSource::set_ranker_layout() {
  SpaceLayout visible_layout = layout_;
  std::erase_if(visible_layout.sites,
                [this](const SiteLayout& site) { return hidden_sites_.contains(make_site_id(site.site_name)); });
  ranker_->set_layout(visible_layout);
}

void RankingSource::set_live_dancers(TimePoint now, const SpaceDancers& dancers) {
  live_dancers_.clear();
  for (const SiteDancers& site : dancers.sites) {
    if (site.positions.size() <= kMaxLiveDancerCount) live_dancers_[site.site] = site;
  }
  for (const SiteLayout* site : apply_live_dancers()) ranker_->update_site(*site);
  rank_viewpoint(now);
}

bool RankingSource::record_statuses(TimePoint now, std::span<const StreamStatus> statuses) {
  if (!viewpoint_) return false;
  bool has_changed = late_sites_.record_statuses(now, statuses) && ranker_->set_late_sites(late_sites_.list_sites());
  if (offline_streams_.record_statuses(now, statuses)) {
    std::vector<StreamId> streams = offline_streams_.list_streams();
    if (ranker_->set_offline_streams(streams)) {
      // Hysteresis would let the substitute of a stream that has returned keep its rank.
      if (!std::ranges::includes(streams, avoided_streams_)) ranker_->set_current_ranking({});
      avoided_streams_ = std::move(streams);
      has_changed = true;
    }
  }
  if (has_changed) rank_viewpoint(now);
  return has_changed;
}

std::vector<const SiteLayout*> RankingSource::apply_live_dancers() {
  std::vector<const SiteLayout*> changed_sites;
  for (size_t index = 0; index < layout_.sites.size(); ++index) {
    SiteLayout& site = layout_.sites[index];
    const auto entry = live_dancers_.find(make_site_id(site.site_name));
    DancerPositions positions = entry != live_dancers_.end() ? entry->second.positions : configured_dancers_[index];
    if (entry != live_dancers_.end() && entry->second.is_stage_relative) {
      for (auto& position : positions) position = place_position(site, position);
    }
    if (positions == site.dancer_positions) continue;
    site.dancer_positions = std::move(positions);
    changed_sites.push_back(&site);
  }
  return changed_sites;
}

std::optional<std::string> RankingSource::set_layer_limit(std::string_view stream_name, size_t max_layer_count) {
  const auto stream = parse_stream_name(stream_name);
  if (!stream) return "stream = " + quote_text(stream_name) + " is not of the form SITE/INDEX";
  if (max_layer_count > kMaxLayerCount) {
    return "max_layer_count = " + std::to_string(max_layer_count) + " is not in [0, " + std::to_string(kMaxLayerCount) +
           "]";
  }
  layer_limits_.erase(*stream);
  if (max_layer_count == 0) return std::nullopt;
  if (layer_limits_.size() == kMaxLayerLimitCount) {
    return "at most " + std::to_string(kMaxLayerLimitCount) + " streams can have a layer limit";
  }
  layer_limits_.emplace(*stream, static_cast<uint8_t>(max_layer_count));
  return std::nullopt;
}

std::string RankingSource::get_stream_name(StreamId stream) const {
  const auto spelling = site_spellings_.find(stream);
  return (spelling != site_spellings_.end() ? spelling->second : get_site_name(stream.site)) + "/" +
         std::to_string(stream.camera_index);
}

std::string RankingSource::get_site_name(SiteId site) const {
  const auto entry = site_names_.find(site);
  return entry == site_names_.end() ? "" : entry->second.name;
}

uint8_t RankingSource::get_layer_limit(StreamId stream) const {
  const auto entry = layer_limits_.find(stream);
  return std::min(entry == layer_limits_.end() ? kMaxLayerCount : entry->second,
                  viewpoint_ ? layer_limiter_.get_layer_limit(stream.site) : kMaxLayerCount);
}

std::vector<uint8_t> RankingSource::get_layer_limits() const {
  std::vector<uint8_t> limits;
  limits.reserve(ranking_.size());
  for (const StreamId stream : ranking_) limits.push_back(get_layer_limit(stream));
  return limits;
}

void RankingSource::rank_viewpoint(TimePoint now) {
  if (!viewpoint_) return;
  ranking_ = ranker_->rank_streams(*viewpoint_);
  ranker_->set_current_ranking(ranking_);
  layer_limiter_.update_limits(layout_, *viewpoint_, ranking_);
  predicted_ = predictor_.predict_streams(now, *ranker_, ranking_);
}

void RankingSource::record_site_name(std::string_view name) {
  if (!is_valid_name(name)) return;
  site_names_[make_site_id(name)] = {.name = std::string(name), .update_number = ++name_update_count_};
  if (site_names_.size() <= kMaxSiteNameCount) return;
  std::erase_if(site_names_, [this](const auto& entry) {
    return entry.second.update_number + (kMaxSiteNameCount / 2) < name_update_count_;
  });
  for (const SiteLayout& site : layout_.sites) {
    site_names_.try_emplace(make_site_id(site.site_name), SiteName{.name = site.site_name});
  }
}

}  // namespace viewcast

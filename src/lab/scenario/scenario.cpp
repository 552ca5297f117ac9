#include "lab/scenario/scenario.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "core/base/random.h"

namespace viewcast::scenario {
namespace {

template <typename Item>
std::optional<size_t> find_by_name(const std::vector<Item>& items, std::string_view name) {
  const auto item = std::ranges::find(items, name, &Item::name);
  if (item == items.end()) return std::nullopt;
  return item - items.begin();
}

double get_exposure_period_ms(const Rig& rig) {
  return 1000 / (rig.sensor_fps * (1 + (rig.drift_ppm / 1e6)));
}

}  // namespace

std::vector<LayerSettings> StreamSettings::list_layers() const {
  if (!layers.empty()) return layers;
  return {{.mbps = mbps, .keyframe_interval = keyframe_interval, .keyframe_size_ratio = keyframe_size_ratio}};
}

bool StreamSettings::is_inter_coded() const {
  return std::ranges::any_of(list_layers(), [](const LayerSettings& layer) { return layer.keyframe_interval > 1; });
}

Duration Rig::get_exposure_time(int64_t exposure_index) const {
  return from_milliseconds(phase_ms + (static_cast<double>(exposure_index) * get_exposure_period_ms(*this)));
}

int64_t Rig::find_next_exposure(Duration true_time) const {
  const int64_t index = std::llround((to_milliseconds(true_time) - phase_ms) / get_exposure_period_ms(*this));
  return get_exposure_time(index) < true_time ? index + 1 : index;
}

std::vector<size_t> Viewer::list_site_indexes() const {
  std::vector<size_t> indexes{site_index};
  indexes.insert(indexes.end(), fallback_site_indexes.begin(), fallback_site_indexes.end());
  return indexes;
}

std::optional<size_t> Event::find_failed_gateway_site() const {
  if (const auto* fault = std::get_if<GatewayFault>(&action)) return fault->site_index;
  if (const auto* cut = std::get_if<CutGateway>(&action)) return cut->site_index;
  return std::nullopt;
}

std::optional<size_t> Scenario::find_site(std::string_view site_name) const {
  return find_by_name(sites, site_name);
}

std::optional<size_t> Scenario::find_viewer(std::string_view viewer_name) const {
  return find_by_name(viewers, viewer_name);
}

std::optional<size_t> Scenario::find_source_site(std::string_view stream_name) const {
  const size_t separator_index = stream_name.find('/');
  const auto site_index = find_site(stream_name.substr(0, separator_index));
  if (!site_index || separator_index == std::string_view::npos) return std::nullopt;
  const std::string_view digits = stream_name.substr(separator_index + 1);
  int camera_index = -1;
  std::from_chars(digits.data(), digits.data() + digits.size(), camera_index);
  // Histories compare stream names as text, so only the canonical spelling of the index names a camera.
  const bool exists = camera_index >= 0 && camera_index < sites[*site_index].camera_count;
  return exists && digits == std::to_string(camera_index) ? site_index : std::nullopt;
}

const Link* Scenario::find_link(size_t first_site_index, size_t second_site_index) const {
  const auto link = std::ranges::find_if(links, [&](const Link& each) {
    return std::ranges::is_permutation(each.site_indexes, std::array{first_site_index, second_site_index});
  });
  return link == links.end() ? nullptr : &*link;
}

bool Scenario::has_rig() const {
  return std::ranges::any_of(sites, [](const Site& site) { return site.rig.has_value(); });
}

double Scenario::get_mean_layer_size(const LayerSettings& layer, bool is_keyframe) const {
  const double mean_size = layer.mbps * rate_scale * 1e6 / 8 / stream.fps;
  if (layer.keyframe_interval == 1) return mean_size;
  const double dependent_size =
      mean_size * layer.keyframe_interval / (layer.keyframe_size_ratio + layer.keyframe_interval - 1);
  return is_keyframe ? dependent_size * layer.keyframe_size_ratio : dependent_size;
}

double Scenario::get_max_frame_size() const {
  double max_rate_factor = 1;
  for (const Event& event : events) {
    const auto* change = std::get_if<SetCamera>(&event.action);
    if (change != nullptr) max_rate_factor = std::max(max_rate_factor, change->rate_factor.value_or(1));
  }
  return get_max_frame_size(max_rate_factor);
}

double Scenario::get_max_frame_size(double rate_factor) const {
  double size = 0;
  for (const LayerSettings& layer : stream.list_layers()) {
    size += std::max(get_mean_layer_size(layer, true), get_mean_layer_size(layer, false));
  }
  return size * (1 + stream.size_jitter) * rate_factor;
}

std::string format_stream_name(const Site& site, int camera_index) {
  return fmt::format("{}/{}", site.name, camera_index);
}

uint64_t derive_seed(const Scenario& scenario, std::string_view purpose) {
  uint64_t seed = Random(scenario.seed).draw_bits();
  for (const char character : purpose) seed = Random(seed ^ static_cast<uint8_t>(character)).draw_bits();
  return seed;
}

}  // namespace viewcast::scenario

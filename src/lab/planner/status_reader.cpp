// Polls status documents, and reads the fields that a plan needs.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/base/identifiers.h"
#include "lab/planner/space_recording.h"
#include "lab/scenario/file_format.h"
#include "platform/files/json_field.h"

namespace viewcast::planner {
namespace {

constexpr NumberRange kMeasurementRange{0, 1e12};
constexpr NumberRange kCameraIndexRange{0, UINT16_MAX};
// The status tells whether a layer is inter-coded and how large its key frames are, but not how often they come.
constexpr double kAssumedKeyframeIntervalS = 2;

std::vector<JsonField> get_list(const JsonField& object, std::string_view key) {
  return object.get_member(key).get_elements(0, SIZE_MAX);
}

double get_measurement(const JsonField& object, std::string_view key) {
  return object.get_member(key).get_number(kMeasurementRange);
}

// Older releases omit the key, and newer ones give null for an unknown value.
std::optional<double> find_measurement(const JsonField& object, std::string_view key) {
  const auto field = object.find_member(key);
  return field && !field->get_value().is_null() ? std::optional(field->get_number(kMeasurementRange)) : std::nullopt;
}

// What the layer would add to its rate if its advice allowed that.
double get_withheld_mbps(const JsonField& layer) {
  return std::max(0.0,
                  find_measurement(layer, "unadvised_rate_mbps").value_or(0) - get_measurement(layer, "rate_mbps"));
}

std::vector<scenario::LayerSettings> read_layers(const JsonField& camera, double fps) {
  std::vector<scenario::LayerSettings> layers;
  double utility = 0;
  for (const JsonField& object : get_list(camera, "layers")) {
    utility += get_measurement(object, "added_utility");
    scenario::LayerSettings layer{.mbps = get_measurement(object, "rate_mbps"), .utility = utility};
    if (layer.mbps == 0 || utility == 0) return {};
    if (object.find_boolean("is_inter_coded") == true) {
      layer.keyframe_interval = static_cast<int>(std::lround(kAssumedKeyframeIntervalS * fps));
      const double mean_frame_size = std::max(layer.mbps * 1e3 / 8 * get_measurement(object, "period_ms"), 1.0);
      layer.keyframe_size_ratio = std::clamp(get_measurement(object, "burst_bytes") / mean_frame_size, 1.0, 100.0);
    }
    layer.mbps += get_withheld_mbps(object);
    layers.push_back(layer);
  }
  for (scenario::LayerSettings& layer : layers) layer.utility /= utility;
  return layers;
}

void read_cameras(const JsonField& gateway, SiteSamples& site, SpaceRecording& recording) {
  for (const JsonField& camera : get_list(gateway, "cameras")) {
    const double mbps = get_measurement(camera, "rate_mbps");
    if (camera.find_boolean("is_publishing") != true || mbps == 0) continue;
    const int index = camera.get_member("index").get_integer(kCameraIndexRange);
    double withheld_mbps = 0;
    for (const JsonField& layer : get_list(camera, "layers")) withheld_mbps += get_withheld_mbps(layer);
    site.has_advised_rates |= withheld_mbps > 0;
    site.camera_rates_mbps[index].push_back(mbps + withheld_mbps);
    if (const auto objects = get_list(camera, "layers"); !objects.empty())
      site.camera_periods_ms[index].push_back(get_measurement(objects.front(), "period_ms"));
    const double delay_ms = camera.get_member("publish_delay_ms").get_number({-1e12, 1e12});
    site.publish_delays_ms[index].push_back(std::max(delay_ms, 0.0));
    std::vector<scenario::LayerSettings> layers = read_layers(camera, recording.fps);
    if (layers.size() >= recording.layers.size()) recording.layers = std::move(layers);
  }
}

void read_links(const JsonField& gateway, SiteSamples& site) {
  for (const JsonField& peer : get_list(gateway, "sites")) {
    const JsonField link = peer.get_member("link");
    if (link.get_value().is_null()) continue;
    LinkSamples& samples = site.links[peer.get_member("site").get_string()];
    samples.capacities_mbps.push_back(get_measurement(link, "capacity_mbps"));
    samples.delays_ms.push_back(get_measurement(link, "delay_ms"));
    samples.losses_percent.push_back(get_measurement(link, "loss_percent"));
  }
}

void read_viewers(const JsonField& gateway, double time_s, SiteSamples& site) {
  std::map<std::string, scenario::RankingEntry> rankings;
  for (const JsonField& viewer : get_list(gateway, "viewers")) {
    const std::string key = viewer.get_member("name").get_string() + " " + viewer.get_member("address").get_string();
    ViewerSamples& samples = site.viewers[key];
    const auto sync_scope = viewer.find_member("sync_scope");
    if (sync_scope && sync_scope->get_string() == "site") samples.sync_scope = scenario::SyncScope::kSite;
    if (sync_scope && sync_scope->get_string() == "independent") samples.sync_scope = scenario::SyncScope::kIndependent;
    samples.deadline_ms = find_measurement(viewer, "deadline_ms");
    samples.accepts_partial_frames = viewer.find_boolean("accepts_partial_frames").value_or(true);
    samples.is_outside = viewer.find_boolean("is_outside").value_or(false);
    scenario::RankingEntry ranking;
    for (const JsonField& entry : get_list(viewer, "ranking")) {
      const auto detail = entry.find_member("detail");
      const std::string cause = detail ? detail->get_member("cause").get_string() : "";
      if (cause == "not_permitted") continue;  // No line would bring it to this viewer.
      ranking.streams.push_back(entry.get_member("stream").get_string());
      if (const auto limit = entry.find_integer("layer_limit", {1, kMaxLayerCount}))
        ranking.layer_limits[ranking.streams.back()] = *limit;
      if (cause == "last_hop_full") samples.full_last_hop_mbps.push_back(get_measurement(viewer, "capacity_mbps"));
    }
    rankings[key] = std::move(ranking);
  }
  // A viewer that has left gets an empty ranking.
  for (auto& [key, samples] : site.viewers) {
    scenario::RankingEntry& ranking = rankings[key];
    ranking.time_s = time_s;
    if (samples.rankings.empty() || !is_same_view(samples.rankings.back(), ranking))
      samples.rankings.push_back(ranking);
  }
}

}  // namespace

void add_status(SpaceRecording& recording, double time_s, std::string_view status_json) {
  JsonField::Document document{.file_name = "the gateway's status"};
  const nlohmann::json json = parse_json(status_json, document.file_name);
  recording.duration_s = time_s;
  const JsonField status(json, "", document);
  recording.site_urls.clear();
  for (const JsonField& url : get_list(status, "site_urls")) recording.site_urls.push_back(url.get_string());
  for (const JsonField& gateway : get_list(status, "gateways")) {
    // A standby repeats the figures of its active sibling. Older releases have no active_index.
    const auto active_index = gateway.find_member("active_index");
    if (gateway.find_boolean("is_active") != true && (!active_index || active_index->get_value().is_null())) continue;
    recording.deadline_ms = get_measurement(gateway, "deadline_ms");
    recording.fps = gateway.get_member("frames_per_second").get_number(scenario::kFrameRateRange);
    SiteSamples& site = recording.sites[gateway.get_member("site").get_string()];
    site.uplinks_mbps.push_back(get_measurement(gateway, "uplink_mbps"));
    site.uplink_limit_mbps = find_measurement(gateway, "uplink_limit_mbps");
    site.downlinks_mbps.push_back(get_measurement(gateway, "downlink_mbps"));
    if (const JsonField time = gateway.get_member("time");
        time.get_member("reference_state").get_string() == "tracking") {
      site.reference_errors_ms.push_back(get_measurement(time, "reference_error_ms"));
    }
    read_cameras(gateway, site, recording);
    read_links(gateway, site);
    read_viewers(gateway, time_s, site);
  }
}

SpaceRecording record_space(const StatusSource& source, const std::string& url, double duration_s,
                            std::vector<std::string>& warnings) {
  SpaceRecording recording;
  add_status(recording, 0, source.fetch_status_json(url));
  std::vector<std::string> urls = recording.site_urls;
  std::erase(urls, url);
  urls.insert(urls.begin(), url);
  size_t failure_count = 0;
  std::string first_error;
  for (const double start_time_s = source.get_time_s(); source.get_time_s() - start_time_s < duration_s;) {
    std::string status_json;
    try {
      status_json = source.fetch_status_json(urls[failure_count % urls.size()]);
    } catch (const std::runtime_error& error) {
      if (failure_count++ == 0) first_error = error.what();
      continue;
    }
    add_status(recording, source.get_time_s() - start_time_s, status_json);
  }
  if (failure_count > 0) {
    warnings.push_back(fmt::format("the recording spans {:.0f} s, and lacks {} samples; the first failure: {}",
                                   recording.duration_s, failure_count, first_error));
  }
  return recording;
}

}  // namespace viewcast::planner

// Reads a scenario's settings, sites, links and viewers, and applies command-line overrides.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/base/identifiers.h"
#include "core/gateway_context/gateway_config.h"
#include "core/wire/edge_messages.h"
#include "core/wire/view_messages.h"
#include "lab/scenario/access_line_format.h"
#include "lab/scenario/file_format.h"
#include "lab/scenario/scenario_file.h"
#include "platform/files/read_file.h"

namespace viewcast::scenario {
namespace {

constexpr size_t kMaxScenarioSiteCount = 1024;
constexpr size_t kMaxViewerCount = 20000;
constexpr size_t kMaxListLength = 1000000;
constexpr NumberRange kCoordinateRangeM{-1e6, 1e6};
constexpr double kMinFrameSize = 32;
constexpr double kMaxScenarioFrameSize = 8e6;
// Allows for rates that were rounded one by one.
constexpr double kLayerSumTolerance = 0.01;

std::vector<JsonField> read_optional_list(const JsonField& object, std::string_view key, size_t max_count) {
  const auto list = object.find_member(key);
  return list ? list->get_elements(0, max_count) : std::vector<JsonField>{};
}

Vector3 read_vector(const JsonField& field) {
  Vector3 vector{};
  std::ranges::transform(field.get_elements(3, 3), vector.begin(),
                         [](const JsonField& element) { return element.get_number(kCoordinateRangeM); });
  return vector;
}

// Site identifiers and some file systems ignore letter case, so names must differ by more than that.
std::string read_unique_name(const JsonField& object, std::set<SiteId>& used_hashes) {
  const JsonField field = object.get_member("name");
  std::string name = field.get_string();
  if (!is_valid_name(name)) {
    field.reject_value(
        fmt::format("1 to {} letters, digits, '-', '_' or '.', starting with a letter or digit", kMaxNameLength));
  }
  if (!used_hashes.insert(make_site_id(name)).second) field.reject_value("a name that no earlier entry has");
  return name;
}

// `settings` keeps the values of absent keys.
void read_keyframe_settings(const JsonField& object, auto& settings) {
  settings.keyframe_interval =
      object.find_integer("keyframe_interval", {1, 100000}).value_or(settings.keyframe_interval);
  settings.keyframe_size_ratio =
      object.find_number("keyframe_size_ratio", {0.1, 100}).value_or(settings.keyframe_size_ratio);
}

std::vector<LayerSettings> read_layers(const JsonField& list, const LayerSettings& defaults) {
  std::vector<LayerSettings> layers;
  const std::vector<JsonField> objects = list.get_elements(1, kMaxLayerCount);
  for (const JsonField& object : objects) {
    const double lower_utility = layers.empty() ? 0 : layers.back().utility;
    LayerSettings& layer = layers.emplace_back(defaults);
    layer.mbps = object.get_member("mbps").get_number(kRateRangeMbps);
    const JsonField utility = object.get_member("utility");
    layer.utility = utility.get_number({0, 1});
    if (layer.utility <= lower_utility)
      utility.reject_value(fmt::format("a cumulative utility above {}", lower_utility));
    if (layers.size() == objects.size() && layer.utility != 1) utility.reject_value("1 for the last layer");
    read_keyframe_settings(object, layer);
  }
  return layers;
}

StreamSettings read_stream_settings(const JsonField& object) {
  StreamSettings stream;
  stream.fps = object.find_number("fps", kFrameRateRange).value_or(stream.fps);
  stream.mbps = object.find_number("mbps", kRateRangeMbps).value_or(stream.mbps);
  stream.follows_advice = object.find_boolean("follow_advice").value_or(false);
  stream.size_jitter = object.find_number("size_jitter", {0, 1}).value_or(stream.size_jitter);
  read_keyframe_settings(object, stream);
  const auto layers = object.find_member("layers");
  if (!layers) return stream;
  stream.layers = read_layers(*layers, stream.list_layers().front());
  double total_mbps = 0;
  for (const LayerSettings& layer : stream.layers) total_mbps += layer.mbps;
  if (const auto mbps = object.find_member("mbps"); !mbps) {
    stream.mbps = total_mbps;
  } else if (std::abs(stream.mbps - total_mbps) > total_mbps * kLayerSumTolerance) {
    mbps->reject_value(fmt::format("the sum of the layers' mbps, {:g}", total_mbps));
  }
  return stream;
}

Rig read_rig(const JsonField& object) {
  return {.sensor_fps = object.get_member("sensor_fps").get_number(kFrameRateRange),
          .phase_ms = object.find_number("phase_ms", kPhaseRangeMs).value_or(0),
          .drift_ppm = object.find_number("drift_ppm", kSkewRangePpm).value_or(0),
          .publish_delay_ms = object.find_number("publish_delay_ms", kDelayRangeMs).value_or(0)};
}

Site read_site(const JsonField& object, std::set<SiteId>& used_hashes) {
  Site site;
  site.name = read_unique_name(object, used_hashes);
  site.uplink_mbps = object.get_member("uplink_mbps").get_number(kRateRangeMbps);
  site.downlink_mbps = object.get_member("downlink_mbps").get_number(kRateRangeMbps);
  site.gateway_count = object.find_integer("gateway_count", {1, kMaxGatewaysPerSite}).value_or(site.gateway_count);
  site.role = find_enumerator<SiteRole>(object, "role", kSiteRoleNames).value_or(site.role);
  site.camera_count = site.is_edge() ? object.find_integer("camera_count", {0, 0}).value_or(0)
                                     : object.get_member("camera_count").get_integer({0, kMaxCamerasPerSite});
  if (const auto stage = object.find_member("stage")) site.stage = read_vector(*stage);
  site.clock_offset_ms = object.find_number("clock_offset_ms", kClockOffsetRangeMs);
  site.clock_skew_ppm = object.find_number("clock_skew_ppm", kSkewRangePpm);
  site.is_behind_nat = object.find_boolean("behind_nat").value_or(false);
  if (const auto error = object.find_member("wall_clock_error_ms"))
    site.wall_clock_error_ms =
        error->get_value().is_null() ? std::nullopt : std::optional(error->get_number({0, 1000}));
  if (const auto rig = object.find_member("rig")) site.rig = read_rig(*rig);
  site.uplink_queue = read_queue_settings(object, "uplink_queue");
  site.downlink_queue = read_queue_settings(object, "downlink_queue");
  if (const auto host = object.find_member("host")) site.host = read_host_settings(*host);
  return site;
}

LinkSettings read_link_settings(const JsonField& object) {
  LinkSettings settings;
  read_link_change(object).apply_to(settings);
  settings.mbps = object.get_member("mbps").get_number(kRateRangeMbps);
  settings.queue = read_queue_settings(object, "queue");
  return settings;
}

std::vector<Link> read_links(const JsonField& root, const Scenario& scenario) {
  std::vector<Link> links;
  std::set<std::pair<size_t, size_t>> linked_pairs;
  for (const JsonField& object : read_optional_list(root, "links", kMaxListLength)) {
    const JsonField sites = object.get_member("sites");
    Link link{read_site_pair(sites, scenario), read_link_settings(object)};
    link.settings.delay_ms = object.get_member("delay_ms").get_number(kDelayRangeMs);
    if (!linked_pairs.insert(std::minmax(link.site_indexes[0], link.site_indexes[1])).second) {
      sites.reject_value("a pair that no earlier link has");
    }
    links.push_back(link);
  }
  return links;
}

RankingEntry read_ranking_entry(const JsonField& object, const Scenario& scenario) {
  RankingEntry entry{.time_s = object.get_member("time_s").get_number(kTimeRangeS)};
  const auto limits = object.find_member("layer_limits");
  for (const JsonField& field : object.get_member("streams").get_elements(0, kMaxRankingLength)) {
    std::string stream = read_stream_name(field, scenario);
    if (std::ranges::count(entry.streams, stream) > 0) field.reject_value("a stream that is ranked only once");
    if (const auto limit = limits ? limits->find_integer(stream, {1, kMaxLayerCount}) : std::nullopt)
      entry.layer_limits[stream] = *limit;
    entry.streams.push_back(std::move(stream));
  }
  return entry;
}

KeyPose read_key_pose(const JsonField& object) {
  return {object.get_member("time_s").get_number(kTimeRangeS), read_vector(object.get_member("position")),
          read_vector(object.get_member("look_at"))};
}

template <typename Entry>
void append_in_time_order(const JsonField& object, Entry entry, std::vector<Entry>& entries) {
  if (!entries.empty() && entry.time_s < entries.back().time_s) {
    object.get_member("time_s").reject_value(fmt::format("at least the previous time_s, {}", entries.back().time_s));
  }
  entries.push_back(std::move(entry));
}

std::vector<size_t> read_fallback_sites(const JsonField& object, const Scenario& scenario, const Viewer& viewer) {
  std::vector<size_t> indexes;
  for (const JsonField& field : read_optional_list(object, "fallback_sites", kMaxScenarioSiteCount)) {
    const size_t index = read_site_index(field, scenario);
    if (!scenario.is_spectator(viewer)) field.reject_value("none, since the viewer's site is no edge site");
    if (!scenario.sites[index].is_edge() || scenario.find_link(viewer.site_index, index) == nullptr)
      field.reject_value("an edge site that has a link to the viewer's site");
    if (std::ranges::count(indexes, index) > 0) field.reject_value("a site that is listed only once");
    indexes.push_back(index);
  }
  return indexes;
}

Viewer read_viewer(const JsonField& object, const Scenario& scenario, std::set<SiteId>& used_hashes) {
  Viewer viewer;
  viewer.name = read_unique_name(object, used_hashes);
  viewer.site_index = read_site_index(object.get_member("site"), scenario);
  const auto poses = object.find_member("poses");
  if (poses.has_value() == object.find_member("rankings").has_value()) {
    object.reject_value("either rankings or poses in it");
  }
  for (const JsonField& entry : read_optional_list(object, "rankings", kMaxListLength)) {
    append_in_time_order(entry, read_ranking_entry(entry, scenario), viewer.rankings);
  }
  if (poses) {
    for (const JsonField& pose : poses->get_elements(1, kMaxListLength)) {
      append_in_time_order(pose, read_key_pose(pose), viewer.poses);
    }
  }
  viewer.max_streams = object.find_integer("max_streams", {1, kMaxRankingLength}).value_or(viewer.max_streams);
  viewer.fov_deg = object.find_number("fov_deg", {1, 360}).value_or(viewer.fov_deg);
  if (const auto ranker = object.find_member("ranker")) viewer.ranker = ranker->get_string();
  if (const auto last_hop = object.find_member("last_hop")) {
    viewer.last_hop = read_link_settings(*last_hop);
    viewer.uses_access_line = last_hop->find_boolean("uses_access_line").value_or(false);
  }
  viewer.deadline_ms = object.find_number("deadline_ms", {1, scenario.get_default_deadline_ms(viewer)});
  viewer.fallback_site_indexes = read_fallback_sites(object, scenario, viewer);
  viewer.sync_scope = find_enumerator<SyncScope>(object, "sync_scope", kSyncScopeNames).value_or(viewer.sync_scope);
  viewer.accepts_partial_frames = object.find_boolean("partial_frames").value_or(true);
  const auto has_limits = [](const RankingEntry& entry) { return !entry.layer_limits.empty(); };
  if (!viewer.accepts_partial_frames && std::ranges::any_of(viewer.rankings, has_limits))
    object.get_member("partial_frames").reject_value("true, since a ranking has layer_limits");
  return viewer;
}

void read_run_settings(const JsonField& root, Scenario& scenario) {
  if (const auto version = root.find_member("format_version"); version && version->get_value() != kFormatVersion) {
    version->reject_value(fmt::format("{}", kFormatVersion));
  }
  scenario.name = root.get_member("name").get_string();
  if (const auto seed = root.find_member("seed")) {
    if (!seed->get_value().is_number_unsigned()) seed->reject_value("an integer that is not negative");
    scenario.seed = seed->get_value().get<uint64_t>();
  }
  scenario.duration_s = root.get_member("duration_s").get_number(kDurationRangeS);
  scenario.warmup_s = root.find_number("warmup_s", {0, scenario.duration_s}).value_or(0);
  scenario.deadline_ms = root.find_number("deadline_ms", {1, kDelayRangeMs.maximum}).value_or(scenario.deadline_ms);
  scenario.audience_deadline_ms = root.find_number("audience_deadline_ms", {1, to_milliseconds(kMaxAudienceDeadline)})
                                      .value_or(scenario.audience_deadline_ms);
  scenario.rate_scale = root.find_number("rate_scale", kRateScaleRange).value_or(scenario.rate_scale);
  scenario.queue_ms = root.find_number("queue_ms", {0.1, kDelayRangeMs.maximum}).value_or(scenario.queue_ms);
  if (const auto policy = root.find_member("policy")) scenario.policy = policy->get_string();
  if (const auto stream = root.find_member("stream")) scenario.stream = read_stream_settings(*stream);
}

void check_frame_sizes(const Scenario& scenario, std::string_view source_name) {
  const double largest_size = scenario.get_max_frame_size();
  if (scenario.get_mean_frame_size() >= kMinFrameSize && largest_size <= kMaxScenarioFrameSize) return;
  throw InputError(fmt::format(
      "{}: stream.mbps {} at stream.fps {} and rate_scale {} gives frames of {:.0f} bytes on average and, with "
      "the largest rate_factor, {:.0f} at most, expected {} to {}",
      source_name, scenario.stream.mbps, scenario.stream.fps, scenario.rate_scale, scenario.get_mean_frame_size(),
      largest_size, kMinFrameSize, kMaxScenarioFrameSize));
}

double check_option(std::string_view option, double value, NumberRange range) {
  if (value >= range.minimum && value <= range.maximum) return value;
  throw InputError(
      fmt::format("{} is {}, expected a number from {} to {}", option, value, range.minimum, range.maximum));
}

}  // namespace

size_t read_site_index(const JsonField& field, const Scenario& scenario) {
  const auto site_index = scenario.find_site(field.get_string());
  if (!site_index) field.reject_value("the name of a site, in the same letter case");
  return *site_index;
}

std::array<size_t, 2> read_site_pair(const JsonField& field, const Scenario& scenario) {
  const auto sites = field.get_elements(2, 2);
  const std::array site_indexes{read_site_index(sites[0], scenario), read_site_index(sites[1], scenario)};
  if (site_indexes[0] == site_indexes[1]) field.reject_value("two different sites");
  return site_indexes;
}

std::string read_stream_name(const JsonField& field, const Scenario& scenario) {
  std::string stream = field.get_string();
  if (!scenario.find_source_site(stream)) field.reject_value("SITE/INDEX, with INDEX below the site's camera_count");
  return stream;
}

LinkChange read_link_change(const JsonField& object) {
  LinkChange change;
  for (const LinkField& field : kLinkFields) {
    if (const auto value = object.find_number(field.key, field.range)) {
      change.assignments.push_back({field.member, *value});
    }
  }
  return change;
}

Scenario parse_scenario(std::string_view text, const std::string& file_name, std::vector<std::string>& warnings) {
  const nlohmann::json json = parse_json(text, file_name);
  JsonField::Document document{.file_name = file_name};
  const JsonField root(json, "", document);
  Scenario scenario;
  read_run_settings(root, scenario);
  std::set<SiteId> site_hashes;
  for (const JsonField& site : root.get_member("sites").get_elements(1, kMaxScenarioSiteCount)) {
    scenario.sites.push_back(read_site(site, site_hashes));
  }
  scenario.links = read_links(root, scenario);
  std::set<SiteId> viewer_hashes;
  for (const JsonField& viewer : root.get_member("viewers").get_elements(0, kMaxViewerCount)) {
    scenario.viewers.push_back(read_viewer(viewer, scenario, viewer_hashes));
  }
  for (const JsonField& event : read_optional_list(root, "events", kMaxListLength)) {
    scenario.events.push_back(read_event(event, scenario));
  }
  std::ranges::stable_sort(scenario.events, {}, &Event::time_s);
  check_frame_sizes(scenario, file_name);
  root.report_unknown_members(warnings);
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path) {
  const std::string text = read_file(path, kMaxScenarioFileSize);
  std::vector<std::string> warnings;
  Scenario scenario = parse_scenario(text, path.string(), warnings);
  for (const std::string& warning : warnings) fmt::print(stderr, "viewcast: {}\n", warning);
  return scenario;
}

void apply_overrides(const Overrides& overrides, Scenario& scenario) {
  scenario.seed = overrides.seed.value_or(scenario.seed);
  if (overrides.rate_scale) {
    scenario.rate_scale = check_option("--rate-scale", *overrides.rate_scale, kRateScaleRange);
    check_frame_sizes(scenario, "--rate-scale");
  }
  if (overrides.duration_s) {
    scenario.duration_s = check_option("--duration-s", *overrides.duration_s, kDurationRangeS);
    if (scenario.warmup_s >= scenario.duration_s) scenario.warmup_s = scenario.duration_s / 2;
  }
  scenario.policy = overrides.policy.value_or(scenario.policy);
}

}  // namespace viewcast::scenario

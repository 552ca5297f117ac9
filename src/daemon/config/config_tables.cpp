#include "daemon/config/config_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>

#include "core/base/error.h"
#include "core/wire/grid_messages.h"
#include "platform/runtime/address_text.h"

#include "core/view/stage_placement.h"

namespace viewcast {
namespace {

constexpr double kMaxCoordinate = 1e6;
constexpr double kMinRateMbps = 0.001;
constexpr double kMaxRateMbps = 1e6;

template <typename Parser>
auto parse_field(const TomlField& field, const Parser& parse_text) {
  const std::string text = field.read_string();
  try {
    return parse_text(text);
  } catch (const InputError& error) {
    field.reject_value(error.what());
  }
}

// Two spellings of one address get the same text.
std::string normalize_dialed_address(std::string text) {
  const std::optional<SocketAddress> address = parse_socket_address(text);
  if (check_address_text(text) == 0 || (address && is_wildcard_address(*address))) {
    throw InputError("expected an address and a port that can be dialed");
  }
  std::ranges::transform(text, text.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return address ? format_socket_address(*address) : text;
}

IpNetwork parse_ip_network(std::string_view text) {
  const std::string_view ip_text = text.substr(0, text.find('/'));
  const std::string_view length_text = text.substr(std::min(ip_text.size() + 1, text.size()));
  const bool is_ipv6 = ip_text.find(':') != std::string_view::npos;
  const auto address = parse_socket_address(is_ipv6 ? fmt::format("[{}]:1", ip_text) : fmt::format("{}:1", ip_text));
  uint8_t length = 0;
  const auto [end, error] = std::from_chars(length_text.begin(), length_text.end(), length);
  const unsigned prefix_length = length + (is_ipv6 ? 0 : IpNetwork::kIpv4PrefixOffset);
  if (!address || address->is_ipv4() == is_ipv6 || error != std::errc() || end != length_text.end() ||
      prefix_length > IpNetwork::kMaxPrefixLength) {
    throw InputError("expected a network such as 192.168.1.0/24 or 2001:db8::/48");
  }
  return {.ip = address->ip, .prefix_length = prefix_length};
}

template <size_t kCount>
std::array<float, kCount> read_floats(const TomlField& field) {
  std::array<float, kCount> values{};
  std::ranges::transform(field.read_array(kCount, kCount), values.begin(), [](const TomlField& element) {
    return static_cast<float>(element.read_number(-kMaxCoordinate, kMaxCoordinate));
  });
  return values;
}

std::vector<std::string> read_strings(const TomlField& table, std::string_view key) {
  std::vector<std::string> strings;
  for (const TomlField& element : read_optional_array(table, key, kMaxListLength)) {
    strings.push_back(element.read_string());
  }
  return strings;
}

float read_fov_radians(const std::optional<TomlField>& field, double default_degrees) {
  return static_cast<float>((field ? field->read_number(1, 360) : default_degrees) * std::numbers::pi / 180);
}

std::array<float, 4> read_orientation(const TomlField& field) {
  std::array<float, 4> quaternion = read_floats<4>(field);
  const float norm = std::hypot(std::hypot(quaternion[0], quaternion[1]), quaternion[2], quaternion[3]);
  if (std::abs(norm - 1) > 0.02F) field.reject_value(fmt::format("expected a unit quaternion; its norm is {}", norm));
  for (float& component : quaternion) component /= norm;
  return quaternion;
}

std::vector<IpNetwork> read_networks(const TomlField& table, const char* key) {
  std::vector<IpNetwork> networks;
  for (const TomlField& network : read_optional_array(table, key, kMaxListLength)) {
    networks.push_back(parse_field(network, parse_ip_network));
  }
  return networks;
}

PoseOrigin read_pose_origin(const std::optional<TomlField>& field) {
  if (!field) return PoseOrigin::kSpace;
  const std::string origin = field->read_string();
  if (origin != "space" && origin != "stage") field->reject_value("expected space or stage");
  return origin == "stage" ? PoseOrigin::kStage : PoseOrigin::kSpace;
}

}  // namespace

SocketAddress FileContext::read_local_address(const TomlField& field) const {
  return parse_field(field, resolve_address);
}

std::filesystem::path FileContext::read_path(const std::optional<TomlField>& field) const {
  if (!field) return {};
  const std::string text = field->read_string();
  if (text.empty() || text.find('\0') != std::string::npos) field->reject_value("expected a file's path");
  return directory / text;
}

std::vector<TomlField> read_optional_array(const TomlField& table, std::string_view key, size_t max_count) {
  const std::optional<TomlField> field = table.find_field(key);
  return field ? field->read_array(0, max_count) : std::vector<TomlField>{};
}

std::string read_name(const TomlField& field) {
  std::string name = field.read_string();
  if (!is_valid_name(name)) {
    field.reject_value(fmt::format("expected 1 to {} letters, digits, '-', '_' or '.', starting with a letter or digit",
                                   kMaxNameLength));
  }
  return name;
}

std::vector<std::string> read_addresses(const TomlField& field, size_t min_count) {
  std::vector<std::string> addresses;
  for (const TomlField& element : field.read_array(min_count, kMaxGatewaysPerSite)) {
    const std::string address = parse_field(element, normalize_dialed_address);
    if (std::ranges::count(addresses, address) > 0) element.reject_value("the address is listed twice");
    addresses.push_back(address);
  }
  return addresses;
}

BitRate read_rate(const TomlField& field) {
  return BitRate::from_mbps(field.read_number(kMinRateMbps, kMaxRateMbps));
}

Duration read_deadline(const TomlField& field) {
  return from_milliseconds(field.read_number(20, 10'000));
}

void check_version(const TomlField& document) {
  if (const auto field = document.find_field("version")) {
    std::ignore = field->read_integer(kGatewayFileVersion, kGatewayFileVersion);
  }
}

void read_site(const TomlField& table, std::vector<std::string_view> further_keys, GatewayFile& file) {
  further_keys.insert(further_keys.begin(),
                      {"name", "gateways", "public_addresses", "uplink_mbps", "downlink_mbps", "uplink_limit_mbps",
                       "stage", "stage_yaw_deg", "dancer_positions", "dscp", "starts_off_air", "local_networks"});
  table.check_table(further_keys);
  GatewayConfig& config = file.gateway;
  config.layout.site_name = read_name(table.get_field("name"));
  if (const auto field = table.find_field("gateways")) file.addresses.site_gateways = read_addresses(*field, 0);
  if (const auto field = table.find_field("public_addresses")) {
    file.addresses.public_addresses = read_addresses(*field, 0);
  }
  if (const auto field = table.find_field("dscp")) file.dscp = static_cast<uint8_t>(field->read_integer(0, 63));
  if (const auto field = table.find_field("starts_off_air")) config.starts_off_air = field->read_boolean();
  config.local_networks = read_networks(table, "local_networks");
  // An empty list means that nobody is inside, whereas an empty member means the default. No viewer has the address
  // "::".
  if (table.find_field("local_networks") && config.local_networks.empty()) config.local_networks.emplace_back();
  config.uplink_capacity = read_rate(table.get_field("uplink_mbps"));
  config.downlink_capacity = read_rate(table.get_field("downlink_mbps"));
  if (const auto field = table.find_field("uplink_limit_mbps")) config.uplink_limit = read_rate(*field);
  if (const auto field = table.find_field("stage")) config.layout.stage = read_floats<3>(*field);
  if (const auto field = table.find_field("stage_yaw_deg")) {
    config.layout.stage_yaw_radians = static_cast<float>(field->read_number(-360, 360) * std::numbers::pi / 180);
  }
  for (const TomlField& position : read_optional_array(table, "dancer_positions", kMaxDancerCount)) {
    config.layout.dancer_positions.push_back(read_floats<3>(position));
  }
}

void read_space(const TomlField& table, GatewayConfig& config) {
  table.check_table({"frames_per_second", "deadline_ms", "sync_scope", "policy", "sites"});
  for (const TomlField& field : read_optional_array(table, "sites", kMaxSiteCount))
    config.site_names.push_back(read_name(field));
  if (const auto field = table.find_field("frames_per_second")) {
    config.frames_per_second = static_cast<float>(field->read_number(0.1, kMaxFramesPerSecond));
  }
  if (const auto field = table.find_field("deadline_ms")) config.deadline = read_deadline(*field);
  if (const auto field = table.find_field("sync_scope")) {
    const std::string scope = field->read_string();
    if (scope != "space" && scope != "site") field->reject_value("expected space or site");
    config.sync_scope = scope == "site" ? SyncScope::kSite : SyncScope::kSpace;
  }
  if (const auto field = table.find_field("policy")) {
    const std::optional<Policy> policy = parse_policy(field->read_string());
    if (!policy) field->reject_value("expected viewcast, or the name of a baseline policy");
    config.policy = *policy;
  }
}

void read_cameras(const TomlField& document, GatewayFile& file) {
  std::vector<CameraLayout>& cameras = file.gateway.layout.cameras;
  PoseOrigin site_origin = PoseOrigin::kSpace;
  for (const TomlField& table : read_optional_array(document, "cameras", kMaxCamerasPerSite)) {
    // Only `viewcast capture` reads depth_correction.
    table.check_table({"index", "relative_to", "position", "orientation", "horizontal_fov_deg", "vertical_fov_deg",
                       "depth_correction"});
    const PoseOrigin origin = read_pose_origin(table.find_field("relative_to"));
    if (!cameras.empty() && origin != site_origin) table.reject_value("relative_to differs from the first camera's");
    site_origin = origin;
    const TomlField index_field = table.get_field("index");
    const auto index = static_cast<uint16_t>(index_field.read_integer(0, UINT16_MAX));
    if (std::ranges::count(cameras, index, &CameraLayout::camera_index) > 0) {
      index_field.reject_value("an earlier camera has the same index");
    }
    cameras.push_back({.camera_index = index,
                       .position = read_floats<3>(table.get_field("position")),
                       .orientation = read_orientation(table.get_field("orientation")),
                       .horizontal_fov_radians = read_fov_radians(table.find_field("horizontal_fov_deg"), 90),
                       .vertical_fov_radians = read_fov_radians(table.find_field("vertical_fov_deg"), 60)});
  }
  if (site_origin == PoseOrigin::kSpace) return;
  file.stage_relative_layout = file.gateway.layout;
  file.gateway.layout = place_site(file.gateway.layout);
}

TimeSourceConfig read_time(const TomlField& table, const FileContext& context) {
  table.check_table({"source", "chrony_address", "wall_clock_error_ms"});
  const std::optional<TomlField> address = table.find_field("chrony_address");
  const std::optional<TomlField> error = table.find_field("wall_clock_error_ms");
  std::string source = error ? "wall_clock" : "chrony";
  if (const auto field = table.find_field("source")) {
    source = field->read_string();
    if (source != "chrony" && source != "wall_clock" && source != "none") {
      field->reject_value("expected chrony, wall_clock or none");
    }
  }
  if (address && source != "chrony") address->reject_value("the time source is " + source);
  if (error && source != "wall_clock") error->reject_value("the time source is " + source);
  if (source == "none") return {};
  if (source == "chrony")
    return {.chrony_address = address ? context.read_local_address(*address) : kDefaultChronyAddress};
  return {.wall_clock_error = from_milliseconds(table.get_field("wall_clock_error_ms").read_number(0, 10'000))};
}

HttpConfig read_http(const TomlField& table, const FileContext& context) {
  table.check_table({"listen", "tls_certificate", "tls_key", "token_file", "allowed_hosts", "allowed_origins",
                     "site_urls", "viewer_credential", "trusted_proxies"});
  return {.listen_address = context.read_local_address(table.get_field("listen")),
          .tls_certificate_file = context.read_path(table.find_field("tls_certificate")),
          .tls_key_file = context.read_path(table.find_field("tls_key")),
          .token_file = context.read_path(table.find_field("token_file")),
          .allowed_hosts = read_strings(table, "allowed_hosts"),
          .allowed_origins = read_strings(table, "allowed_origins"),
          .site_urls = read_strings(table, "site_urls"),
          .viewer_credential_file = context.read_path(table.find_field("viewer_credential")),
          .trusted_proxies = read_networks(table, "trusted_proxies")};
}

}  // namespace viewcast

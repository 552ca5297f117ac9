// Reads and validates a gateway's TOML file.
#include <fmt/format.h>

#include <cstdlib>
#include <ranges>
#include <set>

#include "core/base/error.h"
#include "daemon/config/config_tables.h"
#include "platform/files/read_file.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/reload_request.h"

namespace viewcast {
namespace {

void read_gateway(const TomlField& table, const FileContext& context, GatewayFile& file) {
  table.check_table({"index", "listen", "credential", "revocations", "state_directory"});
  if (const auto field = table.find_field("index")) {
    const int64_t index = field->read_integer(0, kMaxGatewaysPerSite - 1);
    if (index > 0 && index >= std::ssize(file.addresses.site_gateways)) {
      field->reject_value(
          fmt::format("site.gateways lists {} addresses, and indexes start at 0", file.addresses.site_gateways.size()));
    }
    file.gateway.gateway_index = static_cast<uint16_t>(index);
  }
  file.listen_address = context.read_local_address(table.get_field("listen"));
  file.credential_file = context.read_path(table.get_field("credential"));
  file.revocation_file = context.read_path(table.find_field("revocations"));
  file.state_directory = context.read_path(table.find_field("state_directory"));
}

void read_peers(const TomlField& document, GatewayFile& file) {
  std::set<SiteId> sites = {make_site_id(file.gateway.layout.site_name)};
  for (const TomlField& table : read_optional_array(document, "peers", kMaxSiteCount)) {
    table.check_table({"name", "addresses"});
    AddressTexts::Peer& peer = file.addresses.peers.emplace_back();
    if (const auto field = table.find_field("name")) {
      peer.site_name = read_name(*field);
      if (!sites.insert(make_site_id(peer.site_name)).second) {
        field->reject_value("the name is that of this site or of an earlier peer");
      }
    }
    peer.addresses = read_addresses(table.get_field("addresses"), 1);
  }
}

// Reads the comment lines "# Expected: KEY = VALUE". Each keeps its line number for errors.
void read_expected_members(std::string_view text, const std::filesystem::path& path, GatewayFile& file) {
  constexpr std::string_view kPrefix = "# Expected: ";
  std::string fields;
  for (const auto characters : std::views::split(text, '\n')) {
    const std::string_view line(characters.begin(), characters.end());
    if (line.starts_with("# Expected: camera_count = ") || line.starts_with("# Expected: edges = ") ||
        line.starts_with("# Expected: relay_sites = "))
      fields += line.substr(kPrefix.size());
    fields += '\n';
  }
  const toml::table root = parse_toml(fields, path.string());
  const TomlField table(root, "");
  if (const auto field = table.find_field("camera_count"))
    file.camera_count = static_cast<uint16_t>(field->read_integer(0, kMaxCamerasPerSite));
  for (const TomlField& element : read_optional_array(table, "edges", kMaxListLength)) {
    if (!parse_stream_name(file.edge_names.emplace_back(element.read_string())))
      element.reject_value("expected SITE/INDEX");
  }
  for (const TomlField& element : read_optional_array(table, "relay_sites", kMaxSiteCount))
    file.gateway.relay_site_names.push_back(read_name(element));
}

}  // namespace

GatewayFile load_gateway_file(const std::filesystem::path& path) {
  return parse_gateway_file(read_file(path, kMaxConfigFileSize), path, resolve_socket_address);
}

GatewayFile parse_gateway_file(std::string_view text, const std::filesystem::path& path,
                               const AddressResolver& resolve_address) {
  const toml::table root = parse_toml(text, path.string());
  const TomlField document(root, "");
  const FileContext context{.directory = path.parent_path(), .resolve_address = resolve_address};
  check_version(document);
  document.check_table({"version", "gateway", "site", "space", "peers", "cameras", "http", "time"});
  GatewayFile file;
  read_site(document.get_field("site"), {}, file);
  read_expected_members(text, path, file);
  read_gateway(document.get_field("gateway"), context, file);
  if (const auto table = document.find_field("space")) read_space(*table, file.gateway);
  const std::optional<TomlField> time_table = document.find_field("time");
  file.time = time_table ? read_time(*time_table, context) : TimeSourceConfig{.chrony_address = kDefaultChronyAddress};
  read_peers(document, file);
  read_cameras(document, file);
  if (const auto table = document.find_field("http")) file.http = read_http(*table, context);
  return file;
}

std::filesystem::path get_state_path(const GatewayFile& file, const std::filesystem::path& file_path,
                                     std::string_view extension) {
  std::filesystem::path directory = file.state_directory;
  if (const char* variable = secure_getenv("STATE_DIRECTORY"); variable != nullptr && directory.empty()) {
    const std::string_view directories = variable;
    directory = directories.substr(0, directories.find(':'));
  }
  if (directory.empty()) directory = (file.revocation_file.empty() ? file_path : file.revocation_file).parent_path();
  return directory /
         fmt::format("{}-gateway-{}.{}", file.gateway.layout.site_name, file.gateway.gateway_index, extension);
}

void check_reload(const GatewayFile& running_file, const GatewayFile& new_file) {
  std::vector<std::string> keys;
  const auto compare_values = [&](const char* key, const auto& running_value, const auto& new_value) {
    if (running_value != new_value) keys.emplace_back(key);
  };
  const GatewayConfig& running = running_file.gateway;
  compare_values("gateway.index", running.gateway_index, new_file.gateway.gateway_index);
  compare_values("gateway.listen", running_file.listen_address, new_file.listen_address);
  compare_values("gateway.credential", running_file.credential_file, new_file.credential_file);
  compare_values("gateway.revocations", running_file.revocation_file, new_file.revocation_file);
  compare_values("gateway.state_directory", running_file.state_directory, new_file.state_directory);
  compare_values("site.name", running.layout.site_name, new_file.gateway.layout.site_name);
  compare_values("the length of site.gateways", running_file.addresses.site_gateways.size(),
                 new_file.addresses.site_gateways.size());
  compare_values("site.starts_off_air", running.starts_off_air, new_file.gateway.starts_off_air);
  compare_values("site.dscp", running_file.dscp, new_file.dscp);
  compare_values("space.frames_per_second", running.frames_per_second, new_file.gateway.frames_per_second);
  compare_values("space.policy", running.policy, new_file.gateway.policy);
  compare_values("[time]", running_file.time, new_file.time);
  compare_values("[http]", running_file.http, new_file.http);
  if (!keys.empty()) throw RestartRequiredError(fmt::format("a change of {} needs a restart", fmt::join(keys, ", ")));
}

}  // namespace viewcast

#include "tools/space/space_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/base/error.h"
#include "daemon/config/config_tables.h"
#include "platform/files/read_file.h"
#include "tools/space/credential_ledger.h"
#include "tools/space/machine_tables.h"

namespace viewcast {
namespace {

constexpr SocketAddress kDefaultHttpAddress = SocketAddress::from_ipv4(0x7F000001, 7480);

// Each table replaces the inherited one as a whole.
void read_machine_tables(const TomlField& table, GatewayFile& file) {
  if (const auto field = table.find_field("time")) file.time = read_time(*field, make_machine_context());
  if (const auto field = table.find_field("http")) file.http = read_machine_http(*field);
}

std::vector<Identity> read_clients(const TomlField& table, const SiteDescription& site) {
  const SiteLayout& layout = site.file.gateway.layout;
  std::set<Identity> clients;
  for (const CameraLayout& camera : layout.cameras)
    clients.insert({Role::kCamera, layout.site_name, camera.camera_index});
  for (uint16_t index = 0; index < site.file.camera_count; ++index)
    clients.insert({Role::kCamera, layout.site_name, index});
  for (const auto& [key, role] : {std::pair("viewers", Role::kViewer), std::pair("tracks", Role::kTrack)}) {
    for (const TomlField& element : read_optional_array(table, key, kMaxNamedClientCount)) {
      const std::string name = read_name(element);
      if (!clients.insert({role, layout.site_name, 0, name}).second) element.reject_value("the name is listed twice");
      if (role == Role::kViewer && site.serves_browsers && name == kBrowserViewerName) {
        element.reject_value("serves_browsers reserves this name");
      }
    }
  }
  return {clients.begin(), clients.end()};
}

class SiteReader {
 public:
  SiteReader(GatewayFile defaults, std::filesystem::path directory, const FileReader& read_text)
      : defaults_(std::move(defaults)), context_{.directory = std::move(directory)}, read_text_(read_text) {}

  SiteDescription read_description(const TomlField& table) {
    SiteDescription site{.file = defaults_};
    read_site(
        table,
        {"camera_count", "cameras_file", "cameras", "viewers", "tracks", "serves_browsers", "listen", "time", "http"},
        site.file);
    if (const auto field = table.find_field("camera_count"))
      site.file.camera_count = static_cast<uint16_t>(field->read_integer(0, kMaxCamerasPerSite));
    read_machine_tables(table, site.file);
    read_poses(table, site.file);
    if (const auto field = table.find_field("serves_browsers")) {
      site.serves_browsers = field->read_boolean();
      if (site.file.http && !site.file.http->viewer_credential_file.empty()) {
        field->reject_value("http.viewer_credential is also set; keep one of the two");
      }
    }
    site.listen_addresses = read_listen_addresses(table, read_addresses(table.get_field("gateways"), 1));
    site.clients = read_clients(table, site);
    check_against_earlier_sites(table, site);
    return site;
  }

 private:
  void read_poses(const TomlField& table, GatewayFile& file) const {
    const std::optional<TomlField> field = table.find_field("cameras_file");
    if (!field) return read_cameras(table, file);
    if (table.find_field("cameras")) field->reject_value("the site also has [[sites.cameras]]; keep one of the two");
    const std::filesystem::path path = context_.read_path(field);
    try {
      const toml::table root = parse_toml(read_text_(path), path.string());
      const TomlField document(root, "");
      document.check_table({"cameras"});
      read_cameras(document, file);
    } catch (const InputError& error) {
      field->reject_value(error.what());
    }
    // An import that fails leaves the target of its redirection empty.
    if (file.gateway.layout.cameras.empty()) field->reject_value("the file has no [[cameras]] table");
  }

  void check_against_earlier_sites(const TomlField& table, const SiteDescription& site) {
    const std::string& name = site.file.gateway.layout.site_name;
    if (const auto [entry, is_new] = names_by_id_.emplace(make_site_id(name), name); !is_new) {
      table.get_field("name").reject_value(
          fmt::format(R"(the earlier site "{}" has the same name or id)", entry->second));
    }
    for (const std::string& address : site.file.addresses.public_addresses) {
      if (const auto [entry, is_new] = names_by_address_.emplace(address, name); !is_new) {
        table.get_field("public_addresses")
            .reject_value(fmt::format(R"(the site "{}" also has {})", entry->second, address));
      }
    }
    member_count_ += site.listen_addresses.size() + site.clients.size();
    if (member_count_ > CredentialLedger::kMaxEntryCount) {
      table.reject_value(fmt::format("a space has at most {} credentials", CredentialLedger::kMaxEntryCount));
    }
  }

  GatewayFile defaults_;
  FileContext context_;
  const FileReader& read_text_;
  std::map<SiteId, std::string> names_by_id_;
  std::map<std::string, std::string> names_by_address_;
  size_t member_count_ = 0;
};

// No take stores the track "take", which only carries the commands of `viewcast take`.
bool is_recorded_source(const Identity& client) {
  return client.role == Role::kCamera || (client.role == Role::kTrack && client.viewer_name != "take");
}

}  // namespace

SpaceFile load_space_file(const std::filesystem::path& path) {
  const auto read_text = [](const std::filesystem::path& file) { return read_file(file, kMaxConfigFileSize); };
  return parse_space_file(read_text(path), path, read_text);
}

SpaceFile parse_space_file(std::string_view text, const std::filesystem::path& path, const FileReader& read_text) {
  const toml::table root = parse_toml(text, path.string());
  const TomlField document(root, "");
  check_version(document);
  document.check_table({"version", "space", "sites", "time", "http", "audience", "edge_sites"});
  GatewayFile defaults{.http = HttpConfig{.listen_address = kDefaultHttpAddress},
                       .time = {.chrony_address = kDefaultChronyAddress}};
  if (const auto table = document.find_field("space")) read_space(*table, defaults.gateway);
  read_machine_tables(document, defaults);

  SiteReader reader(std::move(defaults), path.parent_path(), read_text);
  SpaceFile space;
  bool has_public_address = false;
  for (const TomlField& table : document.get_field("sites").read_array(1, kMaxSpaceFileSiteCount)) {
    space.sites.push_back(reader.read_description(table));
    has_public_address |= !space.sites.back().file.addresses.public_addresses.empty();
  }
  if (space.sites.size() > 1 && !has_public_address) {
    throw InputError(fmt::format("{}: no site has public_addresses, so none can reach another", path.string()));
  }
  space.audience = read_audience_tables(document, space, path.parent_path());
  return space;
}

GatewayFile make_gateway_file(const SpaceFile& space, const SiteDescription& site, uint16_t gateway_index) {
  GatewayFile file = site.file;
  file.gateway.gateway_index = gateway_index;
  file.listen_address = site.listen_addresses.at(gateway_index);
  for (const SiteDescription& peer : space.sites) {
    file.gateway.site_names.push_back(peer.file.gateway.layout.site_name);
    if (std::ranges::none_of(peer.clients, is_recorded_source))
      file.gateway.relay_site_names.push_back(peer.file.gateway.layout.site_name);
    const std::vector<std::string>& addresses = peer.file.addresses.public_addresses;
    if (&peer != &site && !addresses.empty())
      file.addresses.peers.push_back({peer.file.gateway.layout.site_name, addresses});
  }
  const AudienceDescription& audience = space.audience;
  if (std::ranges::count(audience.origin_sites, file.gateway.layout.site_name, &AddressTexts::Peer::site_name) == 0)
    return file;
  for (const EdgeSiteDescription& edge_site : audience.edge_sites) {
    for (size_t index = 0; index < edge_site.addresses.size(); ++index)
      file.edge_names.push_back(fmt::format("{}/{}", edge_site.name, index));
  }
  return file;
}

std::vector<Identity> list_members(const SpaceFile& space) {
  std::vector<Identity> members;
  for (const SiteDescription& site : space.sites) {
    const std::string& name = site.file.gateway.layout.site_name;
    for (size_t index = 0; index < site.listen_addresses.size(); ++index) {
      members.push_back({Role::kGateway, name, static_cast<uint16_t>(index)});
    }
    members.insert(members.end(), site.clients.begin(), site.clients.end());
    if (site.serves_browsers) members.push_back({Role::kViewer, name, 0, kBrowserViewerName});
  }
  for (const EdgeSiteDescription& site : space.audience.edge_sites) {
    for (size_t index = 0; index < site.addresses.size(); ++index)
      members.push_back({Role::kEdge, site.name, static_cast<uint16_t>(index)});
    members.insert(members.end(), site.viewers.begin(), site.viewers.end());
  }
  return members;
}

}  // namespace viewcast

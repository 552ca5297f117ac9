#include "tools/space/access_grants.h"

#include <algorithm>
#include <sstream>

#include "core/base/error.h"
#include "daemon/config/toml_writer.h"
#include "platform/files/read_file.h"
#include "platform/runtime/address_text.h"
#include "platform/security/private_file.h"

namespace viewcast {
namespace {

constexpr size_t kMaxFileSize = size_t{32} << 20;
constexpr const char* kPublicGrant = "public = true";
constexpr const char* kTokenlessGrant = "http without token_file";

std::string format_grant(std::string_view key, const auto& value) {
  return fmt::format("{} = {}", key, format_value(value));
}

std::string format_listen_grant(const SocketAddress& address) {
  const std::string text = format_socket_address(address);
  return "http.listen on " + text.substr(0, text.rfind(':'));
}

// The network of that prefix_length which contains `network`.
IpNetwork make_supernet(IpNetwork network, unsigned prefix_length) {
  for (unsigned bit_index = prefix_length; bit_index < IpNetwork::kMaxPrefixLength; ++bit_index)
    network.ip.at(bit_index / 8) &= static_cast<uint8_t>(~(0x80U >> (bit_index % 8)));
  network.prefix_length = prefix_length;
  return network;
}

}  // namespace

AccessGrants::AccessGrants(const std::filesystem::path& space_directory)
    : path_(space_directory / "access-grants.txt") {
  if (!std::filesystem::exists(path_)) return;
  std::istringstream stream(read_file(path_, kMaxFileSize));
  for (std::string state, site_name, grant; std::getline(stream >> state >> site_name >> std::ws, grant);)
    stored_grants_[site_name][grant.substr(0, grant.find('\r'))] = state == "granted";
}

void AccessGrants::add_grant(const std::string& site_name, const std::string& grant,
                             std::vector<std::string> implying_grants) {
  new_grants_[site_name].insert(grant);
  const std::map<std::string, bool>& grants = stored_grants_[site_name];
  const auto is_granted = [&grants](const std::string& other) { return grants.contains(other) && grants.at(other); };
  implying_grants.push_back(grant);
  if (grants.contains(grant) && std::ranges::none_of(implying_grants, is_granted))
    restored_grants_.insert(fmt::format("{}: {}", site_name, grant));
}

void AccessGrants::add_networks(const std::string& site_name, std::string_view key,
                                const std::vector<IpNetwork>& networks) {
  for (const IpNetwork& network : networks) {
    std::vector<std::string> supernet_grants;
    supernet_grants.reserve(network.prefix_length);
    for (unsigned length = 0; length < network.prefix_length; ++length)
      supernet_grants.push_back(format_grant(key, make_supernet(network, length)));
    add_grant(site_name, format_grant(key, make_supernet(network, network.prefix_length)), std::move(supernet_grants));
  }
}

void AccessGrants::add_http(const std::string& site_name, const std::optional<HttpConfig>& http) {
  if (!http) return;
  if (!is_loopback_address(http->listen_address)) {
    add_grant(site_name, format_listen_grant(http->listen_address),
              {format_listen_grant({}), format_listen_grant(SocketAddress::from_ipv4(0, 0))});
  }
  add_grant(site_name, http->token_file.empty() ? kTokenlessGrant : format_grant("http.token_file", http->token_file),
            {kTokenlessGrant});
  if (!http->viewer_credential_file.empty())
    add_grant(site_name, format_grant("http.viewer_credential", http->viewer_credential_file));
  for (const std::string& host : http->allowed_hosts) add_grant(site_name, format_grant("http.allowed_hosts", host));
  for (const std::string& origin : http->allowed_origins)
    add_grant(site_name, format_grant("http.allowed_origins", origin));
  add_networks(site_name, "http.trusted_proxies", http->trusted_proxies);
}

void AccessGrants::add_gateway(const std::string& site_name, const GatewayFile& file) {
  if (!file.gateway.starts_off_air) add_grant(site_name, "starts_off_air = false");
  if (file.gateway.local_networks.empty()) add_grant(site_name, "no local_networks");
  add_networks(site_name, "local_networks", file.gateway.local_networks);
  add_http(site_name, file.http);
}

void AccessGrants::add_edge(const std::string& site_name, const EdgeFile& file) {
  add_grant(site_name, file.audience.is_public ? kPublicGrant : format_grant("show", file.audience.show_name),
            {kPublicGrant});
  add_http(site_name, file.http);
}

void AccessGrants::reject_restored_grants(const std::filesystem::path& space_file) const {
  if (restored_grants_.empty()) return;
  throw InputError(
      fmt::format("{}: would restore access that was withdrawn, as an older copy of the file does: {}; correct the "
                  "file, or if that is intended, add --restore-access",
                  space_file.string(), fmt::join(restored_grants_, "; ")));
}

void AccessGrants::store_file() const {
  auto sites = stored_grants_;
  // The removal of an edge site ends its public show too.
  for (auto& [site_name, grants] : sites) {
    if (grants.contains(kPublicGrant)) grants[kPublicGrant] = false;
  }
  for (const auto& [site_name, new_grants] : new_grants_) {
    for (auto& [grant, is_granted] : sites[site_name]) is_granted = false;
    for (const std::string& grant : new_grants) sites[site_name][grant] = true;
  }
  if (sites == stored_grants_) return;
  std::string text;
  for (const auto& [site_name, grants] : sites) {
    for (const auto& [grant, is_granted] : grants)
      text += fmt::format("{} {} {}\n", is_granted ? "granted" : "withdrawn", site_name, grant);
  }
  write_private_file(path_, text);
}

}  // namespace viewcast

// What each site's settings have ever permitted, so that `bundle` restores no withdrawn access by accident. An older
// space file that was copied without its modification time equals a deliberate edit, so only the operator can tell them
// apart.
//
// A grant is one value of a setting that permits access, such as one of the local_networks. It is restored if an
// earlier run has bundled it, and no grant of the last run implies it. So a restriction never is.
//
// access-grants.txt in the space's directory has one line for each: `granted` or `withdrawn`, the site, the key and
// the value.
#pragma once

#include <map>
#include <set>

#include "daemon/config/edge_file.h"
#include "daemon/config/gateway_file.h"

namespace viewcast {

// Every function throws InputError.
class AccessGrants {
 public:
  explicit AccessGrants(const std::filesystem::path& space_directory);

  void add_gateway(const std::string& site_name, const GatewayFile& file);
  void add_edge(const std::string& site_name, const EdgeFile& file);
  // Names each restored grant.
  void reject_restored_grants(const std::filesystem::path& space_file) const;
  // The other grants of the added sites become withdrawn.
  void store_file() const;

 private:
  // Each of implying_grants permits all that `grant` does.
  void add_grant(const std::string& site_name, const std::string& grant, std::vector<std::string> implying_grants = {});
  void add_networks(const std::string& site_name, std::string_view key, const std::vector<IpNetwork>& networks);
  void add_http(const std::string& site_name, const std::optional<HttpConfig>& http);

  std::filesystem::path path_;
  // By site, and then by grant. The value is false for a withdrawn one.
  std::map<std::string, std::map<std::string, bool>> stored_grants_;
  std::map<std::string, std::set<std::string>> new_grants_;  // By site.
  std::set<std::string> restored_grants_;                    // Each after its site's name.
};

}  // namespace viewcast

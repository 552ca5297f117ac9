#include "tools/space/machine_records.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "tools/space/bundle_directory.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

// By the role and the name of the site. Each list is by index.
using MachineAddresses = std::map<std::pair<Role, std::string>, std::vector<std::string>>;

MachineAddresses list_addresses(const SpaceFile& space) {
  MachineAddresses addresses;
  for (const SiteDescription& site : space.sites)
    addresses[{Role::kGateway, site.file.gateway.layout.site_name}] = site.file.addresses.site_gateways;
  for (const EdgeSiteDescription& site : space.audience.edge_sites)
    addresses[{Role::kEdge, site.name}] = site.addresses;
  return addresses;
}

// The space directory may lack this record: it may be of release 0.5.0 or earlier, or restored from a backup.
std::optional<std::string> find_bundled_address(const fs::path& bundle_directory, const PeerCredential& credential) {
  const Identity& member = credential.identity;
  std::vector<std::string> addresses;
  fs::path credential_path;
  try {
    if (member.role == Role::kGateway) {
      const GatewayFile file = load_gateway_file(
          bundle_directory / get_gateway_bundle_path(member.site_name, member.index) / "gateway.toml");
      addresses = file.addresses.site_gateways;
      credential_path = file.credential_file;
    } else {
      const EdgeFile file =
          load_edge_file(bundle_directory / get_edge_bundle_path(member.site_name, member.index) / "edge.toml");
      const auto site = std::ranges::find(file.parents, member.site_name, &AddressTexts::Peer::site_name);
      if (site != file.parents.end()) addresses = site->addresses;
      credential_path = file.credential_file;
    }
    if (member.index >= addresses.size() || Credential::load_file(credential_path).get_serial() != credential.serial)
      return std::nullopt;
  } catch (const InputError&) {
    return std::nullopt;  // The bundle is new, or is damaged and about to be replaced.
  }
  return addresses[member.index];
}

}  // namespace

std::vector<std::string> record_machines(const SpaceFile& space, const fs::path& bundle_directory,
                                         SpaceDirectory& directory) {
  const MachineAddresses site_addresses = list_addresses(space);
  std::multimap<CredentialSerial, std::string> records;
  std::vector<std::string> warnings;
  for (const auto& [credential, is_revoked] : directory.get_ledger().get_entries()) {
    const Identity& member = credential.identity;
    const auto site = site_addresses.find({member.role, member.site_name});
    if (is_revoked || site == site_addresses.end()) continue;
    const std::vector<std::string>& addresses = site->second;
    std::vector<std::string> holders = directory.list_machines(credential.serial);
    const std::optional<std::string> bundled_address = find_bundled_address(bundle_directory, credential);
    if (bundled_address && std::ranges::count(holders, *bundled_address) == 0)
      records.emplace(credential.serial, holders.emplace_back(*bundled_address));
    if (member.index >= addresses.size()) continue;  // The member has a warning of its own.
    records.emplace(credential.serial, addresses[member.index]);
    for (const std::string& holder : holders) {
      if (std::ranges::count(addresses, holder) > 0) continue;
      warnings.push_back(fmt::format("{} is no longer listed for {}, but has the credential of {} until: {}", holder,
                                     member.site_name, format_identity(member),
                                     directory.format_revoke_command(member)));
    }
  }
  directory.record_machines(records);
  return warnings;
}

}  // namespace viewcast

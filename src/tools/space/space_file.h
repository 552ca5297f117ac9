// The description of a whole space. docs/configuration.md describes its TOML form.
#pragma once

#include "core/base/identifiers.h"
#include "daemon/config/gateway_file.h"
#include "tools/space/edge_sites.h"

namespace viewcast {

// Every gateway's file lists all other sites, and has a size limit.
inline constexpr size_t kMaxSpaceFileSiteCount = 1024;
inline constexpr const char* kBrowserViewerName = "browser";

struct SiteDescription {
  GatewayFile file;                             // Lacks the [gateway] table and the peers.
  std::vector<SocketAddress> listen_addresses;  // By gateway index.
  std::vector<Identity> clients;                // Cameras, viewers and tracks.
  bool serves_browsers = false;                 // As the viewer kBrowserViewerName.
};

struct SpaceFile {
  std::vector<SiteDescription> sites;
  AudienceDescription audience;
};

// Returns a file's content, or throws InputError.
using FileReader = std::function<std::string(const std::filesystem::path& path)>;

// Both throw InputError, and resolve no host name.
SpaceFile load_space_file(const std::filesystem::path& path);
// `path` names the text in errors and anchors each cameras_file.
SpaceFile parse_space_file(std::string_view text, const std::filesystem::path& path, const FileReader& read_text);

// The result has no credential and no revocation file.
GatewayFile make_gateway_file(const SpaceFile& space, const SiteDescription& site, uint16_t gateway_index);
// Everyone who needs a credential.
std::vector<Identity> list_members(const SpaceFile& space);

}  // namespace viewcast

// The configuration of one gateway process. docs/configuration.md describes its TOML form.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "base/units.h"
#include "forest/forest_types.h"
#include "wire/client_messages.h"

namespace viewcast {

inline constexpr int kGatewayFileVersion = 1;
inline constexpr size_t kMaxGatewaysPerSite = 8;
inline constexpr size_t kMaxCamerasPerSite = 256;
inline constexpr size_t kMaxDancerCount = 64;
inline constexpr size_t kMaxSiteCount = 4096;

// Another site to dial at start. Further sites are learned from it.
struct PeerSiteConfig {
  std::string site_name;                 // May be empty: the site's credentials then tell its name.
  std::vector<SocketAddress> addresses;  // Of its gateways, as reached from this site.
};

// What the protocol core needs. The gateways of a site differ only in gateway_index.
struct GatewayConfig {
  // The site's name, stage and cameras. An audience site or a relay has no cameras.
  SiteLayout layout;
  uint16_t gateway_index = 0;
  // Every gateway of the site by index, this one included, as reached from inside the site. May be empty for a site
  // with one gateway.
  std::vector<SocketAddress> site_gateways;
  // The same gateways as reached from other sites. Empty for a site that only dials out.
  std::vector<SocketAddress> public_addresses;

  BitRate uplink_capacity;
  BitRate downlink_capacity;
  std::optional<BitRate> uplink_limit;

  Duration deadline = 300ms;
  float frames_per_second = 15;
  Policy policy = Policy::kViewcast;

  std::vector<PeerSiteConfig> peers;

  // Not in the file: the host sets what its socket was granted. The default is Linux's.
  size_t receive_buffer_size = 212'992;
  // Not in the file: in a space with more other sites than this, the gateway links to about this many.
  size_t planned_link_count = 256;
};

struct HttpConfig {
  SocketAddress listen_address;
  // All three are required unless listen_address is a loopback address.
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;
  std::filesystem::path token_file;
  std::vector<std::string> allowed_hosts;  // Host header values accepted besides the listen address.
  std::vector<std::string> allowed_origins;
  std::vector<std::string> site_urls;  // Where browsers reach each gateway of the site, for failover.
  // The credential with which browsers view. Without it the listener serves only status and metrics.
  std::filesystem::path viewer_credential_file;
};

// The contents of a gateway's TOML file.
struct GatewayFile {
  GatewayConfig gateway;
  SocketAddress listen_address;
  std::filesystem::path credential_file;
  std::filesystem::path revocation_file;  // May be empty.
  std::optional<HttpConfig> http;
};

// Turns "HOST:PORT" into an address, or throws InputError.
using AddressResolver = std::function<SocketAddress(std::string_view text)>;

// Resolves relative paths against the file's directory, and host names with DNS. Throws InputError.
GatewayFile load_gateway_file(const std::filesystem::path& path);
// `path` names the text in errors and anchors its relative paths. Throws InputError.
GatewayFile parse_gateway_file(std::string_view text, const std::filesystem::path& path,
                               const AddressResolver& resolve_address);
// Returns TOML that parse_gateway_file accepts.
std::string format_gateway_file(const GatewayFile& file);
// The [[cameras]] tables alone.
std::string format_camera_tables(const std::vector<CameraLayout>& cameras);

}  // namespace viewcast

// The configuration of one gateway process. docs/configuration.md describes its TOML form.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/gateway_context/gateway_config.h"
#include "daemon/config/gateway_addresses.h"
#include "platform/time_source/time_source.h"

namespace viewcast {

inline constexpr int kGatewayFileVersion = 1;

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
  std::vector<IpNetwork> trusted_proxies;  // Reverse proxies that may state a client's address.

  bool operator==(const HttpConfig&) const = default;
};

// The contents of a gateway's TOML file.
struct GatewayFile {
  GatewayConfig gateway;  // Its addresses are neither read nor written; apply_addresses derives them from `addresses`.
  AddressTexts addresses = format_addresses(gateway);
  SocketAddress listen_address;
  std::filesystem::path credential_file;
  std::filesystem::path revocation_file;  // May be empty.
  std::optional<HttpConfig> http;
  TimeSourceConfig time;  // A file without a [time] table has chronyd's default address.
  uint8_t dscp = 0;
  std::filesystem::path state_directory;  // May be empty; see get_state_path.
  // The layout as the file states it, if its cameras are relative to the stage. gateway.layout is then derived from it.
  std::optional<SiteLayout> stage_relative_layout;
  // The status reports a problem for each of these that does not run.
  uint16_t camera_count = 0;            // The cameras 0 to camera_count - 1.
  std::vector<std::string> edge_names;  // As "SITE/INDEX": the edges that this site may feed.
};

// Where the gateway that runs `file`, loaded from `file_path`, stores its state of the kind `extension`. The directory
// is the first that is set of gateway.state_directory, systemd's STATE_DIRECTORY, that of gateway.revocations and that
// of `file_path`. The name holds the site and the index, so gateways may share a directory.
std::filesystem::path get_state_path(const GatewayFile& file, const std::filesystem::path& file_path,
                                     std::string_view extension);

// Turns "HOST:PORT" into an address, or throws InputError.
using AddressResolver = std::function<SocketAddress(std::string_view text)>;

// Resolves relative paths against the file's directory, and the host names of this machine's own addresses
// (listeners and chronyd) with DNS. Throws InputError.
GatewayFile load_gateway_file(const std::filesystem::path& path);
// `path` names the text in errors and anchors its relative paths. Throws InputError.
GatewayFile parse_gateway_file(std::string_view text, const std::filesystem::path& path,
                               const AddressResolver& resolve_address);
// Throws InputError, naming the keys, if the files differ in what a running gateway cannot change.
void check_reload(const GatewayFile& running_file, const GatewayFile& new_file);
// Returns TOML that parse_gateway_file accepts.
std::string format_gateway_file(const GatewayFile& file);
// What the poses of [[cameras]] tables are relative to.
enum class PoseOrigin : uint8_t { kSpace, kStage };
// The [[cameras]] tables alone.
std::string format_camera_tables(const std::vector<CameraLayout>& cameras, PoseOrigin origin = PoseOrigin::kSpace);

}  // namespace viewcast

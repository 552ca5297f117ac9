// The configuration of one edge process. docs/public-show.md describes its TOML form.
#pragma once

#include "daemon/config/config_tables.h"

namespace viewcast {

inline constexpr size_t kMaxEdgeThreadCount = 256;
inline constexpr size_t kMaxEdgeViewerCount = 1'000'000;

// The [audience] table, which all edges of a show share.
struct AudienceConfig {
  std::optional<Duration> deadline;
  // Either the show is public, or it has a name and at least one key.
  bool is_public = false;
  std::string show_name;
  std::vector<std::filesystem::path> ticket_key_files;
  std::filesystem::path revoked_tickets_file;  // May be empty.

  bool operator==(const AudienceConfig&) const = default;
};

// The limits of one edge's machine.
struct EdgeCapacity {
  BitRate uplink_capacity;
  BitRate downlink_capacity = BitRate::from_mbps(1000);
  size_t max_viewer_count = 20'000;    // Of browsers.
  std::optional<size_t> thread_count;  // Of the event loops for browsers. The default is one for each usable core.

  bool operator==(const EdgeCapacity&) const = default;
};

struct EdgeFile {
  SocketAddress listen_address;
  std::filesystem::path credential_file;
  std::filesystem::path revocation_file;  // May be empty. The edge only reads it.
  EdgeCapacity capacity;
  std::vector<std::string> viewer_site_names;  // As in EdgeConfig.
  AudienceConfig audience;
  std::vector<AddressTexts::Peer> parents;  // As in EdgeConfig.
  std::optional<HttpConfig> http;           // site_urls lists every edge of the show.

  bool operator==(const EdgeFile&) const = default;
};

// These throw InputError, as their counterparts for a GatewayFile do.
EdgeFile load_edge_file(const std::filesystem::path& path);
EdgeFile parse_edge_file(std::string_view text, const std::filesystem::path& path,
                         const AddressResolver& resolve_address);
void check_reload(const EdgeFile& running_file, const EdgeFile& new_file);
std::string format_edge_file(const EdgeFile& file);

// For the tables that edge files and space files have in common. Each checks the table's keys, with further_keys.
AudienceConfig read_audience(const TomlField& table, std::vector<std::string_view> further_keys,
                             const FileContext& context);
EdgeCapacity read_edge_capacity(const TomlField& table, std::vector<std::string_view> further_keys);

}  // namespace viewcast

// Reads the TOML tables that gateway files and space files have in common. Every function throws InputError.
#pragma once

#include "daemon/config/gateway_file.h"
#include "daemon/config/toml_field.h"

namespace viewcast {

inline constexpr size_t kMaxConfigFileSize = 4 << 20;
inline constexpr size_t kMaxListLength = 64;
inline constexpr SocketAddress kDefaultChronyAddress = SocketAddress::from_ipv4(0x7F000001, 323);

// Resolves what a file states relative to its environment.
struct FileContext {
  std::filesystem::path directory;
  AddressResolver resolve_address;

  [[nodiscard]] SocketAddress read_local_address(const TomlField& field) const;
  // Empty if the field is absent.
  [[nodiscard]] std::filesystem::path read_path(const std::optional<TomlField>& field) const;
};

// Empty if the field is absent.
std::vector<TomlField> read_optional_array(const TomlField& table, std::string_view key, size_t max_count);
std::string read_name(const TomlField& field);
BitRate read_rate(const TomlField& field);
Duration read_deadline(const TomlField& field);
// Checks their syntax, and resolves none.
std::vector<std::string> read_addresses(const TomlField& field, size_t min_count);

// Precedes the check of the document's keys, because a later version may have others.
void check_version(const TomlField& document);
void read_site(const TomlField& table, std::vector<std::string_view> further_keys, GatewayFile& file);
void read_space(const TomlField& table, GatewayConfig& config);
// Follows read_site, because it places the cameras on the stage.
void read_cameras(const TomlField& document, GatewayFile& file);
TimeSourceConfig read_time(const TomlField& table, const FileContext& context);
HttpConfig read_http(const TomlField& table, const FileContext& context);

}  // namespace viewcast

#include "daemon/config/listener_file.h"

#include <fmt/core.h>

#include <sstream>

#include "core/base/error.h"
#include "daemon/config/config_tables.h"
#include "platform/files/read_file.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

// Parses each line by itself, and returns the valid keys of the top-level tables.
toml::table parse_valid_lines(const std::string& text) {
  toml::table root;
  toml::table* current_table = nullptr;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines >> std::ws, line);) {
    const bool is_header = line.starts_with('[');
    if (is_header) current_table = nullptr;
    toml::table statement;
    try {
      statement = parse_toml(line + "\n", "");
    } catch (const InputError&) {
      continue;
    }
    for (const auto& [key, value] : statement) {
      if (is_header && value.is_table() && value.as_table()->empty()) {
        current_table = root.emplace<toml::table>(key).first->second.as_table();
      } else if (current_table != nullptr) {
        current_table->insert(key, value);
      }
    }
  }
  return root;
}

}  // namespace

ListenerSettings load_listener_settings(const std::filesystem::path& path) {
  return parse_listener_settings(read_file(path, kMaxConfigFileSize), path);
}

ListenerSettings parse_listener_settings(const std::string& text, const std::filesystem::path& path) {
  toml::table root;
  try {
    root = parse_toml(text, path.string());
  } catch (const InputError&) {
    root = parse_valid_lines(text);
    if (!root["http"]["listen"]) throw;
  }
  if (!root["http"].is_table()) throw InputError(fmt::format("{} has no [http] table", path.string()));
  const TomlField table = TomlField(root, "").get_field("http");
  const FileContext context{.directory = path.parent_path(), .resolve_address = resolve_socket_address};
  ListenerSettings settings{.http = {.listen_address = context.read_local_address(table.get_field("listen")),
                                     .tls_certificate_file = context.read_path(table.find_field("tls_certificate")),
                                     .token_file = context.read_path(table.find_field("token_file"))},
                            .gateway_index = root["gateway"]["index"].value_or(uint16_t{0})};
  if (const toml::array* urls = root["http"]["site_urls"].as_array()) {
    for (const toml::node& url : *urls) settings.http.site_urls.emplace_back(url.value_or(""));
  }
  return settings;
}

}  // namespace viewcast

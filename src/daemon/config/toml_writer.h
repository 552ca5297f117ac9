// Appends the fields and tables that gateway files and edge files have in common. Empty values are left out.
#pragma once

#include <fmt/format.h>

#include "daemon/config/gateway_file.h"

namespace viewcast {

template <typename Number>
  requires std::is_arithmetic_v<Number>
std::string format_value(Number number) {
  return fmt::format("{}", number);
}

std::string format_value(const std::string& text);
std::string format_value(const std::filesystem::path& path);
std::string format_value(const SocketAddress& address);
std::string format_value(const IpNetwork& network);

template <std::ranges::contiguous_range Range>
std::string format_value(const Range& values) {
  std::vector<std::string> elements;
  elements.reserve(values.size());
  for (const auto& value : values) elements.push_back(format_value(value));
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

template <typename Value>
void append_field(std::string& text, std::string_view key, const Value& value) {
  if constexpr (requires { value.empty(); }) {
    if (value.empty()) return;
  }
  text += fmt::format("{} = {}\n", key, format_value(value));
}

// One [[table_name]] for each site.
void append_sites(std::string& text, std::string_view table_name, const std::vector<AddressTexts::Peer>& sites);
void append_http(std::string& text, const HttpConfig& http);

}  // namespace viewcast

#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace viewcast {

// The origin part of an http or https URL, in lower case.
struct Origin {
  bool is_secure = false;
  std::string host_name;  // An IPv6 address keeps its brackets.
  uint16_t port = 0;

  bool operator==(const Origin&) const = default;
  [[nodiscard]] std::string format_authority() const { return host_name + ":" + std::to_string(port); }
  [[nodiscard]] std::string format_url() const { return (is_secure ? "https://" : "http://") + format_authority(); }
};

// The address of a listener, to which the paths of its resources are appended.
struct BaseUrl {
  Origin origin;
  std::string path_prefix;  // A reverse proxy's, as "/studio". It may be empty.

  [[nodiscard]] std::string format_url() const { return origin.format_url() + path_prefix; }
};

// Parses "HOST" or "HOST:PORT", as in a Host header.
std::optional<Origin> parse_authority(std::string_view text, bool is_secure);
// Parses "http://HOST[:PORT]" or "https://HOST[:PORT]", with an optional "/" at the end.
std::optional<Origin> parse_origin(std::string_view text);
// Parses an origin with an optional path. Refuses a query, a fragment, and a path that a browser would rewrite.
std::optional<BaseUrl> parse_base_url(std::string_view text);
// The same, but throws InputError, whose message starts with `label`.
BaseUrl require_base_url(std::string_view label, std::string_view text);

}  // namespace viewcast

#include "platform/http/url.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "core/base/error.h"

namespace viewcast {
namespace {

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return result;
}

bool is_valid_host_name(std::string_view name) {
  if (name.size() > 2 && name.starts_with('[') && name.ends_with(']')) {
    return name.find_first_not_of("0123456789abcdef:.", 1) == name.size() - 1;
  }
  return !name.empty() && name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-._") == std::string_view::npos;
}

bool is_valid_path_prefix(std::string_view path) {
  // RFC 3986, section 3.3.
  const auto is_path_character = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("/-._~%!$&'()*+,;=:@").find(letter) != std::string_view::npos;
  };
  const std::string directory = std::string(path) + "/";
  return std::ranges::all_of(path, is_path_character) &&
         std::ranges::all_of(std::array{"//", "/./", "/../"},
                             [&](const char* segment) { return directory.find(segment) == std::string::npos; });
}

}  // namespace

std::optional<Origin> parse_authority(std::string_view text, bool is_secure) {
  Origin origin{.is_secure = is_secure, .port = static_cast<uint16_t>(is_secure ? 443 : 80)};
  if (const size_t colon = text.rfind(':'); colon != std::string_view::npos && !text.ends_with(']')) {
    const char* text_end = text.data() + text.size();
    const auto [end, error] = std::from_chars(text.data() + colon + 1, text_end, origin.port);
    if (error != std::errc{} || end != text_end) return std::nullopt;
    text = text.substr(0, colon);
  }
  origin.host_name = to_lower_case(text);
  if (!is_valid_host_name(origin.host_name)) return std::nullopt;
  return origin;
}

std::optional<Origin> parse_origin(std::string_view text) {
  const size_t separator = text.find("://");
  if (separator == std::string_view::npos) return std::nullopt;
  const std::string scheme = to_lower_case(text.substr(0, separator));
  if (scheme != "http" && scheme != "https") return std::nullopt;
  text.remove_prefix(separator + 3);
  if (text.ends_with('/')) text.remove_suffix(1);
  return parse_authority(text, scheme == "https");
}

std::optional<BaseUrl> parse_base_url(std::string_view text) {
  const size_t separator = text.find("://");
  if (separator == std::string_view::npos) return std::nullopt;
  const size_t path_index = std::min(text.find('/', separator + 3), text.size());
  const std::optional<Origin> origin = parse_origin(text.substr(0, path_index));
  std::string_view path = text.substr(path_index);
  if (path.ends_with('/')) path.remove_suffix(1);
  if (!origin || !is_valid_path_prefix(path)) return std::nullopt;
  return BaseUrl{*origin, std::string(path)};
}

BaseUrl require_base_url(std::string_view label, std::string_view text) {
  if (std::optional<BaseUrl> url = parse_base_url(text)) return *std::move(url);
  throw InputError(std::string(label) + " \"" + std::string(text) +
                   "\" is not http://HOST:PORT or https://HOST:PORT, with an optional path prefix");
}

}  // namespace viewcast

#include "core/base/identifiers.h"

#include <algorithm>
#include <charconv>

namespace viewcast {
namespace {

char to_lower_case(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
}

bool is_alphanumeric(char character) {
  const char lower = to_lower_case(character);
  return (lower >= 'a' && lower <= 'z') || (lower >= '0' && lower <= '9');
}

}  // namespace

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && is_alphanumeric(name.front()) &&
         std::all_of(name.begin(), name.end(), [](char character) {
           return is_alphanumeric(character) || character == '-' || character == '_' || character == '.';
         });
}

SiteId make_site_id(std::string_view site_name) {
  uint32_t hash = 2166136261U;  // FNV-1a
  for (const char character : site_name) hash = (hash ^ static_cast<uint8_t>(to_lower_case(character))) * 16777619U;
  return SiteId{std::max(hash, 1U)};
}

std::optional<StreamId> parse_stream_name(std::string_view stream_name) {
  const size_t separator = stream_name.find('/');
  if (separator == std::string_view::npos || !is_valid_name(stream_name.substr(0, separator))) return std::nullopt;
  StreamId stream{.site = make_site_id(stream_name.substr(0, separator))};
  const char* end = stream_name.data() + stream_name.size();
  const auto result = std::from_chars(stream_name.data() + separator + 1, end, stream.camera_index);
  if (result.ec != std::errc{} || result.ptr != end) return std::nullopt;
  return stream;
}

std::string_view format_role(Role role) {
  if (role == Role::kGateway) return "gateway";
  if (role == Role::kTrack) return "track";
  if (role == Role::kEdge) return "edge";
  return role == Role::kCamera ? "camera" : "viewer";
}

std::string format_member_name(const Identity& identity) {
  return identity.site_name + "/" +
         (is_named_role(identity.role) ? identity.viewer_name : std::to_string(identity.index));
}

std::string format_identity(const Identity& identity) {
  return std::string(format_role(identity.role)) + " " + format_member_name(identity);
}

}  // namespace viewcast

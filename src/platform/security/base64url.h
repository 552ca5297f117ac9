// The encoding of RFC 4648, section 5. Padding is optional, and the alphabet of section 4 is accepted too.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace viewcast {

// Returns the bytes, or nothing if `text` has another character or an impossible length.
std::optional<std::string> decode_base64url(std::string_view text);

}  // namespace viewcast

// The check that the fuzzers of configuration files share.
#pragma once

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "platform/runtime/address_text.h"

namespace viewcast {

// Never uses DNS.
inline SocketAddress resolve_numeric_address(std::string_view text) {
  const std::optional<SocketAddress> address = parse_socket_address(text);
  if (!address) throw InputError("expected a numeric address");
  return *address;
}

// parse_file must either refuse `input` with an InputError, or accept both it and its formatted copy.
void check_round_trip(ByteSpan input, auto parse_file, auto format_file, auto are_equal) {
  const auto parse_text = [&](std::string_view text) { return parse_file(text, "file.toml", resolve_numeric_address); };
  decltype(parse_text("")) file;
  try {
    file = parse_text({reinterpret_cast<const char*>(input.data()), input.size()});
  } catch (const InputError&) {
    return;
  }
  VIEWCAST_ASSERT(are_equal(file, parse_text(format_file(file))));
}

}  // namespace viewcast

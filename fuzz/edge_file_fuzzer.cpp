// Any text is either refused with an InputError, or accepted and then written in a form that is accepted again.
#include "core/base/error.h"
#include "daemon/config/edge_file.h"
#include "platform/runtime/address_text.h"

namespace viewcast {
namespace {

// Never uses DNS.
SocketAddress resolve_numeric_address(std::string_view text) {
  const std::optional<SocketAddress> address = parse_socket_address(text);
  if (!address) throw InputError("expected a numeric address");
  return *address;
}

void run_input(std::string_view text) {
  EdgeFile file;
  try {
    file = parse_edge_file(text, "edge.toml", resolve_numeric_address);
  } catch (const InputError&) {
    return;
  }
  const EdgeFile copy = parse_edge_file(format_edge_file(file), "edge.toml", resolve_numeric_address);
  VIEWCAST_ASSERT(copy.parents == file.parents && copy.audience == file.audience && copy.http == file.http);
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

// Any text is either refused with an InputError, or accepted and then written in a form that is accepted again.
#include "config_round_trip.h"
#include "daemon/config/gateway_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto are_equal = [](const auto& file, const auto& copy) {
    return copy.credential_file == file.credential_file && copy.listen_address == file.listen_address;
  };
  viewcast::check_round_trip({data, size}, viewcast::parse_gateway_file, viewcast::format_gateway_file, are_equal);
  return 0;
}

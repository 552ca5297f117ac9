// Any text is either refused with an InputError, or accepted and then written in a form that is accepted again.
#include "config_round_trip.h"
#include "daemon/config/edge_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto are_equal = [](const auto& file, const auto& copy) {
    return copy.parents == file.parents && copy.audience == file.audience && copy.http == file.http;
  };
  viewcast::check_round_trip({data, size}, viewcast::parse_edge_file, viewcast::format_edge_file, are_equal);
  return 0;
}

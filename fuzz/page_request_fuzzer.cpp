// A gateway reads an arbitrary request from a page. The packets of an accepted one must be valid for every other hop.
#include "core/base/error.h"
#include "core/data_tracks/page_tracks.h"

namespace viewcast {
namespace {

void run_input(ByteSpan input) {
  const std::optional<PageRequest> request = parse_page_request(input);
  if (!request || !request->payload) return;
  const DataPacket header{.track = make_data_track_id("site", request->track_name),
                          .packet_number = 1,
                          .sequence = 1,
                          .capture_time = request->capture_time,
                          .clock_error = request->clock_error};
  for (const DataPacket& packet : split_data_message(header, *request->payload)) VIEWCAST_ASSERT(packet.is_valid());
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({data, size});
  return 0;
}

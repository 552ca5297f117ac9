// Any bytes are safe as a reply of chronyd, as a gateway's reference at a client, and as another gateway's ClockReport.
// No report moves an offset out of the range that the packets prove.
#include "core/base/error.h"
#include "core/clock/clock_mesh.h"
#include "core/wire/codec.h"
#include "platform/time_source/chrony_error_bound.h"

namespace viewcast {
namespace {

constexpr TimePoint kNow(100s);

void receive_report(const ClockReport& report) {
  std::map<PeerId, PeerClock> clocks;
  ClockMesh mesh(SiteId{1}, [&](PeerId peer) { return &clocks.at(peer); });
  const TimeReference reference{.state = ReferenceState::kTracking, .time = kNow, .error = 2ms};
  for (uint32_t index = 1; index <= 4; ++index) {
    const PeerId peer{index};
    clocks[peer].record_outbound_packet(kNow - 80ms, kNow - 40ms);
    clocks[peer].record_inbound_packet(kNow, kNow - 40ms);
    mesh.add_peer(kNow, peer, SiteId{index});
    mesh.receive_report(kNow, peer, index == 4 ? report : ClockReport{.clock_id = index}, reference);
  }
  VIEWCAST_ASSERT(std::chrono::abs(clocks.at(PeerId{4}).get_offset(kNow)) < 45ms);
  VIEWCAST_ASSERT(mesh.assess_reference(reference).conflict_count <= 1);
}

void run_input(ByteSpan bytes) {
  if (const auto tracking = parse_tracking_reply(bytes, 0)) VIEWCAST_ASSERT(is_valid_clock_value(tracking->correction));
  if (const auto sample = parse_source_reply(bytes, 0, {}); sample && sample->is_used) {
    VIEWCAST_ASSERT(ChronyErrorBound().update_bound(kNow, 0us, 0, std::array{*sample}) >= sample->error);
  }
  GatewayReferences references;
  references.receive_reference(PeerId{1}, bytes);
  if (const auto stamp = references.make_stamp(PeerId{1}, {.clock_id = 1, .capture_time = kNow})) {
    VIEWCAST_ASSERT(is_valid_clock_error(stamp->reference_error));
  }
  if (const PeerClockBound* bound = references.find_peer_clock(PeerId{1}, 1)) {
    VIEWCAST_ASSERT(bound->translate_stamp({.clock_id = 1, .capture_time = kNow}).get_error() >= bound->error);
  }
  if (const auto report = decode_message<ClockReport>(bytes); report && report->is_valid()) receive_report(*report);
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({data, size});
  return 0;
}

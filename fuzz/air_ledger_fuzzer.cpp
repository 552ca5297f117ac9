// A process reads an arbitrary AirReport from a peer. Whatever that holds, a later `air off` must take effect, and must
// survive being sent to another process and being merged with that report again.
#include "core/base/error.h"
#include "core/wire/air_replica.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

void run_input(ByteSpan input) {
  const std::optional report = decode_message<AirReport>(input);
  if (!report) return;
  uint64_t issuer_id = 0;  // Differs from every id in the input.
  for (const AirIssuer& issuer : report->history.ledger.issuers) {
    if (issuer.id == UINT64_MAX) return;
    issuer_id = std::max(issuer_id, issuer.id + 1);
  }
  const TimePoint now;
  AirReplica sender;
  sender.merge_report(now, *report);
  sender.add_off_command(now, issuer_id, std::nullopt);

  const ByteVector bytes = encode_message(sender.make_report(now, ProcessPhase::kRunning));
  AirReplica receiver;
  receiver.merge_report(now, decode_message<AirReport>(bytes).value_or(AirReport{}));
  receiver.merge_report(now, *report);
  VIEWCAST_ASSERT(receiver.get_history().ledger.combine_states({}) == AirState{{{.is_off_air = true}}});
  VIEWCAST_ASSERT(receiver.is_private(std::nullopt, now + 1h));
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({data, size});
  return 0;
}

// A gateway reads arbitrary AirLedgers from its state file or from a peer. Whatever they hold, a later `air off` must
// take effect, and must survive being stored and being merged with those ledgers again.
#include "core/base/error.h"
#include "core/wire/air_ledger.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

void run_input(ByteSpan input) {
  const std::optional message = decode_message<AirLedgers>(input);
  if (!message) return;
  AirLedger ledger;
  uint64_t issuer_id = 0;  // Differs from every id in the input.
  for (const SiteAirLedger& site : message->sites) {
    ledger.merge_ledger(site.ledger);
    for (const AirIssuer& issuer : site.ledger.issuers) {
      if (issuer.id == UINT64_MAX) return;
      issuer_id = std::max(issuer_id, issuer.id + 1);
    }
  }
  ledger.add_off_command(issuer_id, {.version = 2, .is_off_air = true});

  const ByteVector stored_bytes = encode_message(AirLedgers{.sites = {{SiteId{1}, ledger}}});
  AirLedger restored_ledger;
  restored_ledger.merge_ledger(decode_message<AirLedgers>(stored_bytes).value_or(AirLedgers{}).sites.at(0).ledger);
  for (const SiteAirLedger& site : message->sites) restored_ledger.merge_ledger(site.ledger);
  VIEWCAST_ASSERT(restored_ledger.combine_states({}) == AirState{{{.is_off_air = true}}});
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({data, size});
  return 0;
}

// The two decisions behind the off-air promise, as pure functions: who may be sent a source's data, and when a command
// counts as confirmed.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/wire/air_replica.h"

namespace viewcast {

enum class Recipient : uint8_t {
  kInsideViewer,
  kOutsider,  // A viewer outside the studio, or another site's gateway.
};

// For the gateway's own site. `status` is the gateway's view of the source, and is_private the mark on the data. Either
// one keeps the data inside, so an `off` holds while the gateway or the publisher knows of it.
constexpr bool may_deliver(AirStatus status, bool is_private, Recipient recipient) {
  return recipient == Recipient::kInsideViewer || (status == AirStatus::kOn && !is_private);
}

// Who has acknowledged a command so far.
struct AirConfirmation {
  bool is_stored = false;                        // On this gateway's disk.
  std::vector<uint16_t> unconfirmed_gateways;    // The indexes of the siblings that have not stored it.
  std::vector<std::string> unconfirmed_sources;  // Such as "camera-3". Each could bypass the gateways that confirm.
  size_t confirmed_source_count = 0;
  // The site's publishers may all use another process with this gateway's index, so only a source can confirm.
  bool may_have_duplicate = false;
  size_t pending_source_count = 0;  // Those that have a session, and have not acknowledged.
  size_t silent_source_count = 0;   // Those that have not acknowledged, but need not: the gateways hide them.
  // Other sites have sessions with this gateway, and none has one with a gateway of unconfirmed_gateways.
  bool are_unconfirmed_gateways_offline = false;
  std::set<uint16_t> replaced_indexes;  // As in ContactStatus. Such a process may have sources that no other knows.
};

enum class AirOutcome : uint8_t {
  kNotStored,
  kGatewaysMissing,
  kNoSource,        // With may_have_duplicate.
  kSourcesMissing,  // Or a replaced process, which counts as one.
  kConfirmed,
};

// An `off` needs every gateway, also a replaced one, and every source. An `on` needs every gateway that can send to
// another site, or else every source, because each passes it to the others.
inline AirOutcome judge_confirmation(const AirConfirmation& confirmation, bool is_off_air) {
  if (!confirmation.is_stored) return AirOutcome::kNotStored;
  const bool lacks_gateway = !confirmation.unconfirmed_gateways.empty();
  if (!is_off_air && (!lacks_gateway || confirmation.are_unconfirmed_gateways_offline)) return AirOutcome::kConfirmed;
  if (lacks_gateway && (is_off_air || confirmation.confirmed_source_count == 0)) return AirOutcome::kGatewaysMissing;
  if (!confirmation.unconfirmed_sources.empty() || (is_off_air && !confirmation.replaced_indexes.empty()))
    return AirOutcome::kSourcesMissing;
  const bool lacks_source = confirmation.may_have_duplicate && confirmation.confirmed_source_count == 0;
  return lacks_source ? AirOutcome::kNoSource : AirOutcome::kConfirmed;
}

}  // namespace viewcast

// The `air off` commands of one site, and which of them an `air on` has ended. Copies merge in any order, with no
// clock.
//
// Each gateway process that takes an `off` is an issuer, with a random id and its own AirState, in which it numbers its
// `off` commands 2, 4, 6 and so on. An `on` is written into each issuer's state with the odd version after the newest
// that it has seen there. A camera is off the air while any issuer's state says so. An `on` therefore ends only the
// `off` commands that its gateway had seen, and no old or empty copy can override a newer `off`.
#pragma once

#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/wire/air_state.h"

namespace viewcast {

struct AirIssuer {
  uint64_t id = 0;
  uint64_t generation = 0;  // Higher for the issuer whose state changed later.
  AirState state;

  [[nodiscard]] bool has_off_in_force() const;
  [[nodiscard]] uint64_t get_newest_version() const {
    return state.commands.empty() ? 0 : state.commands.back().version;
  }

  bool operator==(const AirIssuer&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.id, self.generation, self.state); }
};

struct AirLedger {
  // Beyond this count, the oldest issuers without an `off` in force are forgotten. A copy that is older still can take
  // the site off the air again, and never put it on the air.
  static constexpr size_t kMaxEndedIssuerCount = 1024;
  static constexpr size_t kMaxCommandCount = 2048;

  std::vector<AirIssuer> issuers;  // Sorted by id.

  // command.version is even, and above every earlier one of issuer_id.
  void add_off_command(uint64_t issuer_id, const AirCommand& command);
  // Ends every `off` in this copy, for one camera or, without camera_index, for all sources.
  void add_on_command(std::optional<uint16_t> camera_index);
  // Returns false, and changes nothing, if `other` is malformed or the result would exceed kMaxCommandCount.
  bool merge_ledger(const AirLedger& other);

  // Whether merging `other` would change nothing.
  [[nodiscard]] bool includes_ledger(const AirLedger& other) const;
  // Whether this copy proves an `off` that `earlier` lacks. With must_be_ended, only one that has since ended counts.
  [[nodiscard]] bool has_off_since(const AirLedger& earlier, bool must_be_ended) const;
  // Identifies the set of `off` commands in this copy, whether or not they have ended. It is 0 for an empty ledger.
  [[nodiscard]] uint32_t compute_off_digest() const;
  // Off the air for each source for which `base_state` or any issuer is. All of the result's versions are 0.
  [[nodiscard]] AirState combine_states(const AirState& base_state) const;

  bool operator==(const AirLedger&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.issuers); }
};

}  // namespace viewcast

// The `air off` commands of one site, and which of them an `air on` has ended. Copies merge in any order, with no
// clock.
//
// Each gateway process that takes an `off` is an issuer, with a random id and its own AirState, in which it numbers its
// `off` commands 2, 4, 6 and so on. An `on` is written into each issuer's state with the odd version after the newest
// that it has seen there. A camera is off the air while any issuer's state says so. An `on` therefore ends only the
// `off` commands that its gateway had seen, and no old or empty copy can override a newer `off`.
#pragma once

#include <set>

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
  static constexpr size_t kMaxEndedIssuerCount = 64;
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
  // Only the issuers with an `off` in force, and those in additional_ids.
  [[nodiscard]] AirLedger select_issuers_in_force(const std::set<uint64_t>& additional_ids = {}) const;
  // Off the air for each source for which `base_state` or any issuer is. All of the result's versions are 0.
  [[nodiscard]] AirState combine_states(const AirState& base_state) const;

  bool operator==(const AirLedger&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.issuers); }
};

struct SiteAirLedger {
  SiteId site = SiteId::kNone;
  AirLedger ledger;

  static auto tie_fields(auto& self) { return std::tie(self.site, self.ledger); }
};

// The sender's progress through its StartBarrier. The defaults stand for release 0.3.0, which sends none.
struct StartReport {
  bool awaits_peers = false;          // A sibling or a site that the sender knows has not answered it yet.
  bool has_heard_every_site = false;  // All of them have answered, and the sender started only seconds ago.
  bool awaits_revocations = true;
  bool awaits_air_state = true;
  uint64_t revocation_version = 0;
  uint64_t site_count = 0;  // In the sender's directory.

  static auto tie_fields(auto& self) {
    return std::tie(self.awaits_peers, self.has_heard_every_site, self.awaits_revocations, self.awaits_air_state,
                    self.revocation_version, self.site_count);
  }
};

// A lower bound of the time for which one of the sender's own sources has been on the air.
struct OnAirDuration {
  std::optional<uint16_t> camera_index;  // None for the tracks, and for each camera without an entry.
  Duration duration{};                   // 0 while the source is off the air.

  static auto tie_fields(auto& self) { return std::tie(self.camera_index, self.duration); }
};

// A lower bound of the time since the newest command in the sender's copy of the ledger of `site`.
struct AirLedgerAge {
  SiteId site = SiteId::kNone;
  Duration age{};

  static auto tie_fields(auto& self) { return std::tie(self.site, self.age); }
};

// What a gateway sends to another gateway, and stores. Empty ledgers are left out.
struct AirLedgers {
  static constexpr bool kIsCompact = true;

  std::vector<SiteAirLedger> sites;
  bool is_stored = false;         // To a sibling: the own site's ledger is on the sender's disk.
  bool is_state_missing = false;  // The sender started with an empty disk, and has not learned its site's state yet.
  StartReport start_report;
  // For siblings and the disk, if the site was ever off the air. It dates the `on` commands, which have no time.
  std::vector<OnAirDuration> on_air_durations;
  std::vector<AirLedgerAge> ledger_ages;  // Empty on the disk. A site without an entry has the age 0.
  // To another site: the sources that the sender keeps off the air because of site.starts_off_air.
  AirState initial_off_state;
  // To another site: the initial_off_state of the receiver's sibling, if the sender follows that sibling.
  AirState followed_off_state;

  static auto tie_fields(auto& self) {
    return std::tie(self.sites, self.is_stored, self.is_state_missing, self.start_report, self.on_air_durations,
                    self.ledger_ages, self.initial_off_state, self.followed_off_state);
  }
};

}  // namespace viewcast

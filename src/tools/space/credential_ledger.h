// The record of every credential that an authority has issued, and its JSON form.
#pragma once

#include <functional>
#include <span>

#include "platform/security/credential.h"

namespace viewcast {

struct LedgerEntry {
  PeerCredential credential;
  bool is_revoked = false;
};

class CredentialLedger {
 public:
  static constexpr size_t kMaxEntryCount = 100'000;

  // Throws InputError, naming `source_name`.
  static CredentialLedger parse_json(std::string_view text, std::string_view source_name);
  // Has no viewers' limits, because release 0.2.0 refuses a ledger with them.
  [[nodiscard]] std::string format_json() const;
  // A ledger of only the entries that have limits, with those.
  [[nodiscard]] std::string format_limits_json() const;
  // Copies the limits of each of `credentials` to the entry with its serial.
  void restore_limits(std::span<const PeerCredential> credentials);

  // Throws InputError, and adds nothing, if an identity already has a valid credential, or its site has the SiteId
  // of a site with another name.
  void add_credentials(std::span<const PeerCredential> credentials);
  // Returns the number of matching entries, those already revoked included.
  size_t revoke_credentials(const std::function<bool(const Identity&)>& is_matching);
  // The first generation after those of the revoked groups with `member`. Throws InputError if none is left.
  [[nodiscard]] uint32_t find_open_generation(const Identity& member) const;
  // Adds what the authority signed after this ledger was backed up. A serial without a credential gets a placeholder
  // member. A new credential is revoked if its member has another valid one: returns those.
  std::vector<PeerCredential> merge_records(const std::set<CredentialSerial>& revoked_serials,
                                            std::span<const PeerCredential> credentials);

  [[nodiscard]] const std::vector<LedgerEntry>& get_entries() const { return entries_; }
  [[nodiscard]] std::vector<CredentialSerial> list_revoked_serials() const;

 private:
  std::vector<LedgerEntry> entries_;
};

// The inverse of format_serial(). Throws InputError.
CredentialSerial parse_serial(std::string_view text);

}  // namespace viewcast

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
  // Has no revocation ids and no viewers' limits, because release 0.2.0 refuses a ledger with them.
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
  // Adds a record with a random id for each name, which supersedes its earlier ones; see revocation_record.h.
  void add_records(std::span<const RecordName> names);
  void supersede_records(std::span<const RecordName> names);
  // Afterwards, a site has a current removal record exactly if all credentials of its gateways are revoked.
  void update_removal_records();
  // Sets the ids for new credentials: every current record, then the newest superseded ones, which a verifier with an
  // older list needs. Throws InputError if the current ones exceed kMaxRevocationIdCount.
  void assign_revocation_ids(std::span<Identity> identities) const;
  // Adds what the authority signed after this ledger was backed up. A serial without a credential gets a placeholder
  // member. Returns the credentials that it has revoked although revoked_serials lacks them: those that lack a record,
  // and new ones whose member has another valid credential.
  std::vector<PeerCredential> merge_records(const std::set<CredentialSerial>& revoked_serials,
                                            std::span<const PeerCredential> credentials);

  [[nodiscard]] const std::vector<LedgerEntry>& get_entries() const { return entries_; }
  [[nodiscard]] std::vector<CredentialSerial> list_revoked_serials() const;

 private:
  [[nodiscard]] SerialSet collect_revoked_serials() const;
  void add_placeholder(CredentialSerial serial);

  std::vector<LedgerEntry> entries_;
};

// The inverse of format_serial(). Throws InputError.
CredentialSerial parse_serial(std::string_view text);

}  // namespace viewcast

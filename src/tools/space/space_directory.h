// The directory in which an operator keeps a space's authority:
//
//   authority.pem                     the authority's key and certificate
//   ledger.json                       every credential issued
//   limits.json                       the entries of the ledger that have --sites or --expires, with those
//   history.txt                       the confirmed tokens and the credentials' machines; see space_history.h
//   access-grants.txt                 what the sites' settings have permitted; see access_grants.h
//   revocations.crl                   the signed revocation list, derived from the ledger
//   credentials/SITE/ROLE-NAME.pem    the credentials, to be copied to their machines
//
// Opening the directory adds to the ledger every credential and every *.crl file in it that the authority signed. So
// neither a crash nor an older ledger loses a revocation, or leaves a credential that cannot be revoked. An open
// directory is locked against other processes. Every function throws InputError.
#pragma once

#include <map>

#include "platform/files/file_descriptor.h"
#include "platform/security/authority.h"
#include "tools/space/credential_ledger.h"
#include "tools/space/space_history.h"

namespace viewcast {

class SpaceDirectory {
 public:
  // False if `path` has no authority and no record of a credential.
  static bool has_space(const std::filesystem::path& path);
  // Creates `path` if needed. Never replaces an authority.
  static SpaceDirectory create_space(const std::filesystem::path& path, std::string_view space_name);
  // Writes nothing. The files in `bundle_directory` count like those in `path`.
  static SpaceDirectory open_space(const std::filesystem::path& path,
                                   const std::filesystem::path& bundle_directory = {});

  // Issues all or none.
  void issue_credentials(std::span<const Identity> identities);
  // Both throw, and revoke nothing, if a member or the site never had a credential. Repeating them is harmless.
  // They also end the credentials that the ledger lacks; see revocation_record.h.
  // Every revocation of a gateway, also by serial or from a recovered list, removes its site's token.
  void revoke_members(std::span<const Identity> identities);
  void revoke_site(std::string_view site_name);
  // Also accepts a serial that the ledger lacks.
  void revoke_serials(const std::set<CredentialSerial>& serials);
  // Stores what open_space() added, and each valid credential that only `bundle_directory` has.
  void store_recovered_records();

  // A credential with a new key that every gateway treats as a guest's. It has the name and the serial of `viewer`, so
  // it needs no entry in the ledger. Throws if another authority issued `viewer`.
  [[nodiscard]] Credential derive_guest_credential(const Credential& viewer) const;
  // A site's token is confirmed for as long as it stays in the same file. A restored backup has a copy of that file.
  void confirm_token(std::string_view site_name);
  [[nodiscard]] bool has_confirmed_token(std::string_view site_name) const;
  // Whether this directory was copied or restored after the last write to `file`, and has confirmed no token since.
  [[nodiscard]] bool is_copied_since(const std::filesystem::path& file) const;
  // Stores that each credential was bundled for the machine with that address.
  void record_machines(const std::multimap<CredentialSerial, std::string>& addresses);
  [[nodiscard]] std::vector<std::string> list_machines(CredentialSerial serial) const {
    return history_.list_machines(serial);
  }

  [[nodiscard]] const std::vector<std::string>& get_warnings() const { return warnings_; }
  [[nodiscard]] const CredentialLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] std::filesystem::path get_credential_path(const Identity& identity) const;
  [[nodiscard]] std::filesystem::path get_revocation_path() const { return path_ / "revocations.crl"; }
  [[nodiscard]] std::filesystem::path get_token_path(std::string_view site_name) const {
    return path_ / "credentials" / site_name / "token";
  }
  [[nodiscard]] std::string format_revoke_command(const Identity& identity) const;

 private:
  SpaceDirectory(std::filesystem::path path, FileDescriptor lock, Authority authority, CredentialLedger ledger);
  void recover_records(const std::filesystem::path& bundle_directory);
  void store_ledger(CredentialLedger ledger);
  void withdraw_shared_secrets(const std::string& site_name, const CredentialLedger& ledger);
  void store_credential(const Credential& credential) const;

  std::filesystem::path path_;
  FileDescriptor lock_;
  Authority authority_;
  CredentialLedger ledger_;
  std::vector<CredentialSerial> stored_revoked_serials_ = ledger_.list_revoked_serials();  // Those in ledger.json.
  std::set<std::pair<uint64_t, size_t>> list_versions_;                                    // As in SignedRecords.
  AuthorityHistory history_;
  std::vector<Credential> bundled_credentials_;  // Those that path_ lacks.
  std::vector<std::string> warnings_;
};

// Does nothing if it exists.
void create_private_directory(const std::filesystem::path& path);

// Each name is "SITE/INDEX" or "SITE/FIRST-LAST" for gateways and cameras, and "SITE/NAME" for viewers.
std::vector<Identity> parse_member_names(Role role, std::span<const std::string> names);

}  // namespace viewcast

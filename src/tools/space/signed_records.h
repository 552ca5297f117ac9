// Finds the credentials and revocation lists of an authority in a space's or bundles' directory.
#pragma once

#include <map>

#include "platform/security/authority.h"

namespace viewcast {

struct SignedRecords {
  std::map<CredentialSerial, Credential> credentials;
  std::set<CredentialSerial> revoked_serials;
  std::set<std::pair<uint64_t, size_t>> list_versions;    // Each list's version and number of serials.
  std::vector<std::filesystem::path> invalid_list_paths;  // At the top level; damaged or foreign.
  // At the top level; a gateway's copies that are intact, and thus from another authority.
  std::vector<std::filesystem::path> foreign_list_paths;
};

// Reads each *.pem and *.crl file. `directory` need not exist. Throws InputError if a list is unreadable.
SignedRecords find_signed_records(const std::filesystem::path& directory, const Authority& authority);

}  // namespace viewcast

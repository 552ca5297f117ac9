#include "tools/space/signed_records.h"

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/content_hash.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

// Returns nullopt for another kind of PEM file, such as a TLS certificate.
std::optional<Credential> read_credential(const fs::path& path) {
  try {
    return Credential::parse_pem(read_file(path, kMaxRevocationListSize), path.string());
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

SignedRecords find_signed_records(const fs::path& directory, const Authority& authority) {
  SignedRecords records;
  if (!fs::is_directory(directory)) return records;
  const std::set<fs::path> searched_names{"credentials", "gateways", "edges", "clients"};
  for (fs::recursive_directory_iterator entry(directory); entry != end(entry); ++entry) {
    const fs::path& path = entry->path();
    if (entry.depth() == 0 && !searched_names.contains(path.filename())) entry.disable_recursion_pending();
    if (path.extension() == ".pem" && entry->is_regular_file()) {
      const std::optional<Credential> credential = read_credential(path);
      if (credential && authority.has_issued(*credential))
        records.credentials.emplace(credential->get_serial(), *credential);
    } else if (path.extension() == ".crl" && entry->is_regular_file()) {
      std::string content;
      try {
        content = read_file(path, kMaxRevocationListSize);
      } catch (const InputError&) {
        if (fs::exists(path)) throw;
        continue;  // A gateway that stores its state here has removed an outdated copy.
      }
      if (auto list = authority.verify_revocation_list(ByteVector(content.begin(), content.end()))) {
        records.list_versions.emplace(list->version, list->serials.size());
        records.revoked_serials.merge(list->serials);
      } else if (entry.depth() == 0) {
        const bool is_intact = path.stem().extension() == fmt::format(".{}", format_hash(content));
        (is_intact ? records.foreign_list_paths : records.invalid_list_paths).push_back(path);
      }
    }
  }
  return records;
}

}  // namespace viewcast

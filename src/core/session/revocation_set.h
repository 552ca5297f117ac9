// The union of the revocation lists that a space's authority signed.
//
// Each list normally contains all earlier ones. An authority that was restored from a backup signs lists that do not,
// so no list replaces another unless it contains it.
#pragma once

#include <tuple>
#include <vector>

#include "core/base/bytes.h"
#include "core/session/revocation_record.h"
#include "core/wire/revocation_digest.h"

namespace viewcast {

inline constexpr size_t kMaxRevocationListSize = size_t{1} << 20;

// A list whose signature was verified.
struct RevocationList {
  uint64_t version = 0;
  SerialSet serials;
  ByteVector signed_bytes;
};

class RevocationSet {
 public:
  // Returns false if `list` has neither a new serial nor the highest version.
  bool add_list(RevocationList list);

  // The first has the highest version. The others have serials that it lacks.
  [[nodiscard]] const std::vector<RevocationList>& get_lists() const { return lists_; }
  [[nodiscard]] bool has_list(ByteSpan signed_bytes) const;
  [[nodiscard]] bool is_revoked(CredentialSerial serial) const { return serials_.contains(serial); }
  [[nodiscard]] const SerialSet& get_serials() const { return serials_; }
  [[nodiscard]] const RevocationDigest& get_digest() const { return digest_; }
  // Rises with each change. It is the version of the first list unless lists have diverged.
  [[nodiscard]] uint64_t get_version() const { return version_; }

 private:
  std::vector<RevocationList> lists_;
  SerialSet serials_;  // Of all lists.
  RevocationDigest digest_;
  uint64_t version_ = 0;
};

// The value of Topic::kDivergentRevocationLists.
struct DivergentRevocationLists {
  std::vector<ByteVector> signed_lists;

  static auto tie_fields(auto& self) { return std::tie(self.signed_lists); }
};

}  // namespace viewcast

// The union of the revocation lists that a space's authority signed.
//
// Each list normally contains all earlier ones. An authority that was restored from a backup signs lists that do not,
// so no list replaces another unless it contains it.
#pragma once

#include <set>
#include <tuple>
#include <vector>

#include "core/base/bytes.h"

namespace viewcast {

inline constexpr size_t kMaxRevocationListSize = size_t{1} << 20;

// Identifies one issued credential within its space.
enum class CredentialSerial : uint64_t { kNone = 0 };

// A list whose signature was verified.
struct RevocationList {
  uint64_t version = 0;
  std::set<CredentialSerial> serials;
  ByteVector signed_bytes;
};

class RevocationSet {
 public:
  // Returns false if `list` has neither a new serial nor the highest version.
  bool add_list(RevocationList list);

  // The first has the highest version. The others have serials that it lacks.
  [[nodiscard]] const std::vector<RevocationList>& get_lists() const { return lists_; }
  [[nodiscard]] bool has_list(ByteSpan signed_bytes) const;
  [[nodiscard]] bool is_revoked(CredentialSerial serial) const;
  // Rises with each change. It is the version of the first list unless lists have diverged.
  [[nodiscard]] uint64_t get_version() const { return version_; }

 private:
  std::vector<RevocationList> lists_;
  uint64_t version_ = 0;
};

// The value of Topic::kDivergentRevocationLists.
struct DivergentRevocationLists {
  std::vector<ByteVector> signed_lists;

  static auto tie_fields(auto& self) { return std::tie(self.signed_lists); }
};

}  // namespace viewcast

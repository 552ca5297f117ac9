// Which layers of its streams a session is sent, under the limit of its own link and under those that sessions share.
//
// A claim is one layer of one session's stream, or the whole stream if the viewer needs whole frames. Every limit
// admits claims in one order: layer 0 of each rank, then each further layer of each rank, then the retained streams. A
// shared limit orders the claims of all sessions together, so that it does not matter who came first.
#pragma once

#include "core/last_hop/session.h"

namespace viewcast {

// The claims of one layer and rank, or of one retained layer, form a class. A lower one is admitted first.
inline constexpr size_t kFirstUpperLayerClass = kMaxRankingLength;
inline constexpr size_t kClaimClassCount = (kMaxLayerCount * kMaxRankingLength) + kMaxLayerCount;

struct LayerClaim {
  ViewEntry* entry = nullptr;
  uint8_t layer = 0;
  size_t class_index = 0;
  BitRate rate;
};

// Appends the claims of the described layers that the viewer needs, in the order of admission.
void list_claims(ViewerSession& session, std::vector<LayerClaim>& claims);

// Sets each entry's link_limit. Without `budget`, the link refuses nothing. A claim that was admitted stays so up to a
// slightly higher total, so that a stream's varying rate does not make it come and go.
void admit_to_link(ViewerSession& session, std::span<const LayerClaim> claims, std::optional<BitRate> budget);

struct SharedBudget {
  BitRate rate;
  BitRate base_rate;  // The claims of layer 0 may take this much, even if it is more than `rate`.
};

// A limit that sessions share. It admits the claims whose key is below a cutoff.
class SharedLimit {
 public:
  // With prefers_inside, all claims of outside sessions but their first follow those of the others.
  explicit SharedLimit(bool prefers_inside) : prefers_inside_(prefers_inside) {}

  // `claims` are those that the session's link admits.
  void add_claims(const ViewerSession& session, std::span<const LayerClaim> claims);
  // Sets the cutoff for the claims that were added since the previous call. Returns whether it has changed.
  bool update_cutoff(const std::optional<SharedBudget>& shared_budget);

  [[nodiscard]] bool is_admitted(const ViewerSession& session, const LayerClaim& claim) const {
    return get_key(session, claim) < cutoff_;
  }
  [[nodiscard]] bool refuses_claims() const { return cutoff_ != kNoCutoff; }
  // Of the claims in the last update.
  [[nodiscard]] BitRate get_admitted_rate() const { return admitted_rate_; }

 private:
  static constexpr double kNoCutoff = 1e9;

  [[nodiscard]] double get_key(const ViewerSession& session, const LayerClaim& claim) const;

  bool prefers_inside_;
  std::vector<std::pair<double, BitRate>> claims_;
  BitRate added_base_rate_;
  BitRate admitted_rate_;
  double cutoff_ = kNoCutoff;
};

}  // namespace viewcast

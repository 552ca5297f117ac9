// Selects an edge's parent, and keeps what each possible parent has stated, so that a change needs no round trip.
//
// A candidate is one edge, or the gateways of one site, of which the active one feeds. Its EdgeOffer lists the edges
// above it. An edge takes no parent that lists it, and leaves one that comes to, so no loop lasts.
//
// The best candidate has an origin that receives from other sites, then no draining edge in its path, then the origin
// that is first in the configuration, then the least depth, then the least cost: the round trip, plus terms for the
// other edges that it feeds and for its recent late frames. A parent that fails, is isolated or drains is replaced at
// once. Any other is replaced only by one that has been better for kHoldTime, or for an eighth of that while frames are
// late. The old parent keeps feeding for kOverlapTime.
#pragma once

#include <map>

#include "core/base/random.h"
#include "core/edge/edge_config.h"
#include "core/link/transport.h"
#include "core/viewer/gateway_selector.h"
#include "core/wire/edge_messages.h"

namespace viewcast {

struct ParentPeer {
  Identity identity;
  EdgeOffer offer;
  std::map<Topic, ByteVector> states;  // The newest value of each topic.
  bool is_configured = false;          // It has answered at an address of its site.
};

// What a peer that may be a parent is to this edge.
enum class ParentUse : uint8_t {
  kNone,
  kSelected,  // It is the parent, or a standby of the parent.
  kRetiring,  // It was, and still feeds.
};

class ParentSelector {
 public:
  static constexpr Duration kHoldTime = 2s;
  static constexpr Duration kOverlapTime = 500ms;

  ParentSelector(Transport& transport, EdgeId own_id, uint64_t seed)
      : transport_(transport), own_id_(own_id), random_(seed) {}

  void set_parents(TimePoint now, std::vector<EdgeParentConfig> parents);
  // `peer` is a gateway or an edge. It can be selected only if it has answered at an address of its site in the
  // configuration, so a stolen credential cannot make its holder a parent.
  void add_peer(TimePoint now, PeerId peer, const Identity& identity);
  void remove_peer(PeerId peer);
  // Returns false if the value is malformed.
  bool receive_state(PeerId peer, Topic topic, ByteSpan value);
  // Returns whether a result of get_active_peer or get_use has changed. has_late_frames is of the current parent.
  bool select_parent(TimePoint now, bool has_late_frames);

  [[nodiscard]] const std::map<PeerId, ParentPeer>& get_peers() const { return peers_; }
  // The peer that feeds this edge, or PeerId::kNone.
  [[nodiscard]] PeerId get_active_peer() const { return active_peer_; }
  [[nodiscard]] ParentUse get_use(PeerId peer) const;
  [[nodiscard]] size_t get_standby_count() const { return standby_count_; }
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }
  // Why there is no parent, with the remedy.
  [[nodiscard]] std::string describe_missing_parent() const;

 private:
  // An edge's site and index, or a site of gateways with no index.
  using CandidateId = std::pair<SiteId, std::optional<uint16_t>>;
  struct Candidate {
    GatewaySelector gateways;
    uint64_t tie_break = 0;
    double lateness_s = 0;  // How long its frames have been late. It decays.
  };
  // Lower is better.
  struct Rank {
    bool is_origin_isolated = false;
    bool is_draining = false;
    size_t origin_index = 0;
    size_t depth = 0;

    auto operator<=>(const Rank&) const = default;
  };

  static CandidateId make_candidate_id(const Identity& identity);
  [[nodiscard]] std::optional<size_t> find_site_index(SiteId site) const;
  [[nodiscard]] bool is_configured(PeerId peer) const;
  // PeerId::kNone unless the candidate can feed this edge now.
  PeerId find_usable_peer(TimePoint now, const CandidateId& id, Candidate& candidate) const;
  void update_lateness(TimePoint now, bool has_late_frames);
  [[nodiscard]] Duration compute_cost(const Candidate& candidate, PeerId peer) const;
  [[nodiscard]] Rank get_rank(PeerId peer) const;
  void change_parent(TimePoint now, std::optional<CandidateId> id);

  Transport& transport_;
  EdgeId own_id_;
  Random random_;
  std::vector<EdgeParentConfig> parents_;
  std::map<PeerId, ParentPeer> peers_;
  std::map<CandidateId, Candidate> candidates_;
  std::optional<CandidateId> selected_id_;
  std::optional<CandidateId> retiring_id_;
  PeerId active_peer_ = PeerId::kNone;
  TimePoint start_time_ = kNever;
  TimePoint lateness_time_ = kNever;      // Of the last update_lateness.
  TimePoint change_time_ = kDistantPast;  // Of selected_id_.
  TimePoint advantage_time_ = kNever;     // Since when a candidate has been better than the parent.
  double move_spread_share_ = 0;          // Random in [0, 1), drawn at advantage_time_.
  size_t standby_count_ = 0;
  uint64_t change_count_ = 0;
};

}  // namespace viewcast

// The sessions to other sites' gateways, and the one link per site that the Forest sees.
//
// A link joins this gateway, while it is active, to the other site's active gateway. It is up while packets arrive in
// both directions. Each session keeps the newest value of every Forest topic, and a link that comes up replays those
// that were addressed from the peer's current term to the own one. No order of roles and messages loses state.
//
// Urgent requests and answers are mirrored to the other site's standbys. A successor takes those that its predecessor
// may have missed, which saves a join that coincides with a crash a round trip.
#pragma once

#include <map>
#include <set>

#include "core/base/leaky_bucket.h"
#include "core/gateway_context/conflicting_claims.h"
#include "core/gateway_context/gateway_status.h"

namespace viewcast {

class NeighborListener {
 public:
  virtual ~NeighborListener() = default;
  // Frames for `site` that were complete here before resend_time have reached it through its previous gateway.
  virtual void on_link_up(TimePoint now, SiteId site, PeerId peer, TimePoint resend_time) = 0;
  // Frames are stale if they are queued for a connected peer that no longer forwards them.
  virtual void on_link_down(PeerId peer, bool has_stale_frames) = 0;
};

class NeighborTable {
 public:
  // With this many links beyond planned_link_count, a site gets a link only if this gateway dials it, so that a popular
  // source's control traffic is bounded.
  static constexpr size_t kMaxExtraLinkCount = 16;
  // With fewer links a site looks for more, and nobody refuses it.
  static constexpr size_t kMinLinkCount = 12;

  NeighborTable(GatewayContext& context, NeighborListener& listener);

  void add_session(TimePoint now, PeerId peer);
  void remove_session(TimePoint now, PeerId peer);
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Call it when the Forest was created or destroyed.
  void reset_links(TimePoint now);
  void stop_probing();
  void announce_declined_takeover(TimePoint now, bool declines_takeover);
  [[nodiscard]] bool is_takeover_declined(PeerId peer) const;
  // For PathHealth.
  void set_client_reachability(uint8_t unreached_kind_count, const std::optional<Reachability>& reachability);
  void advance(TimePoint now);

  void send_forest_state(TimePoint now, SiteId site, Topic topic, ByteSpan value, bool is_urgent);
  // Closes the sessions to each site that was in the previous set and is not in this one. A site that needs such a
  // session dials it again.
  void set_dialed_sites(TimePoint now, std::set<SiteId> sites);
  [[nodiscard]] const std::set<SiteId>& get_dialed_sites() const { return dialed_sites_; }
  [[nodiscard]] bool is_site_dialed(SiteId site) const { return dialed_sites_.contains(site); }

  // PeerId::kNone unless the link is up.
  [[nodiscard]] PeerId get_link_peer(SiteId site) const { return viewcast::get_link_peer(neighbors_, site); }
  [[nodiscard]] size_t get_link_count() const { return link_count_; }
  [[nodiscard]] bool has_few_links() const { return link_count_ < kMinLinkCount; }
  // PeerId::kNone if no connected gateway of the site claims to be active.
  [[nodiscard]] PeerId find_active_gateway(SiteId site) const;
  // Whether the connected remote gateway `peer` claims to be active.
  [[nodiscard]] bool is_gateway_active(PeerId peer) const;
  // The highest PathHealth::lost_claimant_term that another site has reported.
  [[nodiscard]] uint64_t get_lost_claimant_term() const { return lost_claimant_term_; }
  [[nodiscard]] std::optional<LinkStatus> get_link_status(TimePoint now, SiteId site) const;
  // Whether `site` reports that it has selected another active gateway of this site.
  [[nodiscard]] bool is_following_sibling(SiteId site) const;
  // The sites with which this gateway has a session, in ascending order.
  [[nodiscard]] std::vector<SiteId> get_connected_sites() const;
  // The sites whose link is up.
  [[nodiscard]] std::vector<SiteId> get_linked_sites() const;
  // Also those whose active gateway replies without a link, as when one side is full. In ascending order.
  [[nodiscard]] std::vector<SiteId> get_reached_sites(TimePoint now) const;
  [[nodiscard]] std::vector<ReplicatedPath> save_paths() const;
  void load_paths(const std::vector<ReplicatedPath>& paths);
  // The new Forest continues the one of `term`, and lacks the mirrored messages that have arrived since start_time.
  void continue_term(uint64_t term, TimePoint start_time);

 private:
  void receive_envelope(TimePoint now, PeerId peer, Topic topic, ForestEnvelope envelope);
  void deliver_envelope(TimePoint now, SiteId site, Topic topic, const ForestEnvelope& envelope);
  void disconnect_site(TimePoint now, SiteId site);
  bool check_path_health(TimePoint now, SiteId site, RemoteSite& neighbor, PeerId peer);
  void update_link(TimePoint now, SiteId site, RemoteSite& neighbor);
  void open_link(TimePoint now, SiteId site, RemoteSite& neighbor, PeerId peer);
  void close_link(RemoteSite& neighbor, bool is_peer_draining);
  void update_link_activity(TimePoint now, SiteId site, RemoteSite& neighbor);
  void report_path(TimePoint now, SiteId site, RemoteSite& neighbor);

  GatewayContext& context_;
  NeighborListener& listener_;
  RemoteSiteMap neighbors_;
  ConflictingClaims claims_{context_, neighbors_};
  std::map<SiteId, PathSeed> path_seeds_;  // They outlast the sessions, which a long pause ends.
  std::set<SiteId> dialed_sites_;
  size_t link_count_ = 0;
  bool declines_takeover_ = false;
  uint64_t lost_claimant_term_ = 0;
  uint8_t unreached_client_kind_count_ = 0;
  std::optional<uint32_t> reached_client_count_;
  std::optional<uint32_t> reached_camera_count_;
  std::optional<uint64_t> predecessor_term_;
  LeakyBucket mirror_budget_;
  IntervalTimer poll_timer_;
};

}  // namespace viewcast

// The routes and subscriptions that the gateways of other sites have sent, and which sites send none.
#pragma once

#include <map>
#include <set>

#include "core/data_tracks/data_sender.h"
#include "core/gateway_context/neighbor_table.h"
#include "core/gateway_context/site_directory.h"

namespace viewcast {

class DataNeighborTable {
 public:
  using SiteSessions = std::map<SiteId, std::vector<PeerId>>;

  DataNeighborTable(GatewayContext& context, const NeighborTable& neighbors, const SiteDirectory& directory,
                    const DataSender& sender)
      : context_(context), neighbors_(neighbors), directory_(directory), sender_(sender) {}

  // These two return false if the value is malformed.
  bool receive_catalog(PeerId peer, ByteSpan bytes);
  bool receive_subscriptions(PeerId peer, ByteSpan bytes);
  void remove_peer(PeerId peer) { remote_gateways_.erase(peer); }
  // Returns the sessions with other sites, and records which of them carry no link.
  SiteSessions update_sessions(TimePoint now);
  // A peer gets an empty value only after one that was not.
  void send_state(TimePoint now, std::span<const PeerId> peers, Topic topic, ByteSpan value, bool is_empty);

  [[nodiscard]] std::vector<DataNeighbor> list_neighbors(TimePoint now, const SiteSessions& sessions) const;
  // Of the configured peers and the sites of the directory that have not left, those without a link, a route or a
  // track in `router`. The Forest must exist.
  [[nodiscard]] std::map<SiteId, std::string> list_unreachable_sites(const DataRouter& router) const;
  // The relays among unreachable_sites, and the sites that have stopped gracefully and still belong to the space.
  [[nodiscard]] std::vector<AbsentSite> list_absent_sites(const std::map<SiteId, std::string>& unreachable_sites) const;

 private:
  // What a gateway of another site has sent, and was sent.
  struct RemoteGateway {
    std::optional<DataRouteMap> routes;
    DataRouteMap ended_routes;
    std::optional<DataSubscriptions> subscriptions;
    std::set<Topic> sent_topics;
    TimePoint unlinked_time = kDistantPast;  // When it last was not the peer of a link.
  };

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  const SiteDirectory& directory_;
  const DataSender& sender_;
  std::map<PeerId, RemoteGateway> remote_gateways_;
};

}  // namespace viewcast

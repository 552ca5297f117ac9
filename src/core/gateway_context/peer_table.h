// The connected peers, and what each kind of peer may send.
#pragma once

#include <map>

#include "core/base/frame_info.h"
#include "core/base/identifiers.h"
#include "core/wire/topic.h"

namespace viewcast {

enum class PeerKind : uint8_t {
  kSibling,        // Another gateway of the own site.
  kRemoteGateway,  // A gateway of another site.
  kCamera,
  kViewer,  // Also an edge, which is a viewer outside the studio with an EdgeDemand in place of a view.
  kTrack,   // The publisher of a data track.
};

struct Peer {
  PeerKind kind = PeerKind::kViewer;
  SiteId site = SiteId::kNone;
  Identity identity;
  bool is_in_process = false;  // A viewer without a session, which stands for browsers.
  bool is_closed = false;      // A publisher that has reported ProcessPhase::kClosed, and so never returns.

  [[nodiscard]] bool is_client() const { return kind != PeerKind::kSibling && kind != PeerKind::kRemoteGateway; }
  [[nodiscard]] bool is_edge() const { return identity.role == Role::kEdge; }
  // Only for a camera.
  [[nodiscard]] StreamId get_stream() const { return {.site = site, .camera_index = identity.index}; }
};

using PeerTable = std::map<PeerId, Peer>;

// Returns nothing for a peer that this gateway does not serve: a client of another site, an edge of its own, or
// its own identity.
std::optional<Peer> authorize_peer(const Identity& identity, SiteId own_site, uint16_t own_gateway_index);
// Empty for a topic of a later version.
std::optional<bool> check_topic_authorization(PeerKind kind, Topic topic);
// A camera sends only its own stream, and a remote gateway any stream that does not originate at `own_site`.
bool is_frame_authorized(TimePoint now, const Peer& peer, SiteId own_site, const FrameInfo& info);

}  // namespace viewcast

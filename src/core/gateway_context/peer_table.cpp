#include "core/gateway_context/peer_table.h"

namespace viewcast {
namespace {

// A frame from further in the future would outlive the deadline in the cache.
constexpr Duration kMaxCaptureLead = 100ms;

}  // namespace

std::optional<Peer> authorize_peer(const Identity& identity, SiteId own_site, uint16_t own_gateway_index) {
  Peer peer{.site = identity.get_site_id(), .identity = identity};
  const bool is_local = peer.site == own_site;
  if (identity.role == Role::kGateway) {
    if (is_local && identity.index == own_gateway_index) return std::nullopt;
    peer.kind = is_local ? PeerKind::kSibling : PeerKind::kRemoteGateway;
  } else if (identity.role == Role::kEdge) {
    if (is_local) return std::nullopt;
    peer.kind = PeerKind::kViewer;
  } else {
    if (!is_local) return std::nullopt;
    peer.kind = identity.role == Role::kCamera ? PeerKind::kCamera : PeerKind::kViewer;
    if (identity.role == Role::kTrack) peer.kind = PeerKind::kTrack;
  }
  return peer;
}

std::optional<bool> check_topic_authorization(PeerKind kind, Topic topic) {
  switch (topic) {
    case Topic::kViewRequest:
    case Topic::kViewerReport:
    case Topic::kLayoutRequest:
    case Topic::kDataRequest:
    case Topic::kEdgeDemand:
    case Topic::kEdgeLoads:
      return kind == PeerKind::kViewer;
    case Topic::kDataPublication:
      return kind == PeerKind::kTrack;
    case Topic::kDataPacket:
    case Topic::kDataRepair:
      return kind != PeerKind::kCamera && kind != PeerKind::kViewer;
    case Topic::kCameraState:
      return kind == PeerKind::kCamera;
    case Topic::kRevocationDigest:
      return kind != PeerKind::kRemoteGateway;
    case Topic::kAirReport:
      return kind != PeerKind::kViewer && kind != PeerKind::kRemoteGateway;
    case Topic::kKeyframeRequest:
      return kind == PeerKind::kViewer || kind == PeerKind::kRemoteGateway;
    case Topic::kDataRepairRequest:
      return kind != PeerKind::kCamera && kind != PeerKind::kTrack;
    case Topic::kSiblingState:
    case Topic::kForestReplica:
    case Topic::kPathReplica:
    case Topic::kUplinkUsage:
    case Topic::kDataReplica:
      return kind == PeerKind::kSibling;
    case Topic::kGatewayRole:
    case Topic::kForestPeering:
    case Topic::kForestAdvert:
    case Topic::kForestRoutes:
    case Topic::kForestOffer:
    case Topic::kAudiencePlan:
    case Topic::kAudienceReport:
    case Topic::kPlanInput:
    case Topic::kPlanOutput:
    case Topic::kForestCatalog:
    case Topic::kHubElection:
    case Topic::kLoadReport:
    case Topic::kLayerPeering:
    case Topic::kPathHealth:
    case Topic::kDataRoutes:
    case Topic::kDataSubscriptions:
      return kind == PeerKind::kRemoteGateway;
    case Topic::kStartReport:
    case Topic::kRevocationList:
    case Topic::kDivergentRevocationLists:
    case Topic::kTimeReference:
    case Topic::kConnectedClocks:
    case Topic::kGridPhase:
    case Topic::kSiteRecord:
    case Topic::kDirectoryDigest:
    case Topic::kDirectoryRequest:
    case Topic::kDirectoryResponse:
    case Topic::kStatusRequest:
    case Topic::kStatusReport:
      return kind == PeerKind::kSibling || kind == PeerKind::kRemoteGateway;
    case Topic::kServerRevocationDigest:
    case Topic::kSpaceTiming:
    case Topic::kViewStatus:
    case Topic::kSpaceLayout:
    case Topic::kCameraGrant:
    case Topic::kDataGrant:
    case Topic::kDataCatalog:
    case Topic::kDancerPositions:
    case Topic::kEdgeOffer:
    case Topic::kEdgeStatuses:
    case Topic::kEdgeSelection:
      return false;
  }
  return std::nullopt;
}

bool is_frame_authorized(TimePoint now, const Peer& peer, SiteId own_site, const FrameInfo& info) {
  if (info.track.layer >= kMaxLayerCount || info.capture_time >= now + kMaxCaptureLead) return false;
  const StreamId stream = info.track.get_stream();
  if (peer.kind == PeerKind::kCamera) return stream == peer.get_stream();
  return peer.kind == PeerKind::kRemoteGateway && stream.site != own_site;
}

}  // namespace viewcast

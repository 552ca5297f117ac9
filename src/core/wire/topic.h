#pragma once

#include <cstdint>

namespace viewcast {

// The kind of a control message. A state topic holds one value per peer, and only its newest value matters; an event
// topic is sent once. A receiver ignores topics that it does not know.
enum class Topic : uint8_t {
  // Gateway to any peer.
  kGatewayRole = 1,     // state: GatewayRole
  kSpaceTiming = 2,     // state: SpaceTiming
  kRevocationList = 3,  // state: the authority's signed list
  kTimeReference = 4,   // state: TimeReference
  // state: DivergentRevocationLists, those with serials that kRevocationList lacks
  kDivergentRevocationLists = 5,
  kServerRevocationDigest = 6,  // state, between the Transports of gateways and edges: RevocationDigest
  // Viewer and gateway.
  kViewRequest = 8,     // state: ViewRequest
  kViewStatus = 9,      // state: ViewStatus
  kViewerReport = 10,   // state: ViewerReport
  kSpaceLayout = 11,    // state: SpaceLayout
  kLayoutRequest = 12,  // state: one byte, 1 while the viewer needs kSpaceLayout
  // Camera to gateway.
  kCameraState = 13,  // state: CameraState
  // Gateway to camera.
  kCameraGrant = 14,  // state: CameraGrant
  // Toward a track's camera, hop by hop.
  kKeyframeRequest = 16,  // event: KeyframeRequest
  // Between the active gateways of two sites. Topics 24 to 31 belong to the Forest, and travel in a ForestEnvelope.
  kForestPeering = 24,  // state: PeeringMessage
  kForestAdvert = 25,   // state: AdvertMessage
  kForestRoutes = 26,   // state: RoutesMessage
  kForestOffer = 27,    // state: OfferMessage
  kPlanInput = 28,      // state: PlanInput
  kPlanOutput = 29,     // state: PlanOutput
  kForestCatalog = 30,  // state: CatalogMessage
  kHubElection = 31,    // state: HubCandidacy
  kPathHealth = 32,     // state: PathHealth
  kStatusRequest = 33,  // event: empty
  kStatusReport = 34,   // state: GatewayStatus
  // Between the active gateways of two sites, and between the gateways of one site.
  kGridPhase = 40,          // state: GridPhase
  kSiteRecord = 41,         // state: the sender's SiteRecord
  kDirectoryDigest = 42,    // state: DirectoryDigest
  kDirectoryRequest = 43,   // state: DirectoryRequest
  kDirectoryResponse = 44,  // state: DirectoryResponse
  kConnectedClocks = 45,    // state, between any two gateways: ConnectedClocks
  // Between the gateways of one site.
  kSiblingState = 48,      // state: SiblingState
  kForestReplica = 49,     // state: ForestReplica
  kPathReplica = 50,       // state: PathReplica
  kUplinkUsage = 51,       // event: UplinkUsage
  kRevocationDigest = 55,  // state: RevocationDigest, also from a client
  // Between a gateway and its siblings, cameras and track publishers.
  kAirReport = 52,  // state: AirReport
  // Audio and data tracks (wire/data_messages.h).
  kDataPacket = 56,         // event, from a track's publisher to its subscribers, hop by hop: DataPacket
  kDataPublication = 57,    // state, publisher to gateway: DataPublication
  kDataGrant = 58,          // state, gateway to publisher: DataGrant
  kDataRequest = 59,        // state, viewer to gateway: DataRequest
  kDataCatalog = 60,        // state, gateway to viewer: DataCatalog
  kDataRoutes = 61,         // state, to another site's gateways: DataCatalog
  kDataSubscriptions = 62,  // state, to another site's gateways: DataSubscriptions
  kDancerPositions = 63,    // state, gateway to viewer: SpaceDancers
  kStartReport = 64,        // state, between any two gateways: StartReport
  // Reliable subscriptions to data tracks (wire/data_repair_messages.h).
  kDataRepairRequest = 72,  // event, from a subscriber toward the publisher, hop by hop: DataRepairRequest
  kDataRepair = 73,         // event, back along the path of the request: DataRepair
  kDataReplica = 74,        // state, between the gateways of one site: DataReplica
  // Between a popular source's Forest and its neighbours', in a ForestEnvelope.
  kAudiencePlan = 80,    // state: AudiencePlan
  kAudienceReport = 81,  // state: AudienceReport
  // Between the Forests of a small space, in a ForestEnvelope.
  kLoadReport = 108,    // state: LoadReport
  kLayerPeering = 109,  // state: LayerPeering
  // Edges, their parents and their native viewers (wire/edge_messages.h).
  kEdgeOffer = 112,      // state, parent to edge and edge to viewer: EdgeOffer
  kEdgeDemand = 113,     // state, edge to parent: EdgeDemand
  kEdgeStatuses = 114,   // state, parent to edge: EdgeStatuses
  kEdgeSelection = 115,  // state, viewer to edge: EdgeSelection
  kEdgeLoads = 116,      // state, edge to parent: EdgeLoads
};

}  // namespace viewcast

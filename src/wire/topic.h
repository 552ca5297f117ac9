#pragma once

#include <cstdint>

namespace viewcast {

// The kind of a control message. A state topic holds one value per peer, and only its newest value matters; an event
// topic is sent once. A receiver ignores topics that it does not know.
enum class Topic : uint8_t {
  // Gateway to any peer.
  kGatewayRole = 1,  // state: GatewayRole
  kSpaceTiming = 2,  // state: SpaceTiming
  // Viewer and gateway.
  kViewRequest = 8,    // state: ViewRequest
  kViewStatus = 9,     // state: ViewStatus
  kViewerReport = 10,  // state: ViewerReport
  kSpaceLayout = 11,   // state: SpaceLayout
  // Toward a stream's camera, hop by hop.
  kKeyframeRequest = 16,  // event: KeyframeRequest
  // Between the active gateways of two sites.
  kForestPeering = 24,  // state: PeeringMessage
  kForestAdvert = 25,   // state: AdvertMessage
  kForestRoutes = 26,   // state: RoutesMessage
};

}  // namespace viewcast

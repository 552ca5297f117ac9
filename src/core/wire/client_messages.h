// Control messages between a gateway and the cameras and viewers of its site. A client sends its state to every
// gateway of the site, and follows the active one. A TimePoint is on the sender's clock.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/wire/stream_state.h"

namespace viewcast {

// The longest silence of a viewer or camera toward a gateway.
inline constexpr Duration kClientHeartbeatInterval = 500ms;

// Among the gateways of one site that claim is_active, the highest term wins, then the lowest gateway index.
struct GatewayRole {
  bool is_active = false;
  uint64_t term = 0;
  // The predecessor stopped gracefully and forwards the frames that it got, so nobody needs to resend them.
  bool is_handover = false;

  static constexpr bool kIsCompact = true;  // A takeover sends it to every peer at once.
  bool operator==(const GatewayRole&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.is_active, self.term, self.is_handover); }
};

// How many of its site's clients a gateway reaches. The greater value is better.
struct ReachedClientCounts {
  uint8_t kind_count = 0;  // Of the two kinds, cameras and viewers.
  uint32_t client_count = 0;

  auto operator<=>(const ReachedClientCounts&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.kind_count, self.client_count); }
};

// What a client reads from kGatewayRole. An isolated claimant announces term 0, and appends its real term and its
// counts.
struct ClientGatewayRole {
  GatewayRole role;
  uint64_t isolated_term = 0;
  ReachedClientCounts isolated_counts;
  // To browsers only: the active sibling has announced SiblingState::defers_browsers. It cannot tell them that itself
  // before their handshake.
  bool is_sibling_deferring = false;

  static constexpr bool kIsCompact = true;
  static auto tie_fields(auto& self) {
    return std::tuple_cat(GatewayRole::tie_fields(self.role),
                          std::tie(self.isolated_term, self.isolated_counts, self.is_sibling_deferring));
  }
};

// The longest silence of a gateway toward a viewer or camera. Failover does not wait for it: a successor announces
// itself with a higher term.
constexpr Duration get_heartbeat_interval(const GatewayRole& role) {
  return role.is_active ? 200ms : 500ms;
}
// Replaces that interval while a sibling may be active too. Neither takes over from the other then, so only silence
// tells a client that one has failed.
inline constexpr Duration kSplitBrainHeartbeatInterval = 50ms;

// A calibrated camera in the shared space: metres, right-handed, +Y up, looking along -Z, as in OpenXR.
struct CameraLayout {
  uint16_t camera_index = 0;
  std::array<float, 3> position{};
  std::array<float, 4> orientation{0, 0, 0, 1};  // x, y, z, w
  float horizontal_fov_radians = 0;
  float vertical_fov_radians = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.camera_index, self.position, self.orientation, self.horizontal_fov_radians,
                    self.vertical_fov_radians);
  }
};

struct SiteLayout {
  std::string site_name;
  std::array<float, 3> stage{};  // The centre of the stage floor.
  std::vector<CameraLayout> cameras;
  std::vector<std::array<float, 3>> dancer_positions;  // On the floor. Empty means one dancer at `stage`.
  // The studio's rotation about +Y, counter-clockwise from above. `cameras` and `dancer_positions` include it.
  float stage_yaw_radians = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.site_name, self.stage, self.cameras, self.dancer_positions, self.stage_yaw_radians);
  }
};

struct SpaceLayout {
  std::vector<SiteLayout> sites;

  static constexpr bool kIsCompact = true;  // So that it is no larger than the sites' records.
  static auto tie_fields(auto& self) { return std::tie(self.sites); }
};

}  // namespace viewcast

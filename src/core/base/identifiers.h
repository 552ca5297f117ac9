// Identifiers of sites, streams, tracks and authenticated peers.
//
// A SiteId is a hash of the site's name, so any process maps the name "nyc/3" to its StreamId without a directory.
// The authority refuses to issue credentials for a name whose hash collides with that of an earlier site.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

namespace viewcast {

// Identifies one revocation of a member or a site; see core/session/revocation_record.h.
enum class RevocationId : uint32_t {};

inline constexpr size_t kMaxNameLength = 63;

enum class SiteId : uint32_t { kNone = 0 };

// A name has 1 to kMaxNameLength ASCII letters, digits, '-', '_' or '.', and starts with a letter or digit.
bool is_valid_name(std::string_view name);

// Ignores letter case. Never returns SiteId::kNone.
SiteId make_site_id(std::string_view site_name);

// One camera: the unit of authorization and ranking.
struct StreamId {
  SiteId site = SiteId::kNone;
  uint16_t camera_index = 0;

  auto operator<=>(const StreamId&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.site, self.camera_index); }
};

inline constexpr uint8_t kMaxLayerCount = 4;

// One layer of one camera: the unit of routing and admission. A camera without layers has only layer 0.
struct TrackId {
  SiteId site = SiteId::kNone;
  uint16_t camera_index = 0;
  uint8_t layer = 0;

  [[nodiscard]] constexpr StreamId get_stream() const { return {.site = site, .camera_index = camera_index}; }
  auto operator<=>(const TrackId&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.site, self.camera_index, self.layer); }
};

constexpr TrackId make_track_id(StreamId stream, uint8_t layer) {
  return {.site = stream.site, .camera_index = stream.camera_index, .layer = layer};
}

// Parses "SITE/INDEX".
std::optional<StreamId> parse_stream_name(std::string_view stream_name);

// An edge can only subscribe. Its site name is that of a group of edges, and no gateway has it.
enum class Role : uint8_t { kGateway, kCamera, kViewer, kTrack, kEdge };

// Whether a member is identified within its site by a name, and not by an index.
constexpr bool is_named_role(Role role) {
  return role == Role::kViewer || role == Role::kTrack;
}

// What a viewer's credential restricts it to.
struct ViewerLimits {
  std::vector<std::string> site_names;  // Whose streams and tracks it may receive. Empty for every site.
  std::optional<std::chrono::sys_seconds> expiry_time;
  bool is_director = false;  // A guest whose page may publish: see docs/director.md.

  [[nodiscard]] bool is_expired(std::chrono::sys_seconds wall_time) const {
    return expiry_time && wall_time >= *expiry_time;
  }
  bool operator==(const ViewerLimits&) const = default;
};

// What a credential proves.
struct Identity {
  Role role = Role::kGateway;
  std::string site_name;
  uint16_t index = 0;       // Of the gateway, camera or edge within the site. 0 for a named role.
  std::string viewer_name;  // Of the viewer, or of the data track that a kTrack may publish.
  ViewerLimits limits;      // Comparisons ignore it: a member stays the same when its credential is replaced.
  std::vector<RevocationId> revocation_ids;  // The records that the credential's issuer knew. Also ignored.

  [[nodiscard]] SiteId get_site_id() const { return make_site_id(site_name); }
  [[nodiscard]] auto tie_member() const { return std::tie(role, site_name, index, viewer_name); }
  auto operator<=>(const Identity& other) const { return tie_member() <=> other.tie_member(); }
  bool operator==(const Identity& other) const { return tie_member() == other.tie_member(); }
};

// "gateway", "camera", "viewer", "track" or "edge".
std::string_view format_role(Role role);
std::string format_member_name(const Identity& identity);
// "gateway nyc/0", "camera nyc/3" or "viewer nyc/headset-1".
std::string format_identity(const Identity& identity);

// One authenticated connection. A process never reuses a value, and a peer that restarts gets a new one.
enum class PeerId : uint32_t { kNone = 0 };

}  // namespace viewcast

template <>
struct std::hash<viewcast::StreamId> {
  size_t operator()(const viewcast::StreamId& stream) const noexcept {
    return static_cast<size_t>(stream.site) + (size_t{stream.camera_index} * 0x9E3779B1U);
  }
};

template <>
struct std::hash<viewcast::TrackId> {
  size_t operator()(const viewcast::TrackId& track) const noexcept {
    return (std::hash<viewcast::StreamId>{}(track.get_stream()) * viewcast::kMaxLayerCount) + track.layer;
  }
};

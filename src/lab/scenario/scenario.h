// The scenario model of docs/scenarios.md: sites, links, viewers and timed events. Values keep the units of the file,
// and rate_scale is not applied to them. Sites and viewers are referred to by their index in the scenario.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "core/base/units.h"
#include "lab/scenario/access_line.h"

namespace viewcast::scenario {

using Vector3 = std::array<double, 3>;

// Gateways and clients start this long before time 0.
inline constexpr double kLeadTimeS = 3;

struct LayerSettings {
  double mbps = 0;
  double utility = 1;  // Of this layer together with those below it.
  int keyframe_interval = 1;
  double keyframe_size_ratio = 1;
};

struct StreamSettings {
  double fps = 15;
  double mbps = 15;
  double size_jitter = 0.1;
  int keyframe_interval = 1;
  double keyframe_size_ratio = 1;
  std::vector<LayerSettings> layers;  // Empty for whole frames. Otherwise `mbps` is their sum.
  bool follows_advice = false;        // Cameras keep to their gateway's advice, where that is below these sizes.

  // `layers`, or one layer with the stream's own settings.
  [[nodiscard]] std::vector<LayerSettings> list_layers() const;
  [[nodiscard]] bool is_inter_coded() const;
};

// Free-running cameras that expose together.
struct Rig {
  double sensor_fps = 30;
  double phase_ms = 0;
  double drift_ppm = 0;
  double publish_delay_ms = 0;  // From an exposure until the camera's process learns of it.

  // A true time. `exposure_index` may be negative.
  [[nodiscard]] Duration get_exposure_time(int64_t exposure_index) const;
  // The index of the first exposure at or after `true_time`.
  [[nodiscard]] int64_t find_next_exposure(Duration true_time) const;
};

// The machines of a site's gateways. Only the simulator applies these delays, since the testbed has real ones.
struct HostSettings {
  double wakeup_delay_ms = 0;    // The mean time for which a gateway waits for a core, exponentially distributed.
  double turn_ms = 0;            // The duration of each turn of a gateway's event loop.
  double delivery_delay_ms = 0;  // Datagrams from other sites arrive in batches, at this mean interval.
  // The part of a core that each gateway gets. Without it, work takes no CPU time.
  std::optional<double> cpu_share;
};

inline constexpr double kDefaultWallClockErrorMs = 2;
inline constexpr double kDefaultAudienceDeadlineMs = 600;

// The gateway_count processes of an edge site are edges, and its viewers are the audience.
enum class SiteRole : uint8_t { kGateway, kEdge };

struct Site {
  std::string name;
  double uplink_mbps = 0;
  double downlink_mbps = 0;
  int gateway_count = 2;
  int camera_count = 0;
  Vector3 stage{};
  std::optional<double> clock_offset_ms;  // Drawn from the seed if absent: see site_clock.h.
  std::optional<double> clock_skew_ppm;
  bool is_behind_nat = false;  // Receives only from addresses that it has sent to.
  // The error bound of the site's time reference. Empty if the site has no time source.
  std::optional<double> wall_clock_error_ms = kDefaultWallClockErrorMs;
  std::optional<Rig> rig;
  QueueSettings uplink_queue;
  QueueSettings downlink_queue;
  std::optional<HostSettings> host;
  SiteRole role = SiteRole::kGateway;

  [[nodiscard]] bool is_edge() const { return role == SiteRole::kEdge; }
};

// One direction of a link, or of a viewer's last hop.
struct LinkSettings {
  double mbps = 0;
  double delay_ms = 0;
  double jitter_ms = 0;
  double loss_percent = 0;
  double loss_burst_packets = 1;
  double reorder_percent = 0;
  double duplicate_percent = 0;
  double corrupt_percent = 0;
  double mtu = 1500;
  QueueSettings queue;
};

// The fields of LinkSettings that an event names, with their new values.
struct LinkChange {
  struct Assignment {
    double LinkSettings::* field = nullptr;
    double value = 0;
  };
  std::vector<Assignment> assignments;

  void apply_to(LinkSettings& settings) const {
    for (const Assignment& assignment : assignments) settings.*assignment.field = assignment.value;
  }
};

struct Link {
  std::array<size_t, 2> site_indexes{};
  LinkSettings settings;
};

struct RankingEntry {
  double time_s = 0;
  std::vector<std::string> streams;
  std::map<std::string, int> layer_limits;  // The most layers that the viewer takes of some of `streams`.
};

struct KeyPose {
  double time_s = 0;
  Vector3 position{};
  Vector3 look_at{};
};

enum class SyncScope : uint8_t { kSpace, kSite, kIndependent };

struct Viewer {
  std::string name;
  size_t site_index = 0;
  std::vector<RankingEntry> rankings;  // In time order. Empty for a pose viewer.
  std::vector<KeyPose> poses;          // In time order. Empty for a ranking viewer.
  int max_streams = 6;
  double fov_deg = 90;
  std::string ranker = "contribution";   // The client library's ranker for poses.
  std::optional<LinkSettings> last_hop;  // Shapes both directions between the viewer and its gateways.
  bool uses_access_line = false;         // The last hop is behind the site's uplink and downlink.
  std::optional<double> deadline_ms;
  SyncScope sync_scope = SyncScope::kSpace;
  bool accepts_partial_frames = true;         // Otherwise it gets all layers of a frame or none.
  std::vector<size_t> fallback_site_indexes;  // Further edge sites. Each has a link to the viewer's.

  // The sites whose gateways or edges the viewer dials.
  [[nodiscard]] std::vector<size_t> list_site_indexes() const;
};

struct SetLink {
  std::array<size_t, 2> site_indexes{};
  LinkChange change;
  bool is_one_way = false;
};

struct SetSite {
  size_t site_index = 0;
  std::optional<double> uplink_mbps;
  std::optional<double> downlink_mbps;
};

struct SetLastHop {
  size_t viewer_index = 0;
  LinkChange change;
};

struct Partition {
  std::array<std::vector<size_t>, 2> sides;
  bool is_one_way = false;  // Drops only what the first side sends to the second.
};

// Drops everything between the gateways of one site, so that each becomes active.
struct PartitionGateways {
  size_t site_index = 0;
};

// Drops the packets between one gateway and some of its peers. Its siblings still reach it, unless one is peer_gateway.
struct CutGateway {
  struct PeerGateway {
    size_t site_index = 0;
    int gateway_index = 0;

    bool operator==(const PeerGateway&) const = default;
  };
  enum class Peers : uint8_t { kClients, kCameras, kViewers, kOtherSites };
  enum class Direction : uint8_t { kBoth, kOutgoing, kIncoming };

  size_t site_index = 0;
  std::optional<int> gateway_index;  // Absent for "busiest".
  Peers peers = Peers::kClients;
  Direction direction = Direction::kBoth;
  std::optional<PeerGateway> peer_gateway;  // Replaces `peers` with one gateway of any site.

  bool operator==(const CutGateway&) const = default;
};

// Unresponsive constant-rate traffic of another application on the site's uplink.
struct CrossTraffic {
  size_t site_index = 0;
  double mbps = 0;
};

// The site's NAT forgets its mappings and assigns new ports.
struct RebindNat {
  size_t site_index = 0;
};

// Replaces the site's HostSettings until the event ends.
struct LoadHost {
  size_t site_index = 0;
  HostSettings settings;
};

// After kKill and kTerminate the process restarts at the event's end; after kStop it continues.
enum class Signal : uint8_t { kKill, kTerminate, kStop };

// kill_gateway, stop_gateway and pause_gateway.
struct GatewayFault {
  size_t site_index = 0;
  std::optional<int> gateway_index;  // Absent for "busiest".
  Signal signal = Signal::kKill;
  bool keeps_state = false;  // Restarts with its old state directory instead of an empty one.
};

// kill_camera and pause_camera.
struct CameraFault {
  std::string stream;
  Signal signal = Signal::kKill;
};

// A second process starts with the camera's credential. The older one is killed at the event's end.
struct DuplicateCamera {
  std::string stream;
};

// pause_viewer, kill_viewer and stop_viewer. A restarted viewer appends to its history, with rising view_id values.
struct ViewerFault {
  size_t viewer_index = 0;
  // Absent if only the application stops reading, which the synthetic viewer does by itself.
  std::optional<Signal> signal;
};

struct SetCamera {
  std::string stream;
  std::optional<double> publish_delay_ms;
  std::optional<double> phase_ms;
  std::optional<bool> ignores_grid;   // Captures at its own seeded phase, whatever tick the product asks for.
  std::optional<double> rate_factor;  // Multiplies every frame size.
  // Below stream.fps, the camera publishes only every Nth tick. Above it, the camera ignores the grid.
  std::optional<double> fps;
};

struct SetClock {
  size_t site_index = 0;
  double offset_ms = 0;            // Is added to the wall clock.
  std::optional<double> skew_ppm;  // The oscillator's skew from then on.
};

using Action =
    std::variant<SetLink, SetSite, SetLastHop, Partition, PartitionGateways, CrossTraffic, RebindNat, GatewayFault,
                 CameraFault, ViewerFault, SetCamera, SetClock, CutGateway, DuplicateCamera, TcpTransfer, LoadHost>;

struct Event {
  double time_s = 0;
  // duration_s or restart_after_s of the file. Absent if the event has no end.
  std::optional<double> duration_s;
  Action action;

  template <typename... Kinds>
  [[nodiscard]] bool is_any_of() const {
    return (std::holds_alternative<Kinds>(action) || ...);
  }
  // The site of the gateway that a GatewayFault or a CutGateway hits.
  [[nodiscard]] std::optional<size_t> find_failed_gateway_site() const;
  // An event at time_s 0 is in force from the start of the processes.
  [[nodiscard]] Duration get_start_time() const { return from_seconds(time_s == 0 ? -kLeadTimeS : time_s); }
};

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  double duration_s = 30;
  double warmup_s = 5;
  double deadline_ms = 300;
  double audience_deadline_ms = kDefaultAudienceDeadlineMs;
  double rate_scale = 1;
  double queue_ms = 50;
  std::string policy;  // Empty for the gateways' default.
  StreamSettings stream;
  std::vector<Site> sites;
  std::vector<Link> links;
  std::vector<Viewer> viewers;
  std::vector<Event> events;  // In time order; ties keep the order of the file.

  [[nodiscard]] std::optional<size_t> find_site(std::string_view site_name) const;
  [[nodiscard]] std::optional<size_t> find_viewer(std::string_view viewer_name) const;
  // The index of the site whose camera publishes `stream_name`, if that camera exists.
  [[nodiscard]] std::optional<size_t> find_source_site(std::string_view stream_name) const;
  [[nodiscard]] bool has_rig() const;
  // In bytes, with rate_scale applied.
  [[nodiscard]] double get_mean_frame_size() const { return stream.mbps * rate_scale * 1e6 / 8 / stream.fps; }
  // The same for one layer's key frames only, or for its other frames only.
  [[nodiscard]] double get_mean_layer_size(const LayerSettings& layer, bool is_keyframe) const;
  // Of all layers of one frame, at the largest rate_factor of the run or at the given one.
  [[nodiscard]] double get_max_frame_size() const;
  [[nodiscard]] double get_max_frame_size(double rate_factor) const;
  // Null if the two sites have no link.
  [[nodiscard]] const Link* find_link(size_t first_site_index, size_t second_site_index) const;
  [[nodiscard]] bool is_spectator(const Viewer& viewer) const { return sites[viewer.site_index].is_edge(); }
  // Of the viewer's site, unless the viewer has its own.
  [[nodiscard]] double get_default_deadline_ms(const Viewer& viewer) const {
    return is_spectator(viewer) ? audience_deadline_ms : deadline_ms;
  }
  [[nodiscard]] Duration get_deadline(const Viewer& viewer) const {
    return from_milliseconds(viewer.deadline_ms.value_or(get_default_deadline_ms(viewer)));
  }
};

// Returns "SITE/INDEX".
std::string format_stream_name(const Site& site, int camera_index);

// Returns a seed for the random stream called `purpose`, independent of those with other names.
uint64_t derive_seed(const Scenario& scenario, std::string_view purpose);

}  // namespace viewcast::scenario

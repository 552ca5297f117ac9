// What a gateway tells its operator. Counters count from the start of the process. The fields marked "metered" are
// filled in by the SiteMeter of the gateway's process.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/identifiers.h"
#include "core/base/socket_address.h"
#include "core/base/units.h"
#include "core/clock/time_status.h"
#include "core/forest/forest_types.h"
#include "core/session/protocol_version.h"
#include "core/wire/camera_messages.h"
#include "core/wire/client_messages.h"
#include "core/wire/data_messages.h"
#include "core/wire/edge_messages.h"
#include "core/wire/grid_messages.h"
#include "core/wire/line_condition.h"
#include "core/wire/view_messages.h"

namespace viewcast {

// Another gateway of the own site.
struct SiblingStatus {
  uint16_t gateway_index = 0;
  bool is_alive = false;
  bool is_active = false;

  static auto tie_fields(auto& self) { return std::tie(self.gateway_index, self.is_alive, self.is_active); }
};

struct RevocationStatus {
  static constexpr size_t kMaxNameCount = 256;

  uint64_t list_version = 0;  // 0 without a list.
  // Who has not confirmed every revocation that this gateway knows, as "site lon" or "camera nyc/3".
  std::vector<std::string> unconfirmed_members;
  uint32_t unconfirmed_member_count = 0;  // Includes those beyond kMaxNameCount.
  bool is_gateway_revoked = false;        // The gateway's own credential.

  static auto tie_fields(auto& self) {
    return std::tie(self.list_version, self.unconfirmed_members, self.unconfirmed_member_count,
                    self.is_gateway_revoked);
  }
};

// The path from this site to another site's active gateway.
struct LinkStatus {
  uint16_t gateway_index = 0;
  SocketAddress address;
  Duration one_way_delay{};
  Duration queue_delay{};
  BitRate capacity;
  float loss_ratio = 0;  // Metered, unless the link carries too few packets.
  Duration clock_error{};
  bool is_in_use = false;
  LineCondition condition;
  LossCounts loss_counts;  // For the SiteMeter. It is not sent to other gateways.

  static auto tie_fields(auto& self) {
    return std::tie(self.gateway_index, self.address, self.one_way_delay, self.queue_delay, self.capacity,
                    self.loss_ratio, self.clock_error, self.is_in_use, self.condition);
  }
};

// Another site of the space.
struct SiteStatus {
  SiteId site = SiteId::kNone;
  std::string site_name;
  size_t camera_count = 0;
  std::optional<LinkStatus> link;  // Empty without a working direct path.
  float frames_per_second = 0;
  Duration deadline{};
  // Of its gateways that have a session with this one.
  std::vector<uint16_t> connected_gateway_indexes;
  bool follows_sibling = false;  // As in its PathHealth.

  static auto tie_fields(auto& self) {
    return std::tie(self.site, self.site_name, self.camera_count, self.link, self.frames_per_second, self.deadline,
                    self.connected_gateway_indexes, self.follows_sibling);
  }
};

struct ViewerStatus {
  std::string viewer_name;
  SocketAddress address;
  uint64_t view_id = 0;
  std::vector<StreamStatus> streams;  // The ranking, best first.
  // As the viewer reports it; the SiteMeter averages it. Empty for one that sends no reports, such as a recorder.
  std::optional<float> quality;
  Duration latency{};
  BitRate capacity;            // Of the last hop.
  uint64_t refusal_count = 0;  // Changes of a ranked stream to a refused state.
  bool is_paused = false;
  std::vector<StreamStatus> unsynchronized_streams;  // They reach the viewer, which refuses them.
  std::vector<uint8_t> layer_limits;                 // As in ViewRequest.
  float lost_share = 0;                  // Metered: the share of the granted quality that the viewer did not deliver.
  bool is_outside = false;               // It connects from outside the studio.
  std::vector<DataTrackId> data_tracks;  // Its subscriptions to tracks that have a publisher.
  SyncScope sync_scope = SyncScope::kSpace;
  Duration deadline{};  // Its own; 0 for the space's.
  bool needs_whole_frames = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.viewer_name, self.address, self.view_id, self.streams, self.quality, self.latency,
                    self.capacity, self.refusal_count, self.is_paused, self.unsynchronized_streams, self.layer_limits,
                    self.lost_share, self.is_outside, self.data_tracks, self.sync_scope, self.deadline,
                    self.needs_whole_frames);
  }
};

// An edge that this gateway feeds. It receives on behalf of all spectators and edges below it.
struct EdgeReceiverStatus {
  std::string name;  // "SITE/INDEX".
  bool uses_uplink = false;
  std::vector<TrackId> tracks;           // Those that it is sent.
  std::vector<DataTrackId> data_tracks;  // As in ViewerStatus.

  static auto tie_fields(auto& self) { return std::tie(self.name, self.uses_uplink, self.tracks, self.data_tracks); }
};

struct CameraStatus {
  uint16_t camera_index = 0;
  bool is_connected = false;
  bool is_publishing = false;
  BitRate rate;              // Of all layers.
  Duration grid_offset{};    // The last capture time less the nearest tick.
  Duration publish_delay{};  // From the last capture to its arrival here.
  bool is_off_grid = false;
  uint64_t frame_count = 0;
  uint64_t keyframe_request_count = 0;  // Sent to the camera, after merging.
  std::vector<TrackDescriptor> layers;
  bool is_slow = false;       // publish_delay takes half the deadline, or makes frames late at a linked site.
  float sensor_period_s = 0;  // 0 for a camera that captures on the ticks.
  bool is_off_air = false;
  Duration outage_duration{};       // Metered: the total time without frames since the first one.
  std::vector<LayerAdvice> advice;  // From layer 0.
  uint64_t on_air_count = 0;        // As in GatewayStatus.
  // From layer 0: the rate that the layer had before it followed its advice. 0 if the advice does not limit it.
  std::vector<BitRate> unadvised_rates;
  bool is_keyframe_overdue = false;  // In the last seconds, it has left repeated key frame requests unanswered.
  float skipped_share = 0;  // Of the last seconds: the time by which intervals between captures exceeded its period.
  Duration link_delay{};    // The part of publish_delay after the publication, whose time the camera states.

  static auto tie_fields(auto& self) {
    return std::tie(self.camera_index, self.is_connected, self.is_publishing, self.rate, self.grid_offset,
                    self.publish_delay, self.is_off_grid, self.frame_count, self.keyframe_request_count, self.layers,
                    self.is_slow, self.sensor_period_s, self.is_off_air, self.outage_duration, self.advice,
                    self.on_air_count, self.unadvised_rates, self.is_keyframe_overdue, self.skipped_share,
                    self.link_delay);
  }
};

// `cause` is a snake_case identifier, such as "send_deadline".
struct DropCount {
  std::string cause;
  uint64_t count = 0;

  static auto tie_fields(auto& self) { return std::tie(self.cause, self.count); }
};

// A dialed address with which there is no session.
struct DialFailure {
  static constexpr const char* kNoAnswerReason = "it does not answer";

  SocketAddress address;
  std::string reason;

  static auto tie_fields(auto& self) { return std::tie(self.address, self.reason); }
};

// Whether the machine keeps up, over the last seconds.
struct HostLoad {
  float cpu_share = 0;             // Of one core, taken by the protocol thread.
  Duration timer_delay{};          // The median.
  uint64_t socket_drop_count = 0;  // Datagrams that found the receive buffer full.

  static auto tie_fields(auto& self) { return std::tie(self.cpu_share, self.timer_delay, self.socket_drop_count); }
};

struct GatewayStatus {
  static constexpr bool kIsCompact = true;

  std::string site_name;
  uint16_t gateway_index = 0;
  bool is_active = false;
  bool is_stopping = false;
  uint64_t term = 0;
  uint64_t takeover_count = 0;
  Duration uptime{};
  Duration deadline{};
  float frames_per_second = 0;
  BitRate uplink_capacity;
  BitRate downlink_capacity;
  Duration clock_error{};  // The largest distance between this site's ticks and those of a neighbour.

  std::vector<SiblingStatus> siblings;
  std::vector<SiteStatus> sites;  // The other sites, apart from the departed ones.
  std::vector<TreeNodeStatus> tree_nodes;
  std::vector<ViewerStatus> viewers;
  std::vector<CameraStatus> cameras;
  std::vector<DropCount> drops;
  std::vector<DialFailure> dial_failures;
  std::vector<VersionMismatch> version_mismatches;
  TimeStatus time;
  RevocationStatus revocations;
  LineCondition uplink_condition;
  LineCondition downlink_condition;
  std::vector<std::string> address_problems;     // As in GatewayConfig.
  std::vector<std::string> departed_site_names;  // Their last gateway stopped gracefully.
  std::vector<std::string> unknown_site_names;   // Configured as peers, and never announced.
  Duration report_age{};                         // 0 unless the status came from another gateway.
  bool is_off_air = false;                       // The whole site, with its audio and data tracks.
  Duration remote_silence{};                     // Since the last packet from any other site.
  bool is_isolated = false;                      // Metered: the site receives from none of the other sites.
  Duration isolation_duration{};                 // Metered: the total time of is_isolated.
  std::vector<std::string> lost_viewer_names;    // Metered: their sessions timed out, and they have not returned.
  HostLoad host_load;                            // Metered.
  uint64_t on_air_count = 0;             // How often the whole site has returned to the air since this gateway started.
  bool is_off_air_since_start = false;   // AirStatus::kOffSinceStart, for the whole site.
  BitRate uplink_limit;                  // As in GatewayConfig; 0 without one.
  bool refuses_outside_viewers = false;  // AirSwitch withholds a source.
  std::vector<EdgeLoad> edges;           // Those below this gateway, by name.
  std::vector<EdgeReceiverStatus> edge_receivers;
  std::vector<std::string> listed_edge_names;  // Metered: site.edges of the gateway's file.
  bool has_track_source = false;               // A publisher of an audio or data track is connected.
  TrailingOptional<bool> is_relay;             // Metered: present if the space file gives the site no camera or track.

  static auto tie_fields(auto& self) {
    return std::tie(self.site_name, self.gateway_index, self.is_active, self.is_stopping, self.term,
                    self.takeover_count, self.uptime, self.deadline, self.frames_per_second, self.uplink_capacity,
                    self.downlink_capacity, self.clock_error, self.siblings, self.sites, self.tree_nodes, self.viewers,
                    self.cameras, self.drops, self.dial_failures, self.version_mismatches, self.time, self.revocations,
                    self.uplink_condition, self.downlink_condition, self.address_problems, self.departed_site_names,
                    self.unknown_site_names, self.report_age, self.is_off_air, self.remote_silence, self.is_isolated,
                    self.isolation_duration, self.lost_viewer_names, self.host_load, self.on_air_count,
                    self.is_off_air_since_start, self.uplink_limit, self.refuses_outside_viewers, self.edges,
                    self.edge_receivers, self.listed_edge_names, self.has_track_source, self.is_relay);
  }
};

// Whether the operator's limit, and not the line, sets the capacity. The estimate of a full line dips by a tenth.
inline bool is_at_uplink_limit(BitRate capacity, BitRate limit) {
  return limit > BitRate() && capacity >= limit * 0.9;
}

}  // namespace viewcast

// What a LastHop exchanges with its upstream side, which is a gateway or an edge's parent. All are plain values, so a
// host can pass them between threads. Every LastHop of a process gets every input, in the same order.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <variant>

#include "core/base/location_rules.h"
#include "core/last_hop/shared_frame.h"
#include "core/wire/data_repair_messages.h"
#include "core/wire/keyframe_request.h"
#include "core/wire/view_messages.h"

namespace viewcast {

// A value that viewers are sent unchanged, apart from what their access excludes. `topic` is kGatewayRole,
// kSpaceTiming, kSpaceLayout, kDancerPositions or kDataCatalog. The deadline in kSpaceTiming is that of the viewers.
struct UpstreamState {
  Topic topic{};
  ByteVector value;
  bool is_private = false;  // Inside sessions get this value in place of the topic's other one.
};

// Without this input, stream sessions always get heartbeats, at the interval of the role. With it, they stop at
// expiry_time, so that viewers notice an upstream thread that hangs.
struct UpstreamHeartbeat {
  Duration interval{};
  TimePoint expiry_time;
};

// The clock of SharedFrame's sender_stamp. A frame or packet with another clock_id is dropped, also if it is queued.
// After a change of clock_id, the viewers of stream sessions reconnect.
struct UpstreamClock {
  uint32_t clock_id = 0;
  ByteVector gateway_clock;  // An encoded GatewayClock of that clock.
};

// Replaces the status of each listed stream. A status is as for a viewer that accepts partial frames and has an ample
// last hop. A LastHop keeps a status until the next one replaces it, and forgets one that is kJoining without layers.
// No frame of a stream whose cause is kOffAir or kNotPermitted is sent, also if it is queued.
struct UpstreamStatuses {
  std::vector<StreamStatus> streams;
  std::vector<std::string> site_names;  // Of the sites that the details name.
};

// Replaces the sources of LastHopConfig's site that only inside sessions may get. It also applies to what is queued.
struct PrivateSources {
  bool is_site_private = false;  // The audio and data tracks, and each camera that is not in camera_exceptions.
  std::vector<uint16_t> camera_exceptions;  // The cameras for which the opposite of is_site_private holds.

  [[nodiscard]] bool is_camera_private(uint16_t camera_index) const {
    return is_site_private != (std::ranges::count(camera_exceptions, camera_index) > 0);
  }
  bool operator==(const PrivateSources&) const = default;
};

// Answers a DataRepairRequest of LastHopReport. The last entry of repair.return_path is the session.
struct UpstreamRepair {
  DataRepair repair;
  CaptureStamp stamp;  // As in SharedPacket, if repair.packet is present.
};

using LastHopInput = std::variant<SharedFramePointer, SharedPacketPointer, UpstreamState, UpstreamClock,
                                  UpstreamStatuses, PrivateSources, UpstreamRepair, UpstreamHeartbeat, LocationRules>;

// Weights are integers, so that a sum of changes returns to exactly 0. Rank r weighs kFirstRankWeight / r.
inline constexpr int64_t kFirstRankWeight = 720720;

// The demand of many viewers for one stream, or a change of it.
struct StreamAudience {
  int32_t listing_count = 0;  // The sessions that need the stream's status. The other fields are 0 without one.
  // By layer: the sessions that are sent it, and the summed weight of those that rank the stream. Both fall with the
  // layer. They exclude what a session's link or the budget refuses. A stream without descriptors counts in each layer
  // that the viewer accepts.
  std::array<int32_t, kMaxLayerCount> viewer_counts{};
  std::array<int64_t, kMaxLayerCount> weights{};
  int64_t whole_frame_weight = 0;  // Of weights[0], that of the viewers that need every layer.
  int64_t predicted_weight = 0;    // Of the sessions that retain or predict the stream, or that are refused it here.

  void add_demand(const StreamAudience& other, int factor = 1);
  bool operator==(const StreamAudience&) const = default;
};

// The demand of many viewers, or a change of it. No entry is 0.
struct AudienceDemand {
  std::map<StreamId, StreamAudience> streams;
  std::map<DataTrackId, int32_t> data_tracks;    // ViewerSession counts.
  std::map<DataTrackId, int32_t> data_patterns;  // ViewerSession counts, with keys as in DataRequest::patterns.
  int32_t layout_count = 0;                      // The sessions that need the layout and the dancers' positions.
  int32_t catalog_count = 0;                     // Those that need the catalog of data tracks.

  void add_demand(const AudienceDemand& change);
  // Adds all but change.streams.
  void add_track_demand(const AudienceDemand& change);
  void add_stream_demand(StreamId stream, const StreamAudience& change, int factor = 1);
  [[nodiscard]] bool is_empty() const {
    return streams.empty() && data_tracks.empty() && data_patterns.empty() && layout_count == 0 && catalog_count == 0;
  }
};

// Removes an entry that becomes 0.
void add_track_count(std::map<DataTrackId, int32_t>& counts, const DataTrackId& track, int32_t change);

// The view of a session that bids by itself; see LastHopConfig::max_own_bid_count.
struct SessionView {
  ViewRequest request;                     // Only its ranking has streams that the session's access excludes.
  std::vector<StreamId> excluded_streams;  // Those of the ranking.
  std::vector<uint8_t> layer_limits;       // For each stream of the ranking, the most layers that the last hop carries.
};

struct LastHopReport {
  AudienceDemand demand_change;                        // Since the previous report.
  std::map<PeerId, std::optional<SessionView>> views;  // Those that have changed. An empty one has ended or is paused.
  std::vector<KeyframeRequest> keyframe_requests;      // At most one for each track.
  std::vector<DataRepairRequest> repair_requests;      // return_path holds the session.
};

}  // namespace viewcast

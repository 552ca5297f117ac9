// The state of one viewer in a LastHop. The ViewService writes its view, and the senders its cursors and its link.
#pragma once

#include <bitset>
#include <utility>

#include "core/base/lan_evidence.h"
#include "core/last_hop/last_hop.h"
#include "core/last_hop/link_budget.h"
#include "core/last_hop/retry_pacer.h"
#include "core/last_hop/source_table.h"
#include "core/last_hop/viewer_clock_bound.h"
#include "core/wire/page_track_kinds.h"

namespace viewcast {

// Whether a session is sent a track's dependent frames.
enum class ChainState : uint8_t {
  // It is, although it cannot decode them. An edge's key frames are rare, and without frames the viewer's
  // playout would hold the other streams back for this one.
  kStarting,
  kBroken,  // It is sent nothing before a key frame.
  kFlowing,
};

struct TrackCursor {
  void record_drop() {
    if (chain == ChainState::kFlowing) chain = ChainState::kBroken;
  }

  uint64_t next_index = 0;  // Into the track's FrameLog.
  ChainState chain = ChainState::kBroken;
  bool has_stated_wait = false;  // The viewer's status says that the layer waits for a key frame.
};

// One ranked or retained stream of a view.
struct ViewEntry {
  StreamSource* source = nullptr;
  std::array<TrackCursor, kMaxLayerCount> cursors;  // Of the first layer_count layers.
  uint8_t layer_count = 0;                          // That the session is sent.
  bool is_ranked = false;
  bool is_private = false;
  uint8_t rank_index = 0;       // Within the ranking, or within the retained streams.
  uint8_t requested_count = 0;  // The layers that the viewer needs, or 0 if its access excludes the stream.
  // The first layers that the link, the egress budget and the CPU budget refuse.
  uint8_t link_limit = kMaxLayerCount;
  uint8_t egress_limit = kMaxLayerCount;
  uint8_t cpu_limit = kMaxLayerCount;
  std::optional<uint32_t> dropped_frame_number;  // The upper layers of this frame are of no use.
  size_t listener_index = 0;                     // Into source->listeners.
};

struct DataSubscription {
  DataSource* source = nullptr;
  uint64_t next_index = 0;
  size_t listener_index = 0;  // Into source->listeners.
};

// The states that a session can be due, in the order of sending.
enum class SessionState : uint8_t { kRole, kTiming, kClock, kLayout, kDancers, kCatalog, kViewStatus, kCount };

enum class SessionPhase : uint8_t {
  kOpening,  // A stream session awaits the viewer's versions and clock.
  kOpen,
  kEnding,  // A stream session has yet to take its last message.
  kEnded,
};

enum class LocationState : uint8_t {
  kOutside,
  kUndecided,  // It gets nothing private, but is not yet refused or listed as an outside viewer.
  kInside,
};

// What only a stream session has.
struct StreamLink {
  ViewerClockBound clock;
  LinkModel model;
  LinkBudget budget;
  bool has_sent_hello = false;
  bool has_checked_versions = false;
  TimePoint last_send_time = kDistantPast;
  Duration mark_interval{};              // Of messages with frames, without pacing.
  TimePoint marker_time = kDistantPast;  // Of the newest paced message without frames or padding.
  bool is_move_due = false;
  bool has_stated_parent = true;  // What the viewer knows of LastHopContext::has_parent.

  // A batch is due when the oldest of the tracks' newest captures has passed this one.
  TimePoint sent_frontier = kDistantPast;
  bool is_batch_open = false;  // Frames were due and some of them remain.
  SharedFramePointer partial_frame;
  size_t partial_offset = 0;

  LanEvidence lan_evidence;
  size_t near_acknowledgment_count = 0;
  TimePoint stall_time = kDistantPast;  // When the acknowledgments of a near viewer were last overdue.
  TimePoint ping_time = kDistantPast;
  std::string ping_payload;
};

struct ViewerSession {
  // What each new frame touches.
  // While the session's batch waits for this track, frames of others need no look at it until they exceed spare_size.
  const CachedTrack* awaited_track = nullptr;
  int64_t spare_size = 0;
  bool awaits_acknowledgment = true;  // Otherwise an acknowledgment changes nothing before the next batch.
  bool is_batch_complete = false;     // Probably, since awaited_track has had a frame.
  bool is_due = false;                // It is in the list of the sessions to examine.
  bool is_ready = false;              // The host knows that it has output.
  bool is_view_stale = false;
  bool is_paused = false;    // The viewer is silent, so the session has no demand.
  bool is_standby = false;   // An edge's stream session whose viewer has requested nothing yet.
  bool is_admitted = false;  // The AdmissionController counts it as a viewer, and otherwise as a standby.
  SessionPhase phase = SessionPhase::kOpening;
  LocationState location = LocationState::kOutside;
  std::bitset<static_cast<size_t>(SessionState::kCount)> due_states;
  std::vector<ViewEntry> entries;  // The ranking, then the retained streams.
  std::vector<DataSubscription> data_subscriptions;
  TimePoint timer_time = kNever;  // Of its entry in the queue of timers, which may precede due_time.
  TimePoint due_time = kNever;
  Duration deadline{};
  LinkDemand link_demand;
  StreamLink link;

  PeerId id = PeerId::kNone;
  ViewerSessionConfig config;
  TimePoint open_time;
  double tie_breaker = 0;  // Random in [0, 1). It orders the sessions' claims of equal rank.
  SessionEndReason end_reason{};
  std::optional<ViewRequest> request;
  TimePoint request_time;
  ViewerReport report;
  std::vector<StreamStatus> statuses;
  ByteVector encoded_status;
  std::vector<std::pair<StreamId, StreamAudience>> demand;  // As reported.
  BitRate link_admitted_rate;                               // link_demand.admitted_rate without the shared budgets.
  BitRate link_base_rate;                                   // Of link_admitted_rate, that of layer 0.
  size_t base_stream_count = 0;                             // The streams that link_base_rate sums.
  BitRate base_rate;                                        // Of link_demand.admitted_rate, that of layer 0.
  AddressLocation address_location = AddressLocation::kOutside;
  uint64_t refusal_count = 0;
  bool has_own_bid = false;
  bool needs_layout = false;
  std::optional<DataRequest> data_request;
  std::set<DataTrackId> data_tracks;  // These two are as reported.
  std::set<DataTrackId> data_patterns;
  std::vector<UpstreamRepair> repairs;
  LeakyBucket request_bucket;  // Of key frames and repairs.

  // What only a datagram session has.
  std::optional<BitRate> path_capacity;
  std::vector<TrackId> cancelled_tracks;

  [[nodiscard]] bool is_stream() const { return config.kind == SessionKind::kStream; }
  [[nodiscard]] bool is_inside() const { return location == LocationState::kInside; }
  [[nodiscard]] bool is_outside() const { return location == LocationState::kOutside; }
  [[nodiscard]] bool accepts_partial_frames() const { return request && request->accepts_partial_frames; }
  [[nodiscard]] bool is_permitted(SiteId site) const {
    return config.permitted_sites.empty() || std::ranges::count(config.permitted_sites, site) > 0;
  }
  [[nodiscard]] bool is_permitted(const DataTrackId& track) const {
    return is_permitted(track.site) && !(config.excludes_page_tracks && is_page_track(track.name));
  }
  void mark_state_due(SessionState state) { due_states.set(static_cast<size_t>(state)); }
};

// What the parts of a LastHop share.
struct LastHopContext {
  // The session is examined for output in the next advance.
  void mark_session_due(ViewerSession& session) {
    session.awaited_track = nullptr;
    if (!std::exchange(session.is_due, true)) due_sessions.push_back(&session);
  }
  // Its admission, statuses and demand are computed again before that.
  void mark_view_stale(ViewerSession& session) {
    session.is_view_stale = true;
    mark_session_due(session);
  }
  void set_layout_need(ViewerSession& session, bool needs_layout) {
    report.demand_change.layout_count +=
        (needs_layout ? 1 : 0) - (std::exchange(session.needs_layout, needs_layout) ? 1 : 0);
  }
  void set_data_request(ViewerSession& session, std::optional<DataRequest> request) {
    report.demand_change.catalog_count += (request ? 1 : 0) - (session.data_request ? 1 : 0);
    session.data_request = std::move(request);
  }
  void request_keyframe(const KeyframeRequest& request);
  [[nodiscard]] bool is_private(StreamId stream) const {
    return stream.site == site && sources.private_sources.is_camera_private(stream.camera_index);
  }

  LastHopConfig config;
  SiteId site = SiteId::kNone;
  SourceTable sources;
  RetryPacer retry_pacer{config.core_share};
  bool has_parent = true;
  std::vector<ViewerSession*> due_sessions;
  LastHopReport report;
  LastHopStatistics statistics;  // Only its totals.
  std::optional<UpstreamHeartbeat> heartbeat;
  std::optional<LocationRules> location_rules;
  bool is_cpu_busy = false;
};

}  // namespace viewcast

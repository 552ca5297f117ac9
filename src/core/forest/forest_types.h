// The inputs and outputs of a site's Forest.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/wire/refusal_detail.h"
#include "core/wire/stream_state.h"
#include "core/wire/topic.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

class ForestListener;
class TreePolicy;
struct SiteState;

// kViewcast is the product. kAuction is kViewcast without source routing; it needs fewer control bytes, and
// journal/source-routing.md has what it loses. The others are baselines for measurement, and are in lab/baselines.
enum class Policy : uint8_t { kViewcast, kDirect, kHub, kUnranked, kViewcastClassic, kPlanned, kAuction };

std::optional<Policy> parse_policy(std::string_view name);
std::string_view get_policy_name(Policy policy);
inline bool is_baseline(Policy policy) {
  return policy != Policy::kViewcast && policy != Policy::kAuction;
}
using BaselineFactory = std::unique_ptr<TreePolicy> (*)(const SiteState& site, ForestListener& listener);

struct ForestConfig {
  SiteId site = SiteId::kNone;
  Duration deadline = 300ms;
  Duration frame_period = 66667us;
  Policy policy = Policy::kViewcast;
  BaselineFactory baseline_factory = nullptr;  // Required if `policy` is a baseline.
  uint64_t seed = 0;
  TimePoint first_offline_time = kDistantPast;  // Until then, a camera without a session may still be connecting.
};

struct StreamDemand {
  StreamId stream;
  float weight = 0;  // 1 / rank, or its expected value in the near future.
  uint8_t layer_limit = kMaxLayerCount;
};

// What one of the site's viewers needs.
struct ViewDemand {
  std::vector<StreamDemand> streams;    // In rank order.
  std::vector<StreamDemand> predicted;  // Not sent to the viewer now, but likely to be soon.
  bool accepts_partial_frames = false;
  Duration deadline{};  // 0 for the space's.
  PeerId viewer = PeerId::kNone;
};

// What the spectators below the site's edges need of one track.
struct EdgeTrackDemand {
  TrackId track;
  float weight = 0;  // The sum of 1 / rank.
};

// A request of less value serves only edges. A viewer's last rank is worth more, unless its layer adds under 1%.
inline constexpr float kMaxEdgeValue = 1.5e-4F;
// The share of a studio's uplink that edges may take for layer 0 from the studios' viewers.
inline constexpr double kEdgeUplinkShare = 0.05;

// What the site's gateway knows about one of its cameras, apart from its frames.
struct CameraReport {
  bool is_connected = false;
  bool is_publishing = false;  // The camera says so and is reachable, so missing frames do not make it `offline`.
  // Cumulative, for each declared layer. Empty keeps the last declaration; without any, all layers add the same.
  std::vector<float> utilities;
  // From capture to publication, while the camera drops its frames because that exceeds the deadline. Otherwise 0.
  Duration late_publish_delay{};
  Duration publish_delay{};  // As the camera states it.
  // The camera has been told that nobody requests the layers from this one on. They stay described without frames.
  uint8_t first_resting_layer = kMaxLayerCount;
  bool is_stalled = false;  // The camera states that it captures, but has published no recent frame.
};

struct TrackStatus {
  StreamState state = StreamState::kJoining;
  RefusalDetail detail;  // With a refusal, and with kRejoining.

  bool operator==(const TrackStatus&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.state, self.detail); }
};

// The uplink of a parent or its link to this site, whichever its quote states to be slower.
struct QuotedBottleneck {
  RefusalDetail resource;
  BitRate frame_capacity;  // Without headers and parity.

  bool operator==(const QuotedBottleneck&) const = default;
};

// An idle link has a heartbeat every second, and is down after this time without a packet.
inline constexpr Duration kIdleSilenceTimeout = 1100ms;

// The measured path to another site's active gateway.
struct NeighborPath {
  Duration one_way_delay{};  // Toward the neighbour.
  Duration repair_delay{};
  BitRate capacity;          // Toward the neighbour, on the wire.
  double wire_overhead = 1;  // Bytes on the wire per frame byte.
  TimePoint last_receive_time;
  Duration inbound_delay = one_way_delay;
  double loss_ratio = 0;  // Of the packets toward the neighbour.
  // Unlike last_receive_time, this does not count the first round trip of a new link as reachable.
  TimePoint last_packet_time = last_receive_time;
  // The neighbour sends its state to another active gateway of this site, so its routes here are not renewed.
  bool is_following_sibling = false;

  [[nodiscard]] Duration get_round_trip_time() const { return one_way_delay + inbound_delay; }
};

// A granted copy of a track to another site. Delays count from capture.
struct ChildEdge {
  SiteId child = SiteId::kNone;
  float priority = 0;
  Duration deadline_delay{};  // A frame that reaches the child later is of no use.
  Duration target_delay{};    // A frame that reaches the child later is of no use to part of its subtree.
  bool is_speculative = false;
  bool is_continuation = true;  // The child had the track until it made this request.
  Duration preferred_delay{};   // A frame that reaches the child later raises the latency of its subtree's viewers.
  ByteVector route;             // The tree below the child, for a frame that carries its own.
};

// One track that this site requests, holds or publishes, for the operator and for invariant checks.
struct TreeNodeStatus {
  TrackId track;
  StreamState state = StreamState::kJoining;
  SiteId parent = SiteId::kNone;  // The parent that has granted the current request.
  uint32_t level = 0;             // Strictly greater than the parent's.
  float value = 0;
  Duration arrival_delay{};
  std::vector<SiteId> children;
  BitRate rate;  // Of the track's descriptor; 0 while that is unknown.
  RefusalDetail detail;

  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.state, self.parent, self.level, self.value, self.arrival_delay, self.children,
                    self.rate, self.detail);
  }
};

// Called only from Forest::advance. Callbacks may call the Forest's const functions.
class ForestListener {
 public:
  virtual ~ForestListener() = default;
  // The newest value of a state topic for a neighbour's active gateway.
  virtual void send_state(TimePoint now, SiteId neighbor, Topic topic, ByteSpan value, bool is_urgent) = 0;
  // The child gets the cached frames captured less than max_cached_age ago, then every new frame.
  virtual void on_child_added(TimePoint now, TrackId track, const ChildEdge& edge, Duration max_cached_age) = 0;
  virtual void on_child_removed(TimePoint now, TrackId track, SiteId child) = 0;
  // Also called when only the track's RefusalDetail or TrackDescriptor has changed.
  virtual void on_track_state_changed(TimePoint now, TrackId track, StreamState state) = 0;
  // `site` gets an own track from its next key frame on. Repeated while that holds.
  virtual void request_keyframe(TimePoint /*now*/, TrackId /*track*/, SiteId /*site*/, float /*value*/) {}
  // A session to `site` would be useful. Repeated while that holds.
  virtual void request_neighbor(TimePoint now, SiteId site) = 0;
};

}  // namespace viewcast

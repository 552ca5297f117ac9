// Control messages between a viewer and the gateways of its site.
#pragma once

#include <string>
#include <vector>

#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/wire/grid_messages.h"
#include "core/wire/refusal_detail.h"
#include "core/wire/stream_state.h"
#include "core/wire/track_descriptor.h"

namespace viewcast {

inline constexpr size_t kMaxRankingLength = 64;
inline constexpr size_t kMaxExpectedCount = 4 * kMaxRankingLength;
inline constexpr Duration kExpectedWeightLifetime = 600ms;

struct PredictedStream {
  StreamId stream;
  float weight = 0;  // The expected 1 / rank in the near future, in (0, 1].

  static auto tie_fields(auto& self) { return std::tie(self.stream, self.weight); }
};

struct ViewRequest {
  uint64_t view_id = 0;
  std::vector<StreamId> ranking;  // Best first. Rank r weighs 1 / r.
  // Streams of the view still in effect. The gateway keeps sending them while they cost no ranked stream anything.
  std::vector<StreamId> retained;
  // The site prefetches these, and does not send them to the viewer.
  std::vector<PredictedStream> predicted;
  // Of a moving viewpoint: each stream's mean weight over the time that a join takes. The site bids these in place of
  // the ranking's weights, for kExpectedWeightLifetime.
  std::vector<PredictedStream> expected;
  // Whether the viewer takes the first layers of a frame. Otherwise a stream is of use only with all its layers.
  bool accepts_partial_frames = false;
  // The most layers that the viewer needs of each stream of `ranking`. Streams past its end have no limit.
  std::vector<uint8_t> layer_limits;
  Duration deadline{};  // The viewer's own; 0 for the space's.
  // The viewer needs ViewStatus::published_streams and, if it is inside the studio, that site's streams at full
  // quality.
  bool is_recording = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.view_id, self.ranking, self.retained, self.predicted, self.expected,
                    self.accepts_partial_frames, self.layer_limits, self.deadline, self.is_recording);
  }
};

struct LayerStatus {
  StreamState state = StreamState::kJoining;
  TrackDescriptor descriptor;
  RefusalDetail detail;  // Of an upper layer, for a viewer that accepts partial frames.

  static auto tie_fields(auto& self) { return std::tie(self.state, self.descriptor, self.detail); }
};

struct StreamStatus {
  StreamId stream;
  // Of layer 0 for a viewer that accepts partial frames; otherwise the worst of all layers.
  StreamState state = StreamState::kJoining;
  RefusalDetail detail;
  std::vector<LayerStatus> layers;  // From layer 0. Empty until the source has described the stream.

  static auto tie_fields(auto& self) { return std::tie(self.stream, self.state, self.detail, self.layers); }
};

// Acknowledges view_id. `streams` covers its ranking and retained streams; a standby leaves it empty.
struct ViewStatus {
  uint64_t view_id = 0;
  std::vector<StreamStatus> streams;
  std::vector<std::string> site_names;  // Of the sites that the details of `streams` name.
  // For ViewRequest::is_recording: the streams of the permitted sites that have recent frames, with or without a pose.
  std::vector<StreamId> published_streams;

  static auto tie_fields(auto& self) {
    return std::tie(self.view_id, self.streams, self.site_names, self.published_streams);
  }
};

// What the viewer delivered in about the last second, for the operator.
struct ViewerReport {
  float quality = 0;
  Duration latency{};
  std::vector<StreamStatus>
      unsynchronized_streams;           // The viewer's own refusals: for that reason, a slow camera or a clock error.
  std::optional<SyncScope> sync_scope;  // Empty for the space's.

  static auto tie_fields(auto& self) {
    return std::tie(self.quality, self.latency, self.unsynchronized_streams, self.sync_scope);
  }
};

}  // namespace viewcast

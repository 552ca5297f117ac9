// What playout takes in and hands to the application.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/frame_info.h"
#include "core/base/identifiers.h"
#include "core/base/units.h"
#include "core/playout/capture_timing.h"
#include "core/wire/frame_envelope.h"
#include "core/wire/grid_messages.h"
#include "core/wire/refusal_detail.h"

namespace viewcast {

// The values equal those of viewcast_reason.
enum class RefusalReason : uint8_t { kNone, kBandwidth, kUnreachable, kOffline, kUnsynchronized, kKeyframe, kTimeout };

const char* get_reason_name(RefusalReason reason);

// RefusalReason::kNone stands for a grant.
struct Refusal {
  RefusalReason reason = RefusalReason::kNone;
  RefusalDetail detail;
};

struct FrameLayer {
  bool is_keyframe = true;
  ByteSpan payload;
  std::shared_ptr<const void> owner;  // Keeps `payload` valid.
};

// One capture of one camera. is_keyframe and payload are those of layer 0.
struct PlayoutFrame {
  StreamId stream;
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  TimePoint capture_time;         // On this process's clock.
  TimePoint source_capture_time;  // On the publisher's clock.
  CaptureTiming timing;           // The bounds of capture_time.
  GridState grid_state = GridState::kUnaligned;
  bool is_keyframe = true;
  ByteSpan payload;
  std::shared_ptr<const void> owner;  // Keeps `payload` valid.
  uint32_t frame_number = 0;          // As in FrameInfo.
  uint8_t published_layer_count = 1;
  uint8_t dependent_layer_mask = 0;      // As in FrameEnvelope.
  std::vector<FrameLayer> upper_layers;  // The delivered layers from layer 1 on.
  RefusalDetail missing_layer;           // Why the next published layer is not delivered; kNone if all are.

  // The last moment at which the frame is certain to meet `deadline`.
  [[nodiscard]] TimePoint get_expiry_time(Duration deadline) const { return timing.earliest_time + deadline; }
  [[nodiscard]] size_t get_layer_count() const { return 1 + upper_layers.size(); }
  [[nodiscard]] bool is_layer_keyframe(size_t layer) const {
    return layer == 0 ? is_keyframe : upper_layers[layer - 1].is_keyframe;
  }
};

struct ViewerEvent {
  // The values equal those of viewcast_event_type.
  enum class Type : uint8_t { kViewSent = 1, kViewAcked, kViewRefused, kStreamStatus, kInstant };

  Type type = Type::kInstant;
  uint64_t view_id = 0;                         // All but kStreamStatus.
  std::vector<StreamId> ranking;                // kViewSent.
  StreamId stream;                              // kStreamStatus.
  RefusalReason reason = RefusalReason::kNone;  // kViewRefused and kStreamStatus, where kNone means granted.
  std::vector<PlayoutFrame> frames;             // kInstant, in rank order.
  RefusalDetail detail;                         // With `reason`. Its cause is kNone if the reason says everything.
  // kInstant: whether true bounds on the capture times prove promises 1 and 4. Otherwise the promise rests on the limit
  // of 20 ms for path asymmetry.
  bool is_deadline_verified = false;
  bool is_window_verified = false;
  Duration worst_case_spread{};  // kInstant: the largest difference that two true capture times can have.
};

// Why a complete frame was not delivered; viewcast_viewer_status explains each cause.
enum class FrameDropCause : uint8_t {
  kLate,
  kExpired,
  kOvertaken,
  kUnranked,
  kRankOrder,
  kUnsynchronized,
  kUndecodable,
  kMalformed,
};

struct PlayoutStatistics {
  uint64_t instant_count = 0;
  uint64_t delivered_frame_count = 0;
  Duration latency_sum{};  // Over instants.
  // Frames that playout chose, and the DeliveryGate withheld. Each one is a bug that cost quality.
  uint64_t withheld_frame_count = 0;
  std::array<uint64_t, static_cast<size_t>(FrameDropCause::kMalformed) + 1> drop_counts{};

  void count_drop(FrameDropCause cause) { ++drop_counts[static_cast<size_t>(cause)]; }
  [[nodiscard]] uint64_t get_drop_count(FrameDropCause cause) const { return drop_counts[static_cast<size_t>(cause)]; }
};

}  // namespace viewcast

// What the cameras and viewers of a run recorded, from the public client API alone.
//
// Every time is true time since the cameras started, unaffected by site clocks. Streams are named "SITE/INDEX".
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/base/units.h"

namespace viewcast::history {

struct CapturedLayer {
  uint64_t digest = 0;
  uint32_t size = 0;
  bool is_keyframe = true;

  bool operator==(const CapturedLayer&) const = default;
};

// digest, size and is_keyframe describe layer 0.
struct CapturedFrame {
  std::string stream;
  Duration capture_time{};
  uint64_t digest = 0;
  uint32_t size = 0;
  bool is_keyframe = true;
  std::vector<CapturedLayer> upper_layers;
  // Identifies the camera's process: when it started, or 0 if that was before time 0.
  Duration process_start_time{};
  bool is_off_air = false;  // The publisher's tally light, when it published the frame.

  [[nodiscard]] size_t get_layer_count() const { return 1 + upper_layers.size(); }
  [[nodiscard]] CapturedLayer get_layer(size_t layer) const {
    return layer == 0 ? CapturedLayer{digest, size, is_keyframe} : upper_layers.at(layer - 1);
  }
  bool operator==(const CapturedFrame&) const = default;
};

struct ViewSent {
  uint64_t view_id = 0;
  std::vector<std::string> ranking;

  bool operator==(const ViewSent&) const = default;
};

struct ViewAcked {
  uint64_t view_id = 0;

  bool operator==(const ViewAcked&) const = default;
};

struct ViewRefused {
  uint64_t view_id = 0;
  std::string reason;

  bool operator==(const ViewRefused&) const = default;
};

// The cause behind a refusal's reason, and where it is. Each name may be empty.
struct RefusalDetail {
  std::string cause;
  std::string site;
  std::string peer_site;
  Duration delay{};
  int loss_percent = 0;

  bool operator==(const RefusalDetail&) const = default;
};

struct StreamStatus {
  std::string stream;
  bool is_granted = true;
  std::string reason;  // Empty if granted.
  RefusalDetail detail;

  bool operator==(const StreamStatus&) const = default;
};

struct DeliveredFrame {
  std::string stream;
  uint64_t digest = 0;  // Of layer 0.
  std::vector<uint64_t> upper_digests;

  [[nodiscard]] size_t get_layer_count() const { return 1 + upper_digests.size(); }
  bool operator==(const DeliveredFrame&) const = default;
};

// What the client library states about an instant's true capture times.
struct TimingClaim {
  bool is_deadline_verified = false;
  bool is_window_verified = false;
  std::optional<Duration> max_spread;  // Absent without a bound.

  bool operator==(const TimingClaim&) const = default;
};

struct Instant {
  uint64_t view_id = 0;
  std::vector<DeliveredFrame> frames;
  TimingClaim timing;

  bool operator==(const Instant&) const = default;
};

// A viewer records a longer scheduling delay as a Stall.
inline constexpr Duration kStallThreshold = 20ms;

// The operating system kept the viewer from running for `duration`, up to the event's time.
struct Stall {
  Duration duration{};

  bool operator==(const Stall&) const = default;
};

struct ViewerEvent {
  Duration time{};
  std::variant<ViewSent, ViewAcked, ViewRefused, StreamStatus, Instant, Stall> detail;

  bool operator==(const ViewerEvent&) const = default;
};

struct RunHistory {
  std::vector<CapturedFrame> frames;                        // Of all cameras, in any order.
  std::map<std::string, std::vector<ViewerEvent>> viewers;  // By viewer name, in the order that the viewer saw them.

  bool operator==(const RunHistory&) const = default;
};

}  // namespace viewcast::history

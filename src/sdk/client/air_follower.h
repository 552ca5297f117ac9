// A publisher's copy of the air state, which decides whether its data is private. It exchanges the copy with every
// gateway of the site, which acknowledges their commands and restores the state of one that has restarted.
//
// Data is checked when it is published and again when it is sent, because a new publisher learns only from its first
// gateway since when the site has been on the air.
//
// A gateway judges a message by its capture time and its site alone. That misses a message that derives from an earlier
// input, or from one camera's frame. The publisher must judge that input itself, and its copy may be stale after a
// pause or a cut. So poll_input_privacy first asks a gateway for the present state.
#pragma once

#include <array>
#include <map>

#include "core/link/transport.h"
#include "core/wire/air_replica.h"
#include "sdk/client/input_privacy.h"

namespace viewcast {

class AirFollower {
 public:
  AirFollower(Transport& transport, const Identity& identity);

  void add_gateway(TimePoint now, PeerId gateway, size_t dialed_address_count);
  void remove_gateway(PeerId gateway) { gateways_.erase(gateway); }
  void receive_report(TimePoint now, PeerId gateway, ByteSpan bytes);
  // Tells the gateways that a later `air off` need not wait for this publisher.
  void report_closure(TimePoint now);

  // Whether a gateway has reported after its start. Until then, the publisher sends no data.
  [[nodiscard]] bool is_informed() const { return is_informed_; }
  [[nodiscard]] bool is_off_air() const { return replica_.get_state().is_off_air(camera_index_); }
  [[nodiscard]] bool is_private(TimePoint earliest_capture_time) const {
    return !is_informed_ || replica_.is_private(camera_index_, earliest_capture_time);
  }
  // Returns kUndecided, and sends a query unless one is pending, until a gateway has answered a query that was sent at
  // or after input_time. An empty camera_index stands for the site's tracks.
  InputPrivacy poll_input_privacy(TimePoint now, TimePoint input_time, std::optional<uint16_t> camera_index);
  [[nodiscard]] uint32_t get_off_digest() const { return replica_.get_off_digest(); }
  // Frames stay private for this long after an `on`, because other sites could not get them within the deadline.
  [[nodiscard]] Duration get_join_delay() const;

 private:
  void send_reports(TimePoint now);

  Transport& transport_;
  std::optional<uint16_t> camera_index_;
  std::map<PeerId, Duration> gateways_;  // With the join_delay of its last report.
  size_t dialed_address_count_ = 0;
  AirReplica replica_;
  ProcessPhase phase_ = ProcessPhase::kRunning;
  bool is_informed_ = false;
  uint64_t query_number_ = 0;
  TimePoint query_time_ = kDistantPast;     // Of the last query.
  TimePoint verified_time_ = kDistantPast;  // Of the last answered one. The copy has every command until then.
};

// Finds the oldest picture that a frame reveals. An inter-coded frame reveals every picture since its key frame, and a
// layer may be predicted from those below it.
class PictureHistory {
 public:
  // Call it for each layer of each frame. `retention_time` bounds the age of the frames that will be looked up.
  void record_frame(const FrameInfo& info, Duration lookahead, Duration retention_time);
  [[nodiscard]] TimePoint find_oldest_picture_time(const FrameInfo& info) const;

 private:
  // For each layer: from the capture time of each frame that starts a decode chain to its earliest possible one.
  std::array<std::map<TimePoint, TimePoint>, kMaxLayerCount> chain_starts_;
};

}  // namespace viewcast

// Keeps frames from delaying a browser's track packets past their deadline. Both share one TCP stream, in which a
// packet cannot overtake a frame, and BrowserWindow admits a frame of any size.
//
// The limit starts when a congested link has made a packet late, and ends when no frame has exceeded it for a while. A
// frame then waits unless the link, at its measured rate, carries it and the frames in flight within the time that
// packets have left. A frame that is too large by itself is sent at growing intervals, to detect a faster link.
//
// With a long round trip, such a probe may measure only TCP's congestion window, which needs seconds of load to grow.
// The limit is then suspended after a probe that was clearly faster, and otherwise at a fixed interval.
#pragma once

#include <deque>

#include "core/base/leaky_bucket.h"
#include "daemon/web_bridge/browser_window.h"

namespace viewcast {

class BrowserFrameLimiter {
 public:
  // An offset counts the bytes of the session before the message.
  void record_data_packet(TimePoint now, uint64_t offset, TimePoint expiry_time);
  void record_frame(TimePoint now, uint64_t offset, size_t size);
  void record_acknowledgment(TimePoint now, uint64_t acknowledged_size, const BrowserWindow& window);

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_ && !rate_samples_.empty(); }
  // Whether to send a frame of `size` bytes now. It may take `min_time_left` even if packets have less time left.
  bool admit_frame(TimePoint now, size_t size, Duration min_time_left);

 private:
  struct Packet {
    uint64_t offset = 0;
    TimePoint send_time;
    TimePoint expiry_time;
  };
  struct Frame {
    uint64_t offset = 0;
    TimePoint send_time;
    // Of the messages from the oldest frame that was in flight at send_time to the end of this one.
    uint64_t burst_size = 0;
    TimePoint burst_start_time;
    bool is_probe = false;
  };
  // Of the frames that are too large by themselves.
  struct ProbeSchedule {
    size_t frame_size = 0;
    Duration interval{};
    TimePoint due_time;
    TimePoint suspension_time;
    TimePoint send_time = kDistantPast;
    TimePoint expiry_time = kDistantPast;
  };

  // rate_samples_ must not be empty.
  [[nodiscard]] Duration get_transfer_time(size_t size) const;
  bool start_due_probe(TimePoint now, size_t size);
  // `rate` must not be in rate_samples_ yet.
  void record_probe_rate(TimePoint now, BitRate rate);

  // Both are unacknowledged, and so bounded by kBridgeWindowSize.
  std::deque<Packet> packets_;
  std::deque<Frame> frames_;
  std::deque<BitRate> rate_samples_;  // Each is a lower bound of the link's rate.
  LeakyBucket link_queue_;
  Duration round_trip_time_{};
  Duration packet_time_left_{};                // The shortest of the recent packets, when they were sent.
  TimePoint packet_send_time_ = kDistantPast;  // Of that packet.
  TimePoint last_packet_time_ = kDistantPast;
  TimePoint end_time_ = kDistantPast;
  TimePoint suspension_end_time_ = kDistantPast;
  ProbeSchedule probe_;
};

}  // namespace viewcast

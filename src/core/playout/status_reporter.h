// Derives the refusal of a stream from fresh observations, and the time at which it is due.
//
// There are two observers. The gateway's status is renewed by each of its packets, and ViewerCore withdraws it when
// they stop. The viewer itself observes frames that are late, miss their instant or miss the window. A refused stream
// states the current observation at once. If there is none, its last one stands until it expires, and `no_frames`
// follows.
#pragma once

#include "core/playout/delivery_gate.h"
#include "core/playout/stream_buffer.h"

namespace viewcast {

// A status that becomes due at `time` unless the stream is delivered first.
struct PendingRefusal {
  TimePoint time = kNever;
  Refusal refusal;
};

class StatusReporter {
 public:
  StatusReporter(const StreamBuffer& buffer, const DeliveryGate& gate, const PlayoutSettings& settings)
      : buffer_(buffer), gate_(gate), settings_(settings) {}

  // Call it before the buffer gets the same status.
  void set_gateway_status(TimePoint now, const StreamStatus& status);
  void record_late_frame(TimePoint now, const CaptureTiming& timing);
  // The frame with `timing` has arrived after its instant, whose earliest frame has instant_timing.
  void record_missed_instant(TimePoint now, const CaptureTiming& timing, const CaptureTiming& instant_timing);
  // Why the stream's frame did not fit the last instant's window; kNone if it did.
  void set_sync_failure(TimePoint now, const Refusal& failure);
  // The stream's frame missed an instant's window, hysteresis aside.
  void record_window_miss(TimePoint now) { window_miss_time_ = now; }
  [[nodiscard]] TimePoint get_window_miss_time() const { return window_miss_time_; }
  // Of consecutive instants.
  [[nodiscard]] int get_sync_failure_count() const { return sync_failure_count_; }

  [[nodiscard]] const DeliveryRecord& get_record() const { return gate_.get_record(buffer_.get_stream()); }
  // In both, a transient refusal does not count, because the stream's next frame is awaited.
  [[nodiscard]] bool is_refused() const { return get_record().is_interrupted(); }
  [[nodiscard]] Refusal get_refusal() const { return is_refused() ? get_record().get_refusal() : Refusal{}; }

  // Whether the stream was delivered so recently that a missing frame is no interruption.
  [[nodiscard]] bool is_next_frame_expected(TimePoint now) const;
  [[nodiscard]] Refusal describe_missing_frame(TimePoint now) const;
  // The true reason for a missing frame; kNone if the stream is merely joining or leaving.
  [[nodiscard]] Refusal diagnose_absence(TimePoint now) const;
  // The refusal of a camera that is slower than the instants, until its next frame.
  [[nodiscard]] Refusal describe_capture_interval() const;
  // Why frames do not arrive in time: the gateway's refusal, or else what the viewer can tell. Never kNone.
  [[nodiscard]] Refusal diagnose_path(TimePoint now) const;
  // Why the oldest queued frame, whose tick is over, was not delivered.
  [[nodiscard]] FrameDropCause diagnose_drop() const;
  // The next status that no instant causes.
  [[nodiscard]] PendingRefusal get_pending_refusal(TimePoint now) const;

 private:
  [[nodiscard]] StreamState get_gateway_state() const { return buffer_.get_base_track().get_gateway_state(); }
  [[nodiscard]] bool has_gateway_reason() const {
    return is_refusal(get_gateway_state()) || get_gateway_state() == StreamState::kRejoining;
  }
  // Until when the newest frame disproves the gateway's status that the camera is offline.
  [[nodiscard]] TimePoint get_offline_time() const;
  [[nodiscard]] RefusalDetail diagnose_delay(TimePoint now) const;
  [[nodiscard]] RefusalDetail describe_silence(TimePoint now) const;
  [[nodiscard]] TimePoint get_expiry_time(TimePoint observation_time) const;
  // As get_pending_refusal, but without the expiry of a transient cause.
  [[nodiscard]] PendingRefusal find_due_refusal(TimePoint now) const;
  // From when `refusal` replaces the standing one.
  [[nodiscard]] TimePoint get_replacement_time(TimePoint now, const Refusal& refusal) const;

  const StreamBuffer& buffer_;
  const DeliveryGate& gate_;
  const PlayoutSettings& settings_;
  RefusalDetail gateway_detail_;
  TimePoint gateway_cause_time_ = kDistantPast;  // When the gateway last withdrew or changed a cause.
  struct LateFrame {
    TimePoint arrival_time = kDistantPast;
    Duration age{};
    Duration clock_error{};
    Duration last_hop_error{};  // The part of clock_error that the round trip to the viewer's gateway causes.
  };
  LateFrame last_late_frame_;
  LateFrame last_overtaken_frame_;  // Its `age` includes the clock error.
  // The arrivals of the first and the newest of a series of frames whose clock error has no bound.
  TimePoint unbounded_start_time_ = kDistantPast;
  TimePoint unbounded_frame_time_ = kDistantPast;
  Refusal sync_failure_;
  TimePoint sync_failure_time_ = kDistantPast;
  TimePoint window_miss_time_ = kDistantPast;
  int sync_failure_count_ = 0;
};

}  // namespace viewcast

// Judges the recorded streams by their sequence numbers, and decides which streams must stay subscribed for that.
//
// Two frames of one epoch prove what was sent between them. So the interval for which a stream is required must start
// with a frame within kJoinTimeout, and end with a frame that was captured after it:
//
//   idle --required--> kJoining --first complete frame, or kJoinTimeout--> kRecording
//     ^                                                                        |
//     +------ a frame captured after the stream ceased to be required ---------+
//
// Time that no two such frames enclose is unverified. So is a join during which a running camera was out of reach.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "core/wire/refusal_detail.h"
#include "tools/recording/capture_queue.h"
#include "tools/recording/source_report.h"

namespace viewcast::recording {

struct StreamRefusal {
  std::string text;  // Empty if the gateway refuses nothing.
  RefusalCause cause = RefusalCause::kNone;
};

class StreamCompleteness {
 public:
  explicit StreamCompleteness(TimePoint start_time) : start_time_(start_time) {}

  void set_tick_period(Duration tick_period) { tick_period_ = tick_period; }
  // An empty list ends the recording.
  void set_required_streams(TimePoint now, std::span<const StreamId> streams);
  // The layout lacked the camera of a required stream from removal_time, or from the start, until layout_entry_time. So
  // no viewpoint or wildcard selected it.
  void record_late_camera(StreamId stream, TimePoint layout_entry_time, std::optional<TimePoint> removal_time = {});
  // Call it regularly for each stream of list_subscribed_streams.
  void record_refusal(TimePoint now, StreamId id, const StreamRefusal& refusal);
  // Returns how many of the capture's layers belong in the file.
  size_t record_capture(const Capture& capture);

  // The required streams, and those whose interval still awaits the frame that ends it.
  [[nodiscard]] std::vector<StreamId> list_subscribed_streams() const;
  [[nodiscard]] const std::map<StreamId, SourceReport>& get_reports() const { return reports_; }
  [[nodiscard]] Duration get_join_timeout() const { return kJoinTimeout + tick_period_; }
  // `queue_delay` is the longest time for which a capture that has arrived may still wait for record_capture.
  [[nodiscard]] SourceAccount make_account(TimePoint now, StreamId id, const std::string& name,
                                           Duration queue_delay) const;
  // Ends every interval.
  void append_verdict(TimePoint stop_time, const Tolerances& tolerances,
                      const std::function<std::string(StreamId)>& get_name, Verdict& verdict);

 private:
  enum class Phase : uint8_t { kJoining, kRecording };

  struct Interval {
    Phase phase = Phase::kJoining;
    TimePoint start_time;
    TimePoint end_time = kNever;
    std::optional<FrameEnvelope> envelope;  // Of the last recorded frame.
    TimePoint capture_time = start_time;    // Of that frame.
    size_t decodable_layer_count = 0;       // Of that frame, while joining.
    Duration join_delay{};                  // The time off the air before the first frame.
    // What the gateway has reported since that frame.
    std::string cause;
    Duration off_air_duration{};
    Duration outage_duration{};   // Of a path failure.
    Duration refused_duration{};  // For any other cause, such as an offline camera or no gateway.
    TimePoint refusal_time = kDistantPast;
    TimePoint report_time = start_time;
  };

  // Whether frames may have been lost between the start of `interval` and its first capture.
  [[nodiscard]] bool is_join_late(const Interval& interval, const Capture& capture) const;
  // Accounts for the time from the last frame to end_time, of which no sequence numbers are known.
  void add_unverified_gap(StreamId id, TimePoint end_time, std::string_view default_cause);
  // Accounts for everything between the last frame and `capture`.
  void add_preceding_gaps(const Capture& capture);

  TimePoint start_time_;
  Duration tick_period_{};
  std::map<StreamId, Interval> intervals_;
  std::map<StreamId, SourceReport> reports_;
};

}  // namespace viewcast::recording

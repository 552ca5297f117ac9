// The streams of a recording: the ranking that selects them, the sessions that receive them, and the queue and the
// completeness of their frames.
#pragma once

#include <deque>

#include "core/viewer/ranking_source.h"
#include "tools/recording/recording_session.h"
#include "tools/recording/stream_completeness.h"

namespace viewcast::recording {

class StreamRecorder {
 public:
  static constexpr size_t kMaxStreamCount = 16 * kMaxRankingLength;

  // `options` must outlive it. Throws InputError for an invalid ranking, viewpoint or credential.
  StreamRecorder(const RecordOptions& options, TimePoint start_time);

  // Call it every few milliseconds. Returns the captures that belong in the file, in its order.
  std::vector<Capture> take_captures();
  // No later capture is recorded.
  void stop_recording(TimePoint stop_time) { stop_time_ = stop_time; }
  // Whether a stream that its gateway does not refuse still awaits a frame.
  [[nodiscard]] bool expects_frames() const { return !list_flowing_streams().empty(); }
  // Call these once each, in this order, after stop_recording.
  std::vector<Capture> take_remaining_captures() { return release_captures(kNever); }
  void append_verdict(const Tolerances& tolerances, Verdict& verdict);
  void append_accounts(std::vector<SourceAccount>& accounts);

  // With the layout's spelling of the site, by which `replay` finds credentials.
  const std::string& get_stream_name(StreamId stream);
  [[nodiscard]] const SpaceLayout& get_layout() const { return source_.get_layout(); }
  // Of the first session, which also supplies the layout.
  [[nodiscard]] const SessionState& get_session_state() const { return states_.front(); }
  // The cameras of the layout, and those that publish without a pose.
  [[nodiscard]] std::vector<StreamId> list_known_streams() const;

 private:
  void follow_layout(TimePoint now);
  void expand_wildcards(TimePoint now);
  void update_required_streams(TimePoint now);
  void subscribe_to_streams(const std::vector<StreamId>& ranking, std::vector<StreamId> retained);
  void report_refusals(TimePoint now);
  void log_stream_state(StreamId stream, const std::string& state);
  std::vector<Capture> release_captures(TimePoint now);
  [[nodiscard]] const SessionState& get_session_state(StreamId stream) const;
  [[nodiscard]] std::vector<StreamId> list_flowing_streams() const;
  [[nodiscard]] StreamRefusal describe_refusal(StreamState state, const RefusalDetail& detail) const;

  const RecordOptions& options_;
  SharedCaptureQueue captures_;
  std::deque<RecordingSession> sessions_;
  std::vector<SessionState> states_;  // By session, as of the last take_captures.
  // A stream stays in its session while it is subscribed, since a move would lose frames.
  std::map<StreamId, size_t> session_indexes_;
  RankingSource source_;
  std::vector<StreamId> listed_streams_;  // Those that options.ranking names, and then those that its wildcards match.
  std::vector<std::string> wildcards_;
  StreamCompleteness completeness_;
  TimePoint stop_time_ = kNever;
  ByteVector applied_layout_message_;
  ByteVector applied_dancers_message_;
  // When each camera entered the layout or matched a wildcard; kNever once that has been judged.
  std::map<StreamId, TimePoint> discovery_times_;
  std::map<StreamId, std::optional<TimePoint>> removal_times_;  // When a camera out of view last left the layout.
  std::map<StreamId, std::string> stream_names_;
  std::vector<StreamId> required_streams_;
  std::vector<StreamId> logged_ranking_;
  std::map<StreamId, std::string> logged_states_;
};

}  // namespace viewcast::recording

// Lets the inter-coded streams of several sites share instants although their clock errors exceed the period.
//
// A stream then enters only after a pause (stream_entry.h), and no chain survives one. All chains must therefore start
// at one tick. Each stream's request is sent so that it reaches its camera half a period before that tick, and the
// ticks just before it are skipped. An attempt costs the running streams about two frames, so attempts are limited.
// A camera may ignore requests, so ticks are skipped only if every camera has answered its previous request near that
// tick. A request's path may differ from that of the frames, so each answer corrects the next request's time.
#pragma once

#include <set>

#include "core/base/leaky_bucket.h"
#include "core/playout/instant_planner.h"

namespace viewcast {

class KeyframeAligner {
 public:
  explicit KeyframeAligner(const PlayoutSettings& settings) : settings_(settings) {}

  // Returns whether the tick of `plan` is skipped. May start an attempt.
  bool check_plan(TimePoint now, const InstantPlan& plan, PlayoutStreams live_streams);
  // Appends the requests of `buffer` that are due. Before an aligned one, others would use up the camera's limit.
  void append_requests(TimePoint now, const StreamBuffer& buffer, std::vector<KeyframeRequest>& requests) const;
  [[nodiscard]] TimePoint get_next_request_time(TimePoint now) const;

 private:
  struct Camera {
    Duration request_delay{};  // From the viewer to the camera's choice of a key frame.
    Duration last_error{};     // By how much its last mistimed answer was late.
    bool has_answered = false;
  };

  // How far from the requests' arrival a tick may start, and still hold their answers.
  [[nodiscard]] Duration get_tolerance() const;
  void record_answers(const Tick& tick, PlayoutStreams live_streams);
  void end_attempt();
  [[nodiscard]] Duration estimate_request_delay(const StreamBuffer& buffer) const;
  void start_attempt(TimePoint now, const Tick& tick, PlayoutStreams live_streams);

  const PlayoutSettings& settings_;
  std::set<StreamId> blocked_streams_;  // These wait for the next attempt.
  TimePoint plan_time_ = kDistantPast;
  std::map<StreamId, Camera> cameras_;  // Those that have answered some request.
  LeakyBucket attempt_limit_;
  // Of the last attempt.
  std::map<StreamId, TimePoint> request_times_;
  TimePoint camera_arrival_time_ = kNever;  // Of the requests. kNever once the attempt has ended.
  std::set<StreamId> unanswered_streams_;
  // The answer is the key frame nearest to the intended tick, since a periodic one may precede it.
  std::map<StreamId, Duration> answer_errors_;
  // The pause must exceed the clock error, which can exceed kSyncWindow if the window applies within each site.
  Duration pause_lead_ = kSyncWindow;
  bool is_pausing_ = false;
  StreamId top_stream_;  // The highest rank with a request.
};

}  // namespace viewcast

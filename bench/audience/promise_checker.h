// Checks one viewer's events against the four promises. It takes capture times from the payloads, not from the viewer.
#pragma once

#include <set>

#include "core/playout/playout_types.h"
#include "load_plan.h"

namespace viewcast {

StreamId make_stream_id(uint16_t studio_index, uint16_t camera_index);

class PromiseChecker {
 public:
  PromiseChecker(const LoadPlan& plan, LoadRecord& record) : plan_(plan), record_(record) {}

  void check_event(TimePoint now, const ViewerEvent& event);
  // Reports the answers that are overdue. Call it before the viewer's events at `now`, which would hide a late answer.
  void check_timeouts(TimePoint now);
  // Of the frames in the window.
  [[nodiscard]] uint64_t get_frame_count() const { return frame_count_; }

 private:
  struct StreamRecord {
    int64_t capture_time_us = 0;  // Of the last delivered frame.
    TimePoint answer_time;        // When it was last delivered, newly ranked or no longer refused.
    bool is_refused = false;
  };

  void check_instant(TimePoint now, const ViewerEvent& event);
  void check_rank_order(const ViewerEvent& event);
  // Returns the capture time, or nothing for a damaged frame.
  std::optional<TimePoint> check_frame(TimePoint now, const PlayoutFrame& frame);

  const LoadPlan& plan_;
  LoadRecord& record_;
  std::map<uint64_t, std::vector<StreamId>> rankings_;  // By view id, from that of the last instant on.
  std::map<StreamId, StreamRecord> streams_;
  std::optional<TimePoint> unanswered_view_time_;  // When the newest view was sent.
  TimePoint instant_capture_time_ = kDistantPast;  // The earliest of the last instant.
  uint64_t frame_count_ = 0;
};

}  // namespace viewcast

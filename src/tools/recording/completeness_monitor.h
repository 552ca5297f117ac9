// Finds the requested streams that a recording lacks: those without a frame, and those with a long gap between their
// capture times. Times are on the client library's clock.
//
// A viewpoint's ranking changes as dancers move, which is no gap. A stream that leaves the ranking because its camera
// has left the layout remains expected. So does an offline one while the ranking has another stream of its site: the
// ranker replaces an offline stream only within its site. A stream that enters the ranking because its camera has
// entered the layout was expected for as long as the layout lacked the camera.
//
// A gap may outlast every stream's time in the ranking, so gaps are also measured by site and for the whole view.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "core/base/identifiers.h"
#include "tools/recording/gap_meter.h"
#include "viewcast/viewcast.h"

namespace viewcast::recording {

class CompletenessMonitor {
 public:
  explicit CompletenessMonitor(TimePoint start_time) : start_time_(start_time) {}

  // Only VIEWCAST_EVENT_VIEW_SENT needs the current `layout`.
  void record_event(TimePoint now, const viewcast_event& event, std::span<const viewcast_site_layout> layout = {});
  // Call it regularly, and before record_event for a VIEWCAST_EVENT_VIEW_SENT.
  void set_offline_streams(TimePoint now, std::span<const StreamId> offline_streams);
  // Call it several times a second: a camera that enters the layout out of view causes no event.
  void record_layout(TimePoint now, std::span<const viewcast_site_layout> layout);

  [[nodiscard]] uint64_t get_frame_count() const { return frame_count_; }
  // One line for each stream that was ever ranked.
  [[nodiscard]] std::vector<std::string> describe_streams() const;
  // One message for each of them that is missing, and for each gap of a site or the view that has no such message.
  [[nodiscard]] std::vector<std::string> find_missing_streams(TimePoint now, Duration max_gap) const;

 private:
  struct Stream {
    uint64_t frame_count = 0;
    uint64_t partial_frame_count = 0;
    GapMeter gaps;
    // A new site is ranked by its configured dancers until the live ones arrive. If the stream leaves the ranking by
    // provisional_end_time, it was not needed, and earlier_gaps applies again.
    TimePoint provisional_end_time = kDistantPast;
    GapMeter earlier_gaps;
    TimePoint rank_time = kDistantPast;  // When a change of the ranking last made it expected.
    bool is_offline = false;
    bool is_omitted = false;      // The layout has its camera, and the ranking does not.
    bool is_site_ranked = false;  // The ranking has a stream of its site.
    uint64_t last_sequence = 0;
    TimePoint last_capture_time;
    // Of the intervals between frames with consecutive sequence numbers.
    uint64_t interval_count = 0;
    Duration min_interval = Duration::max();

    void record_frame(TimePoint now, const viewcast_frame& frame);
    void update_expectation(TimePoint now);
    [[nodiscard]] bool has_substitute() const { return is_omitted && is_offline && is_site_ranked; }
    // 0 while it is unknown: a single interval may be a stall of the camera.
    [[nodiscard]] Duration get_period() const { return interval_count > 1 ? min_interval : Duration(); }
  };

  // The last interval in which the layout lacked a camera. end_time is kNever while it still does.
  struct LayoutAbsence {
    TimePoint start_time;
    TimePoint end_time = kNever;
  };

  void expect_stream(TimePoint now, StreamId id);
  [[nodiscard]] bool has_camera(StreamId stream) const;
  Stream& get_stream(const char* name) { return streams_[parse_stream_name(name).value()]; }
  void record_ranking(TimePoint now, std::span<const char* const> ranking,
                      std::span<const viewcast_site_layout> layout);

  TimePoint start_time_;
  std::map<StreamId, Stream> streams_;
  std::map<SiteId, GapMeter> site_gaps_;
  GapMeter view_gaps_;
  TimePoint newest_capture_time_ = kDistantPast;
  std::map<StreamId, LayoutAbsence> layout_absences_;
  std::vector<std::pair<std::string, const Stream*>> ranked_streams_;  // In the order of their first ranking.
  uint64_t frame_count_ = 0;
};

}  // namespace viewcast::recording

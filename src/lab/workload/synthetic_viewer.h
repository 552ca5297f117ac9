// A scenario's viewer, written on the public C API. It sends the scenario's rankings or poses from time 0, never
// repeats a request, stops reading during its pause_viewer events, and records every event that it polls.
#pragma once

#include <string>
#include <vector>

#include "lab/scenario/scenario.h"
#include "lab/workload/workload_host.h"
#include "viewcast/viewcast.h"

namespace viewcast::workload {

class SyntheticViewer {
 public:
  // `scenario` and `viewer` must outlive this object. Create `viewer` with make_viewer_options.
  SyntheticViewer(const scenario::Scenario& scenario, size_t viewer_index, viewcast_viewer* viewer, WorkloadHost host);

  // Sends what is due and polls until no event is left. Returns the true time of the next call; unless is_paused, the
  // host also calls when the library's poll is due. Never blocks.
  Duration advance();

  [[nodiscard]] bool is_paused() const { return is_paused_; }

  // Records that the operating system kept the viewer from running for `duration`, up to now.
  void record_stall(Duration duration);

 private:
  struct Pause {
    Duration start_time;
    Duration end_time;
  };

  Duration send_ranking(Duration now);
  Duration send_pose(Duration now);
  void poll_events();
  void record_event(history::ViewerEvent event);

  const scenario::Viewer& settings_;
  viewcast_viewer* viewer_;
  WorkloadHost host_;
  std::vector<Pause> pauses_;
  bool is_paused_ = false;
  // Keeps view_id rising in the history of a viewer that restarts.
  uint64_t view_id_offset_;
  size_t next_ranking_index_ = 0;
  std::map<std::string, int> layer_limits_;  // By stream; 0 for none.
  int64_t next_pose_index_ = 0;
  std::optional<Duration> send_time_;  // Set while the events that follow a request are polled.
  Duration last_record_time_ = Duration::min();
};

}  // namespace viewcast::workload

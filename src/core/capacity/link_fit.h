// The fit of one link's capacity to one window of its path's samples.
#pragma once

#include "core/capacity/capacity_search.h"
#include "core/capacity/delay_model.h"
#include "core/capacity/path.h"

namespace viewcast {

class LinkFit {
 public:
  // Returns nothing if the window has too few samples.
  static std::optional<LinkFit> create_fit(Path& path, Duration window_length, TimePoint evidence_time);

  // Returns the error under the current estimates, and what it has usually been, both in microseconds.
  std::pair<double, double> measure_error(const UplinkSchedule& schedule) const;
  // The error under the link's current rate or under its rate before recent decreases, whichever is less.
  [[nodiscard]] double measure_least_error(TimePoint now, const UplinkSchedule& schedule) const;
  void search_capacity(TimePoint now, const UplinkSchedule& schedule);
  // Does nothing unless search_capacity was called.
  void apply_result(TimePoint now) const;
  // For a search of the uplink's capacity in `direction` from uplink_rate.
  void append_errors(const UplinkSchedule& schedule, SearchDirection direction, BitRate uplink_rate,
                     std::vector<double>& errors_us) const;

  [[nodiscard]] Path& get_path() const { return *path_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] size_t get_degrees_of_freedom() const { return window_.get_degrees_of_freedom(); }
  [[nodiscard]] const SearchResult& get_result() const { return result_; }
  // Lost packets, and a queue that drains, both make delays fall below the model's without any spare capacity.
  [[nodiscard]] bool is_congested() const { return is_congested_; }
  [[nodiscard]] double get_packet_count() const { return packet_count_; }
  [[nodiscard]] double get_lost_count() const { return lost_count_; }
  // The queue that traffic above a new capacity has left in the network.
  [[nodiscard]] Duration get_standing_delay() const;

 private:
  LinkFit(Path& path, Duration window_length, TimePoint evidence_time);

  [[nodiscard]] std::vector<double> compute_errors(const UplinkSchedule& schedule, const BottleneckModel& model) const;

  Path* path_;
  Duration window_length_;
  TimePoint start_time_;
  SampleWindow window_;
  double packet_count_ = 0;
  double lost_count_ = 0;
  bool is_congested_ = false;
  bool has_searched_ = false;
  SearchResult result_;
};

// Withdraws a change that the window is too short or the evidence too weak for.
void filter_result(SearchResult& result, const BottleneckModel& model, Duration window_length);

}  // namespace viewcast

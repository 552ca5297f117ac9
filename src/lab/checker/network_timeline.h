// The true capacities, links and disturbances of a scenario at each time.
#pragma once

#include <map>

#include "lab/checker/fault_schedule.h"

namespace viewcast::checker {

class NetworkTimeline {
 public:
  // `scenario` must outlive this object.
  explicit NetworkTimeline(const scenario::Scenario& scenario);

  // Every state that the link from `sender` to `receiver` has during `interval`. Empty if there is no such link.
  [[nodiscard]] std::vector<scenario::LinkSettings> list_link_settings(size_t sender, size_t receiver,
                                                                       const Interval& interval) const;
  // The least that the site's gateways can use during `interval`, with rate_scale applied. It is 0 beside a TCP
  // transfer or cross traffic.
  [[nodiscard]] double get_min_uplink_mbps(size_t site_index, const Interval& interval) const;
  [[nodiscard]] double get_min_downlink_mbps(size_t site_index, const Interval& interval) const;
  // Whether an event for which is_selected returns true is in force at some moment of `interval`.
  [[nodiscard]] bool has_event(const Interval& interval, const auto& is_selected) const {
    for (size_t index = 0; index < event_intervals_.size(); ++index) {
      if (event_intervals_[index].overlaps(interval) && is_selected(scenario_.events[index])) return true;
    }
    return false;
  }
  // Whether any link loses, corrupts or reorders at least `percent` of its packets at some moment of `interval`.
  [[nodiscard]] bool has_impaired_link(const Interval& interval, double percent) const;

 private:
  template <typename Value>
  using Timeline = std::map<Duration, Value>;  // By start time. The first entry starts at Duration::min().

  const scenario::Scenario& scenario_;
  std::vector<Interval> event_intervals_;
  std::map<std::array<size_t, 2>, Timeline<scenario::LinkSettings>> links_;  // By sender and receiver.
  std::vector<Timeline<double>> uplinks_mbps_;
  std::vector<Timeline<double>> downlinks_mbps_;
};

}  // namespace viewcast::checker

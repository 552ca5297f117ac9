// One-way delays of the fastest paths between sites, as the scenario's events change them.
#pragma once

#include <map>
#include <vector>

#include "lab/scenario/scenario.h"

namespace viewcast::checker {

class PathDelays {
 public:
  // An outage is a partition, a link that carries nothing, or a site without a running gateway.
  enum class Outages : uint8_t { kIgnored, kApplied };

  // `scenario` must outlive this object.
  PathDelays(const scenario::Scenario& scenario, Outages outages);

  // Indexed by source site. Infinite without a path.
  const std::vector<double>& compute_delays_ms(size_t destination, Duration time);
  // The largest delay between start_time and end_time.
  double compute_max_delay_ms(size_t source, size_t destination, Duration start_time, Duration end_time);

 private:
  using Matrix = std::vector<std::vector<double>>;  // By destination, then source.

  // A span of time without a change. Its members are computed on demand.
  struct Epoch {
    Matrix link_delays_ms;
    std::map<size_t, std::vector<double>> path_delays_ms;  // By destination.
  };

  [[nodiscard]] Matrix compute_link_delays_ms(Duration time) const;

  const scenario::Scenario& scenario_;
  Outages outages_;
  std::map<Duration, Epoch> epochs_;  // By start time.
};

}  // namespace viewcast::checker

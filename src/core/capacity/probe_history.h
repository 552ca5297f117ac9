// Whether one path may be probed, and when it was.
#pragma once

#include <optional>

#include "core/base/units.h"

namespace viewcast {

class ProbeHistory {
 public:
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  void set_peer_downlink_full(bool is_full) { is_peer_downlink_full_ = is_full; }
  void set_rate_limit(std::optional<BitRate> limit) { rate_limit_ = limit; }
  void record_probe(TimePoint now) {
    probe_time_ = now;
    ++probe_count_;
  }
  // The path starts from another gateway's measurements.
  void skip_initial_probes(TimePoint now) {
    probe_time_ = now;
    probe_count_ = kInitialProbeCount;
  }

  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  [[nodiscard]] bool is_peer_downlink_full() const { return is_peer_downlink_full_; }
  [[nodiscard]] bool is_probe_allowed() const { return is_enabled_ && !is_peer_downlink_full_; }
  // What a probe may add to the path's rate. See Feedback::probe_limit.
  [[nodiscard]] std::optional<BitRate> get_rate_limit() const { return rate_limit_; }
  [[nodiscard]] bool needs_initial_probe(bool is_link_measured) const {
    return probe_count_ < (is_link_measured ? kInitialProbeCount : 2 * kInitialProbeCount);
  }
  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }

 private:
  static constexpr int64_t kInitialProbeCount = 3;

  bool is_enabled_ = false;
  bool is_peer_downlink_full_ = false;
  std::optional<BitRate> rate_limit_;
  int64_t probe_count_ = 0;
  TimePoint probe_time_ = kDistantPast;
};

}  // namespace viewcast

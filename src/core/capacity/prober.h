// Decides when to send padding, so that the delay model has something to fit where frames test too little.
//
// A probe fills one path's send allowance for a few tens of milliseconds, as a backlog of frames would. It takes only
// what frames have left, so it delays a frame by no more than the paced backlog. One probe runs at a time, and a token
// bucket bounds their mean rate. A policer shows no delay, so there a probe overshoots: it raises the backlog steadily
// past the drop_backlog, and the padding that is dropped measures the policer again.
#pragma once

#include <map>
#include <span>

#include "core/base/random.h"
#include "core/capacity/path.h"

namespace viewcast {

class Prober {
 public:
  explicit Prober(uint64_t seed) : random_(seed) {}

  std::optional<ProbeRequest> poll_probe(TimePoint now, Uplink& uplink, std::span<Path* const> local_paths);
  [[nodiscard]] TimePoint get_next_poll_time() const { return next_poll_time_; }
  // Call it when a path becomes ready or is enabled.
  void request_poll(TimePoint time) { next_poll_time_ = std::min(next_poll_time_, time); }
  void remove_path(const Path& path);
  // While is_enabled, track messages share the uplink's queue with the padding of every path.
  void set_low_latency(bool is_enabled) { is_low_latency_ = is_enabled; }
  [[nodiscard]] bool is_probing(const Path& path) const { return path_ == &path; }
  // Whether the running probe is to exceed a drop_backlog.
  [[nodiscard]] bool is_overshooting() const { return is_overshooting_; }
  // The share of the uplink that frames have recently taken.
  [[nodiscard]] double get_uplink_utilization() const { return uplink_utilization_; }
  // Of a frame packet that passes the uplink.
  void record_frame_bytes(size_t wire_size) { frame_byte_count_ += wire_size; }

 private:
  struct ClosedLink {
    TimePoint time;
    BitRate rate;
  };

  void start_next_probe(TimePoint now, Uplink& uplink, std::span<Path* const> local_paths);
  void start_probe(TimePoint now, const Uplink& uplink);
  [[nodiscard]] BacklogExtension get_extension(TimePoint now) const;
  [[nodiscard]] BitRate get_earlier_rate(const Path& path) const;
  void measure_utilization(TimePoint now, const Uplink& uplink);
  void refill_budget(TimePoint now);

  Random random_;
  std::map<SiteId, ClosedLink> closed_links_;  // Of the probed sessions that ended within kEvidenceLifetime.
  Path* path_ = nullptr;                       // Of the running probe.
  Duration track_backlog_{};  // The link's backlog of data tracks, on top of which the current probe is sent.
  bool is_overshooting_ = false;
  bool is_low_latency_ = false;
  TimePoint end_time_;
  TimePoint next_poll_time_ = kNever;
  TimePoint uplink_probe_time_ = kDistantPast;
  TimePoint utilization_time_ = kDistantPast;
  uint64_t frame_byte_count_ = 0;
  double uplink_utilization_ = 0;
  TimePoint refill_time_ = kDistantPast;
  Duration start_budget_{};  // When the running probe started.
  Duration budget_{};        // As time on the uplink.
};

}  // namespace viewcast

// The parts of one path, and those that all kRemote paths share. Each part owns its state.
#pragma once

#include <vector>

#include "core/capacity/arrival_recorder.h"
#include "core/capacity/capacity_arbiter.h"
#include "core/capacity/delay_estimator.h"
#include "core/capacity/downlink_estimator.h"
#include "core/capacity/drop_detector.h"
#include "core/capacity/fit_history.h"
#include "core/capacity/overload_detector.h"
#include "core/capacity/pacing.h"
#include "core/capacity/path_clock.h"
#include "core/capacity/probe_history.h"
#include "core/capacity/receive_buffer_allocator.h"
#include "core/capacity/uplink_drainer.h"

namespace viewcast {

struct Bottleneck {
  CapacityArbiter arbiter;
  VirtualQueue queue;
  DropDetector drops;
};

struct Path {
  const PeerId peer;
  const PathKind kind;
  const TimePoint start_time;
  Bottleneck link;
  PathPacer pacer;
  PathClock clock;
  ArrivalRecorder arrivals;
  TimePoint downlink_overflow_time = kDistantPast;  // When the peer last reported one.
  DownlinkFlow downlink_flow;
  ReceiveBufferAllocator::Sender buffer_use;
  SendLog log;
  DelayEstimator delays;
  LossEstimator loss;
  LossCounts loss_counts;
  OverloadDetector overload;
  FitHistory fits;
  ProbeHistory probes;
};

struct Uplink : Bottleneck {
  UplinkPacer pacer;
  UplinkLog log;
  UplinkDrainer drainer;
  DisciplineSearchBudget discipline_budget;
  std::vector<Path*> paths;  // The kRemote paths, in the order in which they were added.
  // Until when handshakes count as more than kRateTolerance of the uplink.
  TimePoint handshake_load_end_time = kDistantPast;
};

inline TimePoint get_evidence_time(const Uplink& uplink, const Path& path) {
  const TimePoint link_time = path.link.arbiter.get_evidence_time();
  return path.kind == PathKind::kRemote ? std::max(uplink.arbiter.get_evidence_time(), link_time) : link_time;
}

// The arbiter of the bottleneck of `path` that has responsive traffic, or null.
inline CapacityArbiter* find_shared_arbiter(Uplink& uplink, Path& path) {
  if (path.kind == PathKind::kRemote && uplink.arbiter.has_responsive_traffic()) return &uplink.arbiter;
  return path.link.arbiter.has_responsive_traffic() ? &path.link.arbiter : nullptr;
}

}  // namespace viewcast

// Predicts how many bytes a bottleneck sends late, given the frames that are queued and those still to be published.
//
// The bottleneck serves the job with the earliest due_time, which meets every due_time whenever any order can. The part
// of a job that has not left by its due_time is counted and discarded.
#pragma once

#include <vector>

#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

// One copy of one frame.
struct SendJob {
  PeerId peer = PeerId::kNone;
  TimePoint release_time;  // When its first byte can leave.
  TimePoint due_time;      // When its last byte must have left.
  double byte_count = 0;   // On the wire.
};

double count_late_bytes(std::vector<SendJob> jobs, BitRate rate);

}  // namespace viewcast

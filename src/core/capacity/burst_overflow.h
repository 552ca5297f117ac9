// Measures a bottleneck whose short queue overflows in every large burst, and drains before the next one.
//
// No queue stands then, the burst is over before its drops show a rate, and the delay model counts the dropped packets
// as queued. But the head of each burst passes without loss, and arrives at the bottleneck's rate. Random loss is no
// likelier in the tail of a burst than in its head, and lets other bursts of that size pass.
#pragma once

#include <optional>

#include "core/capacity/path.h"

namespace viewcast {

struct BurstOverflow {
  BitRate delivery_rate;
  double head_loss_ratio = 0;  // The loss that the overflows do not explain.
};

// Examines the packets that were sent since evidence_time. The path must have a sample.
std::optional<BurstOverflow> find_burst_overflow(const Path& path, TimePoint evidence_time);

}  // namespace viewcast

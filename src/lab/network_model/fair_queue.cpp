#include "lab/network_model/fair_queue.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/units.h"

namespace viewcast::network_model {
namespace {

constexpr Time kCodelTarget = 5ms;
constexpr Time kCodelInterval = 100ms;
constexpr double kMaxSparseBacklog = 2 * kCrossPacketSize;

}  // namespace

std::optional<Time> FairQueue::enqueue_packet(Time now, uint32_t flow_id, size_t size, double nanoseconds_per_byte,
                                              Time queue_limit) {
  now = std::max(now, update_time_.value_or(now));
  drain_flows(static_cast<double>((now - update_time_.value_or(now)).count()) / nanoseconds_per_byte);
  update_time_ = now;
  Flow& flow = flows_[flow_id];
  const double own_bytes = flow.backlog_bytes + static_cast<double>(size);
  double served_bytes = own_bytes;
  for (const auto& [id, other] : flows_) {
    if (id == flow_id) continue;
    served_bytes += other.backlog_bytes > kMaxSparseBacklog ? own_bytes : std::min(other.backlog_bytes, own_bytes);
  }
  const Time delay = compute_transfer_time(served_bytes, nanoseconds_per_byte);
  // CoDel measures until the packet is dequeued, which precedes its own transmission.
  const Time sojourn_time = compute_transfer_time(served_bytes * flow.backlog_bytes / own_bytes, nanoseconds_per_byte);
  if (run_codel(now, flow, sojourn_time) || (flow.backlog_bytes > 0 && delay > queue_limit)) return std::nullopt;
  flow.backlog_bytes = own_bytes;
  return flow.departure_time = std::max(flow.departure_time, now + delay);
}

void FairQueue::drain_flows(double byte_count) {
  for (bool has_emptied_flow = true; has_emptied_flow;) {
    const auto flow_count =
        std::ranges::count_if(flows_, [](const auto& entry) { return entry.second.backlog_bytes > 0; });
    const double share = byte_count / static_cast<double>(std::max<int64_t>(flow_count, 1));
    has_emptied_flow = false;
    for (auto& [id, flow] : flows_) {
      const double drained_bytes = std::clamp(share, 0.0, flow.backlog_bytes);
      has_emptied_flow |= drained_bytes > 0 && drained_bytes == flow.backlog_bytes;
      flow.backlog_bytes -= drained_bytes;
      byte_count -= drained_bytes;
    }
  }
}

// Returns whether the packet is dropped.
bool FairQueue::run_codel(Time now, Flow& flow, Time sojourn_time) {
  if (sojourn_time < kCodelTarget || flow.backlog_bytes < kCrossPacketSize) {
    flow.drop_time = Time::max();
    flow.is_dropping = false;
    return false;
  }
  if (flow.drop_time == Time::max()) flow.drop_time = now + kCodelInterval;
  if (now < flow.drop_time) return false;
  if (std::exchange(flow.is_dropping, true)) {
    ++flow.drop_count;
  } else {
    const bool is_resumed = flow.last_drop_time && now - *flow.last_drop_time < 16 * kCodelInterval;
    flow.drop_count = is_resumed ? std::max(1, flow.drop_count - flow.initial_drop_count) : 1;
    flow.initial_drop_count = flow.drop_count;
  }
  flow.last_drop_time = now;
  flow.drop_time = now + std::chrono::duration_cast<Time>(kCodelInterval / std::sqrt(flow.drop_count));
  return true;
}

}  // namespace viewcast::network_model

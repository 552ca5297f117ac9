#include "core/browser_viewer/starvation_meter.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

// Beyond a frame period. It is also the most that one message adds.
constexpr Duration kGapTolerance = 300ms;
constexpr int kDecayDivisor = 10;

// No other edge helps if the cause lies further upstream, or in the viewer's own line.
bool is_available_at_edge(const StreamStatus& status, SiteId edge_site) {
  const RefusalDetail& detail = status.detail;
  if (detail.cause == RefusalCause::kNone) return status.state == StreamState::kFlowing;
  if (detail.cause == RefusalCause::kLastHopFull) return false;
  return (is_capacity_cause(detail.cause) || detail.cause == RefusalCause::kLateFrames) &&
         (detail.site == edge_site || detail.peer_site == edge_site);
}

}  // namespace

void StarvationMeter::record_status(const ViewStatus& status, SiteId edge_site) {
  frame_period_.reset();
  for (const StreamStatus& stream : status.streams) {
    if (stream.layers.empty() || !is_available_at_edge(stream, edge_site)) continue;
    const Duration period = stream.layers.front().descriptor.period;
    frame_period_ = std::min(frame_period_.value_or(period), period);
  }
}

Duration StarvationMeter::record_message(TimePoint now) {
  const Duration elapsed_time = now - std::max(std::exchange(message_time_, now), now - kGapTolerance);
  if (!frame_period_ || frame_time_ == kDistantPast) frame_time_ = now;
  const bool is_overdue = frame_period_ && now - frame_time_ - kGapTolerance > *frame_period_;
  starvation_ = is_overdue ? starvation_ + elapsed_time : std::max(starvation_ - (elapsed_time / kDecayDivisor), 0us);
  return is_overdue ? starvation_ : 0us;
}

}  // namespace viewcast

#include "core/forwarding/resumption_edges.h"

#include <ranges>

namespace viewcast {
namespace {

// A shorter pause ends no request.
constexpr int kMinPausePeriodCount = 2;
// The first frames after a pause may arrive out of order. More missing frames are an outage, which broke the chain.
constexpr int32_t kMaxFrameNumberStep = 4;
constexpr Duration kMaxPauseDuration = 1h;
constexpr size_t kMaxTrackCount = 16'384;

}  // namespace

std::vector<ChildEdge> ResumptionEdges::route_frame(const FrameInfo& info, Duration duration) {
  const auto entry = tracks_.find(info.track);
  if (entry == tracks_.end() || entry->second.period <= Duration()) return {};
  Track& track = entry->second;
  const auto step = static_cast<int32_t>(info.frame_number - track.frame_number);
  if (step > 0 && step <= kMaxFrameNumberStep &&
      info.capture_time - track.capture_time > track.period * (step + kMinPausePeriodCount)) {
    for (const ChildEdge& edge : track.edges) track.resumed_edges[edge.child] = {edge, track.frame_number};
  }
  std::erase_if(track.resumed_edges, [&](const auto& resumed) {
    const int64_t frame_count = static_cast<int32_t>(info.frame_number - resumed.second.frame_number);
    return track.period * std::abs(frame_count) > duration;
  });
  std::vector<ChildEdge> edges;
  for (const ResumedEdge& resumed : std::views::values(track.resumed_edges)) edges.push_back(resumed.edge);
  return edges;
}

void ResumptionEdges::record_edges(TimePoint now, const FrameInfo& info, Duration period,
                                   std::span<const ChildEdge> edges) {
  if (!tracks_.contains(info.track)) {
    if (edges.empty()) return;
    std::erase_if(tracks_, [now](const auto& entry) { return entry.second.capture_time + kMaxPauseDuration < now; });
    if (tracks_.size() >= kMaxTrackCount) return;
  }
  Track& track = tracks_[info.track];
  if (info.capture_time < track.capture_time) return;
  track.frame_number = info.frame_number;
  track.capture_time = info.capture_time;
  if (period > Duration()) track.period = period;
  track.edges.assign(edges.begin(), edges.end());
  for (ChildEdge& edge : track.edges) {
    edge.is_speculative = true;
    edge.route.clear();  // Each relay has its own resumed edges.
  }
}

}  // namespace viewcast

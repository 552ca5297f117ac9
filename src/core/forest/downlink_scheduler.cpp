#include "core/forest/downlink_scheduler.h"

#include <algorithm>
#include <cmath>

namespace viewcast {
namespace {

constexpr float kMinShare = 0.15F;
constexpr float kMaxStepPerSecond = 3;
constexpr float kMaxDeficit = 5.99F;
// Keeps a granted stream for much longer than a join takes.
constexpr float kGrantFactor = 2.5F;

// Of the weight of the view's remote streams.
float measure_flowing_share(const RemoteView& view) {
  float total_weight = 0;
  float flowing_weight = 0;
  for (const RemoteStream& stream : view.streams) {
    total_weight += stream.weight;
    if (stream.is_flowing) flowing_weight += stream.weight;
  }
  return total_weight > 0 ? flowing_weight / total_weight : 1;
}

}  // namespace

bool DownlinkScheduler::update_deficits(Duration elapsed, std::span<const RemoteView> views,
                                        const SwitchTracker& switches, bool are_views_changing) {
  // From 1 without any stream, to -1 at twice the minimum share.
  const auto measure_shortfall = [&](const RemoteView& view) {
    return switches.is_switching(view.viewer) ? 1 : std::max(1 - (measure_flowing_share(view) / kMinShare), -1.F);
  };
  const auto is_starved = [&](const RemoteView& view) {
    return !view.streams.empty() && view.streams.front().is_refused_by_downlink && measure_shortfall(view) > 0;
  };
  const bool can_fall = are_views_changing || std::ranges::any_of(views, is_starved);
  const float max_step = static_cast<float>(to_seconds(elapsed)) * kMaxStepPerSecond;
  std::map<PeerId, float> deficits;
  bool has_changed = false;
  for (const RemoteView& view : views) {
    const auto entry = deficits_.find(view.viewer);
    const float previous = entry == deficits_.end() ? 0 : entry->second;
    const float deficit = std::clamp(previous + (max_step * measure_shortfall(view)), can_fall ? 0 : previous,
                                     is_starved(view) ? kMaxDeficit : previous);
    if (deficit > 0) deficits[view.viewer] = deficit;
    has_changed |= std::floor(deficit) != std::floor(previous);
  }
  deficits_ = std::move(deficits);
  return has_changed;
}

float DownlinkScheduler::get_value(PeerId viewer, const RemoteStream& stream) const {
  const auto entry = deficits_.find(viewer);
  if (entry == deficits_.end()) return 0;
  // The square favours the top rank, which gives the largest share for one copy.
  return (std::exp2(std::floor(entry->second)) - 1) * stream.weight * stream.weight *
         (stream.state == GrantState::kGranted ? kGrantFactor : 1);
}

}  // namespace viewcast

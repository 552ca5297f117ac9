#include "core/gateway/viewer_demand.h"

#include "core/forwarding/site_demand.h"
#include "core/gateway/guest_bids.h"

namespace viewcast {
namespace {

// The shortest intervals between two updates of a large audience's demand.
constexpr Duration kNewStreamInterval = 20ms;
constexpr Duration kWeightInterval = 200ms;

}  // namespace

void ViewerDemand::advance(TimePoint now, const NativeViewerMap& viewers) {
  if (change_ == Change::kNone) return;
  const Duration interval = change_ == Change::kNewStream ? kNewStreamInterval : kWeightInterval;
  if (viewers.size() < kLargeAudienceSize || now >= publish_time_ + interval) publish_demand(now, viewers);
}

void ViewerDemand::publish_demand(TimePoint now, const NativeViewerMap& viewers) {
  change_ = Change::kNone;
  publish_time_ = now;
  demanded_streams_.clear();
  std::vector<ViewDemand> views;
  GuestBids guest_bids;
  for (const auto& [peer, viewer] : viewers) {
    if (!viewer.request || viewer.is_paused) continue;
    demanded_streams_.insert(viewer.streams.begin(), viewer.streams.end());
    // A viewer that has no CPU time for its top rank must not cost the Forest any.
    if (viewer.is_refused()) continue;
    ViewDemand& view = views.emplace_back(make_view_demand(*viewer.request, viewer.last_hop_limits));
    view.viewer = peer;
    if (context_.shedder.is_shedding()) view.predicted.clear();
    for (StreamDemand& demand : view.streams) {
      if (viewer.hidden_streams.contains(demand.stream)) demand.weight = get_rank_weight(kMaxRankingLength - 1);
    }
    for (auto* demands : {&view.streams, &view.predicted}) {
      std::erase_if(*demands, [&](const StreamDemand& demand) {
        return status_builder_.find_access_refusal(peer, demand.stream).has_value();
      });
    }
    guest_bids.merge_last_view(context_.peers.at(peer).identity, views);
  }
  examined_view_count_ += views.size();
  views.insert(views.end(), browser_views_.begin(), browser_views_.end());
  context_.forest->set_views(now, std::move(views));
}

}  // namespace viewcast

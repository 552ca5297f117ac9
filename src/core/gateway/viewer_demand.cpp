#include "core/gateway/viewer_demand.h"

#include <ranges>

#include "core/forwarding/site_demand.h"
#include "core/gateway/guest_bids.h"
#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// The shortest intervals between two updates of a large audience's demand.
constexpr Duration kNewStreamInterval = 20ms;
constexpr Duration kWeightInterval = 200ms;
constexpr size_t kMaxSeparateViewCount = 32;

}  // namespace

void ViewerDemand::advance(TimePoint now, const NativeViewerMap& viewers) {
  if (change_ == Change::kNone) return;
  const Duration interval = change_ == Change::kNewStream ? kNewStreamInterval : kWeightInterval;
  if (viewers.size() < kLargeAudienceSize || now >= publish_time_ + interval) publish_demand(now, viewers);
}

void ViewerDemand::publish_demand(TimePoint now, const NativeViewerMap& viewers) {
  change_ = Change::kNone;
  publish_time_ = now;
  const bool was_pooling = std::exchange(is_pooling_, viewers.size() >= kLargeAudienceSize);
  if (!was_pooling || !is_pooling_)
    std::ranges::copy(std::views::keys(viewers), std::inserter(changed_viewers_, changed_viewers_.end()));
  for (const PeerId peer : std::exchange(changed_viewers_, {})) {
    erase_contribution(peer);
    const NativeViewer& viewer = viewers.at(peer);
    // A viewer that has no CPU time for its top rank must not cost the Forest any.
    if (viewer.request && !viewer.is_paused && !viewer.is_refused()) add_view(peer, viewer, *viewer.request);
  }
  std::vector<ViewDemand> views;
  GuestBids guest_bids;
  for (const auto& [peer, view] : separate_views_) {
    views.push_back(view);
    if (context_.shedder.is_shedding()) views.back().predicted.clear();
    guest_bids.merge_last_view(context_.peers.at(peer).identity, views);
  }
  pool_.append_bids(views);
  examined_view_count_ += views.size();
  demanded_streams_.clear();
  for (const ViewDemand& view : views) {
    for (const auto* demands : {&view.streams, &view.predicted}) {
      for (const StreamDemand& demand : *demands) demanded_streams_.insert(demand.stream);
    }
  }
  views.insert(views.end(), browser_views_.begin(), browser_views_.end());
  context_.forest->set_views(now, std::move(views));
}

void ViewerDemand::remove_view(PeerId peer) {
  erase_contribution(peer);
  changed_viewers_.erase(peer);
  mark_weights_changed();
}

void ViewerDemand::erase_contribution(PeerId peer) {
  separate_views_.erase(peer);
  if (const auto node = pooled_views_.extract(peer)) pool_.remove_view(node.mapped().view, node.mapped().is_guest);
}

void ViewerDemand::add_view(PeerId peer, const NativeViewer& viewer, const ViewRequest& request) {
  ViewDemand view = make_view_demand(request, viewer.last_hop_limits);
  view.viewer = peer;
  for (StreamDemand& demand : view.streams) {
    if (viewer.hidden_streams.contains(demand.stream)) demand.weight = get_rank_weight(kMaxRankingLength - 1);
  }
  for (auto* demands : {&view.streams, &view.predicted}) {
    std::erase_if(*demands, [&](const StreamDemand& demand) {
      return status_builder_.find_access_refusal(peer, demand.stream).has_value();
    });
  }
  if (!is_pooling_ || (!context_.access->is_outside(peer) && separate_views_.size() < kMaxSeparateViewCount)) {
    separate_views_[peer] = std::move(view);
    return;
  }
  const bool is_guest = context_.peers.at(peer).identity.limits != ViewerLimits{};
  pool_.add_view(view, is_guest);
  pooled_views_[peer] = {std::move(view), is_guest};
}

}  // namespace viewcast

#include "core/gateway/viewer_admission.h"

#include <algorithm>

#include "core/privacy/access_control.h"
#include "core/wire/view_request.h"

namespace viewcast {
namespace {

// `index` counts the ranking, and then the retained streams.
uint8_t get_shed_limit(const LoadShedder& shedder, const ViewRequest& request, size_t index) {
  if (index >= request.ranking.size()) return shedder.is_shedding() ? 0 : kMaxLayerCount;
  const uint8_t limit = shedder.get_layer_limit(index);
  // A viewer that needs whole frames loses a stream only with its layer 0.
  return request.accepts_partial_frames || limit == 0 ? limit : kMaxLayerCount;
}

}  // namespace

void ViewerAdmission::begin_round(NativeViewerMap& viewers) {
  double wire_overhead = 0;
  for (auto& [peer, viewer] : viewers) {
    viewer.outside_base_rate = viewer.outside_upper_rate = {};
    if (!viewer.request || !context_.access->uses_uplink(peer)) continue;
    wire_overhead = std::max(wire_overhead, context_.transport.get_path_status(peer).wire_overhead);
  }
  const BitRate previous_base_rate = outside_budget_ ? outside_budget_->base_layers.admitted_rate : BitRate();
  outside_budget_.reset();
  if (wire_overhead > 0) {
    outside_budget_ = make_outside_budget(wire_overhead, previous_base_rate);
    context_.outside_viewer_rate = outside_budget_->entitled_rate;
  }
  update_cpu_cutoff(viewers);
}

void ViewerAdmission::end_round(size_t viewer_count) {
  const bool is_uplink_ample = !outside_budget_ || get_outside_rate() < outside_budget_->upper_layers.capacity;
  const ViewerBatching batching = is_uplink_ample ? ViewerBatching::kPadded : ViewerBatching::kOn;
  context_.transport.set_viewer_batching(viewer_count >= kLargeAudienceSize ? batching : ViewerBatching::kOff);
  context_.outside_viewer_share = outside_budget_ ? outside_budget_->get_reserved_share() : 0;
}

OutsideViewerBudget ViewerAdmission::make_outside_budget(double wire_overhead, BitRate previous_base_rate) const {
  const auto other_site_count = std::ranges::count_if(directory_.get_entries(), [this](const auto& entry) {
    return entry.first != context_.site && !entry.second.record.has_left;
  });
  return {context_.transport.get_uplink_capacity() / wire_overhead, context_.forest->get_tree_nodes(),
          static_cast<size_t>(other_site_count), previous_base_rate};
}

BitRate ViewerAdmission::get_outside_rate() const {
  return outside_budget_ ? outside_budget_->base_layers.admitted_rate + outside_budget_->upper_layers.admitted_rate
                         : BitRate();
}

void ViewerAdmission::update_cpu_cutoff(const NativeViewerMap& viewers) {
  if (viewers.size() >= kLargeAudienceSize) {
    for (const auto& [peer, viewer] : viewers) {
      if (!viewer.request || viewer.is_paused) continue;
      const std::vector<LastHopStream> streams = list_streams(peer, viewer, *viewer.request);
      cpu_.add_claims(make_cpu_viewer(peer, viewer, *viewer.request, streams));
    }
  }
  cpu_.update_cutoff();
}

CpuViewer ViewerAdmission::make_cpu_viewer(PeerId peer, const NativeViewer& viewer, const ViewRequest& request,
                                           std::span<const LastHopStream> streams) const {
  ViewerClass viewer_class = ViewerClass::kInside;
  if (context_.access->is_outside(peer))
    viewer_class =
        context_.peers.at(peer).identity.limits == ViewerLimits{} ? ViewerClass::kOutside : ViewerClass::kGuest;
  return {viewer_class, viewer.arrival_index, request.accepts_partial_frames, streams};
}

std::vector<LastHopStream> ViewerAdmission::list_streams(PeerId peer, const NativeViewer& viewer,
                                                         const ViewRequest& request) const {
  std::vector<LastHopStream> streams;
  streams.reserve(viewer.streams.size());
  for (size_t index = 0; index < viewer.streams.size(); ++index) {
    const auto layers = context_.forest->get_layers(viewer.streams[index]);
    TrackId track = make_track_id(viewer.streams[index], 0);
    while (track.layer < layers.size() && !is_refusal(context_.forest->get_track_state(track))) ++track.layer;
    streams.push_back({.layers = layers,
                       .weight = index < request.ranking.size() ? get_rank_weight(index) : 0,
                       .layer_limit = get_layer_limit(request, index),
                       .available_layer_count =
                           status_builder_.find_access_refusal(peer, viewer.streams[index]) ? uint8_t{0} : track.layer,
                       .previous_limit = viewer.last_hop_limits[index]});
  }
  return streams;
}

bool ViewerAdmission::admit_streams(PeerId peer, NativeViewer& viewer, const ViewRequest& request) {
  ++examined_view_count_;
  std::vector<LastHopStream> streams = list_streams(peer, viewer, request);
  const CpuViewer cpu_viewer = make_cpu_viewer(peer, viewer, request, streams);
  std::vector<uint8_t> cpu_limits(streams.size());
  for (size_t index = 0; index < streams.size(); ++index) {
    cpu_limits[index] =
        std::min(cpu_.get_layer_limit(cpu_viewer, index), get_shed_limit(context_.shedder, request, index));
    streams[index].available_layer_count = std::min(streams[index].available_layer_count, cpu_limits[index]);
  }
  if (viewer.is_refused() && cpu_limits == viewer.last_hop_limits) return false;
  const PathStatus path = context_.transport.get_path_status(peer);
  const bool uses_uplink = outside_budget_ && !viewer.is_paused && context_.access->uses_uplink(peer);
  const BitRate capacity = path.capacity / path.wire_overhead;
  std::vector<uint8_t> limits = admit_last_hop(streams, request.accepts_partial_frames, capacity);
  std::vector<LimitCause> causes(limits.size(), LimitCause::kLastHop);
  if (uses_uplink) {
    BitRate& base_rate = outside_budget_->base_layers.admitted_rate;
    BitRate& upper_rate = outside_budget_->upper_layers.admitted_rate;
    const BitRate other_base_rate = base_rate -= viewer.outside_base_rate;
    const BitRate other_upper_rate = upper_rate -= viewer.outside_upper_rate;
    const std::vector<uint8_t> path_limits =
        std::exchange(limits, admit_last_hop(streams, request.accepts_partial_frames, capacity, &*outside_budget_));
    for (size_t index = 0; index < limits.size(); ++index) {
      if (limits[index] < path_limits[index]) causes[index] = LimitCause::kOutsideShare;
    }
    viewer.outside_base_rate = base_rate - other_base_rate;
    viewer.outside_upper_rate = upper_rate - other_upper_rate;
  }
  for (size_t index = 0; index < limits.size(); ++index) {
    if (cpu_limits[index] >= limits[index]) continue;
    limits[index] = cpu_limits[index];
    causes[index] = LimitCause::kCpu;
  }
  if (limits == viewer.last_hop_limits && causes == viewer.limit_causes) return false;
  viewer.limit_causes = std::move(causes);
  viewer.last_hop_limits = std::move(limits);
  return true;
}

}  // namespace viewcast

#include "core/forwarding/child_forwarder.h"

#include "core/privacy/access_control.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace viewcast {
namespace {

// The time for which a site avoids a parent whose frames have stopped.
constexpr Duration kMaxParentBackoff = 2s;

}  // namespace

void ChildForwarder::forward_frame(TimePoint now, const FramePointer& frame) {
  if (!context_.forest || !is_forwarded_here(*frame)) return;
  if (std::exchange(are_chains_broken_, false)) await_keyframes(now);
  while (!routed_frames_.empty() && now - routed_frames_.front().send_time > context_.config.deadline)
    routed_frames_.pop_front();
  const FrameInfo& info = frame->get_info();
  // A site may avoid its former parent for a while. Its request and the answer then take at most the deadline each.
  const std::vector<ChildEdge> resumed_edges =
      resumption_edges_.route_frame(info, kMaxParentBackoff + (2 * context_.config.deadline));
  const bool is_resuming = !resumed_edges.empty();
  std::vector<ChildEdge> edges = context_.forest->route_frame(now, info, frame->get_route(), is_resuming);
  for (const ChildEdge& edge : edges) routed_frames_.push_back({now, frame, edge});
  std::ranges::copy(context_.forest->get_granted_children(info.track), std::back_inserter(edges));
  for (const ChildEdge& edge : edges) send_frame(now, frame, edge);
  for (const ChildEdge& edge : resumed_edges) send_frame(now, frame, edge);
  const std::span layers = context_.forest->get_layers(info.track.get_stream());
  if (is_resuming || std::ranges::any_of(layers, &TrackDescriptor::is_inter_coded)) {
    resumption_edges_.record_edges(now, info, context_.get_descriptor(info.track).period, edges);
  } else {
    resumption_edges_.remove_track(info.track);
  }
  if (info.track.layer == 0) return record_undescribed_layers(now, info.track.get_stream());
  forward_new_layer(now, frame);
}

void ChildForwarder::record_undescribed_layers(TimePoint now, StreamId stream) {
  const size_t layer_count = context_.forest->get_layers(stream).size();
  if (layer_count == 0 || layer_count >= kMaxLayerCount) return;
  if (!new_layer_end_times_.contains(stream)) {
    std::erase_if(new_layer_end_times_, [now](const auto& entry) { return now >= entry.second.back(); });
    new_layer_end_times_[stream].fill(kDistantPast);
  }
  NewLayerEndTimes& end_times = new_layer_end_times_.at(stream);
  // The description and the request each take at most the deadline.
  for (size_t layer = layer_count; layer < end_times.size(); ++layer)
    end_times.at(layer) =
        now + (2 * context_.config.deadline) + context_.get_descriptor(make_track_id(stream, 0)).period;
}

void ChildForwarder::forward_new_layer(TimePoint now, const FramePointer& frame) {
  const TrackId track = frame->get_info().track;
  const auto entry = new_layer_end_times_.find(track.get_stream());
  if (entry == new_layer_end_times_.end() || track.layer >= kMaxLayerCount || now >= entry->second.at(track.layer))
    return;
  for (ChildEdge edge : context_.forest->get_granted_children(make_track_id(track.get_stream(), 0))) {
    if (!std::exchange(edge.is_speculative, true)) send_frame(now, frame, edge);
  }
}

void ChildForwarder::start_edge(TimePoint now, TrackId track, const ChildEdge& edge, Duration max_cached_age) {
  standby_copies_.start_edge(now, track, edge);
  if (!edge.is_continuation) context_.transport.await_keyframe(now, neighbors_.get_link_peer(edge.child), track);
  for (const FramePointer& frame : context_.transport.get_cached_frames(track)) {
    if (now - frame->get_info().capture_time < max_cached_age) send_frame(now, frame, edge);
  }
}

void ChildForwarder::stop_edge(TrackId track, SiteId child) {
  const PeerId peer = neighbors_.get_link_peer(child);
  if (peer != PeerId::kNone) context_.transport.cancel_track(peer, track);
}

void ChildForwarder::await_keyframes(TimePoint now) {
  for (const TreeNodeStatus& node : context_.forest->get_tree_nodes()) {
    if (node.track.site != context_.site) continue;
    for (const SiteId child : node.children)
      context_.transport.await_keyframe(now, neighbors_.get_link_peer(child), node.track);
  }
}

void ChildForwarder::resend_frames(TimePoint now, SiteId child, TimePoint resend_time) {
  for (const RoutedFrame& routed : routed_frames_) {
    const FramePointer frame = routed.edge.child == child ? routed.frame.lock() : nullptr;
    if (frame && frame->get_last_write_time() > resend_time) send_frame(now, frame, routed.edge);
  }
  for (const TreeNodeStatus& node : context_.forest->get_tree_nodes()) {
    for (const ChildEdge& edge : context_.forest->get_granted_children(node.track)) {
      if (edge.child != child) continue;
      for (const FramePointer& frame : context_.transport.get_cached_frames(node.track)) {
        if (frame->get_last_write_time() > resend_time && is_forwarded_here(*frame)) send_frame(now, frame, edge);
      }
    }
  }
}

void ChildForwarder::cancel_frames(PeerId peer) {
  if (!context_.forest) return;
  for (const TreeNodeStatus& node : context_.forest->get_tree_nodes()) {
    context_.transport.cancel_track(peer, node.track);
  }
}

void ChildForwarder::send_frame(TimePoint now, const FramePointer& frame, const ChildEdge& edge) {
  const PeerId peer = neighbors_.get_link_peer(edge.child);
  if (peer == PeerId::kNone || !context_.access->may_send(peer, frame->get_info())) return;
  const TrackId track = frame->get_info().track;
  const auto upper_layers = context_.forest->get_layers(track.get_stream()) | std::views::drop(track.layer + 1);
  const TimePoint capture_time = frame->get_info().capture_time;
  const SendOptions options{
      .priority = edge.priority,
      .arrival_deadline = capture_time + edge.deadline_delay,
      .arrival_target = capture_time + edge.target_delay,
      .is_speculative = edge.is_speculative,
      .descriptor = context_.get_descriptor(frame->get_info().track),
      .preferred_lead = std::max(edge.target_delay - edge.preferred_delay, Duration()),
      .has_inter_coded_upper_layer = std::ranges::any_of(upper_layers, &TrackDescriptor::is_inter_coded),
      .route = edge.route};
  context_.transport.send_frame(now, peer, frame, options);
  const PeerId standby = standby_copies_.take_recipient(now, *frame, edge.child);
  if (standby != PeerId::kNone && context_.access->may_send(standby, frame->get_info()))
    context_.transport.send_frame(now, standby, frame, options);
}

// A parent resends only what the predecessor missed; a camera resends its whole cache. The first period of that
// had left the predecessor unless its uplink was full. Repeating it delays every later frame, so it is repeated only
// for tracks whose loss would cost more than one frame's upper layer.
bool ChildForwarder::is_forwarded_here(const Frame& frame) const {
  const FrameInfo& info = frame.get_info();
  if (info.track.site != context_.site) return true;
  const bool is_repeated_in_full =
      info.track.layer == 0 ||
      std::ranges::any_of(context_.forest->get_layers(info.track.get_stream()), &TrackDescriptor::is_inter_coded);
  return info.capture_time + context_.get_descriptor(info.track).publish_delay >=
         forwarding_start_time_ + (is_repeated_in_full ? 0us : context_.frame_period);
}

}  // namespace viewcast

#include "core/forwarding/viewer_forwarder.h"

#include <algorithm>

#include "core/base/error.h"
#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

// In the uplink, a frame for an outside viewer follows the same tick's frames of any rank for sites.
constexpr float kOutsidePriorityFactor = 0.01F;

// The viewer's row, or the one that would follow it.
auto find_row(auto& subscribers, PeerId viewer) {
  return std::ranges::lower_bound(subscribers, viewer, {}, &ViewerForwarder::Subscribers::value_type::first);
}

}  // namespace

void ViewerForwarder::set_subscriptions(TimePoint now, PeerId viewer, std::vector<ViewerSubscription> subscriptions) {
  std::vector<ViewerSubscription>& current = subscriptions_[viewer];
  for (ViewerSubscription& subscription : subscriptions) {
    const auto previous = std::ranges::find(current, subscription.stream, &ViewerSubscription::stream);
    if (subscription.is_ranked || previous == current.end() || previous->layer_count == 0) continue;
    subscription.layer_count = std::min(subscription.layer_count, previous->layer_count);
  }
  if (current != subscriptions) {
    for (const ViewerSubscription& previous : std::exchange(current, std::move(subscriptions))) {
      if (std::ranges::count(current, previous.stream, &ViewerSubscription::stream) > 0) continue;
      apply_subscription(now, viewer, {.stream = previous.stream});
    }
    for (const ViewerSubscription& subscription : current) apply_subscription(now, viewer, subscription);
  }
  if (current.empty()) subscriptions_.erase(viewer);
}

void ViewerForwarder::remove_forbidden_subscriptions(TimePoint now) {
  for (auto& [viewer, subscriptions] : subscriptions_) {
    std::erase_if(subscriptions, [&, peer = viewer](const ViewerSubscription& subscription) {
      if (context_.access->is_permitted(peer, subscription.stream.site)) return false;
      apply_subscription(now, peer, {.stream = subscription.stream});
      return true;
    });
  }
}

void ViewerForwarder::apply_subscription(TimePoint now, PeerId viewer, const ViewerSubscription& subscription) {
  VIEWCAST_ASSERT(subscription.layer_count <= kMaxLayerCount);
  Subscribers& subscribers = subscribers_[subscription.stream];
  auto row = find_row(subscribers, viewer);
  if (row == subscribers.end() || row->first != viewer) row = subscribers.insert(row, {viewer, {}});
  const uint8_t previous_layer_count = std::exchange(row->second, subscription).layer_count;
  if (subscription.layer_count == 0) subscribers.erase(row);
  if (subscribers.empty()) subscribers_.erase(subscription.stream);
  for (uint8_t layer = subscription.layer_count; layer < previous_layer_count; ++layer) {
    context_.transport.cancel_track(viewer, make_track_id(subscription.stream, layer));
  }
  for (uint8_t layer = previous_layer_count; layer < subscription.layer_count; ++layer) {
    for (const FramePointer& frame : context_.transport.get_cached_frames(make_track_id(subscription.stream, layer))) {
      if (context_.access->may_send(viewer, frame->get_info()))
        send_frame(now, viewer, frame, subscription, context_.get_descriptor(frame->get_info().track));
    }
  }
}

void ViewerForwarder::forward_frame(TimePoint now, const FramePointer& frame) {
  const TrackId track = frame->get_info().track;
  const Subscribers& subscribers = get_subscribers(track.get_stream());
  if (subscribers.empty()) return;
  const TrackDescriptor descriptor = context_.get_descriptor(track);
  const bool is_public = context_.access->may_send(PeerId::kNone, frame->get_info());
  for (const auto& [viewer, subscription] : subscribers) {
    if (track.layer < subscription.layer_count && (is_public || context_.access->may_send(viewer, frame->get_info())))
      send_frame(now, viewer, frame, subscription, descriptor);
  }
}

void ViewerForwarder::send_frame(TimePoint now, PeerId viewer, const FramePointer& frame,
                                 const ViewerSubscription& subscription, const TrackDescriptor& descriptor) {
  VIEWCAST_ASSERT(context_.is_open_to_clients);
  const FrameInfo& info = frame->get_info();
  if (info.capture_time < min_capture_time_) return;
  const TimePoint deadline = info.capture_time + subscription.deadline;
  // A batched frame competes only with the same viewer's frames.
  const bool is_outside = context_.transport.get_viewer_batching() == ViewerBatching::kOff && subscription.is_outside;
  const float priority_factor = is_outside ? kOutsidePriorityFactor : 1;
  context_.transport.send_frame(now, viewer, frame,
                                {.priority = subscription.weight * priority_factor,
                                 .arrival_deadline = deadline,
                                 .arrival_target = deadline,
                                 .descriptor = descriptor,
                                 .exceeds_outside_share = is_outside && !charge_outside_share(now, info)});
}

bool ViewerForwarder::charge_outside_share(TimePoint now, const FrameInfo& info) {
  const BitRate rate = context_.outside_viewer_rate;
  if (info.track.layer > 0 || rate <= BitRate() || outside_bucket_.get_backlog(now) > context_.config.deadline)
    return false;
  outside_bucket_.add_cost(now, rate.get_transfer_time(info.size));
  return true;
}

const ViewerSubscription* ViewerForwarder::find_subscription(PeerId viewer, StreamId stream) const {
  const Subscribers& subscribers = get_subscribers(stream);
  const auto row = find_row(subscribers, viewer);
  return row != subscribers.end() && row->first == viewer ? &row->second : nullptr;
}

const ViewerForwarder::Subscribers& ViewerForwarder::get_subscribers(StreamId stream) const {
  static const Subscribers kNoSubscribers;
  const auto entry = subscribers_.find(stream);
  return entry == subscribers_.end() ? kNoSubscribers : entry->second;
}

}  // namespace viewcast

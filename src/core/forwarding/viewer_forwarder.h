// Sends frames to the viewers of the own site. A viewer holds no frames here: all share the Transport's cache, which
// the deadline bounds. A new subscription to a layer starts with that layer's cached frames.
//
// The subscriptions form a table from each stream to its permitted recipients. So a frame that outsiders may have
// takes one decision, and only a private frame is checked for each recipient.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "core/base/leaky_bucket.h"
#include "core/gateway_context/gateway_context.h"

namespace viewcast {

// What one viewer gets of one stream.
struct ViewerSubscription {
  StreamId stream;
  uint8_t layer_count = 0;  // From layer 0.
  float weight = 0;         // 1 / rank.
  bool is_ranked = false;   // Otherwise the stream is only retained.
  bool accepts_partial_frames = false;
  bool is_outside = false;
  Duration deadline{};
  bool needs_full_quality = false;  // The viewer records inside the studio.

  bool operator==(const ViewerSubscription&) const = default;
};

class ViewerForwarder {
 public:
  using Subscribers = std::vector<std::pair<PeerId, ViewerSubscription>>;  // In ascending order of viewers.

  explicit ViewerForwarder(GatewayContext& context) : context_(context) {}

  // Replaces all subscriptions of `viewer`. No stream may occur twice, and the viewer must be permitted to have each. A
  // retained stream gains no upper layer.
  void set_subscriptions(TimePoint now, PeerId viewer, std::vector<ViewerSubscription> subscriptions);
  // Call it as soon as a permission has changed.
  void remove_forbidden_subscriptions(TimePoint now);
  // No viewer is sent a frame that was captured before `time`.
  void set_min_capture_time(TimePoint time) { min_capture_time_ = time; }
  void forward_frame(TimePoint now, const FramePointer& frame);

  [[nodiscard]] const Subscribers& get_subscribers(StreamId stream) const;
  // Null unless the viewer gets a layer of the stream.
  [[nodiscard]] const ViewerSubscription* find_subscription(PeerId viewer, StreamId stream) const;

 private:
  void apply_subscription(TimePoint now, PeerId viewer, const ViewerSubscription& subscription);
  void send_frame(TimePoint now, PeerId viewer, const FramePointer& frame, const ViewerSubscription& subscription,
                  const TrackDescriptor& descriptor);
  // Returns false, and charges nothing, for an upper layer or while the outside viewers' share is used up.
  bool charge_outside_share(TimePoint now, const FrameInfo& info);

  GatewayContext& context_;
  LeakyBucket outside_bucket_;
  TimePoint min_capture_time_ = kDistantPast;
  std::map<PeerId, std::vector<ViewerSubscription>> subscriptions_;
  std::unordered_map<StreamId, Subscribers> subscribers_;  // Of the subscriptions with a layer.
};

}  // namespace viewcast

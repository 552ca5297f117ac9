// Gives the Forest the admitted views of the native viewers and of the browsers.
//
// In a small audience each viewer bids for itself, and the demand is replaced with each change. In a large one only the
// first viewers inside the studio do. The others are summed in a ViewPool, which a changed view updates by its
// difference. That demand is published at once only if it lacks a stream, and otherwise five times a second.
#pragma once

#include "core/gateway/view_pool.h"
#include "core/gateway/view_status_builder.h"

namespace viewcast {

class ViewerDemand {
 public:
  ViewerDemand(GatewayContext& context, const ViewStatusBuilder& status_builder)
      : context_(context), status_builder_(status_builder) {}

  void mark_view_changed(PeerId peer) {
    changed_viewers_.insert(peer);
    mark_weights_changed();
  }
  void remove_view(PeerId peer);
  void mark_streams_changed() { change_ = Change::kNewStream; }
  void record_requested_stream(StreamId stream) {
    if (!demanded_streams_.contains(stream)) mark_streams_changed();
  }
  void set_browser_views(std::vector<ViewDemand> views) {
    browser_views_ = std::move(views);
    mark_weights_changed();
  }
  // Publishes the demand if a change is due. The Forest must exist.
  void advance(TimePoint now, const NativeViewerMap& viewers);

  [[nodiscard]] uint64_t get_examined_view_count() const { return examined_view_count_; }

 private:
  enum class Change : uint8_t { kNone, kWeights, kNewStream };

  struct Contribution {
    ViewDemand view;
    bool is_guest = false;
  };

  void mark_weights_changed() { change_ = std::max(change_, Change::kWeights); }
  void publish_demand(TimePoint now, const NativeViewerMap& viewers);
  void erase_contribution(PeerId peer);
  void add_view(PeerId peer, const NativeViewer& viewer, const ViewRequest& request);

  GatewayContext& context_;
  const ViewStatusBuilder& status_builder_;
  std::vector<ViewDemand> browser_views_;
  std::map<PeerId, ViewDemand> separate_views_;
  std::map<PeerId, Contribution> pooled_views_;
  ViewPool pool_;
  std::set<PeerId> changed_viewers_;
  bool is_pooling_ = false;
  Change change_ = Change::kNone;
  std::set<StreamId> demanded_streams_;    // Of the views that the Forest has.
  TimePoint publish_time_ = kDistantPast;  // When it got them.
  uint64_t examined_view_count_ = 0;
};

}  // namespace viewcast

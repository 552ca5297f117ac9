// The views of the own site's viewers.
//
// Every gateway stores and acknowledges each view, so a successor needs nothing from the viewer. The serving gateway
// lets the ViewerAdmission decide which layers of a view fit, gives those to the ViewerDemand and the ViewerForwarder,
// and reports each stream's state.
//
// In a large audience, a view change examines only that view: it is admitted against the budgets of the last poll. What
// examines all viewers (the poll, a change of access) runs five times a second, and a turn updates
// a limited number of statuses.
#pragma once

#include "core/forwarding/viewer_forwarder.h"
#include "core/gateway/viewer_admission.h"
#include "core/gateway/viewer_demand.h"
#include "core/gateway_context/gateway_status.h"

namespace viewcast {

class ViewerService {
 public:
  ViewerService(GatewayContext& context, const SiteDirectory& directory, const TrackMonitor& monitor,
                ViewerForwarder& forwarder);

  // See SessionListener::accept_viewer_hello.
  bool accept_hello(const ViewerHello& hello);
  void add_viewer(PeerId peer);
  void remove_viewer(TimePoint now, PeerId peer);
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Call it when the Forest was created or destroyed.
  void reset_service(TimePoint now);
  void mark_viewers_changed();
  void record_cpu_load(const CpuLoad& load);
  [[nodiscard]] bool is_overloaded() const {
    return context_.is_serving() && has_large_audience() && admission_.get_cpu_admission().is_overloaded();
  }
  void mark_stream_changed(StreamId stream) { changed_streams_.insert(stream); }

  // Replaces the demand of the gateway's browsers.
  void set_browser_views(std::vector<ViewDemand> views) { demand_.set_browser_views(std::move(views)); }
  [[nodiscard]] const ViewerAdmission& get_admission() const { return admission_; }
  [[nodiscard]] const ViewStatusBuilder& get_status_builder() const { return status_builder_; }

  // How often a view was admitted or given to the Forest, which measures the work of this class.
  [[nodiscard]] uint64_t get_examined_view_count() const {
    return admission_.get_examined_view_count() + demand_.get_examined_view_count();
  }

  // Call these before and after the Forest advances. The second returns when to call it again.
  void update_demand(TimePoint now);
  TimePoint update_viewers(TimePoint now);

  [[nodiscard]] std::vector<ViewerStatus> get_statuses(
      const std::map<PeerId, std::set<DataTrackId>>& data_tracks) const;

 private:
  void receive_request(TimePoint now, PeerId peer, ViewRequest request);
  [[nodiscard]] bool has_large_audience() const { return viewers_.size() >= kLargeAudienceSize; }
  void mark_viewer_changed(PeerId peer);
  void poll_viewers(TimePoint now);
  void poll_viewer(TimePoint now, PeerId peer, NativeViewer& viewer, ViewRequest& request);
  [[nodiscard]] bool may_status_be_stale(PeerId peer, const NativeViewer& viewer, const ViewRequest& request) const;
  void update_viewer(TimePoint now, PeerId peer, NativeViewer& viewer, const ViewRequest& request);
  void update_subscriptions(TimePoint now, PeerId peer, const NativeViewer& viewer, const ViewRequest& request);

  GatewayContext& context_;
  const SiteDirectory& directory_;
  ViewerForwarder& forwarder_;
  ViewStatusBuilder status_builder_;
  ViewerAdmission admission_;
  ViewerDemand demand_;
  NativeViewerMap viewers_;
  std::set<PeerId> changed_viewers_;
  std::set<StreamId> changed_streams_;
  uint64_t directory_hash_ = 0;
  bool are_all_viewers_changed_ = false;  // Since the last poll of a large audience.
  uint64_t next_arrival_index_ = 0;
  IntervalTimer poll_timer_;
  IntervalTimer stream_change_timer_;  // For a large audience.
};

}  // namespace viewcast

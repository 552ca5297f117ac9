// The views of the own site's viewers.
//
// Every gateway stores and acknowledges each view, so a successor needs nothing from the viewer. The serving gateway
// decides which layers of a view its last hop carries, gives those to the Forest as demand and to the ViewerForwarder
// as subscriptions, and reports each stream's state.
//
// In a large audience, a view change examines only that view: it is admitted against the budgets of the last poll. What
// examines all viewers (the poll, the Forest's demand, a change of access) runs five times a second, and a turn updates
// a limited number of statuses.
#pragma once

#include <map>
#include <set>

#include "core/forwarding/track_monitor.h"
#include "core/forwarding/viewer_forwarder.h"
#include "core/gateway/cpu_admission.h"
#include "core/gateway/outside_viewer_budget.h"
#include "core/gateway/unprovable_sites.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/gateway_status.h"
#include "core/gateway_context/site_directory.h"
#include "core/wire/view_messages.h"

namespace viewcast {

class ViewerService {
 public:
  ViewerService(GatewayContext& context, const SiteDirectory& directory, const TrackMonitor& monitor,
                ViewerForwarder& forwarder);

  void add_viewer(PeerId peer);
  void remove_viewer(TimePoint now, PeerId peer);
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Call it when the Forest was created or destroyed.
  void reset_service(TimePoint now);
  void mark_viewers_changed();
  void record_cpu_load(double busy_share);
  [[nodiscard]] bool is_overloaded() const {
    return context_.is_serving() && has_large_audience() && cpu_admission_.is_overloaded();
  }
  void mark_stream_changed(StreamId stream) { changed_streams_.insert(stream); }

  // Replaces the demand of the gateway's browsers.
  void set_browser_views(std::vector<ViewDemand> views) {
    browser_views_ = std::move(views);
    mark_demand_changed();
  }
  // The Forest must exist.
  [[nodiscard]] OutsideViewerBudget make_outside_budget(double wire_overhead, BitRate previous_base_rate) const;
  // Of the layers that native viewers outside the studio are admitted to.
  [[nodiscard]] BitRate get_outside_rate() const;

  // How often a view was admitted or given to the Forest, which measures the work of this class.
  [[nodiscard]] uint64_t get_examined_view_count() const { return examined_view_count_; }

  // Call these before and after the Forest advances. The second returns when to call it again.
  void update_demand(TimePoint now);
  TimePoint update_viewers(TimePoint now);

  [[nodiscard]] std::vector<ViewerStatus> get_statuses(
      const std::map<PeerId, std::set<DataTrackId>>& data_tracks) const;
  // As for a viewer `peer` that accepts partial frames and has an ample last hop. The Forest must exist.
  [[nodiscard]] StreamStatus get_site_status(TimePoint now, PeerId peer, StreamId stream) const;
  [[nodiscard]] bool has_viewer_with_shorter_deadline(const ViewRequest& request) const;
  [[nodiscard]] std::vector<std::string> get_site_names(const std::vector<StreamStatus>& statuses) const;

 private:
  // What has set a stream's entry of last_hop_limits.
  enum class LimitCause : uint8_t { kLastHop, kOutsideShare, kCpu };
  // Whether the Forest's views are outdated. A large audience's demand is replaced at once only if it lacks a stream.
  enum class DemandChange : uint8_t { kNone, kWeights, kNewStream };

  struct Viewer {
    uint64_t arrival_index = 0;
    std::optional<ViewRequest> request;
    TimePoint request_time;
    std::vector<StreamId> streams;         // The ranking, then the retained streams.
    std::vector<uint8_t> last_hop_limits;  // For each of `streams`, the first layer that does not fit.
    std::vector<LimitCause> limit_causes;  // For each of `streams`.
    BitRate outside_base_rate;             // What the viewer has added to outside_budget_.
    BitRate outside_upper_rate;
    std::vector<StreamStatus> statuses;  // As last sent.
    BitRate last_hop_capacity;           // Which `statuses` assume.
    ViewerReport report;
    UnprovableSites unprovable_sites;
    std::set<StreamId> hidden_streams;  // As in UnprovableSites. They bid like the last rank.
    uint64_t refusal_count = 0;
    bool is_paused = false;

    // Whether the CpuAdmission refuses the top rank, and with it every stream.
    [[nodiscard]] bool is_refused() const {
      return !streams.empty() && limit_causes[0] == LimitCause::kCpu && last_hop_limits[0] == 0;
    }
    // Then no change of a stream or of the path is worth the CPU time for a new status.
    [[nodiscard]] bool is_told_cpu_full() const {
      return is_refused() && !statuses.empty() && statuses[0].detail.cause == RefusalCause::kCpuFull;
    }
  };

  void receive_request(TimePoint now, PeerId peer, ViewRequest request);
  [[nodiscard]] bool has_large_audience() const { return viewers_.size() >= kLargeAudienceSize; }
  void mark_demand_changed() { demand_change_ = std::max(demand_change_, DemandChange::kWeights); }
  void publish_demand(TimePoint now);
  void poll_viewers(TimePoint now);
  void update_batching();
  void update_cpu_cutoff();
  [[nodiscard]] std::vector<LastHopStream> list_streams(PeerId peer, const Viewer& viewer,
                                                        const ViewRequest& request) const;
  [[nodiscard]] CpuViewer make_cpu_viewer(PeerId peer, const Viewer& viewer, const ViewRequest& request,
                                          std::span<const LastHopStream> streams) const;
  void poll_viewer(TimePoint now, PeerId peer, Viewer& viewer, ViewRequest& request);
  [[nodiscard]] bool may_status_be_stale(PeerId peer, const Viewer& viewer, const ViewRequest& request) const;
  void admit_streams(PeerId peer, Viewer& viewer, const ViewRequest& request);
  void update_viewer(TimePoint now, PeerId peer, Viewer& viewer, const ViewRequest& request);
  void update_subscriptions(TimePoint now, PeerId peer, const Viewer& viewer, const ViewRequest& request);
  [[nodiscard]] bool has_recent_source_frames(TimePoint now, StreamId stream) const;
  [[nodiscard]] StreamStatus get_stream_status(TimePoint now, StreamId stream, const ViewRequest& request,
                                               uint8_t last_hop_limit, BitRate last_hop_capacity,
                                               LimitCause limit_cause) const;
  // Empty unless the stream is off the air for this viewer, or its credential excludes the stream.
  [[nodiscard]] std::optional<RefusalDetail> find_access_refusal(PeerId peer, StreamId stream) const;
  [[nodiscard]] std::optional<Duration> get_shorter_deadline(const ViewRequest& request) const;

  GatewayContext& context_;
  const SiteDirectory& directory_;
  const TrackMonitor& monitor_;
  ViewerForwarder& forwarder_;
  std::map<PeerId, Viewer> viewers_;
  std::vector<ViewDemand> browser_views_;
  std::set<PeerId> changed_viewers_;
  std::set<StreamId> changed_streams_;
  std::map<SiteId, TimePoint> site_down_times_;        // When a status last had that cause, if that was recently.
  std::optional<OutsideViewerBudget> outside_budget_;  // Of the newest poll, if a viewer was outside.
  uint64_t directory_hash_ = 0;
  DemandChange demand_change_ = DemandChange::kNone;
  std::set<StreamId> demanded_streams_;   // Of the views that the Forest has.
  TimePoint demand_time_ = kDistantPast;  // When it got them.
  bool are_all_viewers_changed_ = false;  // Since the last poll of a large audience.
  uint64_t next_arrival_index_ = 0;
  uint64_t examined_view_count_ = 0;
  CpuAdmission cpu_admission_;
  IntervalTimer poll_timer_;
  IntervalTimer stream_change_timer_;  // For a large audience.
};

}  // namespace viewcast

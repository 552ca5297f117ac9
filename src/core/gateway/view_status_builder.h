// Derives the statuses of streams from the Forest, the access rules and a viewer's limits.
#pragma once

#include "core/forwarding/track_monitor.h"
#include "core/gateway/native_viewer.h"
#include "core/gateway_context/gateway_context.h"
#include "core/gateway_context/site_directory.h"

namespace viewcast {

class ViewStatusBuilder {
 public:
  ViewStatusBuilder(const GatewayContext& context, const SiteDirectory& directory, const TrackMonitor& monitor)
      : context_(context), directory_(directory), monitor_(monitor) {}

  // The status of viewer.streams[index]. The Forest must exist.
  StreamStatus build_status(TimePoint now, PeerId peer, const NativeViewer& viewer, const ViewRequest& request,
                            size_t index);
  // As for a viewer `peer` that accepts partial frames and has an ample last hop. The Forest must exist.
  [[nodiscard]] StreamStatus get_site_status(TimePoint now, PeerId peer, StreamId stream) const;
  // As in ViewStatus. The Forest must exist.
  [[nodiscard]] std::vector<StreamId> list_published_streams(PeerId peer) const;
  [[nodiscard]] std::vector<std::string> get_site_names(const std::vector<StreamStatus>& statuses) const;
  // Empty unless the stream is off the air for this viewer, or its credential excludes the stream.
  [[nodiscard]] std::optional<RefusalDetail> find_access_refusal(PeerId peer, StreamId stream) const;
  // Empty unless the request's deadline is shorter than the space's.
  [[nodiscard]] std::optional<Duration> get_shorter_deadline(const ViewRequest& request) const;

  // Whether build_status has recently stated RefusalCause::kSiteDown for `site`.
  [[nodiscard]] bool was_site_down(SiteId site) const { return site_down_times_.contains(site); }
  void expire_down_sites(TimePoint now);
  // Call it in every turn, also of a standby.
  void record_turn(TimePoint now);

 private:
  [[nodiscard]] bool has_recent_source_frames(TimePoint now, StreamId stream) const;
  [[nodiscard]] SiteId find_cpu_full_sender(TrackId track, const TrackStatus& status) const;
  [[nodiscard]] StreamStatus get_stream_status(TimePoint now, StreamId stream, const ViewRequest& request,
                                               uint8_t last_hop_limit, BitRate last_hop_capacity,
                                               LimitCause limit_cause) const;

  const GatewayContext& context_;
  const SiteDirectory& directory_;
  const TrackMonitor& monitor_;
  std::map<SiteId, TimePoint> site_down_times_;
  TimePoint turn_time_ = kDistantPast;
  TimePoint resume_time_ = kDistantPast;  // Of the first turn after this process has started or has been stalled.
};

}  // namespace viewcast

// Collects the requests for the site's tracks and the capacities of its paths, and tells each camera what the advice
// model derives from them.
#pragma once

#include <map>

#include "core/gateway/advice_model.h"
#include "core/gateway/camera_service.h"
#include "core/gateway/neighbor_table.h"
#include "core/gateway/viewer_forwarder.h"

namespace viewcast {

class EncoderAdvisor {
 public:
  EncoderAdvisor(GatewayContext& context, const NeighborTable& neighbors, const ViewerForwarder& viewers,
                 CameraService& cameras)
      : context_(context), neighbors_(neighbors), viewers_(viewers), cameras_(cameras), timer_(context.frame_period) {}

  // Call it after the Forest advances.
  void advance(TimePoint now);
  // The highest rate that the track has had, if it now keeps to a lower advice. Otherwise 0.
  [[nodiscard]] BitRate get_unadvised_rate(TrackId id) const;

 private:
  struct SiteRequest {
    ChildEdge edge;
    TimePoint time;  // When the site last made the request, or was refused the layer below.
    bool is_granted = false;
  };
  struct Track {
    TimePoint request_time;  // When the track was last requested, or first described.
    BitRate previous_rate;
    BitRate peak_rate;
    BitRate highest_rate;  // peak_rate without its decay.
    LayerAdvice advice;
    std::map<SiteId, SiteRequest> requests;
  };

  std::vector<ChildEdge> update_requests(TimePoint now, TrackId id);
  AdvisedTrack describe_track(TimePoint now, TrackId id, const TrackDescriptor& descriptor);

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  const ViewerForwarder& viewers_;
  CameraService& cameras_;
  IntervalTimer timer_;
  std::map<TrackId, Track> tracks_;
};

}  // namespace viewcast

// Collects the requests for the site's tracks and the capacities of its paths, and tells each camera what the advice
// model derives from them.
#pragma once

#include <map>

#include "core/forwarding/camera_service.h"
#include "core/forwarding/viewer_forwarder.h"
#include "core/gateway/advice_model.h"
#include "core/gateway_context/neighbor_table.h"

namespace viewcast {

class EncoderAdvisor {
 public:
  EncoderAdvisor(GatewayContext& context, const NeighborTable& neighbors, const ViewerForwarder& viewers,
                 CameraService& cameras)
      : context_(context), neighbors_(neighbors), viewers_(viewers), cameras_(cameras), timer_(context.frame_period) {}

  // Call it after the Forest advances.
  void advance(TimePoint now);
  // The rate that the track would have without advice, if it now keeps to a lower advice. Otherwise 0.
  [[nodiscard]] BitRate get_unadvised_rate(TrackId id) const;

 private:
  struct SiteRequest {
    ChildEdge edge;
    TimePoint time;  // When the site last made the request, or was refused the layer below.
    bool is_granted = false;
  };
  // How a track's rate relates to its advice. If another value than kMayLimit lasts, the advice does not set the rate.
  enum class AdviceRelation : uint8_t { kMayLimit, kAllowsHighestRate, kExceeded };
  struct Track {
    TimePoint request_time;  // When the track was last requested, or first described.
    BitRate previous_rate;
    Duration previous_period{};
    BitRate peak_rate;
    BitRate highest_rate;  // Since the rate was last independent of the advice, scaled to the current period.
    AdviceRelation relation = AdviceRelation::kMayLimit;
    TimePoint relation_start_time;
    BitRate relation_start_rate;
    LayerAdvice advice;
    std::map<SiteId, SiteRequest> requests;

    void update_highest_rate(TimePoint now, BitRate rate, bool is_paused);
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

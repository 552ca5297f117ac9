// Why a node gets no frames. Every refusal here is a parent's own, or is built from a measurement or a parent's quote.
#pragma once

#include "core/forest/candidates.h"

namespace viewcast {

struct MeasuredDelay {
  Duration publish_delay;
  Duration route_delay;
  Duration uncertainty;  // Of the source's clock.
  Duration route_error;  // As in routes.h. It can exceed `uncertainty`, since the relays' clocks count too.
};

// Why `delay` exceeds `limit`. Coarse time references make route_delay uncertain, and only the
// remainder proves that the path is too long.
RefusalDetail explain_excess_delay(SiteId source, SiteId receiver, const MeasuredDelay& delay, Duration limit);

// Empty without a quote of `parent`.
std::optional<QuotedBottleneck> find_bottleneck(const SiteState& site, SiteId parent);

// The refusal that holds whatever capacity there is: the source is down, or no path from it is fast enough.
std::optional<TrackStatus> find_path_fault(const SiteState& site, const TreeNode& node);

// The parent's refusal, if the camera is its cause. The whole tree then waits for the camera.
std::optional<TrackStatus> find_camera_fault(const TreeNode& node);

// The evidence, if there is any, of why `request` was refused or has failed.
std::optional<TrackStatus> explain_failed_request(const SiteState& site, const TreeNode& node,
                                                  const ParentRequest& request);

// The evidence, if there is any, of why frames of a granted track are late or skipped. A viewer states it if it has to
// refuse the stream. Silence alone has no explanation, since the camera may have stopped.
RefusalDetail explain_poor_delivery(const SiteState& site, const TreeNode& node);

// The refusal for bandwidth that the node expects from `parent`, whose price it cannot pay.
TrackStatus explain_price(const SiteState& site, TimePoint now, const TreeNode& node, const Candidate& parent);

// `cheapest` is the candidate with the lowest min_bid, or null if there is none.
TrackStatus diagnose_refusal(const SiteState& site, TimePoint now, const TreeNode& node, const Candidate* cheapest);

// Returns `refusal`, with the full resource in place of `no_frames` if the last hop of a settled route is reachable,
// and is full by its quote or was so recently with no frame since.
TrackStatus explain_silence(const SiteState& site, TimePoint now, const TreeNode& node, TrackStatus refusal);

}  // namespace viewcast

#include "core/last_hop/session.h"

namespace viewcast {

void LastHopContext::request_keyframe(const KeyframeRequest& request) {
  const auto merged = std::ranges::find(report.keyframe_requests, request.track, &KeyframeRequest::track);
  if (merged == report.keyframe_requests.end()) return report.keyframe_requests.push_back(request);
  if (!merged->newest_frame_number) merged->newest_frame_number = request.newest_frame_number;
  merged->weight += request.weight;
  merged->is_optional &= request.is_optional;
  if (request.kind != KeyframeRequestKind::kPredicted) merged->kind = request.kind;
}

}  // namespace viewcast

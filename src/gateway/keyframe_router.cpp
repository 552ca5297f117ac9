#include "gateway/keyframe_router.h"

namespace viewcast {
namespace {

constexpr size_t kMaxPendingRequestCount = 1024;

}  // namespace

void KeyframeRouter::request_for_viewer(TimePoint now, KeyframeRequest request) {
  if (!context_.forest || context_.forest->get_stream_state(request.stream) == StreamState::kNoBandwidth) return;
  const StreamHistory* history = monitor_.find_history(request.stream);
  if (!request.newest_frame_number && history != nullptr &&
      now < history->newest.capture_time + context_.config.deadline) {
    // The viewer gets the cached frames, so a key frame among them will do.
    if (now < history->newest_keyframe.capture_time + context_.config.deadline) return;
    request.newest_frame_number = history->newest.frame_number;
  }
  route_request(now, request);
}

void KeyframeRouter::receive_request(TimePoint now, ByteSpan bytes) {
  if (const auto request = context_.parse_message<KeyframeRequest>(bytes)) route_request(now, *request);
}

void KeyframeRouter::route_request(TimePoint now, const KeyframeRequest& request) {
  if (!context_.forest) return;
  const StreamHistory* history = monitor_.find_history(request.stream);
  if (history != nullptr && now < history->newest_keyframe.capture_time + (2 * context_.config.deadline) &&
      is_request_satisfied(request.newest_frame_number, history->newest_keyframe.frame_number)) {
    return;
  }
  std::erase_if(answer_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  if (answer_deadlines_.contains(request.stream) || answer_deadlines_.size() >= kMaxPendingRequestCount) return;

  Duration round_trip_time{};
  if (request.stream.site == context_.site) {
    cameras_.send_keyframe_request(now, request);
  } else {
    PeerId peer = neighbors_.get_link_peer(request.stream.site);
    if (peer == PeerId::kNone) peer = neighbors_.get_link_peer(context_.forest->get_parent(request.stream));
    if (peer == PeerId::kNone) return;
    context_.transport.send_event(now, peer, Topic::kKeyframeRequest, encode_message(request));
    round_trip_time = 2 * context_.transport.get_path_status(peer).one_way_delay;
  }
  answer_deadlines_[request.stream] = now + round_trip_time + (2 * context_.frame_period);
}

void KeyframeRouter::record_frame(const FrameInfo& info) {
  if (info.is_keyframe) answer_deadlines_.erase(info.stream);
}

}  // namespace viewcast

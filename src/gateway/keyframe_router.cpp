#include "gateway/keyframe_router.h"

#include <algorithm>

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kDemandLifetime = 1s;
constexpr uint8_t kMaxHopCount = 8;
constexpr size_t kMaxEntryCount = 4096;

}  // namespace

KeyframeRouter::KeyframeRouter(GatewayContext& context, const NeighborTable& neighbors, const StreamMonitor& monitor,
                               CameraService& cameras)
    : context_(context), neighbors_(neighbors), monitor_(monitor), cameras_(cameras), poll_timer_(kPollInterval) {}

void KeyframeRouter::demand_keyframe(TimePoint now, StreamId stream) {
  // Without a current frame the stream is still joining, and older key frames will have left the parent's cache.
  const StreamHistory* history = monitor_.find_history(stream);
  const bool is_arriving = history != nullptr && now < history->newest_capture_time + context_.config.deadline;
  add_demand(now, {.stream = stream, .captured_after = is_arriving ? history->newest_capture_time : now});
}

void KeyframeRouter::receive_demand(TimePoint now, PeerId peer, ByteSpan bytes) {
  auto demand = context_.parse_message<KeyframeDemand>(bytes);
  if (!demand) return;
  demand->captured_after = std::min(now, context_.transport.to_local_time(peer, demand->captured_after));
  add_demand(now, *demand);
}

void KeyframeRouter::add_demand(TimePoint now, const KeyframeDemand& demand) {
  if (!context_.forest || (entries_.size() >= kMaxEntryCount && !entries_.contains(demand.stream))) return;
  const StreamHistory* history = monitor_.find_history(demand.stream);
  if (history != nullptr && history->keyframe_capture_time > demand.captured_after) return;
  StreamEntry& entry = entries_[demand.stream];
  if (entry.keyframe_capture_time > demand.captured_after) return;
  entry.captured_after = std::max(entry.captured_after, demand.captured_after);
  entry.demand_time = now;
  if (demand.stream.site == context_.site) {
    ask_camera(now, demand.stream, entry);
  } else {
    forward_demand(now, demand, entry);
  }
}

void KeyframeRouter::ask_camera(TimePoint now, StreamId stream, StreamEntry& entry) {
  if (now < entry.next_send_time || entry.keyframe_capture_time > entry.captured_after) return;
  entry.next_send_time = now + kMinRequestInterval;
  cameras_.send_keyframe_request(now, stream);
}

void KeyframeRouter::forward_demand(TimePoint now, const KeyframeDemand& demand, StreamEntry& entry) {
  if (now < entry.next_send_time || demand.hop_count >= kMaxHopCount) return;
  PeerId peer = neighbors_.get_link_peer(demand.stream.site);
  if (peer == PeerId::kNone) peer = neighbors_.get_link_peer(context_.forest->get_parent(demand.stream));
  if (peer == PeerId::kNone) return;
  entry.next_send_time = now + (2 * (context_.transport.get_path_status(peer).one_way_delay + context_.frame_period));
  KeyframeDemand forwarded = demand;
  ++forwarded.hop_count;
  context_.transport.send_event(now, peer, Topic::kKeyframeDemand, encode_message(forwarded));
}

void KeyframeRouter::record_frame(const FrameInfo& info) {
  if (!info.is_keyframe || entries_.empty()) return;
  const auto found = entries_.find(info.stream);
  if (found == entries_.end()) return;
  StreamEntry& entry = found->second;
  entry.keyframe_capture_time = std::max(entry.keyframe_capture_time, info.capture_time);
  // The demand in flight is answered, so a later one must not wait for it.
  if (info.stream.site != context_.site) entry.next_send_time = kDistantPast;
}

void KeyframeRouter::advance(TimePoint now) {
  if (entries_.empty() || !poll_timer_.poll_expiry(now)) return;
  std::erase_if(entries_, [now](const auto& entry) {
    return now > std::max(entry.second.demand_time + kDemandLifetime, entry.second.next_send_time);
  });
  for (auto& [stream, entry] : entries_) {
    if (stream.site == context_.site && now <= entry.demand_time + kDemandLifetime) ask_camera(now, stream, entry);
  }
}

}  // namespace viewcast

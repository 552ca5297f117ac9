#include "core/gateway/edge_service.h"

#include <algorithm>

#include "core/privacy/access_control.h"
#include "core/wire/data_messages.h"

namespace viewcast {
namespace {

constexpr size_t kMaxRelayEdgeCount = 16;
// The least age of a track's newest key frame at which the audience may ask for another. A spectator has no picture
// without layer 0, or without all layers if it requires whole frames.
constexpr Duration kBaseKeyframeInterval = 1s;
constexpr Duration kUpperKeyframeInterval = 2500ms;
// Longer than the interval at which an edge repeats a request.
constexpr Duration kJointRequestLifetime = 500ms;
// As KeyframeRequest::weight, whatever the size of the audience.
constexpr float kKeyframeWeight = 0.1F;
// Longer than the heartbeat interval of an idle link.
constexpr Duration kIsolationTimeout = 1500ms;
// On an idle link, a heartbeat is acknowledged by the other site's next one. A site that gets no packet sends no
// stream.
constexpr Duration kAcknowledgmentTimeout = 3s;

}  // namespace

EdgeService::EdgeService(GatewayContext& context, const CameraService& cameras, const ViewerService& viewers,
                         const TrackMonitor& monitor, KeyframeRouter& keyframes)
    : context_(context),
      cameras_(cameras),
      viewers_(viewers),
      monitor_(monitor),
      keyframes_(keyframes),
      feed_(context.transport, {.site_name = context.config.layout.site_name}, *this) {}

bool EdgeService::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  const bool is_edge = context_.peers.at(peer).is_edge();
  const bool is_edge_topic = topic == Topic::kEdgeDemand || topic == Topic::kEdgeLoads;
  const bool is_shared_topic =
      is_data_topic(topic) || topic == Topic::kLayoutRequest || topic == Topic::kRevocationDigest;
  if (is_edge ? is_shared_topic : !is_edge_topic) return false;
  if (is_edge && topic == Topic::kEdgeDemand) {
    if (!feed_.receive_demand(peer, bytes)) ++context_.rejections.malformed_message_count;
  } else if (is_edge && topic == Topic::kEdgeLoads) {
    if (!feed_.receive_loads(peer, bytes)) ++context_.rejections.malformed_message_count;
  } else if (is_edge && topic == Topic::kKeyframeRequest) {
    const auto request = context_.parse_message<KeyframeRequest>(bytes);
    if (request) receive_keyframe_request(now, peer, *request);
  } else {
    ++context_.rejections.unauthorized_message_count;
  }
  return true;
}

void EdgeService::receive_keyframe_request(TimePoint now, PeerId peer, const KeyframeRequest& request) {
  const TrackId track = request.track;
  if (!context_.is_serving() || !feed_.is_sent(peer, track)) return;
  std::erase_if(joint_request_times_, [now](const auto& entry) { return now >= entry.second + kJointRequestLifetime; });
  if (track.layer > 0 && !request.is_optional) joint_request_times_[track] = now;
  const TrackHistory* history = monitor_.find_history(track);
  const bool is_joint = joint_request_times_.contains(track);
  const Duration interval = track.layer == 0 || is_joint ? kBaseKeyframeInterval : kUpperKeyframeInterval;
  TimePoint keyframe_time = history == nullptr ? kDistantPast : history->newest_keyframe.capture_time;
  // The layers' periodic key frames may never coincide, and are then of no use to a spectator of whole frames.
  if (is_joint) keyframe_time = std::min(keyframe_time, feed_.get_joint_keyframe_time(peer, track.get_stream()));
  if (now < keyframe_time + interval) return;
  keyframes_.add_waiting_edge(now, peer, track, kKeyframeWeight,
                              is_joint ? KeyframeRequestKind::kJoint : KeyframeRequestKind::kPlain);
}

void EdgeService::update_demand(TimePoint now) {
  if (isolation_timer_.poll_expiry(now)) is_isolated_ = !receives_other_site(now);
  const bool is_studio = !context_.expected_camera_indexes.empty() || !cameras_.list_camera_indexes().empty();
  const bool has_new_demand =
      feed_.update_children(now, {.offer = {.is_available = true,
                                            .origin_name = context_.config.layout.site_name,
                                            .is_origin_isolated = is_isolated_},
                                  .is_serving = context_.forest != nullptr && context_.is_open_to_clients,
                                  .max_child_count = is_studio ? 1 : kMaxRelayEdgeCount});
  if (!context_.is_serving()) return;
  const bool has_new_forest = std::exchange(demand_term_, context_.role.term) != context_.role.term;
  if (!has_new_demand && !has_new_forest) return;
  std::vector<EdgeTrackDemand> demands;
  for (const auto& [stream, weights] : feed_.sum_admitted_demand()) {
    for (uint8_t layer = 0; layer < kMaxLayerCount && weights.at(layer) > 0; ++layer)
      demands.push_back({.track = make_track_id(stream, layer), .weight = weights.at(layer)});
  }
  context_.forest->set_edge_demands(std::move(demands));
}

TimePoint EdgeService::update_edges(TimePoint now) {
  const TimePoint next_time = feed_.update_tracks(now);
  context_.edge_reserved_rate = feed_.get_used_reserved_rate();
  return next_time;
}

std::vector<EdgeReceiverStatus> EdgeService::list_receivers(
    const std::map<PeerId, std::set<DataTrackId>>& subscriptions) const {
  std::vector<EdgeReceiverStatus> receivers;
  for (const auto& [peer, entry] : context_.peers) {
    if (!entry.is_edge()) continue;
    EdgeReceiverStatus receiver{.name = format_member_name(entry.identity),
                                .uses_uplink = entry.identity.get_site_id() != context_.site,
                                .tracks = feed_.list_sent_tracks(peer)};
    if (const auto tracks = subscriptions.find(peer); tracks != subscriptions.end())
      receiver.data_tracks.assign(tracks->second.begin(), tracks->second.end());
    if (!receiver.tracks.empty() || !receiver.data_tracks.empty()) receivers.push_back(std::move(receiver));
  }
  return receivers;
}

bool EdgeService::receives_other_site(TimePoint now) const {
  return std::ranges::any_of(context_.peers, [&](const auto& entry) {
    return entry.second.kind == PeerKind::kRemoteGateway &&
           now < context_.transport.get_last_receive_time(entry.first) + kIsolationTimeout &&
           now < context_.transport.get_acknowledged_send_time(entry.first) + kAcknowledgmentTimeout;
  });
}

StreamStatus EdgeService::get_stream_status(TimePoint now, PeerId child, StreamId stream) const {
  return viewers_.get_status_builder().get_site_status(now, child, stream);
}

std::vector<std::string> EdgeService::list_site_names(const std::vector<StreamStatus>& statuses) const {
  return viewers_.get_status_builder().get_site_names(statuses);
}

bool EdgeService::may_send(PeerId child, const FrameInfo& info) const {
  return context_.access->may_send(child, info);
}

FeedUplink EdgeService::measure_uplink() const {
  constexpr double kTypicalWireOverhead = 1.1;
  const BitRate capacity = context_.transport.get_uplink_capacity();
  BitRate idle_rate = capacity * (1 - context_.outside_viewer_share - context_.browser_uplink_share);
  for (const TreeNodeStatus& node : context_.forest->get_tree_nodes())
    idle_rate -= node.rate * (kTypicalWireOverhead * static_cast<double>(node.children.size()));
  return {.capacity = capacity, .idle_rate = idle_rate, .reserved_rate = capacity * kEdgeUplinkShare};
}

}  // namespace viewcast

#include "core/keyframes/keyframe_router.h"

#include <algorithm>
#include <ranges>

#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

constexpr size_t kMaxPendingTrackCount = 1024;
constexpr float kMaxWeight = 1e6;  // Keeps sums finite.
// A viewer repeats its request at its first wake-up after 100 ms. If the request expired sooner, its wait would start
// anew.
constexpr Duration kViewerRequestLifetime = 500ms;
// By then the viewer ranks the stream, or its prediction was wrong.
constexpr Duration kPredictedRequestLifetime = 150ms;
// A site with less weight probably only expects to rank the track, so a key frame would come too early for its viewers.
constexpr float kMinWaitingSiteWeight = 0.1F;
// The share of the deadline for which a parent's cache can still get a key frame to a new child in time.
constexpr double kCachedKeyframeDeadlineShare = 0.6;
// A peer that needs a track's key frames more often than this probably loses them, so each further one halves its
// weight.
constexpr Duration kAnswerMemory = 2s;

}  // namespace

void KeyframeRouter::request_for_subscribers(TimePoint now, const FrameInfo& undecodable) {
  for (const PeerId viewer : std::views::keys(viewers_.get_subscribers(undecodable.track.get_stream()))) {
    request_for_viewer(now, viewer, {.track = undecodable.track, .newest_frame_number = undecodable.frame_number});
  }
}

// Without a newest_frame_number, that of this gateway counts.
void KeyframeRouter::request_for_viewer(TimePoint now, PeerId viewer, KeyframeRequest request) {
  if (!context_.forest) return;
  const TrackHistory* history = monitor_.find_history(request.track);
  if (!request.newest_frame_number && history != nullptr &&
      now < history->newest.capture_time + context_.config.deadline) {
    // The viewer gets the cached frames, so a key frame among them will do.
    if (now < history->newest_keyframe.capture_time + context_.config.deadline) return;
    request.newest_frame_number = history->newest.frame_number;
  }
  add_waiter(now, viewer, request, kViewerRequestLifetime);
}

// A viewer's first instant after a turn was captured before the turn, and so must its key frame be.
void KeyframeRouter::request_for_prediction(TimePoint now, PeerId viewer, KeyframeRequest request) {
  const std::span layers = context_.forest->get_layers(request.track.get_stream());
  const float weight = std::clamp(request.weight, 0.F, 1.F);
  for (request.track.layer = 0; request.track.layer < static_cast<uint8_t>(layers.size()); ++request.track.layer) {
    if (!layers[request.track.layer].is_inter_coded) continue;
    request.newest_frame_number = find_newest_frame_number(request.track);
    request.weight = weight * layers[request.track.layer].utility;
    request.is_optional = true;
    add_waiter(now, viewer, request, kPredictedRequestLifetime);
  }
}

std::optional<uint32_t> KeyframeRouter::find_newest_frame_number(TrackId track) const {
  const TrackHistory* history = monitor_.find_history(track);
  return history == nullptr ? std::nullopt : std::optional(history->newest.frame_number);
}

void KeyframeRouter::receive_request(TimePoint now, PeerId peer, ByteSpan bytes) {
  const auto request = context_.parse_message<KeyframeRequest>(bytes);
  if (!request || request->track.layer >= kMaxLayerCount || !context_.forest) return;
  if (context_.peers.at(peer).kind == PeerKind::kViewer) {
    return request->kind == KeyframeRequestKind::kPredicted ? request_for_prediction(now, peer, *request)
                                                            : request_for_viewer(now, peer, *request);
  }
  add_waiter(now, peer, *request, get_repeat_interval(peer) + context_.frame_period);
}

KeyframeRouter::Waiter* KeyframeRouter::add_waiter(TimePoint now, PeerId peer, const KeyframeRequest& request,
                                                   Duration lifetime) {
  const TrackId track = request.track;
  if (is_keyframe_in_flight(now, peer, request)) return nullptr;
  if (pending_tracks_.size() >= kMaxPendingTrackCount && !pending_tracks_.contains(track)) return nullptr;
  const auto [entry, is_new] =
      pending_tracks_[track].waiters.try_emplace(peer, Waiter{.start_time = now, .expiry_time = now});
  if (is_new && track.site == context_.site) schedule_timer_.expire_now();
  Waiter& waiter = entry->second;
  waiter.request = request;
  waiter.request.weight = std::clamp(request.weight, 0.F, kMaxWeight);
  waiter.expiry_time = std::max(waiter.expiry_time, now + lifetime);
  return &waiter;
}

// A site that does not get the track yet may find a recent key frame in its parent's cache. If not, it asks again.
bool KeyframeRouter::is_keyframe_in_flight(TimePoint now, PeerId peer, const KeyframeRequest& request) const {
  const TrackHistory* history = monitor_.find_history(request.track);
  if (history == nullptr) return false;
  // A site's viewer of whole frames starts only at a key frame of all layers.
  if ((!request.is_optional || request.kind == KeyframeRequestKind::kJoint) && context_.peers.contains(peer) &&
      context_.peers.at(peer).kind != PeerKind::kViewer &&
      !is_keyframe_of_lower_layers(request.track, history->newest_keyframe.frame_number))
    return false;
  const Duration age = now - history->newest_keyframe.capture_time;
  if (request.newest_frame_number) {
    return age < 2 * context_.config.deadline &&
           is_request_satisfied(request.newest_frame_number, history->newest_keyframe.frame_number);
  }
  const auto answers = answered_requests_.find({request.track, peer});
  if (answers != answered_requests_.end() && now < answers->second.in_flight_end_time) return true;
  return age < kCachedKeyframeDeadlineShare * context_.config.deadline && request.track.site == context_.site &&
         context_.forest->get_keyframe_cost(request.track) > 0;
}

bool KeyframeRouter::is_keyframe_of_lower_layers(TrackId track, uint32_t frame_number) const {
  while (track.layer > 0) {
    --track.layer;
    const TrackHistory* history = monitor_.find_history(track);
    if (history != nullptr && context_.get_descriptor(track).is_inter_coded &&
        history->newest_keyframe.frame_number != frame_number)
      return false;
  }
  return true;
}

void KeyframeRouter::add_waiting_site(TimePoint now, TrackId track, SiteId site, float weight) {
  const PeerId peer = neighbors_.get_link_peer(site);
  if (peer == PeerId::kNone || weight < kMinWaitingSiteWeight) return;
  KeyframeRequest request{track, find_newest_frame_number(track), weight, /*is_optional=*/track.layer > 0};
  // Only the site itself knows whether its viewers can do without the layer.
  const auto pending = pending_tracks_.find(track);
  if (pending != pending_tracks_.end() && pending->second.waiters.contains(peer)) {
    request.is_optional = pending->second.waiters.at(peer).request.is_optional;
    request.kind = pending->second.waiters.at(peer).request.kind;
  }
  if (Waiter* waiter = add_waiter(now, peer, request, 2 * context_.frame_period)) waiter->is_in_tree = true;
}

void KeyframeRouter::add_waiting_edge(TimePoint now, PeerId peer, TrackId track, float weight,
                                      KeyframeRequestKind kind) {
  add_waiter(now, peer, {track, find_newest_frame_number(track), weight, /*is_optional=*/true, kind},
             kViewerRequestLifetime);
}

void KeyframeRouter::add_waiting_children(TimePoint now, TrackId track) {
  for (const ChildEdge& edge : context_.forest->get_children(track)) {
    if (!edge.is_speculative && context_.transport.is_awaiting_keyframe(neighbors_.get_link_peer(edge.child), track)) {
      add_waiting_site(now, track, edge.child, edge.priority);
    }
  }
}

void KeyframeRouter::record_frame(const FrameInfo& info) {
  const auto pending = info.is_keyframe ? pending_tracks_.extract(info.track) : decltype(pending_tracks_)::node_type();
  if (info.track.site != context_.site) return;
  scheduler_.record_frame(info);
  if (!info.is_keyframe) own_inter_coded_tracks_.insert(info.track);
  if (pending.empty()) return;
  for (const auto& [peer, waiter] : pending.mapped().waiters) {
    Answers& answers = answered_requests_[{info.track, peer}];
    answers.count.add_cost(info.capture_time, kAnswerMemory);
    if (waiter.is_in_tree && context_.peers.contains(peer)) {
      answers.in_flight_end_time =
          info.capture_time + context_.config.deadline + context_.transport.get_path_status(peer).inbound_delay;
    }
  }
}

void KeyframeRouter::advance(TimePoint now) {
  if (!context_.forest) {
    pending_tracks_.clear();
    return;
  }
  const bool is_schedule_due = schedule_timer_.poll_expiry(now);
  if (is_schedule_due) {
    for (const TrackId track : own_inter_coded_tracks_) add_waiting_children(now, track);
    std::erase_if(answered_requests_, [now](const auto& entry) { return entry.second.count.get_backlog(now) <= 0us; });
  }
  std::map<TrackId, KeyframeDemand> demands;
  for (auto& [track, pending] : pending_tracks_) {
    for (auto entry = pending.waiters.begin(); entry != pending.waiters.end();) {
      entry = refresh_waiter(now, entry->first, entry->second) ? std::next(entry) : pending.waiters.erase(entry);
    }
    if (pending.waiters.empty() || now < pending.repeat_time) continue;
    if (track.site != context_.site) {
      request_from_upstream(now, track, pending);
    } else if (is_schedule_due) {
      demands.emplace(track, sum_demand(now, track, pending));
    }
  }
  if (is_schedule_due) scheduler_.request_keyframes(now, demands);
  std::erase_if(pending_tracks_,
                [now](const auto& entry) { return entry.second.waiters.empty() && now >= entry.second.repeat_time; });
}

// Returns whether the peer still waits. A viewer's request may overtake the view that ranks its stream, so it is valued
// only here.
bool KeyframeRouter::refresh_waiter(TimePoint now, PeerId peer, Waiter& waiter) const {
  const auto entry = context_.peers.find(peer);
  if (now >= waiter.expiry_time || entry == context_.peers.end()) return false;
  if (entry->second.is_edge()) return true;
  // A site requests a key frame together with the track. Before its admission, that frame would reach only other sites,
  // and the scheduler would not know its load. The planner requests one when it admits the site.
  if (entry->second.kind != PeerKind::kViewer)
    return !context_.forest->is_awaiting_admission(waiter.request.track, entry->second.site);
  KeyframeRequest& request = waiter.request;
  if (request.kind == KeyframeRequestKind::kPredicted)
    return context_.access->may_send(peer, request.track.site, request.track.camera_index, now, /*is_private=*/false);
  const ViewerSubscription* found = viewers_.find_subscription(peer, request.track.get_stream());
  if (found == nullptr) return false;
  const ViewerSubscription& subscription = *found;
  request.is_optional = subscription.accepts_partial_frames && request.track.layer > 0;
  float utility = 0;
  for (const TrackDescriptor& layer : context_.forest->get_layers(subscription.stream) |
                                          std::views::take(subscription.layer_count) |
                                          std::views::drop(request.track.layer)) {
    utility += layer.utility;
  }
  request.weight = subscription.weight * (request.is_optional ? utility : 1);
  return subscription.is_ranked && request.track.layer < subscription.layer_count;
}

KeyframeDemand KeyframeRouter::sum_demand(TimePoint now, TrackId track, const PendingTrack& pending) const {
  const TrackDescriptor* descriptor = context_.forest->find_descriptor(track);
  KeyframeDemand demand(descriptor == nullptr ? context_.frame_period : descriptor->period);
  for (const auto& [peer, waiter] : pending.waiters) {
    const auto answers = answered_requests_.find({track, peer});
    const auto failure_count =
        answers == answered_requests_.end() ? 0 : answers->second.count.get_backlog(now) / kAnswerMemory;
    demand.add_waiter(waiter.request.weight, waiter.request.is_optional, now - waiter.start_time,
                      static_cast<int>(failure_count));
    if (waiter.request.kind == KeyframeRequestKind::kJoint) demand.require_all_layers();
  }
  return demand;
}

void KeyframeRouter::request_from_upstream(TimePoint now, TrackId track, PendingTrack& pending) {
  const SiteId parent = context_.forest->get_parent(track);
  if (parent == SiteId::kNone) return;
  PeerId peer = neighbors_.get_link_peer(track.site);
  if (peer == PeerId::kNone) peer = neighbors_.get_link_peer(parent);
  if (peer == PeerId::kNone) return;
  KeyframeRequest merged{.track = track, .is_optional = true};
  for (const Waiter& waiter : std::views::values(pending.waiters)) {
    if (!merged.newest_frame_number) merged.newest_frame_number = waiter.request.newest_frame_number;
    merged.weight += waiter.request.weight;
    merged.is_optional &= waiter.request.is_optional;
    if (waiter.request.kind == KeyframeRequestKind::kJoint) merged.kind = KeyframeRequestKind::kJoint;
  }
  context_.transport.send_event(now, peer, Topic::kKeyframeRequest, encode_message(merged));
  pending.repeat_time = now + get_repeat_interval(peer);
}

Duration KeyframeRouter::get_repeat_interval(PeerId peer) const {
  return context_.transport.get_path_status(peer).round_trip_time + (2 * context_.frame_period);
}

}  // namespace viewcast

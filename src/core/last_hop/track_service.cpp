#include "core/last_hop/track_service.h"

#include "core/wire/codec.h"

namespace viewcast {
namespace {

// Past these, requests and answers are dropped. The viewer repeats its requests.
constexpr size_t kMaxReportedRequestCount = 1024;
constexpr size_t kMaxQueuedRepairCount = kMaxRequestedMessageCount * kMaxDataFragmentCount;

bool is_valid_pattern(const DataTrackId& pattern) {
  return pattern.name == kDataWildcard || is_valid_name(pattern.name);
}

// Replaces `reported` with `current`, and adds the difference to `counts`.
void report_change(std::set<DataTrackId>& reported, std::set<DataTrackId> current,
                   std::map<DataTrackId, int32_t>& counts) {
  for (const auto& [tracks, change] : {std::pair(&reported, -1), std::pair(&current, 1)}) {
    for (const DataTrackId& track : *tracks) add_track_count(counts, track, change);
  }
  reported = std::move(current);
}

DataSubscription add_listener(ViewerSession& session, DataSource& source) {
  source.listeners.push_back(&session);
  return {
      .source = &source, .next_index = source.packets.get_end_index(), .listener_index = source.listeners.size() - 1};
}

void remove_listener(const DataSubscription& subscription) {
  std::vector<ViewerSession*>& listeners = subscription.source->listeners;
  ViewerSession* moved_session = listeners.back();
  listeners[subscription.listener_index] = moved_session;
  listeners.pop_back();
  if (subscription.listener_index == listeners.size()) return;
  std::ranges::find(moved_session->data_subscriptions, subscription.source, &DataSubscription::source)->listener_index =
      subscription.listener_index;
}

}  // namespace

bool TrackService::receive_request(ViewerSession& session, ByteSpan bytes) {
  auto request = decode_message<DataRequest>(bytes);
  if (!request || request->tracks.size() > kMaxDataTrackCount || request->patterns.size() > kMaxDataTrackCount ||
      !std::ranges::all_of(request->tracks, is_valid_name, &DataTrackId::name) ||
      !std::ranges::all_of(request->patterns, is_valid_pattern))
    return false;
  if (!session.data_request) session.mark_state_due(SessionState::kCatalog);
  context_.set_data_request(session, std::move(request));
  update_subscriptions(session);
  return true;
}

void TrackService::update_subscriptions(ViewerSession& session) {
  std::set<DataTrackId> tracks;
  std::set<DataTrackId> patterns;
  if (session.data_request && !session.is_paused) {
    for (const DataTrackId& track : session.data_request->tracks) {
      if (session.is_permitted(track)) tracks.insert(track);
    }
    for (const DataTrackId& pattern : session.data_request->patterns) {
      if (session.config.permitted_sites.empty()) patterns.insert(pattern);
      for (const SiteId site : session.config.permitted_sites) {
        // SiteId::kNone is no site in permitted_sites, but every site in a pattern.
        if (site != SiteId::kNone && (pattern.site == site || pattern.site == SiteId::kNone))
          patterns.insert({site, pattern.name});
      }
    }
  }
  for (const auto& [track, source] : context_.sources.data_tracks) {
    if (source.has_had_packet && tracks.size() < kMaxDataTrackCount && matches_data_pattern(patterns, track) &&
        session.is_permitted(track))
      tracks.insert(track);
  }
  const std::vector<DataSubscription> previous = std::exchange(session.data_subscriptions, {});
  for (const DataTrackId& track : tracks) {
    DataSource& source = context_.sources.data_tracks[track];
    const auto kept = std::ranges::find(previous, &source, &DataSubscription::source);
    session.data_subscriptions.push_back(kept != previous.end() ? *kept : add_listener(session, source));
  }
  for (const DataSubscription& subscription : previous) {
    if (std::ranges::count(session.data_subscriptions, subscription.source, &DataSubscription::source) == 0)
      remove_listener(subscription);
  }
  report_change(session.data_tracks, std::move(tracks), context_.report.demand_change.data_tracks);
  report_change(session.data_patterns, std::move(patterns), context_.report.demand_change.data_patterns);
}

void TrackService::add_matched_track(ViewerSession& session, const DataTrackId& track, DataSource& source) {
  std::vector<DataSubscription>& subscriptions = session.data_subscriptions;
  const auto has_ended = [](const DataSubscription& subscription) { return !subscription.source->has_had_packet; };
  if (subscriptions.size() == kMaxDataTrackCount || std::ranges::any_of(subscriptions, has_ended))
    return update_subscriptions(session);
  if (!session.data_tracks.insert(track).second) return;
  subscriptions.push_back(add_listener(session, source));
  add_track_count(context_.report.demand_change.data_tracks, track, 1);
}

void TrackService::receive_packet(TimePoint now, const SharedPacketPointer& packet,
                                  std::span<ViewerSession* const> sessions) {
  const DataTrackId& track = packet->packet.track;
  DataSource& source = context_.sources.data_tracks[track];
  if (!std::exchange(source.has_had_packet, true)) {
    for (ViewerSession* session : sessions) {
      if (matches_data_pattern(session->data_patterns, track) && session->is_permitted(track))
        add_matched_track(*session, track, source);
    }
  }
  if (!context_.sources.add_packet(now, source, packet)) return;
  for (ViewerSession* session : source.listeners) context_.mark_session_due(*session);
}

bool TrackService::receive_repair_request(ViewerSession& session, ByteSpan bytes) {
  std::optional<DataRepairRequest> request = parse_repair_request(bytes);
  if (!request || !request->return_path.empty()) return false;
  if (!session.is_permitted(request->track) || context_.report.repair_requests.size() >= kMaxReportedRequestCount)
    return true;
  request->return_path = {session.id};
  request->is_from_outside = session.is_outside();
  if (request->subscription_age) *request->subscription_age += session.link.model.get_round_trip_time();
  context_.report.repair_requests.push_back(std::move(*request));
  return true;
}

void TrackService::receive_repair(ViewerSession& session, UpstreamRepair repair) {
  const std::optional<UpstreamClock>& clock = context_.sources.clock;
  if (!session.is_permitted(repair.repair.get_track()) || session.repairs.size() >= kMaxQueuedRepairCount ||
      (repair.repair.packet && (!clock || repair.stamp.clock_id != clock->clock_id)))
    return;
  repair.repair.return_path.clear();
  session.repairs.push_back(std::move(repair));
  context_.mark_session_due(session);
}

}  // namespace viewcast

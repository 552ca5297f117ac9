#include "core/last_hop/view_service.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/wire/codec.h"
#include "core/wire/view_request.h"

namespace viewcast {
namespace {

// A coarse figure changes rarely, so that the status is rarely sent.
using ReportedDelay = std::chrono::duration<int64_t, std::centi>;

// Of a datagram session's capacity, the part that its streams may claim.
constexpr double kUsablePathShare = 0.9;

BitRate round_to_two_digits(BitRate rate) {
  if (rate <= BitRate()) return {};
  const double unit = std::pow(10.0, std::floor(std::log10(rate.to_bps())) - 1);
  return BitRate::from_bps(std::round(rate.to_bps() / unit) * unit);
}

uint8_t get_admitted_count(const ViewEntry& entry) {
  return std::min({entry.requested_count, entry.link_limit, entry.egress_limit, entry.cpu_limit});
}

void remove_listener(const ViewEntry& entry) {
  std::vector<StreamSource::Listener>& listeners = entry.source->listeners;
  listeners[entry.listener_index] = listeners.back();
  listeners.pop_back();
  if (entry.listener_index == listeners.size()) return;
  std::vector<ViewEntry>& moved_entries = listeners[entry.listener_index].session->entries;
  std::ranges::find(moved_entries, entry.source, &ViewEntry::source)->listener_index = entry.listener_index;
}

void set_layer_count(ViewerSession& session, ViewEntry& entry, uint8_t layer_count) {
  for (uint8_t layer = layer_count; layer < entry.layer_count; ++layer) {
    const TrackId track = make_track_id(entry.source->status.stream, layer);
    if (!session.is_stream() && std::ranges::count(session.cancelled_tracks, track) == 0)
      session.cancelled_tracks.push_back(track);
    if (session.link.partial_frame && session.link.partial_frame->info.track == track) session.link.partial_frame = {};
  }
  entry.layer_count = layer_count;
  entry.source->listeners[entry.listener_index].layer_count = layer_count;
}

// The first frame from start_time on or, if that needs an earlier one, the key frame before it.
uint64_t find_start_index(const FrameLog& frames, TimePoint start_time) {
  uint64_t keyframe_index = frames.get_end_index();
  for (uint64_t index = frames.get_first_index(); index < frames.get_end_index(); ++index) {
    const FrameLog::Entry& entry = frames.get_entry(index);
    if (entry.item->info.is_keyframe) keyframe_index = index;
    if (entry.capture_time >= start_time) return std::min(index, keyframe_index);
  }
  return frames.get_end_index();
}

// A refusal outweighs a join, and one that capacity cannot end outweighs kNoBandwidth.
bool is_worse_state(StreamState state, StreamState other) {
  return std::pair(state != StreamState::kFlowing, state) > std::pair(other != StreamState::kFlowing, other);
}

// The rates of a scene in motion change many times a second, and each status costs a slow link as much as an instant.
// A page reads no rate, so its descriptors change only with what it does read.
void keep_equivalent_descriptors(const StreamStatus& previous, StreamStatus& status) {
  constexpr Duration kPublishDelayTolerance = 5ms;
  constexpr int kPeriodToleranceDivisor = 50;
  for (size_t layer = 0; layer < std::min(previous.layers.size(), status.layers.size()); ++layer) {
    const TrackDescriptor& kept = previous.layers[layer].descriptor;
    TrackDescriptor candidate = status.layers[layer].descriptor;
    candidate.rate = kept.rate;
    candidate.burst_size = kept.burst_size;
    if (std::chrono::abs(candidate.period - kept.period) <= kept.period / kPeriodToleranceDivisor)
      candidate.period = kept.period;
    if (std::chrono::abs(candidate.publish_delay - kept.publish_delay) <= kPublishDelayTolerance)
      candidate.publish_delay = kept.publish_delay;
    if (candidate == kept) status.layers[layer].descriptor = kept;
  }
}

}  // namespace

void ViewService::set_request(TimePoint now, ViewerSession& session, ViewRequest request) {
  std::vector<ViewEntry> entries;
  entries.reserve(request.ranking.size() + request.retained.size());
  for (const std::vector<StreamId>* list : {&request.ranking, &request.retained}) {
    for (size_t index = 0; index < list->size(); ++index) {
      StreamSource& source = context_.sources.get_stream((*list)[index]);
      if (std::ranges::count(entries, &source, &ViewEntry::source) > 0) continue;
      const auto previous = std::ranges::find(session.entries, &source, &ViewEntry::source);
      if (previous != session.entries.end()) {
        entries.push_back(*previous);
      } else {
        entries.push_back({.source = &source, .listener_index = source.listeners.size()});
        source.listeners.push_back({.session = &session});
      }
      entries.back().is_ranked = list == &request.ranking;
      entries.back().rank_index = static_cast<uint8_t>(index);
    }
  }
  for (ViewEntry& previous : session.entries) {
    if (std::ranges::count(entries, previous.source, &ViewEntry::source) > 0) continue;
    set_layer_count(session, previous, 0);
    remove_listener(previous);
  }
  session.entries = std::move(entries);
  session.request = std::move(request);
  session.request_time = now;
  context_.mark_view_stale(session);
}

void ViewService::remove_view(ViewerSession& session) {
  if (!session.request) return;
  set_request(session.request_time, session, {});
  session.request.reset();
  session.link_demand = {};
  session.link_admitted_rate = {};
  session.link_base_rate = {};
  session.base_stream_count = 0;
  session.base_rate = {};
  update_demand(session);
}

std::optional<RefusalDetail> ViewService::find_access_refusal(const ViewerSession& session, StreamId stream) const {
  if (!session.is_permitted(stream.site)) return RefusalDetail::make_not_permitted(stream.site);
  if (session.is_outside() && context_.is_private(stream)) return RefusalDetail::make_off_air(stream.site);
  return std::nullopt;
}

void ViewService::update_view(TimePoint now, ViewerSession& session) {
  session.is_view_stale = false;
  const Duration own_deadline = session.request ? session.request->deadline : Duration();
  const Duration deadline = context_.sources.deadline;
  session.deadline = own_deadline > Duration() ? std::min(own_deadline, deadline) : deadline;
  if (!session.request) return;
  for (ViewEntry& entry : session.entries) {
    const bool is_excluded = session.is_paused || find_access_refusal(session, entry.source->status.stream);
    // A retained stream gains no upper layer.
    const uint8_t retained_count = entry.layer_count > 0 ? entry.layer_count : kMaxLayerCount;
    const uint8_t count = entry.is_ranked ? get_layer_limit(*session.request, entry.rank_index) : retained_count;
    entry.requested_count = is_excluded ? 0 : count;
    entry.is_private = context_.is_private(entry.source->status.stream);
  }
  claims_.clear();
  list_claims(session, claims_);
  session.link_demand.requested_rate = {};
  session.link_demand.requested_base_rate = {};
  for (const LayerClaim& claim : claims_) {
    session.link_demand.requested_rate += claim.rate;
    if (claim.class_index < kFirstUpperLayerClass) session.link_demand.requested_base_rate += claim.rate;
  }
  const std::optional<BitRate> path_budget =
      session.path_capacity ? std::optional(*session.path_capacity * kUsablePathShare) : std::nullopt;
  admit_to_link(session, claims_, session.is_stream() ? session.link.budget.get_rate() : path_budget);
  std::erase_if(claims_, [](const LayerClaim& claim) { return claim.layer >= claim.entry->link_limit; });
  apply_shared_limits(session);
  session.link_admitted_rate = {};
  session.link_base_rate = {};
  session.base_stream_count = 0;
  session.link_demand.admitted_rate = {};
  session.base_rate = {};
  for (const LayerClaim& claim : claims_) {
    session.link_admitted_rate += claim.rate;
    if (claim.class_index < kFirstUpperLayerClass && claim.rate > BitRate()) {
      session.link_base_rate += claim.rate;
      ++session.base_stream_count;
    }
    if (claim.layer >= get_admitted_count(*claim.entry)) continue;
    session.link_demand.admitted_rate += claim.rate;
    if (claim.class_index < kFirstUpperLayerClass) session.base_rate += claim.rate;
  }
  update_statuses(now, session);
  update_subscriptions(session);
  update_demand(session);
}

void ViewService::list_link_claims(ViewerSession& session) {
  claims_.clear();
  list_claims(session, claims_);
  std::erase_if(claims_, [](const LayerClaim& claim) { return claim.layer >= claim.entry->link_limit; });
}

bool ViewService::apply_shared_limits(ViewerSession& session) {
  bool has_changed = false;
  for (ViewEntry& entry : session.entries) {
    uint8_t egress_limit = kMaxLayerCount;
    uint8_t cpu_limit = kMaxLayerCount;
    for (const LayerClaim& claim : claims_) {
      if (claim.entry != &entry || claim.rate == BitRate()) continue;
      if (session.is_outside() && !egress_limit_.is_admitted(session, claim))
        egress_limit = std::min(egress_limit, claim.layer);
      // Without CPU time for its first stream, a session is ended.
      if (claim.class_index > 0 && !cpu_limit_.is_admitted(session, claim))
        cpu_limit = std::min(cpu_limit, claim.layer);
    }
    has_changed |= std::exchange(entry.egress_limit, egress_limit) != egress_limit;
    has_changed |= std::exchange(entry.cpu_limit, cpu_limit) != cpu_limit;
  }
  return has_changed;
}

void ViewService::apply_budgets(std::span<ViewerSession* const> sessions,
                                const std::optional<SharedBudget>& egress_budget,
                                const std::optional<SharedBudget>& cpu_budget) {
  if (egress_budget || cpu_budget) {
    for (ViewerSession* session : sessions) {
      list_link_claims(*session);
      if (egress_budget && session->is_outside()) egress_limit_.add_claims(*session, claims_);
      if (cpu_budget) cpu_limit_.add_claims(*session, claims_);
    }
  }
  const bool has_new_egress_cutoff = egress_limit_.update_cutoff(egress_budget);
  if (!cpu_limit_.update_cutoff(cpu_budget) && !has_new_egress_cutoff) return;
  for (ViewerSession* session : sessions) {
    list_link_claims(*session);
    if (apply_shared_limits(*session)) context_.mark_view_stale(*session);
  }
}

LayerStatus ViewService::restrict_layer(TimePoint now, const ViewerSession& session, const ViewEntry& entry,
                                        uint8_t layer) const {
  const StreamStatus& upstream = entry.source->status;
  LayerStatus status = upstream.layers[layer];
  if (layer == 0) status = {upstream.state, status.descriptor, upstream.detail};
  const auto refuse_layer = [&](StreamState state, const RefusalDetail& detail) {
    return LayerStatus{state, status.descriptor, detail};
  };
  if (status.state >= StreamState::kUnreachable) return status;
  const CachedTrack& track = entry.source->tracks.at(layer);
  if (session.deadline < context_.sources.deadline && now < track.newest_arrival_time + kObservationLifetime &&
      track.get_arrival_delay() > session.deadline) {
    const Duration delay = std::chrono::ceil<ReportedDelay>(track.get_arrival_delay());
    return refuse_layer(StreamState::kUnreachable,
                        RefusalDetail::make_late_frames(upstream.stream.site, context_.site, delay, session.deadline));
  }
  const auto make_link_detail = [&] {
    const BitRate capacity = session.path_capacity.value_or(session.link.budget.get_capacity());
    return RefusalDetail::make_last_hop_full(context_.site, round_to_two_digits(capacity));
  };
  if (layer >= entry.link_limit) return refuse_layer(StreamState::kNoBandwidth, make_link_detail());
  // On a full link, an admitted upper layer follows all of layer 0, and may miss its instant.
  if (layer > 0 && session.accepts_partial_frames() && status.detail.cause == RefusalCause::kNone &&
      (session.link_admitted_rate < session.link_demand.requested_rate || session.link.budget.was_recently_full()))
    status.detail = make_link_detail();
  if (layer >= entry.egress_limit) return refuse_layer(StreamState::kNoBandwidth, egress_refusal_);
  if (layer >= entry.cpu_limit)
    return refuse_layer(StreamState::kNoBandwidth, RefusalDetail::make_cpu_full(context_.site));
  if (layer < entry.layer_count && entry.cursors.at(layer).has_stated_wait && status.state == StreamState::kFlowing &&
      status.detail.cause == RefusalCause::kNone)
    status.detail = RefusalDetail::make_keyframe_wait(upstream.stream.site);
  return status;
}

StreamStatus ViewService::make_status(TimePoint now, const ViewerSession& session, const ViewEntry& entry) const {
  const StreamStatus& upstream = entry.source->status;
  if (const auto refusal = find_access_refusal(session, upstream.stream))
    return {.stream = upstream.stream, .state = StreamState::kOffline, .detail = *refusal};
  if (upstream.layers.empty()) return upstream;
  StreamStatus result{.stream = upstream.stream, .state = StreamState::kFlowing};
  for (size_t layer = 0; layer < upstream.layers.size(); ++layer) {
    LayerStatus& status = result.layers.emplace_back(restrict_layer(now, session, entry, static_cast<uint8_t>(layer)));
    if (layer > 0 && session.accepts_partial_frames()) continue;
    const RefusalDetail detail = std::exchange(status.detail, {});
    // A flowing layer's detail says why its frames may be late or missing.
    const bool has_first_detail = result.state == status.state && result.detail.cause == RefusalCause::kNone;
    if (!has_first_detail && !is_worse_state(status.state, result.state)) continue;
    result.state = status.state;
    result.detail = detail;
  }
  return result;
}

void ViewService::update_statuses(TimePoint now, ViewerSession& session) {
  ViewStatus view{.view_id = session.request.value().view_id};
  const auto add_site_name = [&](SiteId site) {
    const auto name = context_.sources.site_names.find(site);
    if (name != context_.sources.site_names.end() && std::ranges::count(view.site_names, name->second) == 0)
      view.site_names.push_back(name->second);
  };
  for (const ViewEntry& entry :
       std::span(session.entries).first(context_.sources.is_active ? session.entries.size() : 0)) {
    StreamStatus& status = view.streams.emplace_back(make_status(now, session, entry));
    const auto previous = std::ranges::find(session.statuses, status.stream, &StreamStatus::stream);
    if (session.is_stream() && previous != session.statuses.end()) keep_equivalent_descriptors(*previous, status);
    const bool was_refused = previous != session.statuses.end() && is_refusal(previous->state);
    if (is_refusal(status.state) && !was_refused && entry.is_ranked) ++session.refusal_count;
    for (const SiteId site : {status.detail.site, status.detail.peer_site}) add_site_name(site);
    for (const LayerStatus& layer : status.layers) {
      for (const SiteId site : {layer.detail.site, layer.detail.peer_site}) add_site_name(site);
    }
  }
  ByteVector encoded_status = encode_message(view);
  session.statuses = std::move(view.streams);
  if (encoded_status == session.encoded_status) return;
  session.encoded_status = std::move(encoded_status);
  session.mark_state_due(SessionState::kViewStatus);
}

void ViewService::update_subscriptions(ViewerSession& session) {
  // The viewer is about to show the instant that its slowest stream has reached. Earlier frames are of no use.
  TimePoint frontier = kNever;
  for (const ViewEntry& entry : session.entries) {
    const CachedTrack& track = entry.source->tracks[0];
    if (get_admitted_count(entry) > 0 && !track.frames.get_entries().empty())
      frontier = std::min(frontier, track.newest_capture_time);
  }
  const TimePoint start_time = frontier == kNever ? kDistantPast : frontier - (context_.sources.period * 3 / 2);
  for (size_t index = 0; index < session.entries.size(); ++index) {
    ViewEntry& entry = session.entries[index];
    uint8_t layer_count = entry.source->is_withdrawn() ? 0 : get_admitted_count(entry);
    if (index < session.statuses.size()) {
      const StreamStatus& status = session.statuses[index];
      // Promise 2: a stream that is not sent stands refused.
      VIEWCAST_ASSERT(layer_count > 0 || session.is_paused || is_refusal(status.state));
      // Upstream may have the lower layers for other viewers.
      if (!session.accepts_partial_frames() && status.layers.size() > 1 && is_refusal(status.state)) layer_count = 0;
    }
    for (uint8_t layer = entry.layer_count; layer < layer_count; ++layer) {
      const bool is_awaited = context_.config.is_edge && (layer == 0 || !session.accepts_partial_frames());
      entry.cursors.at(layer) = {.next_index = find_start_index(entry.source->tracks.at(layer).frames, start_time),
                                 .chain = is_awaited ? ChainState::kStarting : ChainState::kBroken};
      session.link.is_batch_open = true;
    }
    set_layer_count(session, entry, layer_count);
  }
}

void ViewService::update_demand(ViewerSession& session) {
  std::vector<std::pair<StreamId, StreamAudience>> demand;
  const int64_t first_weight = session.has_own_bid ? 0 : kFirstRankWeight;
  for (const ViewEntry& entry : session.entries) {
    if (entry.requested_count == 0) continue;
    StreamAudience& audience = demand.emplace_back(entry.source->status.stream, StreamAudience{}).second;
    const int64_t weight = first_weight / (entry.rank_index + 1);
    const uint8_t layer_count = get_admitted_count(entry);
    audience.listing_count = 1;
    std::fill_n(audience.viewer_counts.begin(), layer_count, 1);
    if (entry.is_ranked) std::fill_n(audience.weights.begin(), layer_count, weight);
    if (!session.accepts_partial_frames()) audience.whole_frame_weight = audience.weights[0];
    if (!entry.is_ranked || layer_count == 0) audience.predicted_weight = weight;
  }
  if (session.request && !session.is_paused && first_weight > 0) {
    for (const auto& [stream, weight] : session.request->predicted) {
      if (find_access_refusal(session, stream)) continue;
      const auto predicted_weight = std::llround(std::clamp<double>(weight, 0, 1) * static_cast<double>(first_weight));
      demand.emplace_back(stream, StreamAudience{.listing_count = 1, .predicted_weight = predicted_weight});
    }
  }
  if (session.has_own_bid) report_own_view(session);
  if (demand == session.demand) return;
  for (const auto& [stream, audience] : demand) context_.report.demand_change.add_stream_demand(stream, audience);
  for (const auto& [stream, audience] : std::exchange(session.demand, std::move(demand)))
    context_.report.demand_change.add_stream_demand(stream, audience, -1);
}

void ViewService::report_own_view(const ViewerSession& session) {
  std::optional<SessionView>& view = context_.report.views[session.id];
  view.reset();
  if (!session.request || session.is_paused) return;
  view = {.request = *session.request};
  const auto is_excluded = [&](StreamId stream) { return find_access_refusal(session, stream).has_value(); };
  std::erase_if(view->request.retained, is_excluded);
  for (auto* streams : {&view->request.predicted, &view->request.expected})
    std::erase_if(*streams, [&](const PredictedStream& predicted) { return is_excluded(predicted.stream); });
  for (const ViewEntry& entry : session.entries) {
    if (!entry.is_ranked) continue;
    view->layer_limits.push_back(std::min({entry.link_limit, entry.egress_limit, entry.cpu_limit}));
    if (entry.requested_count == 0) view->excluded_streams.push_back(entry.source->status.stream);
  }
}

}  // namespace viewcast

#include "core/last_hop/upstream_input.h"

#include "core/last_hop/session_output.h"
#include "core/wire/client_messages.h"

namespace viewcast {
namespace {

constexpr size_t kMaxSiteNameCount = 4096;

bool needs_state(const ViewerSession& session, SessionState state) {
  if (state == SessionState::kLayout || state == SessionState::kDancers) return session.needs_layout;
  if (state == SessionState::kCatalog) return session.data_request.has_value();
  return session.phase < SessionPhase::kEnding;
}

struct InputVisitor {
  void operator()(const SharedFramePointer& frame) const {
    const StreamSource* source = context.sources.add_frame(now, frame);
    if (source == nullptr) return;
    const uint8_t layer = frame->info.track.layer;
    const CachedTrack* track = &source->tracks.at(layer);
    const auto size = static_cast<int64_t>(frame->record.size());
    for (const StreamSource::Listener& listener : source->listeners) {
      if (layer >= listener.layer_count) continue;
      ViewerSession& session = *listener.session;
      session.spare_size -= size;
      if (session.awaited_track != nullptr && session.awaited_track != track && session.spare_size > 0) continue;
      session.is_batch_complete |= session.awaited_track != nullptr;
      context.mark_session_due(session);
    }
  }

  void operator()(const UpstreamState& state) const {
    SourceTable& sources = context.sources;
    SharedState& shared = sources.states[state.topic];
    std::optional<ByteVector>& value = state.is_private ? shared.private_value : shared.value;
    if (value == state.value) return;
    value = state.value;
    const auto previous = std::pair(sources.is_active, sources.deadline);
    if (state.topic == Topic::kGatewayRole)
      sources.is_active = decode_message<ClientGatewayRole>(state.value).value_or(ClientGatewayRole{}).role.is_active;
    if (const auto timing =
            state.topic == Topic::kSpaceTiming ? decode_message<SpaceTiming>(state.value) : std::nullopt;
        timing && is_valid_timing(*timing)) {
      sources.deadline = timing->deadline;
      sources.period = get_frame_period(*timing);
    }
    if (previous != std::pair(sources.is_active, sources.deadline)) mark_views_stale();
    for (const SessionState kind : {SessionState::kRole, SessionState::kTiming, SessionState::kLayout,
                                    SessionState::kDancers, SessionState::kCatalog}) {
      if (get_topic(kind) == state.topic) mark_state_due(kind);
    }
  }

  void operator()(const UpstreamClock& clock) const {
    const std::optional<UpstreamClock> previous = std::exchange(context.sources.clock, clock);
    const bool is_same_clock = previous && previous->clock_id == clock.clock_id;
    if (is_same_clock && previous->gateway_clock == clock.gateway_clock) return;
    mark_state_due(SessionState::kClock);
    if (is_same_clock) return;
    context.sources.clear_items();
    for (ViewerSession* session : sessions) {
      session->link.partial_frame = {};
      session->repairs.clear();
    }
  }

  void operator()(const UpstreamStatuses& statuses) const {
    for (const std::string& name : statuses.site_names) {
      if (context.sources.site_names.size() < kMaxSiteNameCount) context.sources.site_names[make_site_id(name)] = name;
    }
    for (StreamStatus status : statuses.streams) {
      StreamSource& source = context.sources.get_stream(status.stream);
      const auto is_invalid = [](const LayerStatus& layer) { return !is_valid_descriptor(layer.descriptor); };
      if (status.layers.size() > kMaxLayerCount || std::ranges::any_of(status.layers, is_invalid))
        status.layers.clear();
      if (is_intended_refusal(status.detail.cause)) status.state = StreamState::kOffline;
      if (encode_message(status) == encode_message(source.status)) continue;
      source.status = std::move(status);
      if (source.is_withdrawn()) {
        for (CachedTrack& track : source.tracks) track.frames.clear();
      }
      for (const StreamSource::Listener& listener : source.listeners) context.mark_view_stale(*listener.session);
    }
  }

  void operator()(const PrivateSources& sources) const {
    if (std::exchange(context.sources.private_sources, sources) != sources) mark_views_stale();
  }

  void operator()(const UpstreamHeartbeat& heartbeat) const {
    const std::optional<UpstreamHeartbeat> previous = std::exchange(context.heartbeat, heartbeat);
    if (previous && now < previous->expiry_time && heartbeat.interval >= previous->interval) return;
    for (ViewerSession* session : sessions) context.mark_session_due(*session);
  }

  void operator()(const LocationRules& /*rules*/) const {}
  void operator()(const SharedPacketPointer& /*packet*/) const {}
  void operator()(const UpstreamRepair& /*repair*/) const {}

  void mark_views_stale() const {
    for (ViewerSession* session : sessions) context.mark_view_stale(*session);
  }

  void mark_state_due(SessionState state) const {
    for (ViewerSession* session : sessions) {
      if (!needs_state(*session, state)) continue;
      session->mark_state_due(state);
      context.mark_session_due(*session);
    }
  }

  TimePoint now;
  LastHopContext& context;
  std::span<ViewerSession* const> sessions;
};

}  // namespace

void apply_upstream_input(TimePoint now, LastHopContext& context, std::span<ViewerSession* const> sessions,
                          const LastHopInput& input) {
  std::visit(InputVisitor{now, context, sessions}, input);
}

}  // namespace viewcast

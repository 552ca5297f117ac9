#include "core/last_hop/session_output.h"

#include "core/wire/client_messages.h"
#include "core/wire/codec.h"
#include "core/wire/dancer_messages.h"
#include "core/wire/view_request.h"

namespace viewcast {
namespace {

ByteVector filter_dancers(const ViewerSession& session, ByteSpan value) {
  SpaceDancers dancers = decode_message<SpaceDancers>(value).value_or(SpaceDancers{});
  std::erase_if(dancers.sites, [&](const SiteDancers& entry) { return !session.is_permitted(entry.site); });
  return encode_message(dancers);
}

ByteVector filter_layout(const ViewerSession& session, ByteSpan value) {
  SpaceLayout layout = decode_message<SpaceLayout>(value).value_or(SpaceLayout{});
  std::erase_if(layout.sites,
                [&](const SiteLayout& site) { return !session.is_permitted(make_site_id(site.site_name)); });
  return encode_message(layout);
}

ByteVector filter_catalog(const ViewerSession& session, ByteSpan value) {
  DataCatalog catalog = parse_data_catalog(value).value_or(DataCatalog{});
  const auto is_excluded = [&](const std::string& site_name) { return !session.is_permitted(make_site_id(site_name)); };
  catalog.erase_tracks_if([&](const DataTrackId& track) { return !session.is_permitted(track); });
  std::erase_if(catalog.unreachable_site_names, is_excluded);
  std::erase_if(catalog.silent_site_names, is_excluded);
  std::erase_if(catalog.absent_sites, [&](const AbsentSite& site) { return is_excluded(site.site_name); });
  return encode_message(catalog);
}

void send_frames(TimePoint now, LastHopContext& context, ViewerSession& session, SessionSink& sink) {
  for (ViewEntry& entry : session.entries) {
    for (uint8_t layer = 0; layer < entry.layer_count; ++layer) {
      TrackCursor& cursor = entry.cursors.at(layer);
      cursor.next_index = std::max(cursor.next_index, entry.source->tracks.at(layer).frames.get_first_index());
      for (; const FrameLog::Entry* frame = find_next_frame(session, entry, layer); ++cursor.next_index) {
        const TimePoint deadline = frame->item->info.capture_time + session.deadline;
        if (deadline < now) {
          cursor.record_drop();
          continue;
        }
        cursor.chain = ChainState::kFlowing;
        const size_t rank_index = entry.rank_index + (entry.is_ranked ? 0 : kMaxRankingLength);
        sink.send_frame(frame->item, get_rank_weight(rank_index), deadline);
        ++context.statistics.sent_frame_count;
        context.statistics.sent_size += frame->item->info.size;
      }
    }
  }
}

}  // namespace

const FrameLog::Entry* find_next_frame(const ViewerSession& session, ViewEntry& entry, uint8_t layer) {
  const FrameLog& frames = entry.source->tracks.at(layer).frames;
  TrackCursor& cursor = entry.cursors.at(layer);
  for (; cursor.next_index < frames.get_end_index(); ++cursor.next_index) {
    const FrameLog::Entry& frame = frames.get_entry(cursor.next_index);
    const FrameInfo& info = frame.item->info;
    if (may_send(session, entry, info) && (info.is_keyframe || cursor.chain != ChainState::kBroken)) return &frame;
    cursor.record_drop();
  }
  return nullptr;
}

Topic get_topic(SessionState state) {
  constexpr std::array kTopics{Topic::kGatewayRole,     Topic::kSpaceTiming, Topic::kTimeReference, Topic::kSpaceLayout,
                               Topic::kDancerPositions, Topic::kDataCatalog, Topic::kViewStatus};
  return kTopics.at(static_cast<size_t>(state));
}

std::optional<ByteSpan> find_state_value(const LastHopContext& context, const ViewerSession& session,
                                         SessionState state, ByteVector& buffer) {
  if (state == SessionState::kViewStatus) return session.encoded_status;
  if (state == SessionState::kClock)
    return context.sources.clock ? std::optional<ByteSpan>(context.sources.clock->gateway_clock) : std::nullopt;
  const auto entry = context.sources.states.find(get_topic(state));
  if (entry == context.sources.states.end()) return std::nullopt;
  const SharedState& shared = entry->second;
  const std::optional<ByteVector>& value =
      session.is_inside() && shared.private_value ? shared.private_value : shared.value;
  if (!value) return std::nullopt;
  const bool has_all_sites = session.config.permitted_sites.empty();
  if (state == SessionState::kCatalog && (!has_all_sites || session.config.excludes_page_tracks))
    return buffer = filter_catalog(session, *value);
  if (has_all_sites) return *value;
  if (state == SessionState::kLayout) return buffer = filter_layout(session, *value);
  if (state == SessionState::kDancers) return buffer = filter_dancers(session, *value);
  return *value;
}

void take_datagram_output(TimePoint now, LastHopContext& context, ViewerSession& session, SessionSink& sink) {
  for (const TrackId track : std::exchange(session.cancelled_tracks, {})) sink.cancel_track(track);
  ByteVector buffer;
  for (size_t index = 0; session.due_states.any(); ++index) {
    if (!session.due_states[index]) continue;
    session.due_states.reset(index);
    const auto state = static_cast<SessionState>(index);
    if (const auto value = find_state_value(context, session, state, buffer)) sink.send_state(get_topic(state), *value);
  }
  take_packets(context, session, [&](const SharedPacket& packet) { sink.send_packet(packet); });
  for (const auto& [repair, stamp] : std::exchange(session.repairs, {})) {
    if (!repair.packet) {
      sink.send_event(Topic::kDataRepair, encode_message(repair));
    } else if (may_send(context, session, *repair.packet)) {
      sink.send_packet({.packet = *repair.packet, .stamp = stamp});
    }
  }
  send_frames(now, context, session, sink);
}

bool has_datagram_output(const ViewerSession& session) {
  const auto has_frames = [](const ViewEntry& entry) {
    for (uint8_t layer = 0; layer < entry.layer_count; ++layer) {
      if (entry.cursors.at(layer).next_index < entry.source->tracks.at(layer).frames.get_end_index()) return true;
    }
    return false;
  };
  const auto has_packets = [](const DataSubscription& subscription) {
    return subscription.next_index < subscription.source->packets.get_end_index();
  };
  return session.due_states.any() || !session.cancelled_tracks.empty() || !session.repairs.empty() ||
         std::ranges::any_of(session.entries, has_frames) ||
         std::ranges::any_of(session.data_subscriptions, has_packets);
}

}  // namespace viewcast

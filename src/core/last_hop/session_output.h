// What a session is due, for both kinds of session. Every frame and packet that leaves a LastHop passes may_send here.
#pragma once

#include "core/last_hop/session.h"

namespace viewcast {

inline bool may_send(const ViewerSession& session, const ViewEntry& entry, const FrameInfo& info) {
  return session.is_inside() || !(info.is_private || entry.is_private);
}

inline bool may_send(const LastHopContext& context, const ViewerSession& session, const DataPacket& packet) {
  const bool is_private =
      packet.is_private || (packet.track.site == context.site && context.sources.private_sources.is_site_private);
  return session.is_inside() || !is_private;
}

// Moves the cursor past the frames that the session may not get or cannot decode. Returns the next other one, or null.
// The cursor must not precede the log.
const FrameLog::Entry* find_next_frame(const ViewerSession& session, ViewEntry& entry, uint8_t layer);

// Calls `send` with each packet that the session is due.
template <typename Send>
void take_packets(const LastHopContext& context, ViewerSession& session, Send send) {
  for (DataSubscription& subscription : session.data_subscriptions) {
    const PacketLog& packets = subscription.source->packets;
    uint64_t& index = subscription.next_index;
    for (index = std::max(index, packets.get_first_index()); index < packets.get_end_index(); ++index) {
      const SharedPacket& packet = *packets.get_entry(index).item;
      if (may_send(context, session, packet.packet)) send(packet);
    }
  }
}

Topic get_topic(SessionState state);
// The value as the session may get it, or nothing. The result may point into `buffer`.
std::optional<ByteSpan> find_state_value(const LastHopContext& context, const ViewerSession& session,
                                         SessionState state, ByteVector& buffer);

// Sends a datagram session all that it is due.
void take_datagram_output(TimePoint now, LastHopContext& context, ViewerSession& session, SessionSink& sink);
bool has_datagram_output(const ViewerSession& session);

}  // namespace viewcast

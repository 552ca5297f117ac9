// Keeps frames and track messages from overtaking a revocation list on a link between two servers, which are gateways
// and edges. The receiver would pass them to viewers that the list revokes.
//
// A list is pending until the peer has acknowledged it, or has stated an equal RevocationDigest. Data keeps flowing
// while a pending list makes progress, so an ordinary revocation interrupts nobody. The gate closes if a list is
// pending
// - when the session starts;
// - when the peer has acknowledged no fragment of it within a retransmission timeout, or is silent; or
// - toward an edge, when this process has itself received the list through a closed gate.
// It then defers all data, up to each item's deadline, until no list is pending.
#pragma once

#include <variant>
#include <vector>

#include "core/link/control_sender.h"
#include "core/link/transport_options.h"
#include "core/session/security_provider.h"

namespace viewcast {

class RevocationGate {
 public:
  struct DeferredFrame {
    FramePointer frame;
    SendOptions options;
  };
  struct DeferredEvent {
    Topic topic{};
    ByteVector bytes;
    bool is_redundant = false;
  };
  struct DeferredData {
    TimePoint expiry_time;
    std::variant<DeferredFrame, DeferredEvent> item;
  };

  RevocationGate(PeerPath& path, ControlSender& sender, const SecurityProvider& security);

  // Call it after the first lists of a session have been passed to the ControlSender, and after each change of them.
  // With should_close, the gate closes if a list is pending.
  void follow_lists(TimePoint now, bool should_close);
  // Call it for each received state value. Returns true if the value is the gate's own.
  bool receive_state(Topic topic, ByteSpan value);
  // Opens or closes the gate. Returns the data that may leave now, oldest first.
  std::vector<DeferredData> advance(TimePoint now);

  // These two require is_closed.
  void defer_frame(FramePointer frame, const SendOptions& options);
  void defer_event(TimePoint now, Topic topic, ByteSpan bytes, bool is_redundant);
  void cancel_track(TrackId track);

  [[nodiscard]] bool is_closed() const { return sender_.is_data_blocked(); }
  // Whether the peer has revocations that this process lacks, and its first list has not arrived yet.
  [[nodiscard]] bool awaits_peer_list() const;

 private:
  [[nodiscard]] bool is_list_pending() const;
  void remove_expired_data(TimePoint now);

  PeerPath& path_;
  ControlSender& sender_;
  const SecurityProvider& security_;
  bool is_between_servers_;
  std::optional<RevocationDigest> peer_digest_;
  bool has_received_list_ = false;
  std::vector<DeferredData> deferred_data_;
};

}  // namespace viewcast

// The authenticated, encrypted sessions of one UDP socket. See docs/protocol.md.
//
// There is one session, and one PeerId, per remote process, whichever side dialed. Packets are unreliable and may be
// reordered, but are never duplicated or altered. The table sends no heartbeats: its user must send to each peer more
// often than redial_timeout.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/base/endpoint.h"
#include "core/session/protocol_version.h"
#include "core/session/security_provider.h"

namespace viewcast {

// A datagram is this much larger than its plaintext: connection id (2 bytes), packet number (3) and tag.
inline constexpr size_t kSessionOverhead = 5 + kAuthenticationTagSize;
// A packet is dropped if one with a number this much higher has already arrived.
inline constexpr uint64_t kReplayWindowSize = 4096;
// A handshake step, which is the making or the processing of one flight, takes up to 1 ms of public-key arithmetic. A
// turn, which ends with a call of advance, runs at most this many. The other steps wait for the next turns, so that a
// burst of handshakes does not delay an active gateway's heartbeat by more than its interval.
inline constexpr size_t kMaxHandshakeStepsPerTurn = 8;

struct SessionConfig {
  uint64_t seed = 0;                 // Differs between processes, and from one start of a process to the next.
  Duration redial_timeout = 2500ms;  // After this much silence a dialer starts a handshake beside the session.
  Duration idle_timeout = 10s;       // After this much silence the session ends.
  size_t max_peer_count = 4096;      // At most 32,768. Viewers fill at most three quarters of it.
  uint64_t first_packet_number = 0;  // Of each session. Below 2^62.
  ProtocolSupport protocol;
};

// Handshakes start only while their recent bytes stay within `rate`. The others are retried.
struct HandshakeLimit {
  BitRate rate;
  std::vector<SocketAddress> exempt_addresses;
};

enum class InitiatorKind : uint8_t { kOther, kViewer, kGuest };

// The first flight of a process that claims to be a viewer.
struct ViewerHello {
  SocketAddress source;
  bool is_guest = false;
  size_t queued_hello_count = 0;  // Of those that would precede it.
};

struct SessionCounters {
  uint64_t malformed_count = 0;           // Datagrams that cannot be parsed or have a wrong checksum.
  uint64_t unknown_connection_count = 0;  // Datagrams of no current session or handshake.
  uint64_t unauthenticated_count = 0;     // Datagrams with a wrong tag.
  uint64_t replayed_count = 0;            // Duplicates, and packets older than the replay window.
  uint64_t refused_handshake_count = 0;   // The peer's credential was foreign or revoked, or its flight invalid.
  uint64_t overload_count = 0;            // Handshakes dropped at a limit of rate, pending handshakes or peers.
  uint64_t connected_count = 0;
  uint64_t address_change_count = 0;
  uint64_t replacement_notice_count = 0;  // From gateways that know a newer gateway with this one's credential.
  uint64_t handshake_byte_count = 0;      // Sent in hellos and their responses, with IP and UDP headers.
};

// The last thing that was learned from a dialed address.
enum class DialStatus : uint8_t {
  kNoResponse,
  kConnected,
  kPeerNotTrusted,     // Its credential is foreign or revoked.
  kCredentialRefused,  // It claims that ours is.
  kOwnAddress,
  kVersionMismatch,  // list_version_mismatches has the versions.
  kPeerReplaced,     // A gateway that started later has the same credential.
  kOverloaded,       // It has recently deferred the handshake.
};

// Callbacks may call the SessionTable.
class SessionListener {
 public:
  virtual ~SessionListener() = default;
  // Returning false tells the viewer that this process is overloaded, at no cost of cryptography. It then retries.
  virtual bool accept_viewer_hello(TimePoint /*now*/, const ViewerHello& /*hello*/) { return true; }
  virtual void on_session_connected(TimePoint now, PeerId peer, const Identity& identity) = 0;
  // `peer` is already unknown to the table. Also called from within disconnect_peer.
  virtual void on_session_disconnected(TimePoint now, PeerId peer) = 0;
  // `packet_number` is what send_packet returned at the peer.
  virtual void on_session_packet(TimePoint now, PeerId peer, uint64_t packet_number, ByteSpan plaintext) = 0;
};

class SessionTable final : public Endpoint {
 public:
  SessionTable(const SessionConfig& config, SecurityProvider& security, DatagramSink& sink, SessionListener& listener);
  ~SessionTable() override;

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override;
  TimePoint advance(TimePoint now) override;

  // Keeps a session with whichever process is at `address`, until stop_dialing. Idempotent.
  void start_dialing(TimePoint now, const SocketAddress& address);
  // An established session stays.
  void stop_dialing(const SocketAddress& address);
  [[nodiscard]] DialStatus get_dial_status(const SocketAddress& address) const;
  // The site of the last peer at a dialed address, or SiteId::kNone if it has had none.
  [[nodiscard]] SiteId get_dialed_site(const SocketAddress& address) const;
  // The session with the process that has answered at a dialed address, whichever side opened it; or PeerId::kNone.
  [[nodiscard]] PeerId get_dialed_peer(const SocketAddress& address) const;
  // Notifies the peer, unreliably. Does nothing if `peer` is unknown.
  void disconnect_peer(TimePoint now, PeerId peer);

  void set_handshake_limit(std::optional<HandshakeLimit> limit);

  // The functions below require a connected `peer`.

  // Sends `header` followed by `body` as one datagram, and returns its packet number. Numbers are consecutive per peer.
  uint64_t send_packet(PeerId peer, ByteSpan header, ByteSpan body = {});
  [[nodiscard]] uint64_t get_next_packet_number(PeerId peer) const;
  // The source of the authenticated packet with the highest number.
  [[nodiscard]] const SocketAddress& get_address(PeerId peer) const;
  [[nodiscard]] const PeerCredential& get_credential(PeerId peer) const;
  // The random number by which the handshake identifies the peer's process, or this one.
  [[nodiscard]] uint64_t get_instance_id(PeerId peer) const;
  [[nodiscard]] uint64_t get_own_instance_id() const;
  [[nodiscard]] NegotiatedProtocol get_protocol(PeerId peer) const;
  // Its datagram is the same throughout a session, so a receiver must limit for how long it counts.
  [[nodiscard]] LivenessNotice make_liveness_notice(PeerId peer) const;
  // When the newest such notice arrived, or kDistantPast.
  [[nodiscard]] TimePoint get_liveness_time(PeerId peer) const;

  // Of the last 10 s, whichever side dialed.
  [[nodiscard]] std::vector<VersionMismatch> list_version_mismatches() const;
  [[nodiscard]] const SecurityProvider& get_security() const;
  [[nodiscard]] const SessionCounters& get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast

// Measures reachability, round trip and MTU toward gateways with the first two flights of the handshake.
//
// The Response authenticates the gateway. The handshake is never finished, so probing with the credential of a running
// gateway does not replace that gateway's sessions. Each MTU is tried with Hellos padded to it.
#pragma once

#include <map>

#include "core/base/random.h"
#include "core/session/session_packets.h"

namespace viewcast {

inline constexpr std::array<size_t, 4> kProbedMtus = {576, 1280, 1400, 1500};

struct PathReport {
  std::optional<Duration> round_trip_time;        // The lowest; empty if nothing answered.
  std::optional<PeerCredential> credential;       // Empty if what answered is not of this space.
  size_t mtu = 0;                                 // The largest of kProbedMtus that reached the gateway.
  std::optional<ProtocolSupport> other_protocol;  // Set if the gateway has no protocol version in common with this one.
  bool is_own_credential_revoked = false;
};

class PathProbe final : public Endpoint {
 public:
  PathProbe(std::span<const SocketAddress> addresses, SecurityProvider& security, DatagramSink& sink, uint64_t seed,
            CredentialSerial own_serial = CredentialSerial::kNone);

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override;
  TimePoint advance(TimePoint now) override;

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] const PathReport& get_report(const SocketAddress& address) const { return reports_.at(address); }

 private:
  struct SentHello {
    SocketAddress address;
    size_t mtu;
    TimePoint time;
    std::unique_ptr<Handshake> handshake;
  };

  void send_hello(TimePoint now, const SocketAddress& address, size_t mtu);

  SecurityProvider& security_;
  DatagramSink& sink_;
  Random random_;
  CredentialSerial own_serial_;
  std::map<SocketAddress, PathReport> reports_;
  std::map<HandshakeId, SentHello> sent_hellos_;
  int round_count_ = 0;
  size_t address_index_ = 0;  // In reports_, of the next Hellos.
  TimePoint next_send_time_ = kDistantPast;
  bool is_finished_ = false;
};

}  // namespace viewcast

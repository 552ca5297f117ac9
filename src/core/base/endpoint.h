// The boundary between protocol code and its host: the socket runtime or the simulator.
#pragma once

#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/socket_address.h"
#include "core/base/units.h"

namespace viewcast {

struct LivenessNotice {
  SocketAddress destination;
  ByteVector datagram;

  bool operator==(const LivenessNotice&) const = default;
};

inline constexpr Duration kLivenessDelay = 20ms;
inline constexpr Duration kLivenessInterval = 10ms;
inline constexpr Duration kMaxLivenessTime = 450ms;

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Queues a datagram of exactly `size` bytes and returns its storage, which the caller fills before it calls again
  // or returns to the host. Consecutive datagrams of one size to one destination form a train, which a host sends in
  // one operation.
  virtual MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) = 0;

  // How long after the `now` of the previous advance its last datagram left.
  [[nodiscard]] virtual Duration get_send_delay() const { return {}; }
  // How long before the `now` of the current advance the oldest unread datagram may have arrived.
  [[nodiscard]] virtual Duration get_receive_delay() const { return {}; }
  // Replaces what the host sends every kLivenessInterval while the process runs but the endpoint is late: from
  // kLivenessDelay to kMaxLivenessTime after the `now` of the last advance whose datagrams have left.
  virtual void set_liveness_notices(const std::vector<LivenessNotice>& /*notices*/) {}

  // Returns the SocketAddress::socket_id of a socket with a recently chosen source port, for which no NAT can have an
  // old mapping, or 0 if there is none. The socket stays open while datagrams arrive on it.
  virtual uint16_t open_fallback_socket(TimePoint /*now*/) { return 0; }
  // `address` has answered a dial, so it may not need replies from a fixed source address.
  virtual void record_dial_response(const SocketAddress& /*address*/) {}
};

// One protocol participant on one UDP socket. `now` never decreases from one call to the next.
class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // May overwrite `datagram`. The host calls advance after each batch of datagrams.
  virtual void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) = 0;

  // Runs the timers that are due and transmits what may be sent. Returns the time of the next call, later than `now`.
  virtual TimePoint advance(TimePoint now) = 0;

  // The longest interval between two turns that pacing tolerates, if it is shorter than a busy host would choose.
  [[nodiscard]] virtual std::optional<Duration> get_max_turn_interval() const { return std::nullopt; }
  // The interval between the turns of a busy host that saves the most CPU time, if it is longer than the host's own.
  [[nodiscard]] virtual Duration get_min_turn_interval() const { return {}; }
};

}  // namespace viewcast

// Everything that one process exchanges with its peers over one UDP socket: sessions, control state and frames.
// Gateways, cameras and viewers all use it.
//
// Frames are forwarded packet by packet: send_frame accepts a frame that is still arriving, and each hop cuts it into
// packets for its own MTU and adds its own loss repair. Queues form here, where priority is known. Between gateways and
// edges, data waits for a revocation list that is overdue (revocation_gate.h).
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/base/endpoint.h"
#include "core/base/frame_info.h"
#include "core/base/identifiers.h"
#include "core/link/frame.h"
#include "core/link/send_forecast.h"
#include "core/link/transport_options.h"
#include "core/link/transport_statistics.h"
#include "core/session/session_table.h"
#include "core/wire/line_condition.h"
#include "core/wire/path_seed.h"
#include "core/wire/topic.h"
#include "core/wire/uplink_usage.h"

namespace viewcast {

class PeerClock;
class SecurityProvider;

inline constexpr size_t kMaxStateSize = 1 << 20;
inline constexpr size_t kMaxEventSize = 1060;

// Rates count IP and UDP headers.
struct PathStatus {
  Duration one_way_delay{};  // Without queueing.
  Duration inbound_delay{};  // From the peer, without queueing.
  Duration queue_delay{};
  Duration round_trip_time{};  // Smoothed, with queueing.
  BitRate capacity;            // Toward the peer, of this path alone; the uplink may be smaller.
  double loss_ratio = 0;
  int64_t lost_packet_count = 0;  // Toward the peer, for any reason, since the session began.
  LossCounts loss_counts;
  double wire_overhead = 1;  // Bytes on the wire per frame byte: headers and loss repair.
  // The time that a frame's parity and headers take. Retransmissions need no reserve: they use only a frame's own
  // slack.
  Duration repair_delay{};
  Duration clock_error{};  // The bound on to_local_time's error inside a site, and 0 between sites.
  TimePoint last_receive_time;
  SocketAddress address;
  size_t mtu = 0;
  LineCondition condition;
  PathSeed seed;  // For seed_path.
};

// Callbacks may call the Transport.
class TransportListener {
 public:
  virtual ~TransportListener() = default;
  // See SessionListener.
  virtual bool accept_viewer_hello(TimePoint /*now*/, const ViewerHello& /*hello*/) { return true; }
  // Called when a handshake completes. The peer may close the session before on_peer_connected.
  virtual void on_peer_authenticated(const Identity& /*identity*/) {}
  // Called once the peer is authenticated and its clock offset and delay are known. Precedes the callbacks below.
  virtual void on_peer_connected(TimePoint now, PeerId peer, const Identity& identity) = 0;
  virtual void on_peer_disconnected(TimePoint now, PeerId peer) = 0;
  // A newer value of a state topic, or an event.
  virtual void on_message(TimePoint now, PeerId peer, Topic topic, ByteSpan message) = 0;
  // Asked once per peer and frame. Returning false drops the peer's packets of that frame.
  virtual bool accept_frame(TimePoint now, PeerId peer, const FrameInfo& info) = 0;
  // Each is called once per frame, however many peers send parts of it.
  virtual void on_frame_started(TimePoint now, PeerId peer, const FramePointer& frame) = 0;
  virtual void on_frame_completed(TimePoint now, PeerId peer, const FramePointer& frame) = 0;
  // A frame that started without a route has got one from another peer.
  virtual void on_route_added(TimePoint /*now*/, const FramePointer& /*frame*/) {}
};

// Peers of the own process. They have no session and no link, are always reachable, and are sent no frames.
class InProcessPeers {
 public:
  virtual ~InProcessPeers() = default;
  // Called by set_state, also for an unchanged value, and by send_event.
  virtual void receive_message(PeerId peer, Topic topic, ByteSpan message) = 0;
};

class Transport final : public Endpoint {
 public:
  Transport(const TransportConfig& config, SecurityProvider& security, DatagramSink& sink, TransportListener& listener);
  ~Transport() override;

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override;
  TimePoint advance(TimePoint now) override;
  [[nodiscard]] std::optional<Duration> get_max_turn_interval() const override;

  // Keeps a connection to `address`, and dials again whenever it is lost, until stop_dialing. Idempotent.
  void start_dialing(TimePoint now, const SocketAddress& address);
  void stop_dialing(const SocketAddress& address);
  void disconnect_peer(TimePoint now, PeerId peer);
  void set_in_process_peers(std::vector<PeerId> peers, InProcessPeers& receiver);
  // The longest silence toward `peer`. The default is 1 s.
  void set_heartbeat_interval(PeerId peer, Duration interval);
  // Only a path that may carry frames is probed for capacity and MTU. Off by default.
  void set_probing(PeerId peer, bool is_enabled);

  // Delivers the newest value of `topic` reliably, ahead of frames; a value equal to the last one is not sent. An
  // urgent value is sent redundantly, so that one lost packet does not cost a round trip. Peers influence the sizes
  // of values and events, so one above kMaxStateSize or kMaxEventSize is dropped and counted.
  void set_state(TimePoint now, PeerId peer, Topic topic, ByteSpan value, bool is_urgent = true);
  // Without is_redundant the event is sent exactly once, for a caller that schedules its own copies.
  void send_event(TimePoint now, PeerId peer, Topic topic, ByteSpan event, bool is_redundant = true);

  // Adds a complete frame of info.size bytes, `header` followed by `payload`, to the cache. Its frame_number
  // must be new.
  FramePointer create_frame(const FrameInfo& info, ByteSpan header, ByteSpan payload);
  // Complete and partial frames that are within the deadline, oldest first. A viewer caches only partial frames.
  [[nodiscard]] std::vector<FramePointer> get_cached_frames(TrackId track) const;
  // Does nothing if the frame was already sent to `peer` or is queued for it.
  void send_frame(TimePoint now, PeerId peer, const FramePointer& frame, const SendOptions& options);
  // Drops the queued frames of `track` whose transmission to `peer` has not begun.
  void cancel_track(PeerId peer, TrackId track);
  // `peer` has no frame of `track` to decode from, so until a key frame it gets others only with spare capacity.
  void await_keyframe(TimePoint now, PeerId peer, TrackId track);
  // Whether that holds, or a frame of the track's chain was dropped here, and no key frame has been queued since.
  [[nodiscard]] bool is_awaiting_keyframe(PeerId peer, TrackId track) const;
  // What remains of the frames for other sites that are expected to leave.
  [[nodiscard]] std::vector<SendJob> list_uplink_jobs(TimePoint now) const;
  // Of the frames of other sites that were recently queued for the uplink, other than for edges.
  [[nodiscard]] BitRate get_relayed_rate(TimePoint now) const;
  void set_deadline(Duration deadline);
  // Sending states to other sites as differences saves bytes, and costs CPU time. On by default.
  void set_delta_coding(bool is_enabled);
  void set_viewer_batching(ViewerBatching batching);
  [[nodiscard]] ViewerBatching get_viewer_batching() const;
  // The longest time that a due batch has waited since the previous call.
  Duration take_max_batch_wait();
  // Halves the queue that pacing keeps in the uplink and the links, and with it the late wakeup that the queue covers.
  void set_low_latency(bool is_enabled);
  // A changed capacity restarts its estimate, and a changed limit applies at once.
  void set_configured_rates(TimePoint now, BitRate uplink_capacity, BitRate downlink_capacity,
                            std::optional<BitRate> uplink_limit);

  // Null unless `peer` is connected. The result is valid until the next call of receive_datagram or advance.
  [[nodiscard]] PeerClock* find_peer_clock(PeerId peer);
  [[nodiscard]] TimePoint to_local_time(PeerId peer, TimePoint peer_time) const;
  [[nodiscard]] PathStatus get_path_status(PeerId peer) const;
  // Much cheaper than get_path_status.
  [[nodiscard]] TimePoint get_last_receive_time(PeerId peer) const;
  // Of any session with `site`, also one that is not yet connected.
  [[nodiscard]] TimePoint find_last_receive_time(SiteId site) const;
  // Of the newest packet that `peer` has acknowledged. It does so with its next heartbeat, or at once on request.
  [[nodiscard]] TimePoint get_acknowledged_send_time(PeerId peer) const;
  void request_acknowledgement(TimePoint now, PeerId peer);
  // Whether `peer` has announced revocations that this process lacks, and its first list has not arrived yet.
  [[nodiscard]] bool awaits_revocation_list(PeerId peer) const;
  // What frames may use, after control traffic. Like PathStatus::capacity, it is lower while a backlog stands.
  [[nodiscard]] BitRate get_uplink_capacity() const;
  [[nodiscard]] BitRate get_downlink_capacity() const;
  [[nodiscard]] BitRate get_admissible_downlink_capacity() const;
  [[nodiscard]] LineCondition get_uplink_condition() const;
  [[nodiscard]] LineCondition get_downlink_condition() const;
  // Bytes that another gateway of the site has just sent through the uplink. The pacer leaves room for them.
  void charge_uplink(TimePoint now, const UplinkUsage& usage);
  // Makes the pacer leave room for what is sent to `peer`, which belongs to the own site but is reached by its uplink.
  void set_uplink_charging(PeerId peer, bool is_enabled);
  // The same for bytes that have reached the uplink by another socket.
  void charge_uplink_for_viewers(TimePoint now, size_t byte_count);
  void set_handshake_limit(std::optional<HandshakeLimit> limit);
  void seed_path(TimePoint now, PeerId peer, const PathSeed& seed);
  void seed_site(TimePoint now, const SiteSeed& seed);
  [[nodiscard]] SiteSeed get_site_seed() const;
  [[nodiscard]] TransportStatistics get_statistics() const;
  // For the status of dialed addresses, and the counters of handshakes.
  [[nodiscard]] const SessionTable& get_session_table() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast

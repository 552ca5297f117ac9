// Serves many viewers from shared frames. One object belongs to one event loop, and has no clock, socket or thread.
//
// The host passes the upstream side's inputs and the sessions' messages in. After each batch of those, and at the time
// that advance returned, it calls advance, then take_report, and then serves each session of take_ready_sessions.
//
// A stream session is an ordered, reliable sequence of messages, such as a WebSocket, with a BrowserViewer at its other
// end. The LastHop measures its link and schedules its bytes. A datagram session has a Transport, which does both.
//
// On an edge, a stream session is a standby until its viewer's first request. A standby gets only rare heartbeats, and
// is in no statistics. It is admitted as a viewer, or ended with the reason, when that request arrives.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "core/base/socket_address.h"
#include "core/last_hop/last_hop_messages.h"
#include "core/wire/stream_messages.h"

namespace viewcast {

class AdmissionController;

enum class SessionKind : uint8_t { kStream, kDatagram };

struct LastHopConfig {
  // For the hello. The viewer counts this site's streams as local, and causes of the last hop name this site.
  std::string site_name;
  uint16_t server_index = 0;           // Distinguishes the gateways or edges of the site.
  std::vector<std::string> site_urls;  // Of those gateways or edges.
  // Whether a viewer uses one of site_urls at a time, as with edges. It otherwise connects to all of them.
  bool is_edge = false;
  // A packet of a data track waits this long for other packets and frames, so that they share a write.
  Duration max_packet_hold_time{};
  // Of all LastHops with the same `admission` and session_kind together. An edge keeps as many standbys in addition.
  size_t max_session_count = 16384;
  // This many sessions that are no guests' and may be inside are reported in LastHopReport::views. They add nothing to
  // the summed weights.
  size_t max_own_bid_count = 0;
  uint64_t seed = 0;  // Must be secret if a session has SessionLocation::kByRoundTrip.
  // The LastHops of a process share it, and with it their limits. A LastHop without one has its own.
  std::shared_ptr<AdmissionController> admission;
  SessionKind session_kind = SessionKind::kStream;
  double core_share = 1;  // Less than 1 if the process has more event loops than cores.
};

enum class SessionLocation : uint8_t {
  kOutside,
  kInside,       // It gets private sources, and LastHopBudget::egress_rate does not apply to it.
  kByRoundTrip,  // As the LocationRules decide, with a stream session's LanEvidence where they ask for it.
};

struct ViewerSessionConfig {
  SessionKind kind = SessionKind::kStream;
  SessionLocation location = SessionLocation::kOutside;
  std::vector<SiteId> permitted_sites;  // Empty for every site. The host ends a session that expires or is revoked.
  std::string viewer_name;              // Only for SessionStatus.
  SocketAddress address;
  bool is_guest = false;
  bool excludes_page_tracks = false;  // For a gateway's guest. An edge has no page track.
};

// Past a limit, all sessions lose their upper layers and then their low ranks together. An edge refuses newcomers
// before that costs layer 0, and ends its newest sessions if it does.
struct LastHopBudget {
  std::optional<BitRate> egress_rate;  // Of frame bytes to all outside sessions.
  BitRate base_egress_rate;            // Their layers 0 may take this much, even if it is more than egress_rate.
  // What viewers are told when egress_rate refuses a layer. The default is kUplinkFull at this site.
  std::optional<RefusalDetail> egress_refusal;
};

// One message to a stream session: the concatenation of `parts`. They are valid until the next call of the LastHop.
struct StreamMessage {
  std::span<const ByteSpan> parts;
  size_t size = 0;
};

// Receives what a datagram session is to be sent. Its functions must not call the LastHop.
class SessionSink {
 public:
  virtual ~SessionSink() = default;
  virtual void send_state(Topic topic, ByteSpan value) = 0;
  virtual void send_event(Topic topic, ByteSpan event) = 0;
  virtual void send_packet(const SharedPacket& packet) = 0;
  // `weight` is 1 / rank.
  virtual void send_frame(const SharedFramePointer& frame, float weight, TimePoint deadline) = 0;
  // The session may no longer be sent the track's queued frames.
  virtual void cancel_track(TrackId track) = 0;
};

// The counts are totals since the start.
struct LastHopStatistics {
  uint64_t session_count = 0;
  uint64_t limited_session_count = 0;  // Of session_count, those that are refused a layer for their link or the budget.
  uint64_t stalled_session_count = 0;  // Of session_count, those whose acknowledgement is overdue by over 500 ms.
  uint64_t refused_session_count = 0;
  uint64_t version_mismatch_count = 0;
  uint64_t message_count = 0;
  uint64_t sent_size = 0;
  uint64_t sent_frame_count = 0;
  uint64_t dropped_frame_count = 0;  // Frames that a session's link was too slow for.
  BitRate outside_rate;              // Of the layers that outside sessions are admitted to.
  BitRate outside_base_rate;         // The same for layer 0 only.
  BitRate requested_outside_rate;    // outside_rate without the budget.
};

struct SessionStatus {
  PeerId session = PeerId::kNone;
  ViewerSessionConfig config;
  bool is_outside = true;
  bool is_paused = false;
  ViewRequest request;
  std::vector<StreamStatus> streams;  // As last sent.
  ViewerReport report;
  std::vector<DataTrackId> data_tracks;
  BitRate capacity;
  uint64_t refusal_count = 0;
};

class LastHop {
 public:
  explicit LastHop(LastHopConfig config);
  ~LastHop();

  void receive_input(TimePoint now, const LastHopInput& input);
  // Empty if there is nothing to report.
  std::optional<LastHopReport> take_report();
  // For the hellos from now on, and for the viewers that are asked to move.
  void set_site_urls(std::vector<std::string> site_urls);
  // For all LastHops with the same LastHopConfig::admission together.
  void set_budget(TimePoint now, const LastHopBudget& budget);
  // Call it about every 100 ms with the share of the time since the previous call, from 0 to 1, in which the event loop
  // was not waiting for events. Near 1, CPU time limits the sessions as a budget does. handshake_share is the part of
  // busy_share that went to new connections, and cpu_share the thread's CPU time as a share of the same time.
  void record_cpu_load(TimePoint now, double busy_share, double handshake_share = 0, double cpu_share = 1);

  // Why open_session would refuse an outside session now. It is thread-safe.
  [[nodiscard]] std::optional<SessionEndReason> find_refusal() const;
  // The host chooses `session`, which is unique within the process. If the result is present, no session was opened.
  [[nodiscard]] std::optional<SessionEndReason> open_session(TimePoint now, PeerId session, ViewerSessionConfig config);
  // The only message to a stream connection that open_session has refused. A page cannot read the HTTP status of a
  // failed WebSocket, so the host accepts the connection, writes this and closes it. The viewer then tries another of
  // config.site_urls. It reports `text`, or format_end_reason(reason) if `text` is empty.
  ByteVector encode_refusal(TimePoint now, SessionEndReason reason, std::string_view text = {});
  // Stops the session's frames at once. A stream session's last message states the reason, and then is_ended holds.
  void end_session(TimePoint now, PeerId session, SessionEndReason reason);
  // Asks the viewer of a stream session to move to another edge, and serves it until it has.
  void drain_session(TimePoint now, PeerId session);
  // Tells the viewers of all stream sessions whether the edge has a parent.
  void set_parent_state(bool has_parent);
  // Whether the host must close the connection, after writing what it has taken.
  [[nodiscard]] bool is_ended(PeerId session) const;
  // Requires is_ended.
  [[nodiscard]] SessionEndReason get_end_reason(PeerId session) const;
  // The host calls it for every opened session, when the connection has closed.
  void close_session(TimePoint now, PeerId session);

  // Returns the time of the next call.
  TimePoint advance(TimePoint now);
  // The same. Serving a session may make it earlier, so read it last. It is in the past if advance is due at once.
  [[nodiscard]] TimePoint get_next_time() const;
  // The sessions that have become ready since the previous call: each has output, or has ended. A session is not listed
  // again until take_message has returned nothing or take_output was called, so a host with a full socket continues by
  // itself. The result is valid until the next call of this function.
  std::span<const PeerId> take_ready_sessions();

  // For stream sessions. Call take_message only when the socket can take the message, until it returns nothing.
  void receive_message(TimePoint now, PeerId session, ByteSpan message);
  std::optional<StreamMessage> take_message(TimePoint now, PeerId session);
  // Only for SessionLocation::kByRoundTrip. Call take_ping before take_message; its result is a WebSocket ping's
  // payload.
  std::optional<std::string> take_ping(TimePoint now, PeerId session);
  void receive_pong(TimePoint now, PeerId session, std::string_view payload);

  // For datagram sessions. The host sends the heartbeats, and closes a silent session.
  void receive_control(TimePoint now, PeerId session, Topic topic, ByteSpan message);
  // `capacity` counts frame bytes.
  void set_path_capacity(TimePoint now, PeerId session, BitRate capacity);
  void take_output(TimePoint now, PeerId session, SessionSink& sink);

  // Both take time in proportion to the session count.
  [[nodiscard]] LastHopStatistics get_statistics(TimePoint now) const;
  // The oldest max_count sessions.
  [[nodiscard]] std::vector<SessionStatus> list_sessions(size_t max_count = SIZE_MAX) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast

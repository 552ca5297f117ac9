// Measures every path of one Transport, and paces what is sent on it.
//
// The Transport reports each packet that it sends or receives, carries this class's feedback blocks, asks for a send
// allowance before it transmits frame data, and sends the padding that poll_probe requests. Sizes are wire sizes: they
// include the IP and UDP headers.
#pragma once

#include <memory>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/identifiers.h"
#include "core/capacity/capacity_types.h"
#include "core/wire/line_condition.h"
#include "core/wire/path_seed.h"
#include "core/wire/uplink_usage.h"

namespace viewcast {

class PeerClock;

class CapacityController {
 public:
  explicit CapacityController(const CapacityConfig& config);
  ~CapacityController();
  CapacityController(const CapacityController&) = delete;
  CapacityController& operator=(const CapacityController&) = delete;

  // Call it when the session opens. The first feedback is due at once. `peer` only labels the results of the polls.
  PathId add_path(TimePoint now, PeerId peer, PathKind kind);
  // A later add_path may reuse the PathId.
  void remove_path(PathId path);
  // Lets a new path compare its round trip with that of other paths to the same site.
  void set_peer_site(PathId path, SiteId site);
  void set_probing(PathId path, bool is_enabled);
  // Paces a kLocal path to the uplink too, and counts its packets there.
  void set_uplink_charging(PathId path, bool is_enabled);
  // Halves the queue that pacing keeps in the uplink and the links, and with it the late wakeup that the queue covers.
  void set_low_latency(bool is_enabled);
  // No frame passes a queue that is longer than `deadline` in time.
  void set_deadline(Duration deadline);

  // Every packet of the session, control packets too. Sent packet numbers are consecutive, from any start. Received
  // ones are authenticated and free of duplicates, and may be reordered. Both calls take amortized O(1) time.
  void record_sent_packet(TimePoint now, PathId path, uint64_t packet_number, size_t wire_size, PacketKind kind);
  void record_received_packet(TimePoint now, PathId path, uint64_t packet_number, size_t wire_size, PacketKind kind);
  // The peer has reported these packets missing. A report may be repeated.
  void record_lost_packets(PathId path, uint64_t first_packet_number, uint32_t packet_count);
  // The frame bytes that wait for `path`, or without a path for the uplink. An empty queue need not be recorded.
  void record_send_backlog(TimePoint now, std::optional<PathId> path, size_t byte_count);

  // Call it at the start of every advance. previous_send_delay is that of DatagramSink::get_send_delay.
  void start_turn(TimePoint now, Duration previous_send_delay);
  // byte_count is the total so far. Handshakes belong to no path, and are charged to the uplink.
  void record_handshake_total(TimePoint now, uint64_t byte_count);
  // Bytes that passed the uplink on none of these paths.
  void charge_uplink(TimePoint now, const UplinkUsage& usage);
  // Frames that another socket of this process has sent.
  void charge_uplink_bytes(TimePoint now, size_t byte_count);

  // Writes a block into `output`, which holds at least kMaxFeedbackSize bytes, and returns its size. The packet that
  // carries it must leave at `now`. Put a block in every heartbeat, and send one when poll_due_feedback says so.
  size_t write_feedback(TimePoint now, PathId path, MutableByteSpan output);
  // For a kLocal path, poll_due_feedback lags behind this. Ask it before sending frames on that path.
  [[nodiscard]] bool is_feedback_due(TimePoint now, PathId path) const;
  // Whether a control packet that leaves now for another reason should carry a block, which saves a packet later.
  [[nodiscard]] bool is_feedback_useful(TimePoint now, PathId path) const;
  // Call it after record_received_packet for the packet that carried `block`. Returns false if it is malformed.
  bool read_feedback(TimePoint now, PathId path, ByteSpan block);
  // Makes a block due that the peer answers at once.
  void request_reply(TimePoint now, PathId path);
  // Of the newest packet that the peer has reported, or kDistantPast.
  [[nodiscard]] TimePoint get_acknowledged_send_time(PathId path) const;
  // A peer whose feedback is due. Call it until it returns nothing, and call write_feedback for each result.
  std::optional<PeerId> poll_due_feedback(TimePoint now);

  // Bytes of frame data that may leave on `path` now, within the limits of the path and of the uplink: 0, or at least
  // one packet. Send them as one train; the last packet may exceed the allowance. Control packets need no allowance.
  [[nodiscard]] size_t get_send_allowance(TimePoint now, PathId path) const;
  // When get_send_allowance next becomes positive, if nothing else is sent: `now` if it is positive.
  [[nodiscard]] TimePoint get_next_send_time(TimePoint now, PathId path) const;
  // The same for the uplink alone. Until then no kRemote path has an allowance.
  [[nodiscard]] TimePoint get_next_uplink_send_time(TimePoint now) const;
  // How long after that time a waiting sender ran. Pacing keeps enough backlog to cover the usual delay.
  void record_uplink_wakeup_delay(Duration delay);
  // Half the interval between trains, while a policer needs finer pacing than usual.
  [[nodiscard]] std::optional<Duration> get_max_turn_interval(TimePoint now) const;
  // The rates at which a backlog drains now, for predicting when a queued frame leaves.
  [[nodiscard]] BitRate get_pacing_rate(PathId path) const;
  [[nodiscard]] BitRate get_uplink_pacing_rate() const;

  // Padding to send now, as full-size packets of kind kProbe, rounded up, without an allowance. Call it in every
  // advance after frame data was sent, until it returns nothing.
  std::optional<ProbeRequest> poll_probe(TimePoint now);
  // When poll_due_feedback or poll_probe next has work. Call it after both have returned nothing.
  [[nodiscard]] TimePoint get_next_poll_time() const;

  // Whether the clock offset and the delay are known: one round trip after add_path, if no packet is lost. A local
  // round trip that is implausibly long would put a stall into the offset, and defers it.
  [[nodiscard]] bool is_path_ready(PathId path) const;
  // Valid until remove_path.
  [[nodiscard]] PeerClock& get_peer_clock(PathId path);
  // The path must be ready.
  [[nodiscard]] TimePoint to_local_time(PathId path, TimePoint peer_time) const;
  // The bound on to_local_time's error inside a site. It is 0 between sites, where that time serves only scheduling.
  [[nodiscard]] Duration get_clock_error(TimePoint now, PathId path) const;
  [[nodiscard]] PathEstimate get_path_estimate(PathId path) const;
  // What packets of kind kFrame may use.
  [[nodiscard]] BitRate get_uplink_capacity() const;
  [[nodiscard]] BitRate get_downlink_capacity() const;
  // The part of it that the mean rates of streams may fill. See DownlinkHeadroom.
  [[nodiscard]] BitRate get_admissible_downlink_capacity() const;
  // The capacity of `path`, or without a path of the uplink, less the rate that drains a standing send backlog.
  [[nodiscard]] BitRate get_admissible_capacity(TimePoint now, std::optional<PathId> path) const;
  // Of the fullest bottleneck of a kRemote path. 1 if other traffic or the peer has a use for the rest.
  [[nodiscard]] double get_utilization(TimePoint now, PathId path) const;
  // Of the link of `path`, or without a path of the uplink.
  [[nodiscard]] LineCondition get_condition(std::optional<PathId> path) const;
  [[nodiscard]] LineCondition get_downlink_condition(TimePoint now) const;

  // A changed capacity restarts its estimate, and a changed limit applies at once.
  void set_configured_rates(TimePoint now, BitRate uplink_capacity, BitRate downlink_capacity,
                            std::optional<BitRate> uplink_limit);
  // The arguments are values that the getters of another controller of this site returned.
  void seed_path(TimePoint now, PathId path, const PathSeed& seed);
  void seed_site(TimePoint now, const SiteSeed& seed);
  [[nodiscard]] SiteSeed get_site_seed() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace viewcast

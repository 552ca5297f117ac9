// Subscribes to data tracks, for any transport. It matches the application's patterns against the active gateway's
// catalog, requests the result from every gateway of the site, and takes packets from any of them.
//
// Packets and catalogs travel independently. So a packet of a new publisher waits until a catalog has that
// publisher's descriptor, and earlier descriptors are kept for the messages that are still in transit.
#pragma once

#include <map>
#include <span>

#include "core/viewer/data_buffer.h"
#include "core/viewer/data_reliable_subscription.h"
#include "core/viewer/viewer_core.h"

namespace viewcast {

enum class DataDeliveryMode : uint8_t {
  kLive,      // A message that misses its deadline is dropped: see DataBuffer.
  kReliable,  // Every message is delivered or reported in a gap: see DataReliableBuffer.
};

struct DataDelivery {
  DataTrackDescriptor descriptor;
  DataMessage message;
  bool is_late = false;  // It is a gap, or is not proved to be within its deadline.
};

// "available", "bandwidth", "unreachable", "off_air" or "lossy".
const char* get_state_name(DataTrackState state);
// "lost" or "withheld".
const char* get_gap_name(DataGapReason reason);

class DataSubscriber {
 public:
  DataSubscriber(SiteId site, GatewayChannel& channel) : site_(site), channel_(channel) {}

  void add_gateway(PeerId gateway);
  void remove_gateway(PeerId gateway);
  // Keeps the messages of reliable subscriptions.
  void discard_messages();
  // Takes Topic::kDataCatalog, Topic::kDataRepair and Topic::kTimeReference, and ignores other topics.
  void receive_message(TimePoint now, PeerId gateway, Topic topic, ByteSpan value);
  // `packet` is valid and as the gateway sent it. `local_stamp` has its capture time and error on the clock of `now`.
  void receive_packet(TimePoint now, PeerId gateway, DataPacket packet, const CaptureStamp& local_stamp);
  // Call it after any input. Only this function sends. It returns the time of its next call.
  TimePoint advance(TimePoint now, PeerId active_gateway, Duration deadline);

  // Replaces the patterns of one mode. Each is "SITE/NAME", where either part may be "*". Returns an error message and
  // changes nothing, or returns nothing.
  [[nodiscard]] std::optional<std::string> set_patterns(TimePoint now, std::span<const std::string> patterns,
                                                        DataDeliveryMode mode);
  // Empty until a gateway has sent it. A track whose messages keep missing their deadline here is kUnreachable,
  // and so is every track while no active gateway answers. A track that has lately lost a message is kLossy.
  // A withdrawn track stays listed, as kUnreachable, while a reliable subscription has pending messages.
  [[nodiscard]] std::optional<DataCatalog> get_catalog() const;
  // The newest one.
  [[nodiscard]] std::optional<IdleReport> find_idle_report(const DataTrackId& id) const;
  [[nodiscard]] DataProgress get_progress(const DataTrackId& id) const;
  std::optional<DataDelivery> poll_message(TimePoint now);
  [[nodiscard]] TimePoint get_next_poll_time() const;

 private:
  struct Track {
    std::deque<DataTrackDescriptor> descriptors;                       // The newest first.
    std::deque<std::pair<DataPacket, CaptureTiming>> pending_packets;  // Of epochs without a descriptor.
    DataBuffer buffer;
    std::optional<DataReliableSubscription> reliable_subscription;  // While it exists, `buffer` gets no packets.
    // The epoch and sequence number of the last delivery, so that a change of the mode delivers no message twice.
    std::pair<uint32_t, uint64_t> delivered_position;
    std::optional<IdleReport> idle_report;
    bool is_listed = false;  // A track stays requested while it is not, so that a failover interrupts nothing.
    bool is_ended = false;   // It is in DataCatalog::ended_routes.
    // The buffer of an unsubscribed track is kept, because it rejects the copies of delivered messages.
    bool is_subscribed = false;

    [[nodiscard]] const DataTrackDescriptor* find_descriptor(uint32_t epoch) const;
    void add_descriptor(const DataTrackDescriptor& descriptor);
    void receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing);
    void discard_messages();
    [[nodiscard]] TimePoint get_release_time(Duration deadline) const;
    std::optional<DataMessage> take_message(TimePoint now, Duration deadline);
    // For a track that the gateway lists as available.
    [[nodiscard]] DataTrackState get_state(TimePoint now) const;
  };

  void update_tracks(TimePoint now);
  // Returns null if no pattern matches the route's track.
  Track* record_route(TimePoint now, const DataRoute& route, bool is_running);
  void apply_patterns(const DataTrackId& id, Track& track) const;
  void send_request(TimePoint now);
  // Returns the time of the next call.
  TimePoint send_repair_requests(TimePoint now);

  SiteId site_;
  GatewayChannel& channel_;
  GatewayReferences references_;
  std::map<PeerId, std::optional<DataCatalog>> catalogs_;  // Of every gateway.
  std::optional<DataCatalog> catalog_;
  PeerId active_gateway_ = PeerId::kNone;
  TimePoint active_receive_time_ = kDistantPast;  // Of the newest packet from a gateway that was active.
  bool is_gateway_lost_ = false;
  Duration deadline_{};
  TimePoint advance_time_ = kDistantPast;
  std::set<DataTrackId> live_patterns_;
  std::map<DataTrackId, TimePoint> reliable_patterns_;  // With the time at which each was added.
  std::set<DataTrackId> patterns_;                      // Of both modes, as in DataRequest.
  std::map<DataTrackId, Track> tracks_;
  bool is_request_stale_ = false;
};

}  // namespace viewcast

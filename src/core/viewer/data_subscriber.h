// Subscribes to data tracks, for any transport. It matches the application's patterns against the active gateway's
// catalog, requests the result from every gateway of the site, and takes packets from any of them.
//
// Packets and catalogs travel independently. So a packet of a new publisher waits until a catalog has that
// publisher's descriptor, and earlier descriptors are kept for the messages that are still in transit.
#pragma once

#include <map>
#include <span>

#include "core/viewer/data_buffer.h"
#include "core/viewer/viewer_core.h"

namespace viewcast {

struct DataDelivery {
  DataTrackDescriptor descriptor;
  DataMessage message;
};

// See make_idle_report.
struct IdleReport {
  TimePoint time;
  uint32_t epoch = 0;
  uint64_t last_sequence = 0;
};

// "available", "bandwidth", "unreachable" or "off_air".
const char* get_state_name(DataTrackState state);

class DataSubscriber {
 public:
  DataSubscriber(SiteId site, GatewayChannel& channel) : site_(site), channel_(channel) {}

  void add_gateway(PeerId gateway);
  void remove_gateway(PeerId gateway);
  void discard_messages();
  // Takes Topic::kDataCatalog and Topic::kTimeReference, and ignores other topics.
  void receive_state(PeerId gateway, Topic topic, ByteSpan value);
  // `packet` is valid and as the gateway sent it. `local_stamp` has its capture time and error on the clock of `now`.
  void receive_packet(TimePoint now, PeerId gateway, DataPacket packet, const CaptureStamp& local_stamp);
  // Call it after any input. Only this function sends.
  void advance(TimePoint now, PeerId active_gateway, Duration deadline);

  // Each is "SITE/NAME", where either part may be "*". Returns an error message and changes nothing, or returns
  // nothing.
  [[nodiscard]] std::optional<std::string> set_patterns(std::span<const std::string> patterns);
  // Empty until a gateway has sent it. A track whose messages keep missing their deadline here is kUnreachable,
  // and so is every track while no active gateway answers.
  [[nodiscard]] std::optional<DataCatalog> get_catalog() const;
  // The newest one.
  [[nodiscard]] std::optional<IdleReport> find_idle_report(const DataTrackId& id) const;
  std::optional<DataDelivery> poll_message(TimePoint now);
  [[nodiscard]] TimePoint get_next_poll_time() const;

 private:
  struct Track {
    std::deque<DataTrackDescriptor> descriptors;                       // The newest first.
    std::deque<std::pair<DataPacket, CaptureTiming>> pending_packets;  // Of epochs without a descriptor.
    DataBuffer buffer;
    std::optional<IdleReport> idle_report;
    bool is_listed = false;  // A track stays requested while it is not, so that a failover interrupts nothing.
    // The buffer of an unsubscribed track is kept, because it rejects the copies of delivered messages.
    bool is_subscribed = false;

    [[nodiscard]] const DataTrackDescriptor* find_descriptor(uint32_t epoch) const;
    void add_descriptor(const DataTrackDescriptor& descriptor);
    void receive_packet(TimePoint now, DataPacket packet, const CaptureTiming& timing);
    void discard_messages();
  };

  void update_tracks();

  SiteId site_;
  GatewayChannel& channel_;
  GatewayReferences references_;
  std::map<PeerId, std::optional<DataCatalog>> catalogs_;  // Of every gateway.
  std::optional<DataCatalog> catalog_;
  PeerId active_gateway_ = PeerId::kNone;
  TimePoint active_receive_time_ = kDistantPast;  // Of the newest packet from a gateway that was active.
  bool is_gateway_lost_ = false;
  Duration deadline_{};
  std::set<DataTrackId> patterns_;  // As in DataRequest.
  std::map<DataTrackId, Track> tracks_;
  bool is_request_stale_ = false;
};

}  // namespace viewcast

// The messages of data tracks: small named tracks, such as audio, outside ranking and instants. docs/tracks.md explains
// the model. A TimePoint is on the sender's clock.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/leaky_bucket.h"
#include "core/wire/compact_codec.h"
#include "core/wire/time_reference.h"
#include "core/wire/topic.h"

namespace viewcast {

inline constexpr size_t kMaxDataTrackCount = 256;  // In a space.
inline constexpr size_t kMaxDataTracksPerSite = 16;
inline constexpr size_t kMaxEndedEpochCount = 32;  // Of a track, in a catalog.
inline constexpr size_t kMaxUnreachableSiteCount = 256;
inline constexpr size_t kMaxDataHopCount = 6;
inline constexpr size_t kMaxDataMessageSize = 8192;
// With the largest header, a packet fits one event.
inline constexpr size_t kDataFragmentSize = 832;
inline constexpr size_t kMaxDataFragmentCount = (kMaxDataMessageSize + kDataFragmentSize - 1) / kDataFragmentSize;
inline constexpr uint64_t kMaxDataSequence = UINT64_MAX / 2;  // Exclusive.
inline constexpr uint32_t kMaxDataBitsPerSecond = 2'000'000;
inline constexpr uint32_t kMaxDataMessagesPerSecond = 500;

constexpr bool is_data_topic(Topic topic) {
  return (topic >= Topic::kDataPacket && topic <= Topic::kDancerPositions) ||
         (topic >= Topic::kDataRepairRequest && topic <= Topic::kDataReplica);
}

struct DataTrackId {
  SiteId site = SiteId::kNone;
  std::string name;  // In lower case.

  bool operator==(const DataTrackId&) const = default;
  bool operator<(const DataTrackId& other) const { return std::tie(site, name) < std::tie(other.site, other.name); }
  static auto tie_fields(auto& self) { return std::tie(self.site, self.name); }
};

// Ignores letter case.
DataTrackId make_data_track_id(std::string_view site_name, std::string_view track_name);

bool has_valid_names(std::span<const DataTrackId> tracks);

inline constexpr std::string_view kDataWildcard = "*";

// `patterns` are as in DataRequest.
bool matches_data_pattern(const std::set<DataTrackId>& patterns, const DataTrackId& track);

struct DataTrackDescriptor {
  std::string site_name;
  std::string name;
  std::string format;            // Tells applications how to read the payloads, such as "opus". May be empty.
  uint32_t bits_per_second = 0;  // Of payloads.
  uint32_t messages_per_second = 0;
  uint32_t epoch = 0;  // Of the publisher that declared the other fields. Its gateway sets it.
  // Every message so far was captured before this was set. The track stays listed only for reliable subscribers.
  bool is_closed = false;

  [[nodiscard]] DataTrackId get_id() const { return make_data_track_id(site_name, name); }
  // Returns an error message unless every field is within its limits.
  [[nodiscard]] std::optional<std::string> find_error() const;
  // Of one copy of each message, with all headers.
  [[nodiscard]] BitRate get_wire_rate() const;
  // What gateways reserve for one copy: the wire rate, and that of the idle reports.
  [[nodiscard]] BitRate get_allocated_rate() const;

  bool operator==(const DataTrackDescriptor&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.site_name, self.name, self.format, self.bits_per_second, self.messages_per_second, self.epoch,
                    self.is_closed);
  }
};

// Of one copy of a message, with the headers of all its fragments.
size_t get_data_wire_size(std::string_view track_name, size_t payload_size);
constexpr size_t count_data_fragments(size_t payload_size) {
  return payload_size == 0 ? 1 : (payload_size + kDataFragmentSize - 1) / kDataFragmentSize;
}

// A publisher may be this far ahead of its declared rates.
inline constexpr Duration kMaxDataBurst = 400ms;
// Gateways also allow for the jitter on the way, and for a backlog that is still within the deadline.
constexpr Duration get_max_gateway_data_burst(Duration deadline) {
  return kMaxDataBurst + std::max(kMaxDataBurst, deadline);
}

// Returns false, and charges nothing, while `bucket` holds more than max_burst.
bool charge_data_bytes(LeakyBucket& bucket, TimePoint now, size_t wire_size, BitRate rate, Duration max_burst);

// One fragment of a message.
struct DataPacket {
  static constexpr bool kIsCompact = true;

  DataTrackId track;
  uint32_t epoch = 0;          // Random for each start of the publisher.
  uint64_t packet_number = 0;  // Rises by 1 per packet of an epoch.
  uint64_t sequence = 0;       // Rises by 1 per message of an epoch.
  uint8_t fragment_index = 0;
  uint8_t fragment_count = 1;
  TimePoint capture_time;  // These two are translated by each hop, as in FrameInfo.
  Duration clock_error{};
  std::optional<ReferenceStamp> reference_stamp;
  ByteVector payload;
  CaptureStamp site_stamp;  // As in FrameEnvelope.
  // How many packets directly before packet_number the sending gateway has received, up to UINT8_MAX. It forwards no
  // further copy of those. It is 0 from a publisher.
  uint8_t preceding_packet_count = 0;
  // Of the newest private message, or 0. A subscriber that lacks the messages up to it cannot infer a loss.
  uint64_t last_private_sequence = 0;
  bool is_private = false;  // Only subscribers inside the publisher's studio may get it.

  [[nodiscard]] bool is_valid() const;
  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.epoch, self.packet_number, self.sequence, self.fragment_index, self.fragment_count,
                    self.capture_time, self.clock_error, self.reference_stamp, self.payload, self.site_stamp,
                    self.preceding_packet_count, self.last_private_sequence, self.is_private);
  }
};

// Empty if the packet is malformed or breaks a limit.
std::optional<DataPacket> parse_data_packet(ByteSpan bytes);

// Returns a copy of `header` for each fragment of `payload`. The caller sets the packet numbers.
std::vector<DataPacket> split_data_message(const DataPacket& header, ByteSpan payload);

// An idle report tells subscribers the last sequence number of a track that publishes nothing, so that they can tell
// silence from loss. It is a packet with sequence number 0. A publisher sends at most one in this interval, in addition
// to its declared rates.
inline constexpr Duration kIdleReportInterval = 500ms;
// A running publisher sends a message or an idle report more often.
inline constexpr Duration kIdleReportTimeout = 2 * kIdleReportInterval;

struct IdleReportPayload {
  static constexpr bool kIsCompact = true;

  uint64_t last_sequence = 0;
  // Each later message is captured less than this long before the report.
  Duration max_publish_delay{};

  static auto tie_fields(auto& self) { return std::tie(self.last_sequence, self.max_publish_delay); }
};

// The caller sets the track, epoch, packet number and times.
DataPacket make_idle_report(uint64_t last_sequence, Duration max_publish_delay = {});
// Empty if `packet` is not an idle report.
std::optional<IdleReportPayload> parse_idle_report(const DataPacket& packet);

// The capture time and error of a packet from `peer`, on the clock of the Transport's process.
CaptureStamp translate_capture(const DataPacket& packet, const auto& transport, PeerId peer) {
  return {.capture_time = transport.to_local_time(peer, packet.capture_time),
          .clock_error = std::min(packet.clock_error + transport.get_path_status(peer).clock_error, kMaxClockError)};
}

// Constant for a session, apart from is_refused.
struct DataPublication {
  DataTrackDescriptor descriptor;
  uint32_t epoch = 0;
  TimePoint start_time;
  bool is_refused = false;  // By the publisher's last active gateway.
  // The send time of the newest packet that an active gateway acknowledged while it admitted the track, before this
  // session.
  std::optional<TimePoint> confirmation_time;

  static auto tie_fields(auto& self) {
    return std::tie(self.descriptor, self.epoch, self.start_time, self.is_refused, self.confirmation_time);
  }
};

// Which packet numbers of a publisher a gateway has received.
struct DataReceipt {
  // Past this, the lowest gap counts as received.
  static constexpr size_t kMaxGapCount = 16;

  struct Gap {
    uint64_t first_number = 0;
    uint64_t end_number = 0;  // Exclusive.

    static auto tie_fields(auto& self) { return std::tie(self.first_number, self.end_number); }
  };

  uint64_t next_number = 1;  // Follows the highest one.
  std::vector<Gap> gaps;     // In ascending order.

  [[nodiscard]] bool has_number(uint64_t number) const;
  // has_number must be false.
  void record_number(uint64_t number);
  static auto tie_fields(auto& self) { return std::tie(self.next_number, self.gaps); }
};

struct DataGrant {
  bool is_replaced = false;  // A newer publisher has the credential.
  std::string error;         // Empty if the track is admitted.
  Duration deadline{};
  DataReceipt receipt;

  static auto tie_fields(auto& self) { return std::tie(self.is_replaced, self.error, self.deadline, self.receipt); }
};

// Best first. An unknown value counts as kUnreachable.
enum class DataTrackState : uint8_t {
  kAvailable,
  kBandwidth,    // Every route passes a link whose share for data tracks is full.
  kUnreachable,  // No route meets the deadline.
  kOffAir,
  kLossy,  // Set only by a subscriber, from the sequence numbers that it has received.
};

// An epoch whose publisher has exited, was replaced, or has stalled. In the last case it may continue later.
struct EndedDataEpoch {
  DataTrackDescriptor descriptor;
  uint64_t last_sequence = 0;
  // In a catalog: the messages up to last_sequence were at least this old when their site made the entry.
  TrailingOptional<Duration> min_age;

  [[nodiscard]] bool is_valid() const { return !descriptor.find_error() && last_sequence < kMaxDataSequence; }
  static auto tie_fields(auto& self) { return std::tie(self.descriptor, self.last_sequence, self.min_age); }
};

// The ended epochs of a track that a catalog no longer lists singly, as one epoch that numbers their messages
// consecutively. Its id is no publisher's, so a request for one of those messages yields a gap.
struct MergedDataEpoch {
  EndedDataEpoch epoch;
  uint32_t newest_epoch = 0;          // Of those that it stands for.
  uint64_t newest_last_sequence = 0;  // In the numbering of newest_epoch.

  static auto tie_fields(auto& self) { return std::tie(self.epoch, self.newest_epoch, self.newest_last_sequence); }
};

// How the sender gets a track, and whether the receiver can get it from the sender.
struct DataRoute {
  DataTrackDescriptor descriptor;
  DataTrackState state = DataTrackState::kAvailable;
  Duration delay{};                                // From the source's gateway to the sender.
  std::vector<SiteId> path;                        // The sites before the sender, the source first.
  Duration backup_delay{};                         // Of the sender's backup route; 0 without one.
  std::vector<SiteId> backup_path;                 // Empty unless the sender offers that route: see DataSubscriptions.
  std::vector<EndedDataEpoch> ended_epochs;        // The oldest first; at most kMaxEndedEpochCount.
  TrailingOptional<MergedDataEpoch> merged_epoch;  // Precedes ended_epochs.

  static auto tie_fields(auto& self) {
    return std::tie(self.descriptor, self.state, self.delay, self.path, self.backup_delay, self.backup_path,
                    self.ended_epochs, self.merged_epoch);
  }
};

inline constexpr Duration kMinSiteSilence = 2s;

// What a gateway knows of a site that is unreachable or has stopped.
struct AbsentSite {
  std::string site_name;
  bool has_stopped = false;  // Its last gateway stopped gracefully, so it is not among the unreachable sites.
  bool is_relay = false;     // It is in GatewayConfig::relay_site_names.

  static auto tie_fields(auto& self) { return std::tie(self.site_name, self.has_stopped, self.is_relay); }
};

struct DataCatalog {
  static constexpr bool kIsCompact = true;

  std::vector<DataRoute> routes;
  // To a viewer: the sites whose tracks the gateway cannot know, at most kMaxUnreachableSiteCount. An empty name
  // stands for the configured peers without one.
  std::vector<std::string> unreachable_site_names;
  // Of the tracks that have only ended epochs. They carry no packets, and lead repair requests to the track's site.
  std::vector<DataRoute> ended_routes;
  // Those of unreachable_site_names whose sessions have all been silent for kMinSiteSilence. A site may be listed as
  // unreachable long after its outage began, or during a failover, so the listing alone does not show that.
  std::vector<std::string> silent_site_names;
  // To a viewer: the sites for which a flag of AbsentSite is set, at most kMaxUnreachableSiteCount.
  std::vector<AbsentSite> absent_sites;

  // Removes from both lists the routes for whose DataTrackId `predicate` holds.
  void erase_tracks_if(const auto& predicate) {
    for (std::vector<DataRoute>* list : {&routes, &ended_routes})
      std::erase_if(*list, [&](const DataRoute& route) { return predicate(route.descriptor.get_id()); });
  }
  static auto tie_fields(auto& self) {
    return std::tie(self.routes, self.unreachable_site_names, self.ended_routes, self.silent_site_names,
                    self.absent_sites);
  }
};

// Ends the message before an empty absent_sites, which every catalog between gateways has.
ByteVector encode_message(const DataCatalog& catalog);
// Empty if the catalog is malformed or breaks a limit.
std::optional<DataCatalog> parse_data_catalog(ByteSpan bytes);

struct DataSubscriptions {
  static constexpr bool kIsCompact = true;

  std::vector<DataTrackId> tracks;
  std::vector<DataTrackId> backup_tracks;  // One copy of each, if the receiver has room.
  // Of the tracks above, those that the receiver is to get on its own backup route too.
  std::vector<DataTrackId> dual_route_tracks;

  static auto tie_fields(auto& self) { return std::tie(self.tracks, self.backup_tracks, self.dual_route_tracks); }
};

// Also asks for the DataCatalog.
struct DataRequest {
  std::vector<DataTrackId> tracks;
  // A new track that matches one is sent from its first message on. SiteId::kNone and kDataWildcard match all.
  std::vector<DataTrackId> patterns;
  // Into `tracks`: those that the viewer's last active gateway listed as kBandwidth, which a successor admits last.
  std::vector<uint8_t> refused_track_indices;

  static auto tie_fields(auto& self) { return std::tie(self.tracks, self.patterns, self.refused_track_indices); }
};

}  // namespace viewcast

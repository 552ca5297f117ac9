// The messages with which a reliable subscriber fetches the messages of a data track that it lacks.
//
// A request travels toward the publisher until a gateway's cache or the publisher's log answers it. Each gateway
// appends the peer that sent the request to return_path, and removes that entry from each answer, so an answer needs
// no state on its way. If the publisher is gone, the request visits each gateway of its site. Requests and answers may
// be lost; the subscriber then repeats its request.
#pragma once

#include "core/wire/data_messages.h"

namespace viewcast {

// The least time for which a DataLog keeps a message: an outage of 60 s, and the return of the sessions and routes.
inline constexpr Duration kDataLogDuration = 65s;
inline constexpr size_t kMaxRequestedMessageCount = 32;
// A viewer that stands for others, such as an edge, has this many entries of a return path at most.
inline constexpr size_t kMaxProxyHopCount = 4;

struct MissingDataMessage {
  uint64_t sequence = 0;
  // Bit N is set if the fragment with index N is not needed. With UINT16_MAX, the request gets no answer, and only
  // renews the message and all later ones in each DataLog on its way.
  uint16_t received_fragment_mask = 0;

  static auto tie_fields(auto& self) { return std::tie(self.sequence, self.received_fragment_mask); }
};

struct DataRepairRequest {
  static constexpr bool kIsCompact = true;

  DataTrackId track;
  uint32_t epoch = 0;
  // If present, the request asks which messages precede a subscription of this age. Each hop adds its round-trip time,
  // and the answer states the sum, so that the subscriber can reject an answer that took longer.
  std::optional<Duration> subscription_age;
  std::vector<MissingDataMessage> messages;  // In ascending order.
  std::vector<PeerId> return_path;
  bool is_from_outside = false;  // Set by each gateway: the requester may get no private message.
  // The gateways of the track's site that lack both the publisher and the messages. Bit N stands for gateway_index N.
  uint8_t visited_gateway_mask = 0;

  [[nodiscard]] bool is_answered() const { return !subscription_age && messages.empty(); }
  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.epoch, self.subscription_age, self.messages, self.return_path,
                    self.is_from_outside, self.visited_gateway_mask);
  }
};

enum class DataGapReason : uint8_t {
  kBeforeSubscription,  // Answers DataRepairRequest::subscription_age.
  kLost,                // The messages have left the publisher's log, or a newer publisher has replaced it.
  kWithheld,            // The messages are private.
};

// Messages that the subscriber will never get.
struct DataGap {
  DataTrackId track;
  uint32_t epoch = 0;
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;  // Exclusive. It is kMaxDataSequence if the epoch's last sequence number is unknown.
  DataGapReason reason = DataGapReason::kLost;
  Duration min_age{};  // With kBeforeSubscription: each message was at least this old when the answer was made.

  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.epoch, self.first_sequence, self.end_sequence, self.reason, self.min_age);
  }
};

// Has either a packet or a gap. The last gateway sends a packet to the subscriber as Topic::kDataPacket.
struct DataRepair {
  static constexpr bool kIsCompact = true;

  std::vector<PeerId> return_path;
  std::optional<DataPacket> packet;
  std::optional<DataGap> gap;

  [[nodiscard]] const DataTrackId& get_track() const { return packet ? packet->track : gap.value().track; }
  [[nodiscard]] uint32_t get_epoch() const { return packet ? packet->epoch : gap.value().epoch; }
  static auto tie_fields(auto& self) { return std::tie(self.return_path, self.packet, self.gap); }
};

// An entry of a gateway's DataEpochTable.
struct DataEpochEntry {
  // Without end_time the epoch still has packets, and both sequence numbers are 0.
  EndedDataEpoch epoch;
  uint64_t last_private_sequence = 0;
  std::optional<TimePoint> end_time;
  TrailingOptional<bool> is_end_unknown;  // As in DataEpochRecord; empty if false.

  static auto tie_fields(auto& self) {
    return std::tie(self.epoch, self.last_private_sequence, self.end_time, self.is_end_unknown);
  }
};

// What a gateway's siblings need to serve the site's tracks after its crash.
struct DataReplica {
  static constexpr bool kIsCompact = true;

  std::vector<DataEpochEntry> epochs;
  // The packets of pages' commands that some sibling has not acknowledged, and the count of all so far.
  std::vector<DataPacket> command_packets;
  uint64_t command_packet_count = 0;
  uint64_t acknowledged_packet_count = 0;  // The command_packet_count of the receiver's newest replica here.

  static auto tie_fields(auto& self) {
    return std::tie(self.epochs, self.command_packets, self.command_packet_count, self.acknowledged_packet_count);
  }
};

DataRepair make_gap_repair(const DataRepairRequest& request, uint64_t first_sequence, uint64_t end_sequence,
                           DataGapReason reason);

// These two return nothing if the message is malformed or breaks a limit.
std::optional<DataRepairRequest> parse_repair_request(ByteSpan bytes);
std::optional<DataRepair> parse_repair(ByteSpan bytes);

}  // namespace viewcast

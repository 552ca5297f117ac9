// The tracks that a gateway publishes for authorized web pages, which have no track credential. docs/director.md
// describes them. The host authorizes each session.
//
// A page connects to every gateway of the site, and opens its tracks at each. Only the serving gateway publishes them,
// with a new epoch whenever it starts to. They are admitted after the tracks of native publishers.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/base/random.h"
#include "core/data_tracks/data_publishers.h"
#include "core/wire/data_history.h"
#include "core/wire/page_track_kinds.h"
#include "core/wire/track_rate_limiter.h"

namespace viewcast {

// Without a payload, it only opens the track.
struct PageRequest {
  static constexpr bool kIsCompact = true;

  uint64_t id = 0;
  std::string track_name;
  TimePoint capture_time;  // On the gateway's clock, which the page learns from the responses.
  Duration clock_error{};
  std::optional<ByteVector> payload;

  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.track_name, self.capture_time, self.clock_error, self.payload);
  }
};

// Empty if the request is malformed or breaks a limit.
std::optional<PageRequest> parse_page_request(ByteSpan bytes);

enum class PageOutcome : uint8_t {
  kAccepted,
  kNotServing,  // The page should try the active gateway.
  kRefused,
};

struct PageResponse {
  PageOutcome outcome = PageOutcome::kAccepted;
  std::string error;  // With kRefused.
};

class PageTracks {
 public:
  // Sets the packet's site_stamp and reference_stamp.
  using PacketStamper = std::function<void(DataPacket& packet)>;

  PageTracks(GatewayContext& context, PacketStamper stamp_packet, uint64_t seed)
      : context_(context), stamp_packet_(std::move(stamp_packet)), random_(seed) {}

  // Returns true if admit_tracks must be called before publish_message.
  bool open_track(uint64_t session_id, const std::string& track_name);
  void close_session(TimePoint now, uint64_t session_id);
  // Appends the tracks that fit to local_tracks, which has those of the native publishers.
  void admit_tracks(TimePoint now, const DataPublishers& publishers, size_t remote_track_count,
                    std::vector<DataTrackDescriptor>& local_tracks);
  PageResponse publish_message(TimePoint now, uint64_t session_id, const PageRequest& request);
  // The packets of the new messages, and the idle reports that are due.
  std::vector<DataPacket> take_packets(TimePoint now);

  // Returns nothing unless this gateway publishes the request's track in the request's epoch.
  [[nodiscard]] std::optional<std::vector<DataRepair>> answer_request(TimePoint now, const DataRepairRequest& request);

 private:
  struct Epoch {
    DataTrackDescriptor descriptor;
    uint64_t last_sequence = 0;
    uint64_t last_private_sequence = 0;
    uint64_t last_packet_number = 0;
    uint64_t last_session_id = 0;  // These three are of the last message.
    TimePoint last_capture_time = kDistantPast;
    Duration publish_delay{};
    TimePoint idle_report_time = kDistantPast;  // Of the next one.
    TrackRateLimiter rate_limiter;
    DataHistory history;
  };
  struct Track {
    const PageTrackKind* kind = nullptr;
    std::set<uint64_t> session_ids;
    TimePoint end_time = kNever;  // Once no session has it open.
    std::optional<Epoch> epoch;   // While the gateway serves, and admits the track.
    std::string admission_error;
  };

  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] const Epoch* find_epoch(const DataTrackId& track) const;
  // Takes a packet with its sequence number, payload and times.
  void queue_packet(Epoch& epoch, DataPacket packet);

  GatewayContext& context_;
  PacketStamper stamp_packet_;
  Random random_;
  std::map<std::string, Track> tracks_;  // By name.
  std::vector<DataPacket> packets_;
};

}  // namespace viewcast

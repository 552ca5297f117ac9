// What the sites of a small space tell each other, so that each source can plan its own trees. Like every message of
// the Forest, each is the sender's whole state on its topic. Rates count frame bytes.
#pragma once

#include <vector>

#include "core/forest/forest_types.h"
#include "core/forest/price_curve.h"
#include "core/forest/source_routing/queue_model.h"

namespace viewcast {

inline constexpr size_t kMaxRoutedTrackCount = 256;  // Of one source. Its other tracks are auctioned.

struct QueueReport {
  BitRate capacity;
  BitRate reserved_rate;  // Of the auctioned tracks.

  static auto tie_fields(auto& self) { return std::tie(self.capacity, self.reserved_rate); }
};

struct LinkReport {
  SiteId receiver = SiteId::kNone;
  QueueReport queue;
  uint16_t delay_ms = 0;
  bool is_silent = false;    // The sender does not receive from `receiver`.
  uint8_t loss_percent = 0;  // Of the packets; 0 while loss repair delivers nearly every frame.

  static auto tie_fields(auto& self) {
    return std::tie(self.receiver, self.queue, self.delay_ms, self.is_silent, self.loss_percent);
  }
};

// See RoutedCopy. Site 0 is the sender of the LoadReport, and site i the receiver of its link i - 1.
struct CopyReport {
  SiteIndex sender = 0;
  SiteIndex receiver = 0;
  uint16_t slack_ms = 0;
  CoarseNumber value;
  CoarseNumber urgent_value;

  static auto tie_fields(auto& self) {
    return std::tie(self.sender, self.receiver, self.slack_ms, self.value, self.urgent_value);
  }
};

struct TreeReport {
  uint16_t camera_index = 0;
  uint8_t layer = 0;
  std::vector<CopyReport> copies;
  CoarseNumber delta_kilobytes;  // The size of the frames between key frames.

  static auto tie_fields(auto& self) {
    return std::tie(self.camera_index, self.layer, self.copies, self.delta_kilobytes);
  }
};

// To every neighbour: the sender's queues, and the trees of its own tracks. Without links, the sender takes no part.
struct LoadReport {
  static constexpr bool kIsCompact = true;

  QueueReport uplink;
  QueueReport downlink;
  std::vector<LinkReport> links;
  std::vector<TreeReport> trees;
  // By site index: the most value per Mbit/s that a request which the sender refuses would gain from that site's
  // uplink.
  std::vector<CoarseNumber> uplink_bids;

  [[nodiscard]] SiteId get_site(SiteId reporter, SiteIndex index) const {
    return index == 0 ? reporter : links[index - 1].receiver;
  }
  static auto tie_fields(auto& self) {
    return std::tie(self.uplink, self.downlink, self.links, self.trees, self.uplink_bids);
  }
};

struct LayerRequest {
  uint16_t camera_index = 0;
  uint8_t layer = 0;
  CoarseNumber value;
  uint16_t deadline_ms = 0;  // From capture until the frame must be complete at the sender.

  bool operator==(const LayerRequest&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.camera_index, self.layer, self.value, self.deadline_ms); }
};

struct LayerRefusal {
  uint16_t camera_index = 0;
  uint8_t layer = 0;
  TrackStatus status;

  bool operator==(const LayerRefusal&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.camera_index, self.layer, self.status); }
};

// To one neighbour: the sender's requests for the receiver's tracks, and the receiver's requests that it refuses.
struct LayerPeering {
  static constexpr bool kIsCompact = true;

  std::vector<LayerRequest> requests;
  std::vector<LayerRefusal> refusals;

  bool operator==(const LayerPeering&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.requests, self.refusals); }
};

// The track that a TreeReport, LayerRequest or LayerRefusal names.
TrackId get_track(SiteId source, const auto& entry) {
  return {source, entry.camera_index, entry.layer};
}

bool is_valid(const LoadReport& report);
bool is_valid(const LayerPeering& peering);

}  // namespace viewcast

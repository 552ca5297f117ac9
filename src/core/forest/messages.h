// What the Forests of two sites tell each other. Each message is the sender's whole state on its topic, so a lost
// or repeated message does no harm. Delays count from a frame's capture.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/forest/forest_types.h"
#include "core/forest/price_curve.h"

namespace viewcast {

inline constexpr size_t kMaxTracksPerMessage = 16384;
inline constexpr size_t kMaxReferralCount = 4;
inline constexpr uint32_t kMaxLevel = 1U << 30;
inline constexpr Duration kDelayResolution = 4ms;  // A smaller change of a delay causes no message.

// What the viewers of a subtree gain from a track, and how that depends on when its frames reach the subtree's root.
struct SubtreeDemand {
  float value = 0;
  Duration deadline_delay{};  // A later frame is of no use.
  float target_value = 0;     // The part of `value` that is lost after target_delay.
  Duration target_delay{};
  float latency_cost_per_second = 0;  // For arriving after preferred_delay.
  Duration preferred_delay{};
  bool is_speculative = false;  // No viewer ranks the track now.

  bool operator==(const SubtreeDemand&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.value, self.deadline_delay, self.target_value, self.target_delay, self.latency_cost_per_second,
                    self.preferred_delay, self.is_speculative);
  }
};

// A child asks for a track. It ends the subscription by leaving the request out.
struct Request {
  TrackId track;
  uint32_t id = 0;               // Rises with each new request of the child, modulo 2^32.
  uint32_t level = 0;            // The parent grants only while its own level is lower.
  Duration max_cached_age{};     // The parent starts with the cached frames that are younger than this.
  bool is_continuation = false;  // Those frames follow the last one that the child has.
  SubtreeDemand demand;
  float bid = 0;               // What the objective loses without this copy: little, if another parent is available.
  float upstream_bid = 0;      // The same if the parent loses the track, and with it all of its descendants.
  CoarseNumber grant_bonus;    // The share by which a grant raises both, until the child learns of it.
  bool is_standing = false;    // The child takes it to be refused, so a refusal is no news.
  bool is_speed_move = false;  // The child has another parent, and would only gain latency.

  bool operator==(const Request&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.track, self.id, self.level, self.max_cached_age, self.is_continuation, self.demand, self.bid,
                    self.upstream_bid, self.grant_bonus, self.is_standing, self.is_speed_move);
  }
};

enum class Verdict : uint8_t {
  kUnanswered,
  kGranted,
  kPending,        // The bid suffices, and the parent is itself joining.
  kRefused,        // For the reason in Answer::status. A verdict of a later version counts as this one.
  kTooLate,        // Frames from this parent would miss the request's deadline.
  kLevelConflict,  // The request's level is not above the parent's.
};

// A site's position in the tree of one track.
struct TreePosition {
  uint32_t level = 0;
  Duration path_delay{};     // When a frame of the mean size is complete at the site, if it never waits in a queue.
  Duration arrival_delay{};  // When such frames are in fact complete there.
  Duration burst_delay{};    // What a key frame takes longer, on the slowest hop from the source.

  bool operator==(const TreePosition&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.level, self.path_delay, self.arrival_delay, self.burst_delay);
  }
};

// Another holder that a refused child may try.
struct Referral {
  SiteId site = SiteId::kNone;
  TreePosition position;

  bool operator==(const Referral&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.site, self.position); }
};

struct Answer {
  uint32_t request_id = 0;
  Verdict verdict = Verdict::kUnanswered;
  TreePosition position;
  // With a refusal for bandwidth, the bid to exceed. With a grant, what others would gain if the child left.
  CoarseNumber cost;
  std::optional<TrackStatus> status;  // The reason of a refusal, or that the parent is rejoining.
  // With a source's grant, these are instead relays that wait for the track, and have no position.
  std::vector<Referral> referrals;
  bool is_sole_consumer = false;  // The parent holds the track for this child alone.

  bool operator==(const Answer&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.request_id, self.verdict, self.position, self.cost, self.status, self.referrals,
                    self.is_sole_consumer);
  }
};

// A track of the source that sends or receives the message.
struct SourceTrack {
  uint16_t camera_index = 0;
  uint8_t layer = 0;

  [[nodiscard]] TrackId get_id(SiteId source) const { return make_track_id({source, camera_index}, layer); }
  auto operator<=>(const SourceTrack&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.camera_index, self.layer); }
};

struct TrackValue {
  SourceTrack track;
  CoarseNumber value;  // To the sender's own viewers.
  bool is_refused = false;

  bool operator==(const TrackValue&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.track, self.value, self.is_refused); }
};

// What the receiver's own tracks are worth to the sender, whichever parents it has. Empty unless the receiver's uplink
// is full.
struct DemandReport {
  std::vector<TrackValue> values;
  CoarseNumber relay_price;  // What the sender expects a copy from another site to displace, per Mbit/s.

  bool operator==(const DemandReport&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.values, self.relay_price); }
};

struct PeeringMessage {
  static constexpr bool kIsCompact = true;

  std::vector<Request> requests;
  std::vector<Answer> answers;
  std::vector<SiteId> requested_catalogs;
  DemandReport demand_report;

  bool operator==(const PeeringMessage&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.requests, self.answers, self.requested_catalogs, self.demand_report);
  }
};

// The terms on which the sender would send further tracks to the receiver. Rates count frame bytes.
struct Quote {
  CoarseNumber capacity_mbps;  // Of the uplink or the link, whichever is less.
  PriceCurve prices;
  PriceCurve firm_prices;  // The same if no displaced copy could move to another parent.
  CoarseNumber uplink_price;
  CoarseNumber spare_uplink_mbps;
  bool is_link_fuller = false;  // It has less spare capacity than the uplink.
  Duration repair_delay{};
  // The evidence with which the receiver explains a refusal. The capacities are on the wire.
  BitRate uplink_capacity;
  BitRate link_capacity;
  uint8_t loss_percent = 0;  // Of the packets on the link, rounded down.

  [[nodiscard]] BitRate get_capacity() const {
    return std::max(BitRate::from_mbps(capacity_mbps.get_value()), kMinTrackRate);
  }
  bool operator==(const Quote&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.capacity_mbps, self.prices, self.firm_prices, self.uplink_price, self.spare_uplink_mbps,
                    self.is_link_fuller, self.repair_delay, self.uplink_capacity, self.link_capacity,
                    self.loss_percent);
  }
};

struct OfferMessage {
  static constexpr bool kIsCompact = true;

  bool requests_adverts = false;
  std::optional<Quote> quote;  // Only for a neighbour that gets adverts or has a request at the sender.

  static auto tie_fields(auto& self) { return std::tie(self.requests_adverts, self.quote); }
};

struct AdvertEntry {
  TrackId track;
  TreePosition position;
  SiteId parent = SiteId::kNone;
  CoarseNumber deficit;  // By how much the sender's copy costs more than it is worth without a further child.
};

// The tracks that the sender receives, sorted by track. advert_format.h encodes it.
struct AdvertMessage {
  std::vector<AdvertEntry> entries;
};

// The fastest path from a site to the sender.
struct Route {
  SiteId source = SiteId::kNone;
  Duration delay{};
  uint8_t hop_count = 0;
  std::optional<SiteId> first_relay;  // The site after `source`, unless that is the sender.
  std::optional<CoarseNumber> price;  // The sum over the path for the source's largest track, if the sender knows it.
  uint16_t delay_error_ms = 0;        // By how much the hops between coarse clocks may have raised `delay`.

  [[nodiscard]] Duration get_delay_error() const { return delay_error_ms * 1ms; }

  static auto tie_fields(auto& self) {
    return std::tie(self.source, self.delay, self.hop_count, self.first_relay, self.price, self.delay_error_ms);
  }
};

struct RoutesMessage {
  static constexpr bool kIsCompact = true;

  std::vector<Route> routes;

  static auto tie_fields(auto& self) { return std::tie(self.routes); }
};

struct StreamDescription {
  uint16_t camera_index = 0;
  std::vector<TrackDescriptor> layers;
  bool has_recent_frames = false;  // The source's gateway has had one within the camera timeout.

  bool operator==(const StreamDescription&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.camera_index, self.layers, self.has_recent_frames); }
};

// The streams that one site publishes, sorted by camera_index.
struct SiteCatalog {
  SiteId site = SiteId::kNone;
  std::vector<StreamDescription> streams;

  bool operator==(const SiteCatalog&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.site, self.streams); }
};

struct CatalogMessage {
  static constexpr bool kIsCompact = true;

  std::vector<SiteCatalog> catalogs;

  static auto tie_fields(auto& self) { return std::tie(self.catalogs); }
};

}  // namespace viewcast

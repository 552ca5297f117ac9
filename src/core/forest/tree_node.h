// One site's node in the tree of one track.
#pragma once

#include <algorithm>
#include <vector>

#include "core/forest/change_history.h"
#include "core/forest/subscription.h"

namespace viewcast {

// Viewers, of this site or below a child, that need the track here by the same times.
struct Consumer {
  float value = 0;
  Duration deadline_delay{};
  float latency_cost_per_second = 0;
  Duration preferred_delay{};
  bool is_speculative = false;
};

// A child's request to this site. The UplinkAuction writes all fields after `request`.
struct ChildRequest {
  SiteId child = SiteId::kNone;
  Request request;
  Verdict verdict = Verdict::kUnanswered;
  RefusalDetail full_resource;  // The own uplink or link, if that is why it is refused.
  // A request that stood refused gets no cached frames: on a full uplink they would delay every other copy.
  bool has_waited = false;
  // It uses capacity. A pending request does so only if it was granted before, so a join that fails displaces nothing.
  bool is_carried = false;
  TimePoint grant_time = kDistantPast;
  TimePoint edge_time = kDistantPast;  // When the copy was last sent.
  float cost = 0;                      // As in Answer.

  [[nodiscard]] bool is_admitted() const { return verdict == Verdict::kGranted || verdict == Verdict::kPending; }
  static auto tie_fields(auto& self) { return std::tie(self.child, self.request, self.is_carried); }
};

// A parent that recently refused bids up to min_bid, or failed to deliver.
struct ParentBackoff {
  SiteId parent = SiteId::kNone;
  float min_bid = kInfiniteCost;
  TimePoint expiry_time;
  std::optional<TrackStatus> refusal;  // Absent if nothing shows why the parent failed.
};

// The parent that a popular source has planned for this site.
struct AdvisedParent {
  SiteId site = SiteId::kNone;
  TreePosition position;
  float deviation_cost = 0;  // Of any other parent.
};

// What the search for a parent keeps between attempts.
struct JoinSearch {
  std::optional<AdvisedParent> planned_parent;
  std::vector<ParentBackoff> backoffs;
  std::vector<Referral> referrals;
  TimePoint time = kDistantPast;  // Of the last search that found no affordable parent,
  float surplus = 0;              // the node's surplus at that time,
  float min_bid = 0;              // and the lowest bid that would have sufficed.
  uint32_t attempt_count = 0;     // Requests since the track last flowed steadily or rose in value.
  float attempt_surplus = 0;
  TimePoint retry_time = kDistantPast;
  RefusalDetail full_resource;                  // Of the last search that found a lack of capacity,
  TimePoint full_resource_time = kDistantPast;  // and its time.
};

// What review_parent keeps between reviews.
struct ParentReview {
  TimePoint time = kDistantPast;
  float fallback_bid = kInfiniteCost;           // The cost of rejoining at the best other parent,
  float upstream_fallback_bid = kInfiniteCost;  // and at the best one that does not descend from the present parent.
};

// Steady loss overrides speed in the choice of a parent.
struct LossHistory {
  TimePoint start_time = kNever;        // Since when the present parent loses frames.
  SiteId lossy_parent = SiteId::kNone;  // The last one that did so for long.
  SiteId late_relay = SiteId::kNone;    // The last parent but the source whose frames missed every deadline.
  TimePoint late_time = kDistantPast;
};

struct TreeNode {
  TrackId track;
  TrackDescriptor descriptor;  // From the catalog. Its rate is 0 while the source has not described the track.
  float rate_share = 1;        // Of its stream's rate.

  Consumer routed_consumer;  // The viewers for which the site requests the track from its source, outside the auction.
  StreamState routed_state = StreamState::kJoining;
  bool serves_routed_consumer = false;  // A granted copy is kept for routed_consumer.
  bool is_fallback = false;             // The auction serves only routed_consumer.
  std::vector<Consumer> local_consumers;
  std::vector<Consumer> consumers;  // Those and the children's.
  SubtreeDemand demand;
  float surplus = 0;  // What the objective loses if this site does not get the track; 0 if it is not needed.
  TimePoint demand_time = kDistantPast;   // When a viewer of this site last ranked the track.
  TimePoint request_start_time = kNever;  // Since when `surplus` has been positive.

  Subscription subscription;  // Idle at the source,
  TrackStatus camera_status;  // where this holds instead.
  TreePosition position;
  JoinSearch search;
  ParentReview review;
  ChangeHistory changes;
  LossHistory losses;

  std::vector<ChildRequest> child_requests;

  // What the listener was last told.
  std::vector<ChildEdge> edges;  // Those that the auction granted, and at the source then those of the routed tree.
  size_t granted_edge_count = 0;
  TrackStatus reported_status;
  TrackDescriptor reported_descriptor;

  [[nodiscard]] float get_rate_mbps() const { return static_cast<float>(descriptor.rate.to_mbps()); }
  // To the viewers of this site that rank the track.
  [[nodiscard]] float get_local_value() const {
    float value = 0;
    for (const Consumer& consumer : local_consumers) value += consumer.is_speculative ? 0 : consumer.value;
    return value;
  }
  // No viewer of this site ranks the track.
  [[nodiscard]] bool is_pure_relay() const { return std::ranges::all_of(local_consumers, &Consumer::is_speculative); }
  // Whether a viewer of the track may be left to wait for the camera's next key frame.
  [[nodiscard]] bool waits_for_keyframes() const { return track.layer > 0 && descriptor.is_inter_coded; }
  [[nodiscard]] bool is_base_layer() const { return track.layer == 0 && descriptor.layer_count > 1; }
};

}  // namespace viewcast

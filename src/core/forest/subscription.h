// The state machine of one site's subscription to one remote track.
//
//            join              grant             frame
//   kIdle ---------> kRequested ----> kGranted --------> kFlowing
//     |                  ^               ^                  |
//     | join, expecting  | join          | grant            | refusal (from any state with a request)
//     | a refusal        |               |                  v
//     +--------------> kRefused <--------+------------------+
//
// A request that is not refused enters kFailed while it is overdue or its frames do not arrive, and `release` leads
// from any state to kIdle. Beside a granted request there may be a replacement at another parent, which takes over once
// it is granted: make before break.
#pragma once

#include <optional>

#include "core/forest/arrival_meter.h"
#include "core/forest/messages.h"

namespace viewcast {

enum class SubscriptionState : uint8_t { kIdle, kRequested, kGranted, kFlowing, kRefused, kFailed };

// One request to one parent.
struct ParentRequest {
  SiteId parent = SiteId::kNone;
  Request request;
  Answer answer;  // Until the parent answers, the expected one.
  TimePoint request_time;
  TimePoint verdict_time;
  float max_bid = kInfiniteCost;  // Finite for a move that the track does not depend on.
  float bid_factor = 1;           // Above 1 for a move that also bids for the sites that would follow it.
  bool is_level_raised = false;   // After a level conflict.

  [[nodiscard]] bool is_granted() const { return answer.verdict == Verdict::kGranted; }
  [[nodiscard]] bool is_refused() const { return answer.verdict >= Verdict::kRefused; }
  [[nodiscard]] bool is_refused_as(StreamState reason) const {
    return is_refused() && answer.status && answer.status->state == reason;
  }
  static auto tie_fields(auto& self) { return std::tie(self.parent, self.request, self.answer); }
};

struct Bids {
  float full_bid = 0;
  float fallback_bid = kInfiniteCost;
  float upstream_fallback_bid = kInfiniteCost;
  float grant_bonus = 0;
};

class Subscription {
 public:
  Subscription() = default;
  // Continues from a snapshot.
  Subscription(std::optional<ParentRequest> request, const TrackStatus& status);

  // Replaces every earlier request.
  void join(ParentRequest request);
  void release();
  // Requires a request that is not refused, at another parent.
  void begin_move(ParentRequest replacement);
  void complete_move();
  void cancel_move();

  void apply_answer(TimePoint now, SiteId parent, const Answer& answer);
  void record_frame(TimePoint now, const FrameInfo& info, bool is_typical);
  void clear_loss() { meter_.clear_loss(); }
  void set_failed(bool has_failed);
  void remove_parent(SiteId parent);
  // What was sent to `parent` may be lost, so its answer gets a whole round trip again.
  void restart_timeout(TimePoint now, SiteId parent);
  // Asks `parent` again after a level conflict.
  void repeat_request(TimePoint now, SiteId parent, uint32_t id, uint32_t level);
  void raise_level(uint32_t level);
  void set_bids(const SubtreeDemand& demand, const Bids& bids);
  // Why no parent serves the track. It stands until a parent accepts a request, or until clear_status.
  void report_refusal(TimePoint now, const TrackStatus& refusal);
  void clear_status();

  [[nodiscard]] SubscriptionState get_state() const { return state_; }
  [[nodiscard]] const TrackStatus& get_status() const { return status_; }
  [[nodiscard]] const ParentRequest* get_request() const { return request_ ? &*request_ : nullptr; }
  [[nodiscard]] const ParentRequest* get_replacement() const { return replacement_ ? &*replacement_ : nullptr; }
  [[nodiscard]] const ArrivalMeter& get_meter() const { return meter_; }
  [[nodiscard]] bool is_granted() const { return request_ && request_->is_granted(); }
  // Whether frames arrive or are about to.
  [[nodiscard]] bool is_active() const { return request_ && !request_->is_refused(); }
  void for_each_request(const auto& visit) const {
    if (request_) visit(*request_);
    if (replacement_) visit(*replacement_);
  }

 private:
  ParentRequest* find_request(SiteId parent);
  [[nodiscard]] SubscriptionState derive_state() const;
  void update_state();

  SubscriptionState state_ = SubscriptionState::kIdle;
  TrackStatus status_;
  TimePoint refusal_time_ = kDistantPast;  // When the refusal in status_ was last confirmed.
  std::optional<ParentRequest> request_;
  std::optional<ParentRequest> replacement_;
  ArrivalMeter meter_;
  bool has_failed_ = false;
};

}  // namespace viewcast

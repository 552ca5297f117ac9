#include "core/forest/subscription.h"

#include <algorithm>

#include "core/base/error.h"

namespace viewcast {
namespace {

bool lacks_bandwidth(const TrackStatus& status) {
  return status.state == StreamState::kNoBandwidth || status.state == StreamState::kRejoining;
}

// Whether `status` holds whichever parent is asked.
bool is_conclusive(const TrackStatus& status) {
  return status.state != StreamState::kNoBandwidth && status.detail.cause != RefusalCause::kPathLossy &&
         status.detail.cause != RefusalCause::kNoFrames;
}

}  // namespace

Subscription::Subscription(std::optional<ParentRequest> request, const TrackStatus& status)
    : status_(status), request_(std::move(request)) {
  update_state();
}

void Subscription::join(ParentRequest request) {
  request_ = std::move(request);
  replacement_.reset();
  has_failed_ = false;
  meter_.restart();
  update_state();
}

void Subscription::release() {
  request_.reset();
  replacement_.reset();
  update_state();
}

void Subscription::begin_move(ParentRequest replacement) {
  VIEWCAST_ASSERT(request_ && is_active() && replacement.parent != request_->parent);
  replacement_ = std::move(replacement);
}

void Subscription::complete_move() {
  VIEWCAST_ASSERT(replacement_.has_value());
  replacement_->max_bid = kInfiniteCost;
  replacement_->bid_factor = 1;
  replacement_->request.is_speed_move = false;
  join(std::move(*replacement_));
}

void Subscription::cancel_move() {
  replacement_.reset();
}

void Subscription::apply_answer(TimePoint now, SiteId parent, const Answer& answer) {
  ParentRequest* request = find_request(parent);
  VIEWCAST_ASSERT(request != nullptr && request->request.id == answer.request_id);
  if (answer.verdict != request->answer.verdict) request->verdict_time = now;
  request->answer = answer;
  update_state();
}

void Subscription::record_frame(TimePoint now, const FrameInfo& info, bool is_typical) {
  meter_.record_frame(now, info, is_typical);
  update_state();
}

void Subscription::set_failed(bool has_failed) {
  has_failed_ = has_failed;
  update_state();
}

void Subscription::remove_parent(SiteId parent) {
  if (replacement_ && replacement_->parent == parent) cancel_move();
  if (!request_ || request_->parent != parent) return;
  if (replacement_) return complete_move();
  release();
}

void Subscription::restart_timeout(TimePoint now, SiteId parent) {
  if (ParentRequest* request = find_request(parent)) request->request_time = now;
}

void Subscription::repeat_request(TimePoint now, SiteId parent, uint32_t id, uint32_t level) {
  ParentRequest* request = find_request(parent);
  VIEWCAST_ASSERT(request != nullptr && request->answer.verdict == Verdict::kLevelConflict);
  request->request.id = id;
  request->request.level = level;
  request->answer = {.position = request->answer.position};
  request->request_time = now;
  request->is_level_raised = true;
  update_state();
}

void Subscription::raise_level(uint32_t level) {
  VIEWCAST_ASSERT(request_ && state_ == SubscriptionState::kFlowing);
  request_->request.level = std::max(request_->request.level, level);
  request_->is_level_raised = false;
}

void Subscription::set_bids(const SubtreeDemand& demand, const Bids& bids) {
  const auto set_request = [&](ParentRequest& each, float max_bid, float max_upstream_bid) {
    each.request.demand = demand;
    each.request.is_standing = each.is_refused();
    each.request.grant_bonus = CoarseNumber(each.is_granted() ? 0 : bids.grant_bonus);
    each.request.bid = std::min(bids.full_bid, max_bid) * each.bid_factor;
    each.request.upstream_bid = std::min(bids.full_bid, max_upstream_bid) * each.bid_factor;
  };
  if (request_) set_request(*request_, bids.fallback_bid, bids.upstream_fallback_bid);
  if (replacement_) set_request(*replacement_, replacement_->max_bid, replacement_->max_bid);
}

void Subscription::report_refusal(TimePoint now, const TrackStatus& refusal) {
  VIEWCAST_ASSERT(is_refusal(refusal.state) && state_ != SubscriptionState::kFlowing);
  const bool is_same = refusal.state == status_.state && refusal.detail.cause == status_.detail.cause &&
                       refusal.detail.site == status_.detail.site;
  // A search tries one parent after another, and the result at one does not disprove a fresh observation at another.
  // `no_frames` is such an observation only if a parent has delivered the track before.
  const bool is_generic = status_.detail.cause == RefusalCause::kNoFrames &&
                          (refusal.state == status_.state || meter_.get_arrival_time() == kDistantPast);
  const bool is_observed = is_refusal(status_.state) && !is_generic &&
                           status_.detail.cause != RefusalCause::kSiteDown &&
                           now - refusal_time_ < kObservationLifetime;
  if (!is_same && is_observed && !is_conclusive(refusal)) return;
  if (!is_same || !status_.detail.is_equivalent(refusal.detail)) status_ = refusal;
  refusal_time_ = now;
}

void Subscription::clear_status() {
  status_ = {};
  update_state();
}

ParentRequest* Subscription::find_request(SiteId parent) {
  if (request_ && request_->parent == parent) return &*request_;
  return replacement_ && replacement_->parent == parent ? &*replacement_ : nullptr;
}

SubscriptionState Subscription::derive_state() const {
  if (!request_) return SubscriptionState::kIdle;
  if (request_->is_refused()) return SubscriptionState::kRefused;
  if (has_failed_) return SubscriptionState::kFailed;
  if (!request_->is_granted()) return SubscriptionState::kRequested;
  return meter_.get_arrival_time() >= request_->verdict_time ? SubscriptionState::kFlowing
                                                             : SubscriptionState::kGranted;
}

// The only writer of state_. A track that flowed keeps that status through a move, and until a failure is diagnosed.
void Subscription::update_state() {
  VIEWCAST_ASSERT(request_ || !replacement_);
  state_ = derive_state();
  if (state_ == SubscriptionState::kFlowing) status_ = {.state = StreamState::kFlowing};
  if (state_ == SubscriptionState::kFlowing || state_ == SubscriptionState::kFailed) return;
  if (state_ == SubscriptionState::kGranted && status_.state == StreamState::kFlowing) return;
  const bool is_accepted = request_ && is_active() && request_->answer.verdict != Verdict::kUnanswered;
  if (is_refusal(status_.state) && !is_accepted) return;
  if (request_ && request_->answer.status && lacks_bandwidth(*request_->answer.status))
    status_ = *request_->answer.status;
  status_ = lacks_bandwidth(status_) ? TrackStatus{StreamState::kRejoining, status_.detail} : TrackStatus();
}

}  // namespace viewcast

#include "core/failover/election.h"

#include <algorithm>
#include <ranges>

#include "core/failover/reachability_monitor.h"

namespace viewcast {
namespace {

constexpr Duration kMaxObservedStep = 12ms;
// After a stall this long, a sibling has taken over and sessions may have ended.
constexpr Duration kLongStall = 500ms;
// Leaves room to count up from any term that a sibling reports.
constexpr uint64_t kMaxReportedTerm = UINT64_MAX / 2;

}  // namespace

Election::Election(uint16_t gateway_index, size_t gateway_count)
    : gateway_index_(gateway_index), gateway_count_(gateway_count) {}

void Election::set_sibling_state(TimePoint now, PeerId peer, uint16_t gateway_index, const SiblingState& state) {
  Sibling& sibling = siblings_[peer];
  sibling.gateway_index = gateway_index;
  set_last_receive_time(peer, now);
  sibling.state = state;
  const uint64_t reported_term = std::min(std::max(state.highest_term, state.role.term), kMaxReportedTerm);
  state_.highest_term = std::max(state_.highest_term, reported_term);
  successor_term_ = std::max(successor_term_, std::min(state.role.term, kMaxReportedTerm));
}

void Election::set_last_receive_time(PeerId peer, TimePoint time) {
  const auto entry = siblings_.find(peer);
  if (entry == siblings_.end() || time <= entry->second.last_receive_time) return;
  Sibling& sibling = entry->second;
  // Only the newest heartbeat is reported, so a stall of this process also counts here.
  if (sibling.state.role.is_active)
    record_stall(time - sibling.last_receive_time - kActiveHeartbeatInterval - kMaxObservedStep);
  sibling.last_receive_time = time;
  sibling.silence = {};
  sibling.active_timeout = timeout_.get_timeout(sibling.state.cpu_quota_period);
}

// No timeout would outlast a long stall, so it says nothing about the right one.
void Election::record_stall(Duration stall) {
  if (stall < kLongStall) timeout_.record_stall(stall);
}

void Election::accept_handover(PeerId peer, uint64_t term) {
  const auto entry = siblings_.find(peer);
  if (entry == siblings_.end() || entry->second.state.role.term != term) return;
  entry->second.has_handed_over = true;
  is_handover_offered_ = true;
}

void Election::record_lost_claimant(uint64_t term) {
  // A second active gateway wins with an equal term too, if its index is lower.
  if (!state_.role.is_active || term < state_.role.term) return;
  successor_term_ = std::max({successor_term_, std::min(term, kMaxReportedTerm), state_.role.term + 1});
  state_.highest_term = std::max(state_.highest_term, successor_term_);
}

TimePoint Election::advance(TimePoint now, Duration receive_delay) {
  observe_silence(now, receive_delay);
  Duration interval = kPollInterval;
  for (const Sibling& sibling : std::views::values(siblings_)) {
    if (!sibling.is_serving()) continue;
    predecessor_time_ = std::max(predecessor_time_, sibling.last_receive_time);
    was_predecessor_isolated_ = sibling.state.reachability && !sibling.state.reachability->reaches_other_sites;
    interval = std::min(interval, sibling.active_timeout - sibling.silence);
    start_wait_ = kStartTimeout;
    is_handover_offered_ = false;
  }
  if (state_.role.is_active && is_outranked()) {
    state_.role = {.is_active = false, .term = state_.role.term};
  } else if (is_takeover_due()) {
    state_.role = {.is_active = true, .term = ++state_.highest_term, .is_handover = is_handover_offered_};
    is_handover_offered_ = false;
  }
  const bool reaches_no_peer = state_.reachability && !is_better_reachability(*state_.reachability, {});
  state_.was_isolated = is_split_brain() && (state_.was_isolated || reaches_no_peer);
  had_candidate_ = std::ranges::any_of(std::views::values(siblings_), &Sibling::is_candidate);
  return now + interval;
}

void Election::observe_silence(TimePoint now, Duration receive_delay) {
  const Duration elapsed = now - last_poll_time_.value_or(now);
  last_poll_time_ = now;
  timeout_.advance(now);
  if (state_.role.is_active) record_stall(elapsed - kMaxObservedStep);
  if (elapsed >= kLongStall) restart_after_stall();
  const Duration step = std::min(elapsed, kMaxObservedStep);
  start_wait_ = std::min(start_wait_ + step, kStartTimeout);
  for (Sibling& sibling : std::views::values(siblings_)) {
    sibling.silence = std::min(sibling.silence + step, std::max(now - receive_delay - sibling.last_receive_time, 0us));
  }
}

void Election::restart_after_stall() {
  // The candidate's session may have expired during the stall, which says nothing about the candidate.
  const bool has_successor =
      had_candidate_ || std::ranges::any_of(std::views::values(siblings_), &Sibling::is_candidate);
  if (has_successor && !state_.is_stopping) state_.role = {.is_active = false, .term = state_.role.term};
  start_wait_ = {};
  // What the socket buffered says nothing about the present.
  for (Sibling& sibling : std::views::values(siblings_)) {
    sibling.silence = kStandbyTimeout;
    sibling.last_receive_time = std::max(sibling.last_receive_time, *last_poll_time_ - kStandbyTimeout);
  }
}

bool Election::is_any_sibling_silent() const {
  return std::ranges::count_if(std::views::values(siblings_), &Sibling::is_alive) + 1 <
         static_cast<ptrdiff_t>(gateway_count_);
}

bool Election::is_split_brain() const {
  return state_.role.is_active &&
         (is_any_sibling_silent() || std::ranges::any_of(std::views::values(siblings_), &Sibling::is_serving));
}

std::optional<Reachability> Election::get_active_reachability() const {
  if (state_.role.is_active || state_.is_stopping) return std::nullopt;
  const Sibling* active = nullptr;
  for (const Sibling& sibling : std::views::values(siblings_)) {
    if (!sibling.is_serving()) continue;
    if (active != nullptr) return std::nullopt;
    active = &sibling;
  }
  return active == nullptr ? std::nullopt : active->state.reachability;
}

bool Election::has_only_declining_candidates() const {
  auto candidates = std::views::values(siblings_) | std::views::filter(&Sibling::is_candidate);
  return !candidates.empty() && std::ranges::all_of(candidates, &SiblingState::declines_takeover, &Sibling::state);
}

// Such a gateway took over while it was cut off, and this gateway would replace it again. Renewing the claim avoids
// both takeovers. An equal term causes no renewal, so the index decides that case.
bool Election::is_isolated_claimant(const Sibling& sibling) const {
  const std::optional<Reachability>& own = state_.reachability;
  const std::optional<Reachability>& claimant = sibling.state.reachability;
  if (state_.is_stopping || sibling.state.role.term <= state_.role.term || !own || !claimant) return false;
  if (sibling.state.was_isolated && !state_.was_isolated) return !is_better_reachability(*claimant, *own);
  return own->reaches_other_sites && !claimant->reaches_other_sites && is_better_reachability(*own, *claimant);
}

bool Election::is_outranked() const {
  return std::ranges::any_of(std::views::values(siblings_), [this](const Sibling& sibling) {
    return sibling.is_serving() && !is_isolated_claimant(sibling) &&
           outranks_claim(sibling.state.role, sibling.gateway_index, state_.role, gateway_index_);
  });
}

bool Election::is_takeover_due() const {
  if (state_.is_stopping) return false;
  if (state_.role.is_active) return state_.role.term < successor_term_;
  if (is_replacement_due_) return true;
  for (const Sibling& sibling : std::views::values(siblings_)) {
    const bool is_better = sibling.state.is_caught_up != state_.is_caught_up ? sibling.state.is_caught_up
                                                                             : sibling.gateway_index < gateway_index_;
    if (sibling.is_serving() || (sibling.is_candidate() && is_better)) return false;
  }
  return !is_any_sibling_silent() || start_wait_ >= kStartTimeout;
}

}  // namespace viewcast

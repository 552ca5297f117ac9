// Decides which gateway of a site is active.
//
// A gateway starts as a standby. When no live sibling is active, the best live standby (caught up first, then the
// lowest index) takes over with a term above all that it knows. An active gateway steps down when a live sibling
// outranks it. A standby also replaces an active gateway that reaches fewer peers. There is no quorum: two
// actives waste bandwidth and break no promise, while none blanks every viewer.
//
// An active gateway may learn that it was replaced only after its successor has failed too. It then renews its claim
// with a higher term, so that every peer returns to it as in any other takeover. A term that a third gateway passes on
// is no reason to renew: its holder may be alive, and would renew in turn.
//
// It also renews its claim against a second active gateway that reaches no other site, or that has been cut off from
// every peer and is no better now. Such a gateway lacks the routes and subscriptions.
//
// A sibling's silence is counted only while this process runs. A poll that comes late adds at most kMaxObservedStep,
// so a process that was descheduled reads its socket several times before it judges.
#pragma once

#include <map>

#include "core/gateway_context/election_timeout.h"
#include "core/wire/gateway_messages.h"

namespace viewcast {

class Election {
 public:
  static constexpr Duration kPollInterval = 10ms;
  static constexpr Duration kActiveHeartbeatInterval = 10ms;
  static constexpr Duration kStandbyHeartbeatInterval = 40ms;
  static constexpr Duration kActiveTimeout = ElectionTimeout::kMinTimeout;
  static constexpr Duration kStandbyTimeout = ElectionTimeout::kMaxTimeout;
  // How long a starting gateway waits for siblings that it has no packet from.
  static constexpr Duration kStartTimeout = 500ms;

  struct Sibling {
    uint16_t gateway_index = 0;
    SiblingState state;
    TimePoint last_receive_time = kDistantPast;
    Duration silence{};
    Duration active_timeout = kActiveTimeout;
    bool has_handed_over = false;

    [[nodiscard]] bool is_alive() const { return silence < (state.role.is_active ? active_timeout : kStandbyTimeout); }
    [[nodiscard]] bool is_serving() const { return is_alive() && state.role.is_active && !has_handed_over; }
    [[nodiscard]] bool is_candidate() const { return is_alive() && !state.role.is_active && !state.is_stopping; }
  };

  Election(uint16_t gateway_index, size_t gateway_count);

  void set_sibling_state(TimePoint now, PeerId peer, uint16_t gateway_index, const SiblingState& state);
  // These three ignore a peer whose state is unknown.
  void set_last_receive_time(PeerId peer, TimePoint time);
  void accept_handover(PeerId peer, uint64_t term);
  void remove_sibling(PeerId peer) { siblings_.erase(peer); }

  // Another site has followed a sibling with `term` in this gateway's stead, and has lost that sibling.
  void record_lost_claimant(uint64_t term);
  void set_caught_up(bool is_caught_up) { state_.is_caught_up = is_caught_up; }
  // The results of the ReachabilityMonitor.
  void set_reachability(const std::optional<Reachability>& reachability, bool is_replacement_due) {
    state_.reachability = reachability;
    is_replacement_due_ = is_replacement_due;
  }
  void set_takeover_declined(bool is_declined) { state_.declines_takeover = is_declined; }
  void set_browsers_deferred(bool are_deferred) { state_.defers_browsers = are_deferred; }
  void set_cpu_quota_period(Duration period) { state_.cpu_quota_period = period; }
  void set_connected_sites(std::vector<SiteId> sites) { state_.connected_sites = std::move(sites); }
  // This gateway no longer takes over.
  void set_stopping() { state_.is_stopping = true; }

  // Call it after new input, and at the time that it returns.
  // The datagrams of the last receive_delay are unread, so that time counts as no sibling's silence.
  TimePoint advance(TimePoint now, Duration receive_delay = {});

  [[nodiscard]] const SiblingState& get_state() const { return state_; }
  [[nodiscard]] const std::map<PeerId, Sibling>& get_siblings() const { return siblings_; }
  [[nodiscard]] bool is_any_sibling_silent() const;
  // Whether this gateway is active, and a sibling is too or may be.
  [[nodiscard]] bool is_split_brain() const;
  // What the only active sibling has announced. Empty unless this gateway could take over.
  [[nodiscard]] std::optional<Reachability> get_active_reachability() const;
  // Whether a sibling could take over, and each such sibling declines to.
  [[nodiscard]] bool has_only_declining_candidates() const;
  // When another gateway was last known to be active, or kDistantPast.
  [[nodiscard]] TimePoint get_predecessor_time() const { return predecessor_time_; }
  // Whether that gateway reached no other site.
  [[nodiscard]] bool was_predecessor_isolated() const { return was_predecessor_isolated_; }

 private:
  void observe_silence(TimePoint now, Duration receive_delay);
  void record_stall(Duration stall);
  void restart_after_stall();
  [[nodiscard]] bool is_isolated_claimant(const Sibling& sibling) const;
  [[nodiscard]] bool is_outranked() const;
  [[nodiscard]] bool is_takeover_due() const;

  uint16_t gateway_index_;
  size_t gateway_count_;
  SiblingState state_;
  std::map<PeerId, Sibling> siblings_;
  ElectionTimeout timeout_;
  std::optional<TimePoint> last_poll_time_;
  TimePoint predecessor_time_ = kDistantPast;
  Duration start_wait_{};
  uint64_t successor_term_ = 0;  // An active gateway with a lower term renews its claim.
  bool was_predecessor_isolated_ = false;
  bool had_candidate_ = false;  // At the last poll.
  bool is_handover_offered_ = false;
  bool is_replacement_due_ = false;
};

}  // namespace viewcast

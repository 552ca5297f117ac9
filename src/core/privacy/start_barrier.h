// A starting gateway's disk may be old or empty, so it waits for its peers' revocations and air state. Both waits end
// - when a sibling that has ended the same wait has answered;
// - when every known sibling and site has answered, and each of those has heard its own peers;
// - when every sibling has answered, and another site that started at the same time has heard every known site; or
// - at their timeouts.
//
// A sibling on release 0.3.0 reports no waits, and serves outside viewers once one other site has answered. Its standby
// then waits only until kRevocationTimeout, so that it is ready for the handover of a rolling upgrade.
//
// The answer is the StartReport that comes with a peer's air ledgers. It counts once this gateway also has the
// revocations and the sites that it announces, because those arrive in other messages.
//
// The peers refuse a gateway that a newer process has replaced, so it misses their commands. After each notice of that,
// it waits again, without a timeout, for the answer in a new session of a gateway that does not itself await its peers.
// It serves nobody until then, or until the notices have stopped for kReplacementTimeout. After that it is like any
// gateway that is cut off, and must serve its own studio.
//
// A gateway whose credential a peer refuses may be revoked, and have a successor with a new credential. Until the same
// answer, from another site if it knows one, it confirms no `air off`. It still serves its studio, because a refusal is
// not authenticated. A process that has revoked it keeps no session with it, so that process's acknowledgement of a
// later packet disproves the refusal.
//
// A gateway that may have missed a confirmed `air off` is isolated, and serves no outside viewer. That holds
// - while it is replaced or refused;
// - while its stored state is unverified; and
// - while it reaches no gateway, although it has a sibling and another site is running. A replacement that it cannot
//   hear of may then confirm in its place. No single failure of another gateway causes this.
#pragma once

#include "core/gateway_context/site_directory.h"
#include "core/privacy/air_switch.h"
#include "core/session/security_provider.h"

namespace viewcast {

class StartBarrier {
 public:
  // A session to another site opens within this time, at a round trip of 360 ms.
  static constexpr Duration kRevocationTimeout = 1800ms;
  // A site that only dials out takes this long to notice the restart and dial again.
  static constexpr Duration kAirStateTimeout = 5s;

  // Covers a lost heartbeat of another site.
  static constexpr Duration kIsolationTimeout = 3200ms;
  // While its successor runs, a replaced gateway gets a notice for each dial, about every 2 s.
  static constexpr Duration kReplacementTimeout = 10s;

  StartBarrier(const GatewayContext& context, const SecurityProvider& security, const SiteDirectory& directory,
               AirSwitch& air_switch)
      : context_(context), security_(security), directory_(directory), air_switch_(air_switch) {}

  void advance(TimePoint now);

  // Meanwhile no client and no other site is sent a frame or a track's message.
  [[nodiscard]] bool awaits_revocations() const { return report_.awaits_revocations || has_successor_; }
  // A peer has recently refused this gateway for a newer process.
  [[nodiscard]] bool has_successor() const { return has_successor_; }
  // Meanwhile only viewers inside the studio may be sent its sources.
  [[nodiscard]] bool is_replaced() const { return last_peer_before_notice_.has_value(); }
  // Meanwhile outside viewers are sent nothing of the own site.
  [[nodiscard]] bool awaits_air_state() const { return report_.awaits_air_state; }

 private:
  void update_waits(TimePoint now);
  void update_replacement(TimePoint now);
  [[nodiscard]] PeerId find_last_peer() const;
  // Whether a gateway that does not await its peers has answered in a session that is newer than last_peer's.
  [[nodiscard]] bool has_answer_after(PeerId last_peer, bool needs_other_site = false) const;
  [[nodiscard]] bool knows_other_site() const;
  [[nodiscard]] bool is_contact_required() const;
  [[nodiscard]] bool has_lost_contact(TimePoint now);
  // With covers_directory, every site in the directory counts as if it were among `peers`.
  [[nodiscard]] bool covers_known_peers(const std::vector<PeerId>& peers, bool covers_directory = false) const;

  const GatewayContext& context_;
  const SecurityProvider& security_;
  const SiteDirectory& directory_;
  AirSwitch& air_switch_;
  TimePoint start_time_ = kNever;
  uint64_t replacement_notice_count_ = 0;
  std::optional<PeerId> last_peer_before_notice_;
  uint64_t credential_refusal_count_ = 0;
  std::optional<PeerId> last_peer_before_refusal_;
  PeerId refusing_peer_ = PeerId::kNone;  // If one process with a session has sent all of the pending refusals.
  TimePoint refusal_time_ = kDistantPast;
  TimePoint notice_time_ = kDistantPast;
  bool has_successor_ = false;
  bool is_revoked_ = false;  // By the own list. It acts like a refusal that never ends.
  TimePoint contact_time_ = kDistantPast;
  StartReport report_{.awaits_peers = true};
};

}  // namespace viewcast

// A starting gateway's disk may be old or empty, so it waits for its peers' revocations and its siblings' air state.
// The wait ends
// - when a sibling that has ended its own wait has answered;
// - when every known sibling and site has answered, and each of those has reached its own peers;
// - when every sibling has answered, and another site that started at the same time has reached every known site; or
// - at kRevocationTimeout, or at kListTransferTimeout while a peer is still sending a newer list.
//
// The answer is a peer's StartReport. It counts once this gateway also has the revocations and the sites that it
// announces, and a sibling's AirReport, because those arrive in other messages.
//
// The peers refuse a gateway that a newer process has replaced, so it misses their revocations. After each notice of
// that, it serves nobody until a gateway that does not itself await its peers has answered in a new session, or until
// the notices have stopped for kReplacementTimeout. It is then like any gateway that is cut off, and must serve its own
// studio.
#pragma once

#include "core/gateway_context/site_directory.h"
#include "core/privacy/air_switch.h"
#include "core/privacy/contact_monitor.h"
#include "core/session/security_provider.h"

namespace viewcast {

// The sender's progress through its StartBarrier.
struct StartReport {
  static constexpr bool kIsCompact = true;

  bool awaits_peers = true;              // A sibling or a site that the sender knows has not answered it yet.
  bool has_every_site_answered = false;  // All of them have answered, and the sender started only seconds ago.
  bool awaits_revocations = true;
  uint64_t revocation_version = 0;
  uint64_t site_count = 0;               // In the sender's directory.
  std::optional<ContactReport> contact;  // Absent if it is empty, as it usually is.

  bool operator==(const StartReport&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.awaits_peers, self.has_every_site_answered, self.awaits_revocations, self.revocation_version,
                    self.site_count, self.contact);
  }
};

class StartBarrier {
 public:
  // A session to another site opens within this time, at a round trip of 360 ms.
  static constexpr Duration kRevocationTimeout = 1800ms;
  // The largest list takes 17 s at the lowest rate of a DeferrableBudget.
  static constexpr Duration kListTransferTimeout = 20s;
  // A site that only dials out takes this long to notice the restart and dial again.
  static constexpr Duration kJointStartWindow = 5s;
  // While its successor runs, a replaced gateway gets a notice for each dial, about every 2 s.
  static constexpr Duration kReplacementTimeout = 10s;

  StartBarrier(GatewayContext& context, const SecurityProvider& security, const SiteDirectory& directory,
               const AirSwitch& air_switch)
      : context_(context),
        security_(security),
        directory_(directory),
        air_switch_(air_switch),
        contact_(context, directory) {}

  void add_gateway(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  void receive_report(TimePoint now, PeerId peer, ByteSpan bytes);
  void advance(TimePoint now, bool is_stopping);
  void mark_previous_processes_stopped(uint16_t gateway_index) {
    contact_.mark_previous_processes_stopped(gateway_index);
  }

  // Meanwhile no client and no other site is sent a frame or a track's message.
  [[nodiscard]] bool awaits_revocations() const { return report_.awaits_revocations || has_successor_; }
  // A peer has recently refused this gateway for a newer process.
  [[nodiscard]] bool has_successor() const { return has_successor_; }
  [[nodiscard]] const ContactStatus& get_contact_status() const { return contact_.get_status(); }

 private:
  void send_report(TimePoint now, PeerId peer);
  void update_wait();
  [[nodiscard]] Duration get_wait_timeout() const;
  void update_replacement(TimePoint now);
  // With covers_directory, every site in the directory counts as if it were among `peers`.
  [[nodiscard]] bool covers_known_peers(const std::vector<PeerId>& peers, bool covers_directory = false) const;

  GatewayContext& context_;
  const SecurityProvider& security_;
  const SiteDirectory& directory_;
  const AirSwitch& air_switch_;
  ContactMonitor contact_;
  TimePoint start_time_ = kNever;
  uint64_t replacement_notice_count_ = 0;
  std::optional<PeerId> last_peer_before_notice_;  // Empty once the newest notice has its answer.
  TimePoint notice_time_ = kDistantPast;
  bool has_successor_ = false;
  StartReport report_;
  StartReport sent_report_;
  std::map<PeerId, StartReport> answers_;
};

}  // namespace viewcast

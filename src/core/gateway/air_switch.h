// Keeps a site's own frames and messages inside it while they are off the air. docs/privacy.md states the promise.
//
// Every gateway holds the AirLedger of its own site and of each site that it has met, and its host stores them. Two
// gateways of different sites exchange those two sites' ledgers when they connect and after each change; siblings
// exchange all. Three rules make the promise hold:
// - A gateway sends nothing of its own to another gateway before it has merged that gateway's copy.
// - A gateway discards what a site sends to it while that site's ledger says off the air, which covers a sender that
//   was paused or cut off from its sibling during the command.
// - After `air on`, only what was captured later leaves.
//
// Beside the ledger, siblings share a volatile AirState that no disk and no other site holds. site.starts_off_air puts
// an `off` there, so that a site is off the air once all of its gateways have restarted.
#pragma once

#include <map>
#include <set>

#include "core/gateway/gateway_context.h"
#include "core/wire/air_ledger.h"

namespace viewcast {

class NeighborTable;

// Covers a disk's flush, and the longest round trip between sites with a few retransmissions.
inline constexpr Duration kAirConfirmationTimeout = 2s;

// The own site's state just after a command. A gateway whose state includes it has the command.
struct AirReceipt {
  AirLedger ledger;
  AirState volatile_state;
};

struct AirConfirmation {
  bool is_stored = false;                      // On this gateway's disk.
  std::vector<uint16_t> unconfirmed_gateways;  // The indexes of siblings.
  std::vector<std::string> unconfirmed_sites;  // Of those with a session to this gateway.
  size_t confirmed_site_count = 0;

  // A gateway that reaches no other site cannot tell whether a missing sibling does.
  [[nodiscard]] bool is_confirmed_by_peers() const {
    return unconfirmed_gateways.empty() || (unconfirmed_sites.empty() && confirmed_site_count > 0);
  }
  [[nodiscard]] bool is_complete() const { return is_stored && is_confirmed_by_peers(); }
};

class AirSwitch {
 public:
  // issuer_id differs from that of every other process of the site, past ones included.
  AirSwitch(GatewayContext& context, const NeighborTable& neighbors, uint64_t issuer_id);

  void add_gateway(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer) { gateways_.erase(peer); }
  // Takes Topic::kAirReport and Topic::kAirLedgers.
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Without camera_index, the command is for every camera and for the audio and data tracks.
  AirReceipt apply_command(TimePoint now, bool is_off_air, std::optional<uint16_t> camera_index);
  // True once after each change of get_state.
  bool take_change() { return std::exchange(is_changed_, false); }

  // The host writes each result of take_unsaved_bytes durably, and then passes it to mark_stored. Before the first
  // advance it passes what it last wrote, if anything, to restore_bytes. Malformed bytes return false, and start the
  // gateway off the air.
  std::optional<ByteVector> take_unsaved_bytes();
  void mark_stored(TimePoint now, ByteSpan bytes);
  bool restore_bytes(TimePoint now, ByteSpan bytes);

  [[nodiscard]] const AirState& get_state() const { return state_; }
  [[nodiscard]] AirConfirmation get_confirmation(const AirReceipt& receipt) const;
  // When this gateway last learned of a new `off` command. An `on` that was requested earlier must not be applied.
  [[nodiscard]] TimePoint get_last_off_time() const { return last_off_time_; }
  // Whether another site's gateway has sent its copy of the own site's ledger.
  [[nodiscard]] bool has_heard_other_site() const { return has_heard_other_site_; }

  // In these two, an empty camera_index stands for the audio and data tracks.
  // Whether what the own site captured at earliest_capture_time or later may go to `peer`, which is outside the site.
  [[nodiscard]] bool may_leave_site(PeerId peer, std::optional<uint16_t> camera_index,
                                    TimePoint earliest_capture_time) const;
  // False if `peer` is a gateway of the site `source`, whose ledger says that this is off the air.
  [[nodiscard]] bool may_enter_site(PeerId peer, SiteId source, std::optional<uint16_t> camera_index) const;

 private:
  // What a connected gateway has reported about the own site.
  struct GatewayReport {
    bool has_ledgers = true;  // False for release 0.2.0, which has only the volatile state.
    std::optional<AirLedger> ledger;
    AirLedger stored_ledger;
    AirReport volatile_report;
  };

  void merge_ledgers(const AirLedgers& message, std::optional<SiteId> sender_site);
  void add_volatile_command(AirCommand command);
  [[nodiscard]] bool has_gateway(SiteId site, bool has_ledgers) const;
  // Call it after any change of ledgers_ or volatile_state_.
  void update_state(TimePoint now);
  void send_reports(TimePoint now, PeerId peer);
  [[nodiscard]] AirLedgers collect_ledgers_in_force() const;
  [[nodiscard]] AirLedger find_own_ledger(const AirLedgers& message) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  uint64_t issuer_id_;
  uint64_t off_version_ = 0;

  std::map<SiteId, AirLedger> ledgers_;  // Always has the own site.
  std::set<SiteId> changed_sites_;       // Since update_state.
  AirState volatile_state_;
  AirLedger stored_ledger_;
  bool has_heard_other_site_ = false;
  bool has_unsaved_change_ = false;
  std::map<PeerId, GatewayReport> gateways_;

  // update_state derives these.
  AirLedger applied_ledger_;
  AirState state_;
  // What was captured earlier stays in the site. A camera without an entry has the time of the empty key.
  std::map<std::optional<uint16_t>, TimePoint> on_air_times_{{std::nullopt, kDistantPast}};
  TimePoint last_off_time_ = kDistantPast;
  bool is_changed_ = false;
};

}  // namespace viewcast

// A gateway's part in the air state: it takes commands, exchanges its AirReplica with its siblings and the site's
// publishers, and collects their acknowledgements. docs/privacy.md states the promise. Other sites hold no copy.
//
// The host stores the ledger, so an `off` outlasts every restart on an intact disk. An `on` is never stored. Without
// site.starts_off_air, each start counts as an `on` that precedes every `off`.
#pragma once

#include <map>
#include <set>

#include "core/gateway_context/gateway_context.h"
#include "core/privacy/air_rules.h"

namespace viewcast {

// Covers a disk's flush, and a few retransmissions.
inline constexpr Duration kAirConfirmationTimeout = 2s;

// A command, and the history just after it. A process whose history includes that has the command.
struct AirReceipt {
  AirHistory history;
  bool is_off_air = false;
  std::optional<uint16_t> camera_index;
};

// The names of sources in AirConfirmation, which are those of their credential files.
inline std::string format_camera_source(uint16_t camera_index) {
  return "camera-" + std::to_string(camera_index);
}

class AirSwitch {
 public:
  // issuer_id differs from that of every other process of the site, past ones included.
  AirSwitch(GatewayContext& context, uint64_t issuer_id);

  // Ignores viewers and other sites' gateways.
  void add_peer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  void advance(TimePoint now, ProcessPhase phase);
  void receive_report(TimePoint now, PeerId peer, ByteSpan bytes);
  // Without camera_index, the command is for every camera and for the audio and data tracks.
  AirReceipt apply_command(TimePoint now, bool is_off_air, std::optional<uint16_t> camera_index);
  // True once after each change of get_state.
  bool take_change();

  // The host writes each result of take_unsaved_ledger durably, and then passes it to mark_stored. Before the first
  // advance it passes each ledger that it finds to restore_ledger, which returns false for a malformed one.
  std::optional<AirLedger> take_unsaved_ledger();
  void mark_stored(TimePoint now, AirLedger ledger);
  bool restore_ledger(TimePoint now, const AirLedger& ledger);

  [[nodiscard]] const AirReplica& get_replica() const { return replica_; }
  [[nodiscard]] const AirState& get_state() const { return replica_.get_state(); }
  [[nodiscard]] bool has_report(PeerId peer) const { return reports_.at(peer).has_value(); }
  [[nodiscard]] AirConfirmation get_confirmation(const AirReceipt& receipt) const;

 private:
  void send_report(TimePoint now, PeerId peer);
  void send_reports(TimePoint now);
  [[nodiscard]] std::vector<uint16_t> list_unconfirmed_gateways(const AirReceipt& receipt) const;
  // The sources that a command concerns, whether or not they are connected.
  [[nodiscard]] std::set<std::string> list_expected_sources(std::optional<uint16_t> camera_index) const;

  GatewayContext& context_;
  uint64_t issuer_id_;
  AirReplica replica_;
  ProcessPhase phase_ = ProcessPhase::kStarting;
  std::map<PeerId, std::optional<AirReport>> reports_;  // The newest of each sibling and publisher.
  // Tracks whose publisher vanished without ProcessPhase::kClosed. At most kMaxDataTrackCount.
  std::set<std::string> lost_tracks_;
  AirLedger stored_ledger_;
  // What the peers, take_unsaved_ledger's caller and take_change's caller have been given.
  uint64_t sent_revision_ = 0;
  std::optional<uint64_t> saved_revision_;
  std::optional<AirLedger> saved_ledger_;
  AirState announced_state_;
};

}  // namespace viewcast

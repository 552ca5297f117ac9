// A gateway's part in the air state: it takes commands, exchanges its AirReplica with its siblings and the site's
// publishers, and collects their acknowledgements. docs/privacy.md states the promise. Other sites hold no copy.
//
// The host stores the ledger, so an `off` outlasts every restart on an intact disk. An `on` is never stored. Without
// site.starts_off_air, each start counts as an `on` that precedes every `off`.
//
// One invariant covers a gateway that is cut off and replaced: an `off` at any other gateway either names a source as
// unconfirmed, or that source reaches no outside viewer. A gateway without contact serves only sources that dial
// every gateway, and that its file lists or a peer has recorded, because a sibling or a replacement names those.
// journal/replaced-gateways.md proves what no rule can cover.
#pragma once

#include <map>
#include <set>

#include "core/gateway_context/gateway_context.h"
#include "core/privacy/air_rules.h"
#include "core/privacy/contact_monitor.h"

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
inline std::string format_track_source(const std::string& track_name) {
  return "track-" + track_name;
}

class AirSwitch {
 public:
  using SourceMap = std::map<std::string, std::optional<uint16_t>>;

  // issuer_id differs from that of every other process of the site, past ones included.
  AirSwitch(GatewayContext& context, uint64_t issuer_id);

  // Ignores viewers and other sites' gateways.
  void add_peer(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  // `contact` must outlive this object's last use.
  void advance(TimePoint now, ProcessPhase phase, const ContactStatus& contact);
  void receive_report(TimePoint now, PeerId peer, ByteSpan bytes);
  // Without camera_index, the command is for every camera and for the audio and data tracks.
  AirReceipt apply_command(TimePoint now, bool is_off_air, std::optional<uint16_t> camera_index);
  // True once after each change of get_state or get_withheld_sources.
  bool take_change();

  // The host writes each result of take_unsaved_ledger durably, and then passes it to mark_stored. Before the first
  // advance it passes each ledger that it finds to restore_ledger, which returns false for a malformed one.
  std::optional<AirLedger> take_unsaved_ledger();
  void mark_stored(TimePoint now, AirLedger ledger);
  bool restore_ledger(TimePoint now, const AirLedger& ledger);

  [[nodiscard]] ProcessPhase get_phase() const { return phase_; }
  [[nodiscard]] const AirReplica& get_replica() const { return replica_; }
  [[nodiscard]] const AirState& get_state() const { return replica_.get_state(); }
  // The sources that stay inside although they may be on the air, until the next contact or an `on` at this gateway.
  // Each has its camera's index, unless it is a track.
  [[nodiscard]] const SourceMap& get_withheld_sources() const { return withheld_sources_; }
  // The sources that the peers must record: those that have dialed every gateway, except for the cameras of the file.
  [[nodiscard]] const std::set<std::string>& get_announced_sources() const { return announced_sources_; }
  [[nodiscard]] bool has_taken_on_command() const { return last_on_time_ != kDistantPast; }
  [[nodiscard]] const ContactStatus& get_contact_status() const { return *contact_; }
  [[nodiscard]] bool has_report(PeerId peer) const { return reports_.at(peer).has_value(); }
  [[nodiscard]] AirConfirmation get_confirmation(const AirReceipt& receipt) const;
  // The indexes of the cameras that the file lists, or that have connected to this process or an earlier one.
  [[nodiscard]] std::set<uint16_t> list_known_cameras() const;

 private:
  enum class SourceState : uint8_t {
    kConfigured,  // The gateway's file lists it, and it has never connected to this gateway.
    kStored,      // Only an earlier process of this gateway, or the command, names it.
    kOpen,        // It has connected, and may be running, with or without a session.
    kClosed,      // It has reported ProcessPhase::kClosed.
  };
  struct Source {
    SourceState state = SourceState::kOpen;
    std::optional<uint16_t> camera_index;
    bool dials_every_gateway = true;
  };

  void record_source(const Peer& publisher, const AirReport& report);
  void update_withheld_sources();
  [[nodiscard]] bool needs_acknowledgement(SourceState state, bool is_off_air) const;
  [[nodiscard]] Duration get_join_delay() const;
  void send_report(TimePoint now, PeerId peer);
  void send_reports(TimePoint now);
  [[nodiscard]] std::vector<uint16_t> list_unconfirmed_gateways(const AirReceipt& receipt) const;
  // The sources that a command concerns, whether or not they are connected.
  [[nodiscard]] std::map<std::string, SourceState> list_sources(std::optional<uint16_t> camera_index) const;

  GatewayContext& context_;
  uint64_t issuer_id_;
  AirReplica replica_;
  ProcessPhase phase_ = ProcessPhase::kStarting;
  std::map<PeerId, std::optional<AirReport>> reports_;  // The newest of each sibling and publisher.
  // By name. It has one entry for each credential that has connected, except for closed tracks.
  std::map<std::string, Source> sources_;
  std::set<std::string> announced_sources_;
  const ContactStatus* contact_;
  TimePoint last_on_time_ = kDistantPast;  // Of a command at this gateway.
  SourceMap withheld_sources_;
  AirLedger stored_ledger_;
  // What the peers, take_unsaved_ledger's caller and take_change's caller have been given.
  uint64_t sent_revision_ = 0;
  std::optional<uint64_t> saved_revision_;
  std::optional<AirLedger> saved_ledger_;
  AirState announced_state_;
  SourceMap announced_withheld_sources_;
};

}  // namespace viewcast

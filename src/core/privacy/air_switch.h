// Keeps a site's own frames and messages inside it while they are off the air. docs/privacy.md states the promise.
//
// Every gateway holds the AirLedger of its own site and of each site that it has met, and its host stores them. Two
// gateways of different sites exchange those two sites' ledgers when they connect and after each change, together with
// the `off` commands in force at third sites; siblings exchange all. A gateway also passes on the end of each `off`
// that a peer holds, which would otherwise return once its site has forgotten the issuer. These rules make the promise
// hold:
// - An `off` is confirmed only once every gateway of the site has stored it.
// - A gateway sends nothing of its own to another gateway before it has merged that gateway's copy.
// - A gateway discards what a site sends to it while that site's ledger says off the air, which limits the harm from a
//   sender that has not confirmed.
// - After `air on`, only what was captured later leaves. A gateway dates an `on` when it learns of it, unless a sibling
//   or its own disk has the same commands and states how long the source has been on the air.
//
// Beside the ledger, siblings share a volatile AirState that no disk and no other site holds. site.starts_off_air puts
// an `off` there, so that a site is off the air once all of its gateways have restarted. Another site cannot pass on
// the end of that `off`, so it confirms no `on` while it follows a sibling that still has it.
#pragma once

#include <map>
#include <set>

#include "core/gateway_context/gateway_context.h"
#include "core/wire/air_ledger.h"

namespace viewcast {

class NeighborTable;

// Covers a disk's flush, and the longest round trip between sites with a few retransmissions.
inline constexpr Duration kAirConfirmationTimeout = 2s;

// The own site's state just after a command. A gateway whose state includes it has the command.
struct AirReceipt {
  AirLedger ledger;
  AirState volatile_state;
  bool is_off_air = false;  // Of the command.
  std::optional<uint16_t> camera_index;
  TimePoint command_time = kDistantPast;
};

struct AirConfirmation {
  bool is_stored = false;                      // On this gateway's disk.
  std::vector<uint16_t> unconfirmed_gateways;  // The indexes of siblings.
  std::vector<std::string> unconfirmed_sites;  // Of those with a session to this gateway.
  size_t confirmed_site_count = 0;
  // A sibling that missed an `off` sends to its own outside viewers, whereas one that missed an `on` leaks nothing and
  // learns of it from the other sites.
  bool needs_every_gateway = true;
  // A site's only gateway has no sibling to vouch for it. A refusal of its credential may be on its way until another
  // site has confirmed the `off`, or until kAirConfirmationTimeout.
  bool may_be_refused = false;

  [[nodiscard]] bool is_confirmed_by_peers() const {
    return unconfirmed_gateways.empty() ||
           (!needs_every_gateway && unconfirmed_sites.empty() && confirmed_site_count > 0);
  }
  [[nodiscard]] bool is_complete() const { return is_stored && is_confirmed_by_peers(); }
};

// What is known of the stored state that a gateway started with.
enum class AirStateOrigin : uint8_t {
  kCurrent,     // It is from this boot of the machine, or another gateway or a command has confirmed it since.
  kUnverified,  // It is from an earlier boot, so the whole disk may be an older image.
  kIsolated,    // The gateway stored it while it was isolated, or while a loss of contact would isolate it.
  kRestored,    // Its file is a copy, as from a backup.
};

class AirSwitch {
 public:
  // issuer_id differs from that of every other process of the site, past ones included.
  AirSwitch(GatewayContext& context, const NeighborTable& neighbors, uint64_t issuer_id);

  void add_gateway(TimePoint now, PeerId peer);
  void remove_peer(PeerId peer);
  void advance(TimePoint now);
  // Takes Topic::kAirReport and Topic::kAirLedgers.
  void receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes);
  // Without camera_index, the command is for every camera and for the audio and data tracks.
  AirReceipt apply_command(TimePoint now, bool is_off_air, std::optional<uint16_t> camera_index);
  // True once after each change of get_state or refuses_outside_viewers.
  bool take_change() { return std::exchange(is_changed_, false); }

  // The host writes each result of take_unsaved_bytes durably, and then passes it to mark_stored. Before the first
  // advance it passes each file that it finds to restore_bytes. Malformed bytes return false, and act as an `off`.
  std::optional<ByteVector> take_unsaved_bytes();
  void mark_stored(TimePoint now, ByteSpan bytes);
  bool restore_bytes(TimePoint now, ByteSpan bytes);
  // The host found no file. If other sites are configured, they may hold an `off`: unless one of them or a sibling
  // brings the state before the StartBarrier ends, the site is off the air until that happens, or until an `on`.
  void mark_state_missing();
  // kRestored acts like mark_state_missing, but at once and at any site. kUnverified applies only if other sites are
  // configured, and kIsolated acts like it at any site; see StartBarrier. The host stores the result of
  // get_state_origin with the bytes.
  void set_state_origin(TimePoint now, AirStateOrigin origin);
  [[nodiscard]] AirStateOrigin get_state_origin() const { return state_origin_; }
  // The restored state is not in the file that the host writes.
  void request_save() {
    stored_ledger_ = {};
    has_unsaved_change_ = true;
  }

  // A replaced gateway has no session to the newer process with its index, which therefore never confirms.
  void set_replaced(bool is_replaced);
  // Whether a peer has refused this credential, and no answer has followed. The host stores it for the next start.
  void set_refused(bool is_refused) { is_refused_ = is_refused; }
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  // Whether a sibling or another site is configured, or has answered since the start.
  [[nodiscard]] bool knows_other_gateway() const;
  // An isolated gateway may have missed a confirmed `off`. Its outside viewers are refused until the isolation ends, or
  // until an `on` for the whole site. Without is_stored, a restart also ends it.
  void set_isolated(bool is_isolated, bool is_stored = true);
  [[nodiscard]] bool refuses_outside_viewers() const { return is_isolated_ && !has_on_since_isolation_; }
  // Whether a loss of contact would isolate this gateway.
  void set_contact_required(bool is_required) { is_contact_required_ = is_required; }
  // Whether a process that starts from this state is isolated until it has contact.
  [[nodiscard]] bool is_isolated_after_restart() const {
    return is_isolated_ ? is_isolation_stored_ && !has_on_since_isolation_ : is_contact_required_;
  }
  // When this gateway last exchanged packets with one whose copy of the state it has. kDistantPast if it never did.
  TimePoint update_contact_time();

  // StartReports travel with the ledgers, so that a peer's answer implies its copy of the state.
  void set_start_report(TimePoint now, const StartReport& report);
  [[nodiscard]] std::vector<std::pair<PeerId, StartReport>> list_start_reports() const;

  [[nodiscard]] const AirState& get_state() const { return state_; }
  [[nodiscard]] AirConfirmation get_confirmation(const AirReceipt& receipt) const;
  // When this gateway last learned of a new `off` command. An `on` that was requested earlier must not be applied.
  [[nodiscard]] TimePoint get_last_off_time() const { return last_off_time_; }
  // Whether the site is off the air as mark_state_missing describes.
  [[nodiscard]] bool is_off_for_missing_state() const {
    return is_state_missing_ && (!start_report_.awaits_air_state || state_origin_ == AirStateOrigin::kRestored);
  }

  // In these functions, an empty camera_index stands for the audio and data tracks.
  // How often the source has returned to the air since the start.
  [[nodiscard]] uint64_t get_on_air_count(std::optional<uint16_t> camera_index) const {
    return get_source(camera_index).on_air_count;
  }
  // Whether what the own site captured at earliest_capture_time or later may go to `peer`, which is outside the site.
  [[nodiscard]] bool may_leave_site(PeerId peer, std::optional<uint16_t> camera_index,
                                    TimePoint earliest_capture_time) const;
  // False if `peer` is a gateway of the site `source`, whose ledger says that this is off the air.
  [[nodiscard]] bool may_enter_site(PeerId peer, SiteId source, std::optional<uint16_t> camera_index) const;
  // Whether the other site `source` may have captured this before an `on` that this gateway has just learned. Such
  // frames come from the queue of a gateway that was cut off during both commands. AirLedgerAge dates the `on`.
  [[nodiscard]] bool was_off_air(SiteId source, std::optional<uint16_t> camera_index, TimePoint capture_time) const;

 private:
  struct Source {
    TimePoint on_air_time = kDistantPast;  // What was captured earlier stays in the site.
    uint64_t on_air_count = 0;
  };

  struct EndedState {
    AirState state;
    AirState next_state;
    TimePoint end_time;    // An upper bound of the time of the commands that replaced `state` with next_state.
    TimePoint merge_time;  // When this gateway learned of them.
  };

  // What a connected gateway has reported about the own site.
  struct GatewayReport {
    bool has_ledgers = true;    // False for release 0.2.0, which has only the volatile state.
    bool has_air_guard = true;  // False up to release 0.3.0, which may serve outside viewers off the air.
    std::optional<AirLedger> ledger;
    StartReport start_report;  // Valid with `ledger`.
    AirLedger stored_ledger;
    AirReport volatile_report;
    AirState initial_off_state;  // This and followed_off_state are those of the peer's newest AirLedgers.
    AirState followed_off_state;
    AirState sent_followed_off_state;
    std::map<SiteId, std::set<uint64_t>> off_issuer_ids;  // Of third sites, with an `off` that the peer may hold.
    // A retransmission repeats old ledger_ages, so the report is renewed until each exceeds the lifetime of a frame.
    TimePoint renewal_time = kNever;
  };

  void merge_ledgers(TimePoint now, const AirLedgers& message);
  [[nodiscard]] const Source& get_source(std::optional<uint16_t> camera_index) const;
  [[nodiscard]] std::vector<OnAirDuration> list_on_air_durations(TimePoint now) const;
  // Call it after update_state.
  void apply_on_air_durations(TimePoint now, const AirLedgers& message);
  void add_off_command(std::optional<uint16_t> camera_index);
  void mark_state_known();
  void record_contact(TimePoint now);
  [[nodiscard]] bool has_configured_site() const;
  void add_volatile_command(AirCommand command);
  [[nodiscard]] bool has_gateway(SiteId site, bool has_ledgers) const;
  // Call it after any change of ledgers_ or volatile_state_.
  void update_state(TimePoint now);
  void send_reports(TimePoint now, PeerId peer);
  // Whether the remote gateway `peer` may follow a sibling that lacks the `on` of `receipt` in its volatile state.
  [[nodiscard]] bool may_follow_initial_off(PeerId peer, const AirReceipt& receipt) const;
  // AirLedgers::followed_off_state for `peer`.
  [[nodiscard]] AirState get_followed_off_state(PeerId peer) const;
  // Returns true if `message` from `peer` has a third site's `off` that has ended.
  bool record_off_issuers(PeerId peer, const AirLedgers& message);
  [[nodiscard]] AirLedgers collect_ledgers_in_force(
      const std::map<SiteId, std::set<uint64_t>>& additional_issuer_ids = {}) const;
  [[nodiscard]] AirLedger find_own_ledger(const AirLedgers& message) const;

  GatewayContext& context_;
  const NeighborTable& neighbors_;
  uint64_t issuer_id_;
  uint64_t off_version_ = 0;

  std::map<SiteId, AirLedger> ledgers_;  // Always has the own site.
  std::set<SiteId> changed_sites_;       // Since update_state.
  // For each entry of ledgers_ that has a command, an upper bound of the time of its newest one.
  std::map<SiteId, TimePoint> command_times_;
  AirState volatile_state_;
  std::multimap<SiteId, EndedState> ended_states_;  // Of other sites, until their frames have expired.
  AirLedger stored_ledger_;
  StartReport start_report_{.awaits_peers = true};
  bool is_state_missing_ = false;
  AirStateOrigin state_origin_ = AirStateOrigin::kCurrent;
  bool is_replaced_ = false;
  bool is_refused_ = false;
  bool is_isolated_ = false;
  bool is_isolation_stored_ = true;
  bool is_contact_required_ = false;
  bool has_on_since_isolation_ = false;
  TimePoint contact_time_ = kDistantPast;
  bool has_lost_off_air_site_ = false;  // Since advance.
  bool has_unsaved_change_ = false;
  // The stored on-air durations are renewed at intervals that double, so each is at least half of the true one.
  TimePoint duration_save_time_ = kNever;
  Duration duration_save_interval_{};
  std::vector<OnAirDuration> unsaved_durations_;
  std::map<PeerId, GatewayReport> gateways_;

  // update_state derives these.
  AirLedger applied_ledger_;
  AirState state_;
  // A camera without an entry has that of the empty key.
  std::map<std::optional<uint16_t>, Source> sources_{{std::nullopt, Source()}};
  TimePoint last_off_time_ = kDistantPast;
  bool is_changed_ = false;
};

}  // namespace viewcast

// One process's copy of its site's air state. Every gateway and every publisher of the site holds one, and they
// exchange AirReports. Copies merge in any order, so the site remembers a command for as long as one of them runs.
//
//   kOffSinceStart --on--> kOn <--on-- kOffByCommand
//          |                '-----off---->   ^
//          '---------------------off---------'
//
// The copy also knows since when each source has been on the air. It dates an `on` when it learns of it, unless a peer
// that knows of every `off` in this copy states an earlier time.
#pragma once

#include <map>

#include "core/wire/air_ledger.h"

namespace viewcast {

enum class AirStatus : uint8_t {
  kOffSinceStart,  // No `off` is in force, and no process has reported an `on`.
  kOffByCommand,
  kOn,
};

// Every command that a process knows of.
struct AirHistory {
  AirLedger ledger;
  // Every source starts off the air here, and its first `on` ends that. No disk holds this part.
  AirState start_state{.commands = {{.is_off_air = true}}};

  [[nodiscard]] bool includes_history(const AirHistory& other) const;

  bool operator==(const AirHistory&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.ledger, self.start_state); }
};

// A lower bound of the time for which a source has been on the air.
struct OnAirDuration {
  std::optional<uint16_t> camera_index;  // None for the tracks, and for each camera without an entry.
  Duration duration{};                   // 0 while the source is off the air.

  static auto tie_fields(auto& self) { return std::tie(self.camera_index, self.duration); }
};

enum class ProcessPhase : uint8_t {
  kStarting,  // A gateway that still waits for its siblings, which may know of an `off`.
  kRunning,
  kClosed,  // A publisher that captures nothing more.
};

struct AirReport {
  static constexpr bool kIsCompact = true;

  AirHistory history;
  std::vector<OnAirDuration> on_air_durations;
  ProcessPhase phase = ProcessPhase::kStarting;
  bool is_stored = false;             // The ledger is on the sending gateway's disk.
  uint64_t dialed_address_count = 0;  // How many gateway addresses the sending publisher has.
  Duration join_delay{};  // From an `on` until the first frame that the sending gateway can get to every site.
  // A publisher raises it to ask for the present state. A gateway repeats the last one of the recipient.
  uint64_t query_number = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.history, self.on_air_durations, self.phase, self.is_stored, self.dialed_address_count,
                    self.join_delay, self.query_number);
  }
};

// In a command, an empty camera_index stands for the whole site. In a query, it stands for the audio and data tracks.
class AirReplica {
 public:
  // issuer_id differs from that of every other process of the site, past ones included.
  void add_off_command(TimePoint now, uint64_t issuer_id, std::optional<uint16_t> camera_index);
  void add_on_command(TimePoint now, std::optional<uint16_t> camera_index);
  // Returns false, and changes nothing, if `report` is malformed or exceeds AirLedger::kMaxCommandCount.
  bool merge_report(TimePoint now, const AirReport& report);
  [[nodiscard]] AirReport make_report(TimePoint now, ProcessPhase phase) const;

  [[nodiscard]] const AirHistory& get_history() const { return history_; }
  [[nodiscard]] const AirState& get_state() const { return state_; }
  [[nodiscard]] AirStatus get_status(std::optional<uint16_t> camera_index) const;
  // Whether the source has been off the air at any time since earliest_capture_time.
  [[nodiscard]] bool is_private(std::optional<uint16_t> camera_index, TimePoint earliest_capture_time) const {
    return earliest_capture_time < get_source(camera_index).on_air_time;
  }
  // AirLedger::compute_off_digest of this copy.
  [[nodiscard]] uint32_t get_off_digest() const { return sources_.at(std::nullopt).off_digests.back(); }
  // Whether a process with this digest knows of every `off` that this copy has for the source.
  [[nodiscard]] bool is_current_digest(std::optional<uint16_t> camera_index, uint32_t off_digest) const;
  // How often the source has gone on the air since the start.
  [[nodiscard]] uint64_t get_on_air_count(std::optional<uint16_t> camera_index) const {
    return get_source(camera_index).on_air_count;
  }
  // When this process last learned of a new `off` command.
  [[nodiscard]] TimePoint get_last_off_time() const { return last_off_time_; }
  // Rises whenever the peers need a new report.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

 private:
  struct Source {
    TimePoint on_air_time = kNever;  // kNever exactly while the source is off the air.
    uint64_t on_air_count = 0;
    // The ledger's digests since the source was last off the air, oldest first. An `off` for another camera adds one.
    std::vector<uint32_t> off_digests{0};
  };

  void set_history(TimePoint now, AirHistory history);
  void apply_durations(TimePoint now, const std::vector<OnAirDuration>& durations);
  [[nodiscard]] const Source& get_source(std::optional<uint16_t> camera_index) const;

  AirHistory history_;
  AirState state_ = history_.start_state;
  // A camera without an entry has that of the empty key.
  std::map<std::optional<uint16_t>, Source> sources_{{std::nullopt, {kNever, 0, {0}}}};
  TimePoint last_off_time_ = kDistantPast;
  uint64_t off_version_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace viewcast

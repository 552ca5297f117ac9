// The epochs of this site's tracks: which run, which have ended, in what order, and with which last sequence number.
//
// The catalog lists the ended epochs with each track. So a reliable subscriber fetches the messages of a publisher that
// it has never received, and delivers an epoch only after the last message of its predecessor. An epoch ends when it is
// no longer admitted. If its publisher had only stalled, it runs again.
//
// Every gateway of the site has a table, and adds the entries of its siblings, so one restart loses none. Each also
// stores its table, so that after a restart of all of them a subscriber gets a gap for the messages that it lacks.
//
// Invariant: no message leaves the catalog because of its age, since an outage has no maximum duration. A track's old
// epochs shrink to two entries: the newest one, and a MergedDataEpoch for all earlier ones.
//
// Invariant: a stored record has the epoch's last sequence number, or is marked is_end_unknown. If neither the
// publisher nor a sibling supplies that number after a restart, the table adds a placeholder epoch with one message,
// which subscribers get as a gap.
#pragma once

#include <map>
#include <set>
#include <span>

#include "core/gateway_context/gateway_context.h"
#include "core/wire/data_summary.h"

namespace viewcast {

// An epoch as a gateway stores it for its next process.
struct DataEpochRecord {
  EndedDataEpoch epoch;
  uint64_t last_private_sequence = 0;
  TimePoint last_capture_time;
  TimePoint activity_time;
  bool is_end_unknown = false;  // Later messages may have arrived without a write.
  bool is_closed = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.epoch, self.last_private_sequence, self.last_capture_time, self.activity_time,
                    self.is_end_unknown, self.is_closed);
  }
};

class DataEpochTable {
 public:
  // Of a track's epochs that ended longer ago, only the newest with a message is listed.
  static constexpr Duration kRetentionTime = 10min;
  // Of all tracks. Past this or kMaxEndedEpochCount, the oldest epoch is unlisted, and joins its track's
  // MergedDataEpoch.
  static constexpr size_t kMaxSiteEpochCount = 128;

  struct Routes {
    std::vector<DataRoute> running_routes;
    std::vector<DataRoute> ended_routes;
  };

  explicit DataEpochTable(GatewayContext& context) : context_(context) {}

  // The packet must be authorized and of this site, and its capture time must be on this gateway's clock.
  void record_packet(TimePoint now, const DataPacket& packet);
  // Returns false, and adds nothing, if an entry is malformed.
  bool merge_entries(TimePoint now, PeerId sibling, std::span<const DataEpochEntry> entries);
  // Ends every other epoch, and returns the routes of this site's tracks.
  Routes update_epochs(TimePoint now, std::span<const DataTrackDescriptor> admitted_tracks);
  // No process but the gateways will have the epoch's messages. Returns false if it is unknown or already closed.
  bool close_epoch(const DataTrackId& track, uint32_t epoch);
  // Adds the valid records of an earlier process. Their times are on this one's clock.
  void restore_records(TimePoint now, std::span<const DataEpochRecord> records);

  // Of the epochs that have a message.
  [[nodiscard]] std::vector<DataEpochRecord> list_records() const;
  // It rises with each change of the records.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }
  // The last revision with a message that earlier records neither have nor announce with is_end_unknown.
  [[nodiscard]] uint64_t get_urgent_revision() const { return urgent_revision_; }
  // For the siblings, each track's in the order of the catalog.
  [[nodiscard]] std::vector<DataEpochEntry> list_entries(TimePoint now) const;
  // Null for an unknown epoch.
  [[nodiscard]] const DataSummary* find_summary(const DataTrackId& track, uint32_t epoch) const;
  // Whether the track has a later epoch. An unknown epoch precedes all others, except for those from before a
  // restore: its publisher may have started after their records were written, and has kDataLogDuration to reconnect.
  [[nodiscard]] bool has_successor(TimePoint now, const DataTrackId& track, uint32_t epoch) const;
  [[nodiscard]] bool is_closed(const DataTrackId& track, uint32_t epoch) const;
  // Whether the epoch has been silent for so long that its publisher, if it returns, has none of its messages.
  [[nodiscard]] bool is_log_expired(TimePoint now, const DataTrackId& track, uint32_t epoch) const;

 private:
  using Key = std::pair<DataTrackId, uint32_t>;
  struct Epoch {
    std::optional<DataTrackDescriptor> descriptor;  // A sibling's packets may precede it.
    DataSummary summary;
    TimePoint activity_time = kDistantPast;  // Of its newest packet or admission.
    TimePoint start_time = kDistantPast;     // When it was added, or last began to run.
    TimePoint message_time = kDistantPast;   // Of the last arrival of a new message.
    bool is_streaming = false;               // Its messages arrive too often for a write of each.
    bool is_end_unknown = false;             // Since a restore.
    bool is_running = false;
    bool is_listed = true;
    bool is_closed = false;
    uint64_t merged_sequence = 0;       // The last of its messages that its track's MergedEpoch covers.
    std::set<PeerId> running_siblings;  // Whose newest entry has no end_time, so they will state the end.
    Duration sibling_silence{};  // While is_end_unknown: how long this process has run without such a sibling alive.
  };
  struct MergedEpoch {
    DataTrackDescriptor descriptor;
    uint32_t newest_epoch = 0;
    uint64_t newest_last_sequence = 0;
    DataSummary summary;
    TimePoint activity_time = kDistantPast;
  };
  using Epochs = std::map<Key, Epoch>;

  // Null for a new epoch while the table is full.
  Epoch* find_or_add_epoch(const Key& key, TimePoint start_time);
  // Whether a sibling has admitted the epoch, and this gateway still admits its predecessor.
  [[nodiscard]] bool awaits_admission(TimePoint now, const Epochs::value_type& entry) const;
  // Unlists those past a limit, and returns the listed ended epochs, the newest first. The newest kMaxSiteEpochCount of
  // the unlisted ones stay in the table, because a subscriber may still request them.
  std::vector<Epochs::iterator> remove_old_epochs(TimePoint now);
  void merge_epoch(const Key& key, Epoch& epoch);
  // For each epoch whose end is unknown, once neither its publisher nor a sibling can state it.
  void add_placeholder_epochs(TimePoint now);
  // Null unless `epoch` is the id of the track's merged epoch.
  [[nodiscard]] const MergedEpoch* find_merged_epoch(const DataTrackId& track, uint32_t epoch) const;

  GatewayContext& context_;
  Epochs epochs_;
  std::map<DataTrackId, MergedEpoch> merged_epochs_;  // Past kMaxSiteEpochCount, the oldest is removed.
  uint64_t revision_ = 0;
  uint64_t urgent_revision_ = 0;
  TimePoint restore_time_ = kDistantPast;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace viewcast

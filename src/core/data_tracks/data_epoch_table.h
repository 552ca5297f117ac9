// The epochs of this site's tracks: which run, which have ended, in what order, and with which last sequence number.
//
// The catalog lists the ended epochs with each track. So a reliable subscriber fetches the messages of a publisher that
// it has never received, and delivers an epoch only after the last message of its predecessor. An epoch ends when it is
// no longer admitted. If its publisher had only stalled, it runs again.
//
// Every gateway of the site has a table, and adds the entries of its siblings, so one restart loses none.
#pragma once

#include <map>
#include <span>

#include "core/gateway_context/gateway_context.h"
#include "core/wire/data_summary.h"

namespace viewcast {

class DataEpochTable {
 public:
  // How long an ended epoch stays listed. It starts again when the site goes on the air.
  static constexpr Duration kRetentionTime = 10min;
  // Of all tracks. Past this or kMaxEndedEpochCount, the oldest epoch is unlisted.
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

  // For the siblings.
  [[nodiscard]] std::vector<DataEpochEntry> list_entries(TimePoint now) const;
  // Null for an unknown epoch.
  [[nodiscard]] const DataSummary* find_summary(const DataTrackId& track, uint32_t epoch) const;
  // Whether the track has a later epoch. An unknown epoch precedes all others.
  [[nodiscard]] bool has_successor(const DataTrackId& track, uint32_t epoch) const;
  // Whether the epoch has been silent for so long that its publisher, if it returns, has none of its messages.
  [[nodiscard]] bool is_log_expired(TimePoint now, const DataTrackId& track, uint32_t epoch) const;

 private:
  using Key = std::pair<DataTrackId, uint32_t>;
  struct Epoch {
    std::optional<DataTrackDescriptor> descriptor;  // A sibling's packets may precede it.
    DataSummary summary;
    TimePoint activity_time = kDistantPast;  // Of its newest packet or admission.
    TimePoint start_time = kDistantPast;     // When it was added, or last began to run.
    bool is_running = false;
    bool is_listed = true;
  };
  using Epochs = std::map<Key, Epoch>;

  // Null for a new epoch while the table is full.
  Epoch* find_or_add_epoch(const Key& key, TimePoint start_time);
  // Whether a sibling has admitted the epoch, and this gateway still admits its predecessor.
  [[nodiscard]] bool awaits_admission(TimePoint now, const Epochs::value_type& entry) const;
  // Unlists those past a limit, removes them later, and returns the listed ended epochs, the newest first.
  std::vector<Epochs::iterator> remove_old_epochs(TimePoint now);

  GatewayContext& context_;
  Epochs epochs_;
  TimePoint off_air_time_ = kDistantPast;  // Of the last update at which the site was off the air.
};

}  // namespace viewcast

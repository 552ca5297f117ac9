// Limits the data tracks that a site subscribes to, to the downlink's share for them.
//
// Tracks for the site itself precede those that it only relays. Within each kind, an admitted track stays admitted,
// except under a measured limit, where the smallest come first. A successor first admits the tracks whose packets its
// predecessor has lately passed to it. A site's only gateway has no such packets after a restart, so it admits last the
// tracks that its first subscribers report as refused.
#pragma once

#include <functional>
#include <set>

#include "core/data_tracks/data_router.h"

namespace viewcast {

class DataDownlink {
 public:
  // The highest priority first.
  enum class Demand : uint8_t { kLocal, kRelay, kNone };

  void record_sibling_packet(TimePoint now, const DataTrackId& track);
  // For each track in the first request of a subscriber's session.
  void record_initial_request(TimePoint now, const DataTrackId& track, bool was_refused);
  // `capacity` is the configured one, and `rate_limit` that of the downlink's DataLineLimit.
  void admit_tracks(TimePoint now, BitRate capacity, std::optional<BitRate> rate_limit,
                    const DataRouter::Selections& selections,
                    const std::function<Demand(const DataTrackId&)>& get_demand);

  [[nodiscard]] bool is_admitted(const DataTrackId& track) const { return tracks_.contains(track); }
  // Whether a remote track is admitted, or would be. `wire_rate` is that of one copy.
  [[nodiscard]] bool can_admit(const DataTrackId& track, BitRate wire_rate) const;

 private:
  std::set<DataTrackId> tracks_;
  std::map<DataTrackId, TimePoint> sibling_packet_times_;  // The newest, of at most kMaxDataTrackCount tracks.
  // Whether all initial requests report a track as refused. Kept until recovery_end_time_.
  std::map<DataTrackId, bool> initial_refusals_;
  TimePoint recovery_end_time_ = kNever;
  BitRate free_rate_;
};

}  // namespace viewcast

// One gateway's replica of the space's rigs and of the window that follows them. It has no master.
//
// Each site's record of its rigs is flooded, and expires unless the site renews it. Each of the first few sites with
// rigs that finds a better window proposes the next version, to take effect kMoveLeadTime later. Concurrent proposals
// are ordered by their proposers, so all gateways hold the same one after two floods, and make the move on the same
// tick. A gateway that learns of it too late selects other exposures meanwhile, which viewers detect from the capture
// times.
//
// Times are relative to points of the grid, which all gateways share. A translated time only has to identify its point,
// so clock errors do not accumulate over hops.
#pragma once

#include <map>
#include <span>

#include "core/clock/tick_schedule.h"

namespace viewcast {

// In every call, `points` is the grid without the window, and times are on the local clock.
class RigWindow {
 public:
  // Two floods of 400 ms, and a triggered camera's lookahead.
  static constexpr Duration kMoveLeadTime = 1s;
  // With more rigs than these, no gap is wider than the clock errors. The sites with the lowest ids are kept.
  static constexpr size_t kMaxSiteCount = 32;
  static constexpr size_t kMaxRigCountPerSite = 8;

  RigWindow(SiteId site, uint32_t proposer) : site_(site), proposer_(proposer) {}

  // The rigs' reference time is `now`. Only the site's active gateway calls this and plan_move.
  void set_local_rigs(TimePoint now, const TickSchedule& points, std::span<const RigPhase> rigs);
  void plan_move(TimePoint now, const TickSchedule& points);
  // Takes the window and the rigs of `phase`, which is of the same grid, where they are newer.
  void merge_phase(TimePoint now, const TickSchedule& points, const GridPhase& phase);
  // Call it after the grid has been steered. It also expires records.
  void follow_points(TimePoint now, const TickSchedule& points);

  [[nodiscard]] size_t get_site_count() const { return records_.size(); }
  void write_phase(GridPhase& phase) const;
  [[nodiscard]] TickSchedule get_ticks(const TickSchedule& points) const;

  enum class Change : uint8_t {
    kNone,
    kRenewal,
    kUrgent,    // Another gateway's new window, or a new rig.
    kProposal,  // This gateway's new window.
  };
  // What has changed since the last call.
  Change take_change();

 private:
  void merge_window(TimePoint now, const TickSchedule& points, const GridWindow& window);
  void store_record(SiteRigs record);

  SiteId site_;
  uint32_t proposer_;
  GridWindow window_;
  std::map<SiteId, SiteRigs> records_;
  Change change_ = Change::kNone;
};

}  // namespace viewcast

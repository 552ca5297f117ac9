// The periodic points that all sites of a space share, kept on one process's clock. RigWindow offsets the ticks from
// them.
//
// Each gateway starts a grid of its own, and takes over any peer's grid that has precedence: the older one, or among
// grids of about the same age the one with the lower id. A restarted site therefore follows the running space, and the
// space does not move. Holders of the same grid steer toward the mean phase of their neighbours, which cancels clock
// drift with no master; the grid's creator has no further role.
#pragma once

#include <span>

#include "core/clock/tick_schedule.h"
#include "core/wire/grid_messages.h"

namespace viewcast {

// Every GridPhase in this interface is on the local clock, and has the grid's frame rate.
class CaptureGrid {
 public:
  static constexpr Duration kSteerInterval = 250ms;

  CaptureGrid(TimePoint now, float frames_per_second, uint32_t grid_id);

  // Adopts `phase` if its grid has precedence. Returns whether the grid's id or creation time changed.
  bool merge_phase(TimePoint now, const GridPhase& phase);
  // Call it every kSteerInterval. Returns the largest distance to a neighbour's ticks.
  Duration steer_phase(TimePoint now, std::span<const GridPhase> neighbor_phases);

  // With the tick that is nearest to `now`.
  [[nodiscard]] GridPhase get_phase(TimePoint now) const;
  // `time` less the nearest tick.
  [[nodiscard]] Duration get_tick_offset(TimePoint time) const;

 private:
  GridPhase phase_;
  TimePoint stall_time_ = kNever;  // Since when the offsets of distant neighbours have cancelled.
  TimePoint circular_end_time_ = kDistantPast;
};

}  // namespace viewcast

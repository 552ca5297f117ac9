// The capture grid, as gateways tell it to clients and to each other. A TimePoint is on the sender's clock.
#pragma once

#include <vector>

#include "core/base/identifiers.h"
#include "core/base/units.h"

namespace viewcast {

// The tick at `time`, and every later one, is shifted by `shift`: at most half a period.
struct TickMove {
  TimePoint time;
  Duration shift{};

  static auto tie_fields(auto& self) { return std::tie(self.time, self.shift); }
};

// Which frames of an instant are within 33 ms of each other.
enum class SyncScope : uint8_t {
  kSpace,  // All of them.
  kSite,   // Those of each source site. The whole instant is within one period plus 33 ms.
  // An instant holds the frames of one source site, and waits for no other site. Only a viewer can select it.
  kIndependent,
};

// A value that a peer has sent may be unknown, and then counts as kSpace.
constexpr const char* get_sync_scope_name(SyncScope scope) {
  if (scope == SyncScope::kIndependent) return "independent";
  return scope == SyncScope::kSite ? "site" : "space";
}

// The ticks are tick_time + n / frames_per_second, for every integer n, with `move` applied.
struct SpaceTiming {
  Duration deadline{};
  float frames_per_second = 0;
  TimePoint tick_time;
  uint32_t clock_id = 0;  // Random for each start of the gateway.
  TickMove move;
  SyncScope sync_scope = SyncScope::kSpace;  // Of the viewers that set none.

  static auto tie_fields(auto& self) {
    return std::tie(self.deadline, self.frames_per_second, self.tick_time, self.clock_id, self.move, self.sync_scope);
  }
};

inline constexpr float kMinFramesPerSecond = 0.1F;
inline constexpr float kMaxFramesPerSecond = 1000;

inline bool is_valid_timing(const SpaceTiming& timing) {
  return timing.deadline > 0us && timing.deadline <= 60s && timing.frames_per_second >= kMinFramesPerSecond &&
         timing.frames_per_second <= kMaxFramesPerSecond;
}

inline Duration get_frame_period(const SpaceTiming& timing) {
  return from_seconds(1 / static_cast<double>(timing.frames_per_second));
}

// A free-running rig exposes at `offset` + n * period after a reference time, for every integer n.
struct RigPhase {
  Duration offset{};
  float period_s = 0;

  static auto tie_fields(auto& self) { return std::tie(self.offset, self.period_s); }
};

struct SiteRigs {
  SiteId site = SiteId::kNone;
  uint32_t version = 0;
  TimePoint reference_time;  // The grid point nearest to the time of this version.
  std::vector<RigPhase> rigs;

  static auto tie_fields(auto& self) { return std::tie(self.site, self.version, self.reference_time, self.rigs); }
};

// The ticks, which are the centres of the capture windows, lie `offset` after the grid's points. move.time is a grid
// point. The highest version wins, then the highest proposer.
struct GridWindow {
  uint32_t version = 0;
  uint32_t proposer = 0;  // Random for each start of a gateway.
  Duration offset{};
  TickMove move;
  Duration excess_shift{};  // The sum of all shifts, less what the drift of sensors explains.
  uint8_t site_count = 0;   // Of the rigs that the proposer knew.

  static auto tie_fields(auto& self) {
    return std::tie(self.version, self.proposer, self.offset, self.move, self.excess_shift, self.site_count);
  }
};

// A capture grid: its identity, the time of its creation, one recent point, its window, and the rigs of all sites.
struct GridPhase {
  static constexpr bool kIsCompact = true;

  uint32_t grid_id = 0;
  TimePoint creation_time;
  TimePoint tick_time;
  float frames_per_second = 0;
  GridWindow window;
  std::vector<SiteRigs> site_rigs;

  static auto tie_fields(auto& self) {
    return std::tie(self.grid_id, self.creation_time, self.tick_time, self.frames_per_second, self.window,
                    self.site_rigs);
  }
};

}  // namespace viewcast

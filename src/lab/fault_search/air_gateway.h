// Gives a simulated gateway what its host process adds to the AirSwitch: a disk, and commands.
#pragma once

#include <map>

#include "core/base/random.h"
#include "core/privacy/air_switch.h"
#include "lab/simulator/program.h"

namespace viewcast::fault_search {

struct AirRequest {
  Duration time{};
  uint16_t gateway_index = 0;
  bool is_off_air = false;
  std::optional<uint16_t> camera_index;
  // A publisher may be paused or cut off since before a gateway's start, and all others may stop. It then restores
  // `on`.
  bool may_be_forgotten = false;

  // The results.
  bool is_applied = false;
  std::optional<Duration> confirmation_time;
};

// What outlives the gateways' processes. The simulation must have one thread.
struct AirRun {
  size_t studio_index = 0;
  bool starts_off_air = false;       // Of the studio.
  std::vector<AirRequest> requests;  // To the studio's gateways, in time order.
  Random random;
  std::map<uint16_t, std::vector<AirLedger>> disks;  // By gateway index: each content that the disk has had.
};

// Returns the confirmed `off` that holds for the camera at capture_time, or null.
const AirRequest* find_off_in_force(const AirRun& run, uint16_t camera_index, Duration capture_time);

// `environment` is that of a gateway of the studio.
std::unique_ptr<simulator::Program> create_air_gateway(simulator::ProgramEnvironment environment, AirRun& run);

}  // namespace viewcast::fault_search

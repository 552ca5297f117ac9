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

  // The results.
  bool is_applied = false;
  std::optional<Duration> confirmation_time;
  // When the gateway had stored it and all of its connected sites had it, whether or not its siblings had.
  std::optional<Duration> site_confirmation_time;
  size_t confirmed_site_count = 0;  // At that time.
};

// What outlives the gateways' processes. The simulation must have one thread.
struct AirRun {
  size_t studio_index = 0;
  std::vector<AirRequest> requests;  // To the studio's gateways, in time order.
  Random random;
  // By site index and gateway index: each content that the disk has had.
  std::map<std::pair<size_t, uint16_t>, std::vector<ByteVector>> disks;
};

std::unique_ptr<simulator::Program> create_air_gateway(simulator::ProgramEnvironment environment, AirRun& run);

}  // namespace viewcast::fault_search

// Which machine runs each gateway and each site's clients, and the addresses that follow from that.
//
// On one machine, a run takes a loopback address of its own, derived from the launcher's process ID, and free ports on
// it below the ephemeral range. On several machines every launcher must derive the same ports, so they are fixed:
// gateway number N of G has public port base + 1 + N and private port base + 1 + G + N, and the base port answers clock
// probes.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/emulator/emulator_socket.h"
#include "lab/scenario/scenario.h"

namespace viewcast::testbed {

inline constexpr uint16_t kDefaultBasePort = 12'000;

// A selector is "SITE" for all of a site, "SITE/INDEX" for one gateway, or "SITE/clients" for its cameras and viewers.
struct MachineOptions {
  std::vector<std::string> hosts;            // "SELECTOR=HOST", covering every gateway. A later entry wins.
  std::vector<std::string> local_selectors;  // What this machine runs.
  double start_unix_time_s = 0;              // Time 0, on the wall clock of the first gateway's machine.
  uint16_t base_port = kDefaultBasePort;
};

struct GatewayPlacement {
  size_t site_index = 0;
  int gateway_index = 0;
  bool is_local = true;
  SocketAddress listen_address;
  SocketAddress remote_public_address;  // Of its machine's emulator, on several machines.
};

class Placement {
 public:
  // Throws InputError for a bad selector or host, and for an event that this placement cannot apply.
  Placement(const scenario::Scenario& scenario, const std::optional<MachineOptions>& machines, bool uses_emulator);

  // In the order of sites and gateway indexes.
  [[nodiscard]] const std::vector<GatewayPlacement>& get_gateways() const { return gateways_; }
  [[nodiscard]] size_t get_gateway_number(size_t site_index, int gateway_index) const {
    return first_gateways_[site_index] + gateway_index;
  }
  [[nodiscard]] bool has_local_clients(size_t site_index) const { return has_local_clients_[site_index]; }
  [[nodiscard]] bool has_local_gateway() const;

  // Binds the next socket of the emulator. The first calls return the gateways' public ports, in order.
  emulator::EmulatorSocket bind_emulator_socket();

 private:
  void place_on_machines(const scenario::Scenario& scenario, const MachineOptions& machines);
  void validate_events(const scenario::Scenario& scenario, bool uses_emulator) const;
  [[nodiscard]] bool is_site_split(size_t site_index) const;

  std::vector<GatewayPlacement> gateways_;
  std::vector<size_t> first_gateways_;
  std::vector<bool> has_local_clients_;
  bool has_fixed_ports_ = false;
  SocketAddress next_address_;
};

}  // namespace viewcast::testbed

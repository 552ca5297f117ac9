// What runs inside a simulated process: a production gateway or edge, or a synthetic client on the production client
// library.
#pragma once

#include <memory>

#include "core/base/endpoint.h"
#include "core/base/frame_info.h"
#include "core/data_tracks/data_epoch_table.h"
#include "core/gateway/gateway.h"
#include "core/session/security_provider.h"
#include "lab/scenario/scenario.h"
#include "lab/scenario/site_clock.h"
#include "lab/workload/workload_host.h"
#include "sdk/client/hosted_client.h"

namespace viewcast {
class Edge;
}

namespace viewcast::simulator {

inline constexpr uint16_t kGatewayPort = 7000;

class Program;
struct ProgramEnvironment;
using ProgramFactory = std::function<std::unique_ptr<Program>(ProgramEnvironment environment)>;

// One start of a process.
struct ProgramEnvironment {
  const scenario::Scenario* scenario = nullptr;
  size_t site_index = 0;
  Identity identity;
  std::unique_ptr<SecurityProvider> security;
  DatagramSink* sink = nullptr;
  scenario::SiteClock clock;
  workload::WorkloadHost workload_host;
  std::function<void(TimePoint now, const FrameInfo& info)> observe_frame;  // For a gateway.
  ByteVector* reference_snapshot = nullptr;  // For a gateway. It outlasts a restart, as the machine's clock does.
  std::vector<DataEpochRecord>* epoch_records = nullptr;  // For a gateway. They are on its disk.
  uint64_t seed = 0;
  ProgramFactory factory;       // Empty for a process of the scenario.
  bool starts_off_air = false;  // For a gateway.
};

class Program {
 public:
  virtual ~Program() = default;

  virtual Endpoint& get_endpoint() = 0;
  // `now` and the result are true times.
  virtual Duration advance(Duration now) = 0;
  // As Gateway::record_cpu_load.
  virtual void record_cpu_load(double /*busy_share*/) {}
  // Handles SIGTERM. The process exits once is_stopped.
  virtual void request_stop(Duration /*now*/) { is_stop_requested_ = true; }
  [[nodiscard]] virtual bool is_stopped() const { return is_stop_requested_; }
  // Null for any other program.
  [[nodiscard]] virtual const Gateway* get_gateway() const { return nullptr; }
  [[nodiscard]] virtual const Edge* get_edge() const { return nullptr; }

 private:
  bool is_stop_requested_ = false;
};

// For a client program. The result refers to `environment`.
ClientHost make_client_host(const ProgramEnvironment& environment);

// Without environment.factory, the role of environment.identity selects the program.
std::unique_ptr<Program> create_program(ProgramEnvironment environment);

}  // namespace viewcast::simulator

// A scenario on virtual time: production gateways, and synthetic clients on the production client library.
//
// Sites affect each other only through links, so each site runs by itself for a window as long as the shortest link
// delay, and then the sites exchange their datagrams. That keeps one site's state in the CPU's cache, and lets sites
// run on several threads. The histories depend only on the scenario and the stalls: not on the thread count, and not on
// the times at which the caller interrupts the run.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "core/edge/edge_status.h"
#include "core/gateway/gateway.h"
#include "lab/history/history.h"
#include "lab/network_model/network_model.h"
#include "lab/scenario/scenario.h"
#include "lab/simulator/program.h"

namespace viewcast::simulator {

struct HostStatistics;
class SiteSimulator;
class WorkerPool;

// A starved CPU. Each turn of a process is preempted with `probability`, for a uniform time of up to max_duration_ms.
// Its datagrams leave after that time, and it reads those that have arrived no earlier.
struct StallOptions {
  double probability = 0;
  double max_duration_ms = 40;
};

struct SimulationOptions {
  // Real TLS and AES-GCM instead of the simulated security provider, which has the same round trips and sizes. It is
  // off because it only slows the run down; turn it on to test the TLS provider under faults. See
  // journal/simulator-design.md.
  bool uses_tls = false;
  size_t thread_count = 1;
  StallOptions stalls;
  // Each turn of a gateway takes this multiple of the CPU time that it really used. That reveals computations which
  // keep a gateway from sending. It is 0 because such a run is not reproducible; set it to compare with real machines.
  // See journal/host-model.md.
  double cpu_time_factor = 0;
  // If positive, all processes share one busy machine, as in the testbed: each gateway, camera and viewer waits this
  // long for a core on average, and so does the link emulator. A site's own `host` settings take precedence. It is 0
  // so that a run shows the protocol alone; set it to compare with the testbed. See journal/added-latency.md.
  double wakeup_delay_ms = 0;
};

// A frame that is complete at a gateway. Times are true times.
struct FrameArrival {
  size_t site_index = 0;
  TrackId track;
  uint32_t frame_number = 0;
  Duration capture_time{};  // As the gateway estimates it.
  Duration arrival_time{};
};

// Called from the thread that runs the site.
using FrameObserver = std::function<void(const FrameArrival& arrival)>;

class Simulation {
 public:
  // Starts at the beginning of the lead time.
  explicit Simulation(scenario::Scenario scenario, const SimulationOptions& options = {});
  ~Simulation();

  // Starts a client that the scenario does not list, within 500 ms. It runs on the thread of its site.
  void add_program(size_t site_index, Identity identity, ProgramFactory factory);
  // `factory` creates every later start of the present processes, on the threads of their sites.
  void set_program_factory(const ProgramFactory& factory);
  void set_frame_observer(const FrameObserver& observer);
  // Calls `take_sample` now and after each `interval`, between steps. Replaces the previous sampler.
  void set_sampler(Duration interval, std::function<void()> take_sample);

  // Runs everything before the true time `time`.
  void run_until(Duration time);
  void run_to_end() { run_until(from_seconds(scenario_.duration_s)); }

  [[nodiscard]] Duration get_time() const;
  [[nodiscard]] const scenario::Scenario& get_scenario() const { return scenario_; }
  // Its statistics restart at the end of the warm-up.
  [[nodiscard]] const network_model::NetworkModel& get_network() const { return network_; }
  // Everything recorded so far. The caller may remove records from it.
  history::RunHistory& collect_history();
  [[nodiscard]] uint64_t get_datagram_count() const;

  // Null while the gateway is down or paused.
  [[nodiscard]] const Gateway* find_gateway(size_t site_index, int gateway_index) const;
  // The running gateway of lowest index that considers itself active, or null.
  [[nodiscard]] const Gateway* find_active_gateway(size_t site_index) const;
  [[nodiscard]] GatewayStatus get_gateway_status(size_t site_index, const Gateway& gateway) const;
  // Empty while the edge is down or paused.
  [[nodiscard]] std::optional<EdgeStatus> find_edge_status(size_t site_index, int edge_index) const;
  // Null unless a HostModel times the gateway's turns.
  [[nodiscard]] const HostStatistics* find_host_statistics(size_t site_index, int gateway_index) const;

 private:
  void run_window(int64_t end_step);

  scenario::Scenario scenario_;
  network_model::NetworkModel network_;
  int64_t step_;
  int64_t window_step_count_;
  std::set<int64_t> boundary_steps_;  // At which the network changes or its statistics restart.
  std::function<void()> take_sample_;
  int64_t sample_step_count_ = 0;
  int64_t next_sample_step_ = INT64_MAX;
  std::vector<std::unique_ptr<SiteSimulator>> sites_;
  std::unique_ptr<WorkerPool> workers_;
  history::RunHistory history_;
};

}  // namespace viewcast::simulator

#include "lab/testbed/testbed.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sched.h>

#include <algorithm>

#include "lab/history/history_files.h"
#include "lab/scenario/scenario_file.h"
#include "lab/testbed/supervisor.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"
#include "platform/runtime/descriptor_limit.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_socket.h"

namespace viewcast::testbed {
namespace {

constexpr size_t kMaxFileSize = 1 << 20;
// The CPU time that a client needs to start and to load the scenario.
constexpr Duration kClientStartTime = 30ms;
constexpr double kMbpsPerWorker = 1500;
constexpr size_t kCoresPerWorker = 3;
constexpr size_t kMaxWorkerCount = 8;
constexpr int kInterruptedExitCode = 130;

// Control traffic is not scaled, and slow links leave no trains, so a site counts for at least kMinSiteMbps.
size_t choose_worker_count(const scenario::Scenario& scenario, const Placement& placement) {
  constexpr double kMinSiteMbps = 180;
  double mbps = 0;
  for (const GatewayPlacement& gateway : placement.get_gateways()) {
    const scenario::Site& site = scenario.sites[gateway.site_index];
    if (gateway.is_local) mbps += std::max(kMinSiteMbps, site.uplink_mbps * scenario.rate_scale) / site.gateway_count;
  }
  return std::clamp<size_t>(
      std::min(static_cast<size_t>(mbps / kMbpsPerWorker) + 1, count_available_cores() / kCoresPerWorker), 1,
      kMaxWorkerCount);
}

emulator::AddressPlan make_address_plan(const scenario::Scenario& scenario, Placement& placement) {
  std::vector<emulator::GatewayAttachment> attachments;
  for (const GatewayPlacement& gateway : placement.get_gateways()) {
    attachments.push_back({gateway.site_index,
                           gateway.is_local ? gateway.listen_address : gateway.remote_public_address,
                           !gateway.is_local});
  }
  return {scenario, std::move(attachments), [&] { return placement.bind_emulator_socket(); }};
}

// On several machines, the true wall time is the start time plus the run's aligned time.
Duration measure_wall_clock_correction(const TestbedOptions& options, emulator::RunClock clock) {
  if (!options.machines) return {};
  return from_seconds(options.machines->start_unix_time_s) + clock.read_time() -
         std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

Authority load_authority(const TestbedOptions& options) {
  if (options.authority_file.empty()) return Authority::create_space("testbed");
  return Authority::parse_pem(read_file(options.authority_file, kMaxFileSize), options.authority_file.string());
}

// scenario.json is the scenario as run, so that no checker judges the time after an interruption.
void shorten_scenario_file(scenario::Scenario scenario, double duration_s, const std::filesystem::path& path) {
  if (duration_s == 0) {
    std::filesystem::remove(path);
    write_log_line("Stopped before time 0, so there is nothing to score");
    return;
  }
  scenario::apply_overrides({.duration_s = duration_s}, scenario);
  write_text_file(path, scenario::format_scenario(scenario));
  write_log_line("Stopped after {:g} s; `viewcast check` and `viewcast report` score that part", duration_s);
}

}  // namespace

size_t count_available_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

bool has_small_socket_buffers() {
  const UdpSocket socket({.listen_address = SocketAddress::from_ipv4(INADDR_LOOPBACK, 0)});
  return socket.get_receive_buffer_size() < kRecommendedSocketBufferSize;
}

RunReport run_testbed(const scenario::Scenario& scenario, const TestbedOptions& options) {
  raise_descriptor_limit();
  Placement placement(scenario, options.machines, options.uses_emulator);
  std::optional<emulator::AddressPlan> address_plan;
  if (options.uses_emulator && placement.has_local_gateway())
    address_plan.emplace(make_address_plan(scenario, placement));

  const std::filesystem::path directory = absolute(options.output_directory);
  scenario::prepare_run_directory(scenario, directory);
  std::vector<ProcessPlan> plans = write_deployment({scenario, placement, address_plan ? &*address_plan : nullptr,
                                                     load_authority(options), options.hooks, directory});
  write_log_line("Starting {} processes for \"{}\": {:g} s at rate_scale {:g}", plans.size(), scenario.name,
                 scenario.duration_s, scenario.rate_scale);

  const SignalWaiter signals;
  std::optional<ClockAlignment> alignment;
  if (options.machines) {
    const GatewayPlacement& reference = placement.get_gateways().front();
    alignment.emplace(SocketAddress{reference.listen_address.ip, options.machines->base_port}, reference.is_local,
                      options.machines->start_unix_time_s);
  }
  const Duration startup_time =
      kClientStartTime * plans.size() / count_available_cores() + from_seconds(scenario::kLeadTimeS);
  const emulator::RunClock clock =
      alignment ? alignment->get_clock() : emulator::RunClock(read_host_monotonic_clock() + startup_time);
  std::optional<emulator::LinkEmulator> emulator;
  if (address_plan) emulator.emplace(scenario, *address_plan, clock, choose_worker_count(scenario, placement));

  Supervisor supervisor({scenario, placement, emulator ? &*emulator : nullptr, signals, clock,
                         measure_wall_clock_correction(options, clock)},
                        std::move(plans));
  supervisor.run_scenario();
  emulator::EmulatorReport emulator_report = emulator ? emulator->stop() : emulator::EmulatorReport{};
  RunReport report = supervisor.stop_processes();
  if (emulator) report.emulator = std::move(emulator_report);
  if (alignment) report.clock = alignment->stop();
  report.start_time = clock.get_start_time();
  report.available_core_count = count_available_cores();
  report.has_small_socket_buffers = has_small_socket_buffers();
  if (report.was_interrupted) shorten_scenario_file(scenario, report.duration_s, directory / "scenario.json");
  write_text_file(directory / "testbed.json", format_run_report_json(scenario, report));
  history::set_run_unfinished(directory, false);
  return report;
}

int get_exit_code(const RunReport& report) {
  if (report.was_interrupted) return kInterruptedExitCode;
  return report.failures.empty() ? 0 : 1;
}

}  // namespace viewcast::testbed

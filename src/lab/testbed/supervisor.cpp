#include "lab/testbed/supervisor.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <ctime>

#include "lab/testbed/simulated_clocks.h"
#include "platform/files/read_file.h"
#include "platform/log/log.h"
#include "platform/runtime/ignored_signal.h"

namespace viewcast::testbed {
namespace {

constexpr size_t kMaxFileSize = size_t{256} << 20;
constexpr Duration kTrafficSampleInterval = 100ms;
constexpr size_t kTrafficSampleCount = 11;
constexpr int kMaxMemorySampleCount = 100;
constexpr Duration kStopTimeout = 5s;
// Lets viewers record what happened up to the end.
constexpr Duration kDrainTime = 100ms;
constexpr size_t kLogExcerptSize = 1000;

std::string describe_exit(const ProcessPlan& plan, int wait_status, Duration time) {
  const std::string log = read_file(plan.command.log_path, kMaxFileSize);
  return fmt::format("{} {} ended with {} at {:.3f} s. {} ends:\n{}", plan.command.arguments[1], plan.name,
                     format_wait_status(wait_status), to_seconds(time), plan.command.log_path.string(),
                     log.substr(log.size() - std::min(log.size(), kLogExcerptSize)));
}

}  // namespace

SignalWaiter::SignalWaiter() {
  sigemptyset(&signals_);
  for (const int signal_number : {SIGCHLD, SIGINT, SIGTERM}) sigaddset(&signals_, signal_number);
  if (!is_signal_ignored(SIGHUP)) sigaddset(&signals_, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals_, &previous_mask_);
  // A parent may have set it to be ignored, which would discard the children's exit statuses.
  static_cast<void>(std::signal(SIGCHLD, SIG_DFL));
}

SignalWaiter::~SignalWaiter() {
  pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
}

std::optional<int> SignalWaiter::wait_for_signal(Duration timeout) const {
  timeout = std::max(timeout, Duration::zero());
  const timespec native_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count() * 1000};
  const int signal_number = sigtimedwait(&signals_, nullptr, &native_timeout);
  return signal_number > 0 ? std::optional(signal_number) : std::nullopt;
}

Supervisor::Supervisor(const SupervisorInputs& inputs, std::vector<ProcessPlan> plans)
    : inputs_(inputs), end_time_(from_seconds(inputs.scenario.duration_s)) {
  for (ProcessPlan& plan : plans) {
    plan.command.environment.push_back(
        format_clock_variable(inputs.scenario, plan.site_index, inputs.clock, inputs.wall_clock_correction));
    std::optional<SocketAddress> listen_address;
    if (plan.role == Role::kGateway) {
      listen_address = inputs.placement.get_gateways()[plan.gateway_number].listen_address;
      report_.gateways.push_back({.name = plan.name});
    } else {
      plan.command.arguments.insert(plan.command.arguments.end(),
                                    {"--start-time-us", std::to_string(inputs.clock.get_start_time().count())});
    }
    processes_.emplace_back(std::move(plan), listen_address);
  }
  report_.duration_s = inputs.scenario.duration_s;
  for (const scenario::Event& event : inputs.scenario.events) schedule_event(event);
  actions_.emplace(from_seconds(-scenario::kLeadTimeS), [this] { start_processes(true); });
  actions_.emplace(0s, [this] { add_cpu_times(-1, 1); });
  actions_.emplace(end_time_, [this] { add_cpu_times(1, report_.duration_s); });
  repeat_action(0s, std::max<Duration>(1s, end_time_ / kMaxMemorySampleCount), [this] { sample_memory(); });
  repeat_action(-1s, kTrafficSampleInterval, [this] { sample_traffic(); });
  repeat_action(0s, isatty(STDERR_FILENO) != 0 ? 1s : 5s, [this] { print_progress(); });
}

void Supervisor::run_scenario() {
  // Clients load the scenario now, and wait for the lead time by themselves before they connect.
  start_processes(false);
  actions_.emplace(end_time_ + kDrainTime, [this] { actions_.clear(); });
  while (!actions_.empty() && !report_.was_interrupted) {
    const std::optional<int> signal_number =
        inputs_.signals.wait_for_signal(actions_.begin()->first - inputs_.clock.read_time());
    if (signal_number == SIGCHLD) {
      reap_processes();
    } else if (signal_number) {
      interrupt_run();
    } else if (actions_.begin()->first <= inputs_.clock.read_time()) {
      actions_.extract(actions_.begin()).mapped()();
    }
  }
  if (isatty(STDERR_FILENO) != 0) write_log_text("\n");
}

void Supervisor::interrupt_run() {
  report_.was_interrupted = true;
  const Duration now = std::min(inputs_.clock.read_time(), actions_.begin()->first);
  if (now > end_time_) return;
  if (now > 0s) add_cpu_times(1, to_seconds(now));
  report_.duration_s = std::max(0.0, std::floor(to_seconds(now - kDrainTime) * 10) / 10);
}

RunReport Supervisor::stop_processes() {
  for (SupervisedProcess& process : processes_) process.request_stop();
  const Duration timeout_time = inputs_.clock.read_time() + kStopTimeout;
  while (std::ranges::any_of(processes_, &SupervisedProcess::is_alive) &&
         inputs_.signals.wait_for_signal(timeout_time - inputs_.clock.read_time()) == SIGCHLD) {
    reap_processes();
  }
  for (size_t index = 0; index < report_.gateways.size(); ++index) {
    const std::filesystem::path& path = processes_[index].get_plan().statistics_path;
    if (exists(path)) report_.gateways[index].statistics_json = read_file(path, kMaxFileSize);
  }
  processes_.clear();
  return report_;
}

void Supervisor::schedule_event(const scenario::Event& event) {
  if (const auto* duplicate = std::get_if<scenario::DuplicateCamera>(&event.action)) {
    SupervisedProcess* process = find_process(Role::kCamera, duplicate->stream);
    if (process == nullptr) return;
    const auto older_child = std::make_shared<std::unique_ptr<ChildProcess>>();
    actions_.emplace(from_seconds(event.time_s), [process, older_child] { *older_child = process->start_duplicate(); });
    actions_.emplace(from_seconds(event.time_s + event.duration_s.value_or(inputs_.scenario.duration_s)),
                     [older_child] { older_child->reset(); });
  }
  actions_.emplace(event.get_start_time(), [this, &event] {
    if (const auto* gateway = std::get_if<scenario::GatewayFault>(&event.action)) {
      SupervisedProcess* process = find_gateway(*gateway);
      if (process != nullptr && gateway->signal != scenario::Signal::kStop && !gateway->keeps_state)
        process->discard_state();
      begin_fault(process, gateway->signal, event);
    } else if (const auto* camera = std::get_if<scenario::CameraFault>(&event.action)) {
      begin_fault(find_process(Role::kCamera, camera->stream), camera->signal, event);
    } else if (const auto* viewer = std::get_if<scenario::ViewerFault>(&event.action);
               viewer != nullptr && viewer->signal) {
      begin_fault(find_process(Role::kViewer, inputs_.scenario.viewers[viewer->viewer_index].name), *viewer->signal,
                  event);
    }
  });
}

void Supervisor::begin_fault(SupervisedProcess* process, scenario::Signal signal, const scenario::Event& event) {
  if (process == nullptr) return;
  process->begin_fault(signal);
  if (event.duration_s)
    actions_.emplace(from_seconds(event.time_s + *event.duration_s), [process, signal] { process->end_fault(signal); });
  constexpr std::array kVerbs{"killed", "stopped", "paused"};
  const ProcessPlan& plan = process->get_plan();
  write_log_line("{}{:7.1f} s  {} {} {}", isatty(STDERR_FILENO) != 0 ? "\r\033[K" : "", event.time_s,
                 kVerbs[static_cast<size_t>(signal)], plan.command.arguments[1], plan.name);
}

SupervisedProcess* Supervisor::find_process(Role role, std::string_view name) {
  const auto found = std::ranges::find_if(processes_, [&](const SupervisedProcess& process) {
    return process.get_plan().role == role && process.get_plan().name == name;
  });
  return found == processes_.end() ? nullptr : &*found;
}

SupervisedProcess* Supervisor::find_gateway(const scenario::GatewayFault& fault) {
  const scenario::Site& site = inputs_.scenario.sites[fault.site_index];
  const auto find_by_index = [&](int index) {
    return find_process(Role::kGateway, fmt::format("{}/{}", site.name, index));
  };
  if (fault.gateway_index) return find_by_index(*fault.gateway_index);
  const auto get_load = [&](const SupervisedProcess* process) {
    return std::pair(process->is_alive(), get_recent_byte_count(process->get_plan().gateway_number));
  };
  SupervisedProcess* busiest = find_by_index(0);
  for (int index = 1; busiest != nullptr && index < site.gateway_count; ++index) {
    if (get_load(find_by_index(index)) > get_load(busiest)) busiest = find_by_index(index);
  }
  return busiest;
}

void Supervisor::start_processes(bool are_gateways) {
  for (SupervisedProcess& process : processes_) {
    if ((process.get_plan().role == Role::kGateway) == are_gateways) process.start();
  }
}

void Supervisor::reap_processes() {
  for (SupervisedProcess& process : processes_) {
    const std::optional<int> wait_status = process.poll_exit();
    const Duration now = inputs_.clock.read_time();
    // A client ends by itself after the scenario.
    if (!wait_status || (*wait_status == 0 && now >= end_time_)) continue;
    if (now < 0s) throw std::runtime_error(describe_exit(process.get_plan(), *wait_status, now));
    report_.failures.push_back(describe_exit(process.get_plan(), *wait_status, now));
    write_log_line("{}", report_.failures.back());
  }
}

void Supervisor::sample_traffic() {
  if (inputs_.emulator == nullptr) return;
  std::vector<uint64_t>& sample = sent_byte_samples_.emplace_back(inputs_.placement.get_gateways().size());
  for (size_t number = 0; number < sample.size(); ++number)
    sample[number] = inputs_.emulator->get_sent_byte_count(number);
  if (sent_byte_samples_.size() > kTrafficSampleCount) sent_byte_samples_.pop_front();
}

uint64_t Supervisor::get_recent_byte_count(size_t gateway_number) const {
  return sent_byte_samples_.empty()
             ? 0
             : sent_byte_samples_.back()[gateway_number] - sent_byte_samples_.front()[gateway_number];
}

void Supervisor::sample_memory() {
  for (size_t index = 0; index < report_.gateways.size(); ++index) {
    const auto resident_bytes = static_cast<double>(processes_[index].read_usage().resident_bytes);
    report_.gateways[index].resident_mb.push_back(std::round(resident_bytes / 1e5) / 10);
  }
}

// Adds `sign` times the CPU time so far to each of the report's core counts, and then divides it by `divisor`.
void Supervisor::add_cpu_times(double sign, double divisor) {
  std::map<double*, double> cpu_times_s{
      {&report_.launcher_cpu_cores, static_cast<double>(std::clock()) / CLOCKS_PER_SEC}};
  for (size_t index = 0; index < processes_.size(); ++index) {
    const Role role = processes_[index].get_plan().role;
    double& client_cores = role == Role::kCamera ? report_.camera_cpu_cores : report_.viewer_cpu_cores;
    cpu_times_s[role == Role::kGateway ? &report_.gateways[index].cpu_cores : &client_cores] +=
        to_seconds(processes_[index].read_usage().cpu_time);
  }
  for (const auto& [cores, cpu_time_s] : cpu_times_s) *cores = (*cores + (sign * cpu_time_s)) / divisor;
}

void Supervisor::print_progress() const {
  double byte_count = 0;
  for (size_t number = 0; number < inputs_.placement.get_gateways().size(); ++number)
    byte_count += static_cast<double>(get_recent_byte_count(number));
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  write_log_text(fmt::format(
      "{}{:7.1f} s of {:g}  {} processes{}{}", is_terminal ? "\r\033[K" : "", to_seconds(inputs_.clock.read_time()),
      report_.duration_s, std::ranges::count_if(processes_, &SupervisedProcess::is_running),
      inputs_.emulator != nullptr ? fmt::format(", {:.0f} Mbit/s between sites", byte_count * 8 / 1e6) : "",
      is_terminal ? "" : "\n"));
}

void Supervisor::repeat_action(Duration time, Duration interval, const std::function<void()>& action) {
  if (time > end_time_) return;
  actions_.emplace(time, [=, this] {
    action();
    repeat_action(time + interval, interval, action);
  });
}

}  // namespace viewcast::testbed

#include "lab/simulator/simulation.h"

#include <algorithm>

#include "core/edge/edge.h"
#include "lab/simulated_security/simulated_security_provider.h"
#include "lab/simulator/site_simulator.h"
#include "lab/simulator/worker_pool.h"
#include "platform/security/authority.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast::simulator {
namespace {

constexpr double kMaxWindowMs = 50;

Step compute_window_step_count(const scenario::Scenario& scenario) {
  double window_ms = kMaxWindowMs;
  for (const scenario::Link& link : scenario.links) window_ms = std::min(window_ms, link.settings.delay_ms);
  for (const scenario::Event& event : scenario.events) {
    const auto* set_link = std::get_if<scenario::SetLink>(&event.action);
    if (set_link == nullptr) continue;
    scenario::LinkSettings settings{.delay_ms = window_ms};
    set_link->change.apply_to(settings);
    window_ms = std::min(window_ms, settings.delay_ms);
  }
  return std::max<Step>(1, from_milliseconds(window_ms) / kStepDuration);
}

SecurityProviderFactory make_security_provider_factory(bool uses_tls) {
  if (!uses_tls) return [](const Identity& identity) { return create_simulated_security_provider(identity); };
  return [authority = Authority::create_space("simulation")](const Identity& identity) {
    return create_tls_security_provider(authority.issue_credential(identity));
  };
}

}  // namespace

Simulation::Simulation(scenario::Scenario scenario, const SimulationOptions& options)
    : scenario_(std::move(scenario)),
      network_(scenario_),
      step_(round_up_to_step(from_seconds(-scenario::kLeadTimeS))),
      window_step_count_(compute_window_step_count(scenario_)),
      boundary_steps_{round_up_to_step(from_seconds(scenario_.warmup_s))},
      workers_(std::make_unique<WorkerPool>(std::clamp<size_t>(options.thread_count, 1, scenario_.sites.size()))) {
  for (const scenario::Event& event : scenario_.events) {
    boundary_steps_.insert(round_up_to_step(from_seconds(event.time_s)));
    boundary_steps_.insert(round_up_to_step(from_seconds(event.time_s + event.duration_s.value_or(0))));
  }
  const SecurityProviderFactory create_security_provider = make_security_provider_factory(options.uses_tls);
  for (size_t site_index = 0; site_index < scenario_.sites.size(); ++site_index) {
    sites_.push_back(
        std::make_unique<SiteSimulator>(scenario_, site_index, network_, create_security_provider, options, step_));
  }
}

Simulation::~Simulation() = default;

void Simulation::add_program(size_t site_index, Identity identity, ProgramFactory factory) {
  sites_.at(site_index)->add_program(std::move(identity), std::move(factory));
}

void Simulation::set_program_factory(const ProgramFactory& factory) {
  for (const auto& site : sites_) site->set_program_factory(factory);
}

void Simulation::set_frame_observer(const FrameObserver& observer) {
  for (const auto& site : sites_) site->set_frame_observer(observer);
}

void Simulation::set_sampler(Duration interval, std::function<void()> take_sample) {
  take_sample_ = std::move(take_sample);
  sample_step_count_ = round_up_to_step(interval);
  next_sample_step_ = step_;
}

void Simulation::run_window(Step end_step) {
  network_.apply_events(get_time());
  if (step_ == round_up_to_step(from_seconds(scenario_.warmup_s))) network_.reset_statistics(get_time());
  workers_->run_tasks(sites_.size(), [this, end_step](size_t site_index) { sites_[site_index]->run_until(end_step); });
  for (const auto& site : sites_) {
    std::vector<Datagram>& datagrams = site->get_network().get_outgoing_datagrams();
    for (Datagram& datagram : datagrams) {
      SiteNetwork& destination = sites_[datagram.destination.site_index]->get_network();
      destination.accept_datagram(std::move(datagram));
    }
    datagrams.clear();
  }
  step_ = end_step;
}

void Simulation::run_until(Duration time) {
  const Step end_step = round_up_to_step(time);
  while (step_ < end_step) {
    if (step_ == next_sample_step_) {
      take_sample_();
      next_sample_step_ += sample_step_count_;
    }
    const auto boundary = boundary_steps_.upper_bound(step_);
    run_window(std::min({end_step, next_sample_step_, step_ + window_step_count_,
                         boundary == boundary_steps_.end() ? end_step : *boundary}));
  }
}

Duration Simulation::get_time() const {
  return step_ * kStepDuration;
}

history::RunHistory& Simulation::collect_history() {
  for (const auto& site : sites_) site->move_history(history_);
  return history_;
}

uint64_t Simulation::get_datagram_count() const {
  uint64_t count = 0;
  for (const auto& site : sites_) count += site->get_sent_datagram_count();
  return count;
}

const Gateway* Simulation::find_gateway(size_t site_index, int gateway_index) const {
  const Process& process = sites_[site_index]->get_gateway_process(gateway_index);
  return process.is_paused() ? nullptr : process.get_gateway();
}

const Gateway* Simulation::find_active_gateway(size_t site_index) const {
  for (int gateway_index = 0; gateway_index < scenario_.sites[site_index].gateway_count; ++gateway_index) {
    const Gateway* gateway = find_gateway(site_index, gateway_index);
    if (gateway != nullptr && gateway->is_active()) return gateway;
  }
  return nullptr;
}

std::optional<EdgeStatus> Simulation::find_edge_status(size_t site_index, int edge_index) const {
  const Process& process = sites_[site_index]->get_gateway_process(edge_index);
  if (process.is_paused() || process.get_edge() == nullptr) return std::nullopt;
  return process.get_edge()->get_status(sites_[site_index]->get_clock().to_local_time(get_time()));
}

const HostStatistics* Simulation::find_host_statistics(size_t site_index, int gateway_index) const {
  return sites_[site_index]->find_host_statistics(gateway_index);
}

GatewayStatus Simulation::get_gateway_status(size_t site_index, const Gateway& gateway) const {
  return gateway.get_status(sites_[site_index]->get_clock().to_local_time(get_time()));
}

}  // namespace viewcast::simulator

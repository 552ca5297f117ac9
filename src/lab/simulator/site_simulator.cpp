#include "lab/simulator/site_simulator.h"

#include <algorithm>
#include <utility>

#include "platform/runtime/udp_host.h"

namespace viewcast::simulator {
namespace {

using scenario::Signal;

// Processes start at seeded times within these delays from the start of the lead time.
constexpr Duration kMaxGatewayStartDelay = 100ms;
constexpr Duration kMaxClientStartDelay = 500ms;
constexpr uint16_t kFirstClientPort = 40000;
constexpr Duration kBusiestWindow = 1s;

}  // namespace

SiteSimulator::SiteSimulator(const scenario::Scenario& scenario, size_t site_index, network_model::NetworkModel& model,
                             SecurityProviderFactory create_security_provider, const SimulationOptions& options,
                             Step first_step)
    : scenario_(scenario),
      site_index_(site_index),
      create_security_provider_(std::move(create_security_provider)),
      options_(options),
      default_host_settings_{.wakeup_delay_ms = options.wakeup_delay_ms, .delivery_delay_ms = options.wakeup_delay_ms},
      clock_(make_site_clock(scenario, site_index)),
      random_(derive_seed(scenario, "processes " + scenario.sites[site_index].name)),
      step_(first_step),
      network_(scenario, site_index, model, first_step),
      timers_(first_step) {
  const scenario::Site& site = scenario.sites[site_index];
  for (int index = 0; index < site.gateway_count; ++index) {
    add_process({site.is_edge() ? Role::kEdge : Role::kGateway, site.name, static_cast<uint16_t>(index)},
                kMaxGatewayStartDelay);
  }
  for (int index = 0; index < site.camera_count; ++index) {
    camera_process_indexes_[format_stream_name(site, index)] =
        add_process({Role::kCamera, site.name, static_cast<uint16_t>(index)}, kMaxClientStartDelay);
  }
  for (size_t viewer_index = 0; viewer_index < scenario.viewers.size(); ++viewer_index) {
    const scenario::Viewer& viewer = scenario.viewers[viewer_index];
    if (viewer.site_index != site_index) continue;
    const size_t process_index = add_process({Role::kViewer, site.name, 0, viewer.name}, kMaxClientStartDelay);
    viewer_process_indexes_[viewer_index] = process_index;
    if (viewer.last_hop) network_.attach_last_hop(static_cast<uint16_t>(process_index), viewer_index);
  }
  host_settings_ = {site.host ? &*site.host : &default_host_settings_};
  if (site.host || options.cpu_time_factor > 0 || options.wakeup_delay_ms > 0) add_host_models();
  for (const scenario::Event& event : scenario.events) schedule_event(event);
}

size_t SiteSimulator::add_process(Identity identity, Duration max_start_delay) {
  const size_t process_index = slots_.size();
  const Location location{
      static_cast<uint16_t>(site_index_), static_cast<uint16_t>(process_index),
      identity.role == Role::kGateway || identity.role == Role::kEdge ? kGatewayPort : kFirstClientPort};
  slots_.emplace_back(std::move(identity), location, *this);
  const Duration start_delay{random_.draw_index(max_start_delay.count())};
  schedule_action((step_ * kStepDuration) + start_delay, [this, process_index] { start_program(process_index); });
  return process_index;
}

void SiteSimulator::add_program(Identity identity, ProgramFactory factory) {
  slots_[add_process(std::move(identity), kMaxClientStartDelay)].factory = std::move(factory);
}

void SiteSimulator::set_program_factory(const ProgramFactory& factory) {
  for (auto& slot : slots_) slot.factory = factory;
}

void SiteSimulator::schedule_action(Duration time, std::function<void()> action) {
  actions_.emplace(round_up_to_step(time), std::move(action));
}

void SiteSimulator::schedule_event_end(const scenario::Event& event, std::function<void()> action) {
  if (event.duration_s) schedule_action(from_seconds(event.time_s + *event.duration_s), std::move(action));
}

void SiteSimulator::schedule_fault(const scenario::Event& event, Signal signal, ProcessSelector select_process) {
  schedule_action(event.get_start_time(), [this, &event, signal, select_process = std::move(select_process)] {
    const size_t process_index = select_process();
    begin_fault(process_index, signal);
    schedule_event_end(event, [this, process_index, signal] { end_fault(process_index, signal); });
  });
}

SiteSimulator::ProcessSelector SiteSimulator::make_gateway_selector(const scenario::Event& event,
                                                                    std::optional<int> gateway_index) {
  if (gateway_index) return [index = static_cast<size_t>(*gateway_index)] { return index; };
  // Each call turns a gateway's entry from its total at the start of the window into the bytes sent since then.
  const auto byte_counts = std::make_shared<std::vector<uint64_t>>(scenario_.sites[site_index_].gateway_count);
  auto update_byte_counts = [this, byte_counts] {
    for (size_t index = 0; uint64_t& count : *byte_counts)
      count = slots_[index++].process.get_sent_byte_count() - count;
    return static_cast<size_t>(std::ranges::max_element(*byte_counts) - byte_counts->begin());
  };
  schedule_action(event.get_start_time() - kBusiestWindow, update_byte_counts);
  return update_byte_counts;
}

void SiteSimulator::schedule_cut(const scenario::Event& event, scenario::CutGateway cut) {
  schedule_action(event.get_start_time(),
                  [this, &event, cut, select_gateway = make_gateway_selector(event, cut.gateway_index)]() mutable {
                    cut.gateway_index = select_gateway();
                    network_.add_cut(cut);
                    schedule_event_end(event, [this, cut] { network_.remove_cut(cut); });
                  });
}

void SiteSimulator::schedule_duplicate(const scenario::Event& event, size_t& camera_process_index) {
  schedule_action(from_seconds(event.time_s), [this, &event, &camera_process_index] {
    const size_t older_index = camera_process_index;
    if (slots_[older_index].outage_count > 0) return;  // As on the testbed, a killed process has no duplicate.
    camera_process_index = add_process(slots_[older_index].identity, 1us);
    schedule_event_end(event, [this, &event, older_index, newer_index = camera_process_index] {
      begin_fault(older_index, Signal::kKill);
      continue_camera_pauses(event, newer_index);
    });
  });
}

// The scenario pauses a stream and not a process, so the process that remains after `duplicate` inherits each pause.
void SiteSimulator::continue_camera_pauses(const scenario::Event& duplicate, size_t process_index) {
  for (const scenario::Event& event : scenario_.events) {
    const auto* fault = std::get_if<scenario::CameraFault>(&event.action);
    if (fault == nullptr || fault->signal != Signal::kStop || event.time_s > duplicate.time_s ||
        fault->stream != std::get<scenario::DuplicateCamera>(duplicate.action).stream ||
        (event.duration_s && from_seconds(event.time_s + *event.duration_s) <= step_ * kStepDuration))
      continue;
    begin_fault(process_index, Signal::kStop);
    schedule_event_end(event, [this, process_index] { end_fault(process_index, Signal::kStop); });
  }
}

void SiteSimulator::add_host_models() {
  const scenario::Site& site = scenario_.sites[site_index_];
  Random random(derive_seed(scenario_, "hosts " + site.name));
  for (int index = 0; index < site.gateway_count; ++index)
    slots_[index].host.emplace(kRelayTurnInterval, options_.cpu_time_factor, random.draw_bits());
  if (options_.wakeup_delay_ms <= 0) return;
  for (size_t index = site.gateway_count; index < slots_.size(); ++index)
    slots_[index].host.emplace(Duration(), /*cpu_time_factor=*/0, random.draw_bits());
}

const HostStatistics* SiteSimulator::find_host_statistics(int gateway_index) const {
  const std::optional<HostModel>& host = slots_[gateway_index].host;
  return host ? &host->get_statistics() : nullptr;
}

void SiteSimulator::schedule_host_load(const scenario::Event& event, const scenario::HostSettings& settings) {
  add_host_models();
  schedule_action(event.get_start_time(), [this, &settings] { host_settings_.push_back(&settings); });
  schedule_event_end(event, [this, &settings] { std::erase(host_settings_, &settings); });
}

void SiteSimulator::schedule_event(const scenario::Event& event) {
  if (const auto* gateway_fault = std::get_if<scenario::GatewayFault>(&event.action)) {
    if (gateway_fault->site_index != site_index_) return;
    schedule_fault(event, gateway_fault->signal, make_gateway_selector(event, gateway_fault->gateway_index));
  } else if (const auto* cut = std::get_if<scenario::CutGateway>(&event.action)) {
    if (cut->site_index == site_index_) schedule_cut(event, *cut);
  } else if (const auto* load = std::get_if<scenario::LoadHost>(&event.action)) {
    if (load->site_index == site_index_) schedule_host_load(event, load->settings);
  } else if (const auto* camera_fault = std::get_if<scenario::CameraFault>(&event.action)) {
    const auto entry = camera_process_indexes_.find(camera_fault->stream);
    if (entry != camera_process_indexes_.end())
      schedule_fault(event, camera_fault->signal, [entry] { return entry->second; });
  } else if (const auto* duplicate = std::get_if<scenario::DuplicateCamera>(&event.action)) {
    const auto entry = camera_process_indexes_.find(duplicate->stream);
    if (entry != camera_process_indexes_.end()) schedule_duplicate(event, entry->second);
  } else if (const auto* viewer_fault = std::get_if<scenario::ViewerFault>(&event.action)) {
    const auto entry = viewer_process_indexes_.find(viewer_fault->viewer_index);
    if (entry == viewer_process_indexes_.end() || !viewer_fault->signal) return;
    schedule_fault(event, *viewer_fault->signal, [process_index = entry->second] { return process_index; });
  }
}

void SiteSimulator::begin_fault(size_t process_index, Signal signal) {
  Slot& slot = slots_[process_index];
  if (signal == Signal::kStop) {
    slot.process.add_pauses(1);
    return;
  }
  ++slot.outage_count;
  if (signal == Signal::kKill || slot.process.is_paused()) {
    slot.process.kill_program();
  } else {
    slot.process.terminate_program();
    mark_runnable(process_index);
  }
}

void SiteSimulator::end_fault(size_t process_index, Signal signal) {
  Slot& slot = slots_[process_index];
  if (signal == Signal::kStop) {
    slot.process.add_pauses(-1);
    mark_runnable(process_index);
  } else {
    --slot.outage_count;
    start_program(process_index);
  }
}

void SiteSimulator::start_program(size_t process_index) {
  Slot& slot = slots_[process_index];
  if (slot.outage_count > 0) return;
  workload::WorkloadHost workload_host{
      .get_true_time = [this] { return step_ * kStepDuration; },
      .record_frame = [this](history::CapturedFrame frame) { captured_frames_.push_back(std::move(frame)); },
      .record_event = [&slot](history::ViewerEvent event) { slot.viewer_events.push_back(std::move(event)); }};
  slot.process.start_program({.scenario = &scenario_,
                              .site_index = site_index_,
                              .identity = slot.identity,
                              .security = create_security_provider_(slot.identity),
                              .clock = clock_,
                              .workload_host = std::move(workload_host),
                              .observe_frame = [this](TimePoint /*now*/, const FrameInfo& info) { report_frame(info); },
                              .seed = random_.draw_bits(),
                              .factory = slot.factory});
  mark_runnable(process_index);
}

void SiteSimulator::report_frame(const FrameInfo& info) const {
  if (!frame_observer_) return;
  frame_observer_(
      {site_index_, info.track, info.frame_number, clock_.to_true_time(info.capture_time), step_ * kStepDuration});
}

void SiteSimulator::mark_runnable(size_t process_index) {
  if (!std::exchange(slots_[process_index].is_runnable, true)) runnable_indexes_.push_back(process_index);
}

void SiteSimulator::begin_stall(size_t process_index) {
  const Duration duration = from_milliseconds(random_.draw_uniform(0, options_.stalls.max_duration_ms));
  slots_[process_index].process.hold_datagrams();
  slots_[process_index].is_stalled = true;
  schedule_action((step_ * kStepDuration) + duration, [this, process_index, duration] {
    Slot& slot = slots_[process_index];
    slot.process.release_datagrams();
    slot.is_stalled = false;
    mark_runnable(process_index);
    if (slot.identity.role != Role::kViewer || duration <= history::kStallThreshold || step_ <= 0) return;
    history::ViewerEvent& event = slot.viewer_events.emplace_back();
    event.time = step_ * kStepDuration;
    event.detail = history::Stall{duration};
  });
}

std::optional<Step> SiteSimulator::run_process(size_t process_index) {
  Slot& slot = slots_[process_index];
  if (slot.host) {
    const bool is_client = std::cmp_greater_equal(process_index, scenario_.sites[site_index_].gateway_count);
    return slot.host->run_process(step_, is_client ? default_host_settings_ : *host_settings_.back(), slot.process);
  }
  if (options_.stalls.probability > 0 && random_.draw_uniform() < options_.stalls.probability)
    begin_stall(process_index);
  slot.process.receive_datagrams(/*has_arrival_times=*/false);
  return slot.process.advance_program();
}

void SiteSimulator::run_step() {
  network_.set_delivery_delay(host_settings_.back()->delivery_delay_ms);
  for (Datagram& datagram : network_.take_next_deliveries()) {
    const size_t process_index = datagram.destination.process_index;
    if (process_index >= slots_.size()) continue;
    slots_[process_index].process.deliver_datagram(datagram);
    mark_runnable(process_index);
  }
  while (!actions_.empty() && actions_.begin()->first <= step_) actions_.extract(actions_.begin()).mapped()();
  for (const size_t process_index : timers_.take_next_items()) {
    if (slots_[process_index].timer_step == step_) mark_runnable(process_index);
  }
  for (const size_t process_index : runnable_indexes_) {
    Slot& slot = slots_[process_index];
    slot.is_runnable = false;
    if (slot.is_stalled) continue;
    const std::optional<Step> timer_step = run_process(process_index);
    if (timer_step && timer_step != slot.timer_step) timers_.add_item(*timer_step, process_index);
    slot.timer_step = timer_step;
  }
  runnable_indexes_.clear();
}

void SiteSimulator::run_until(Step end_step) {
  for (; step_ < end_step; ++step_) run_step();
}

void SiteSimulator::move_history(history::RunHistory& history) {
  const auto move_items = [](auto& source, auto& destination) {
    std::ranges::move(std::exchange(source, {}), std::back_inserter(destination));
  };
  move_items(captured_frames_, history.frames);
  for (Slot& slot : slots_) {
    if (slot.identity.role == Role::kViewer && (!slot.factory || !slot.viewer_events.empty()))
      move_items(slot.viewer_events, history.viewers[slot.identity.viewer_name]);
  }
}

uint64_t SiteSimulator::get_sent_datagram_count() const {
  uint64_t count = 0;
  for (const Slot& slot : slots_) count += slot.process.get_sent_datagram_count();
  return count;
}

}  // namespace viewcast::simulator

#include "lab/fault_search/air_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "lab/fault_search/air_gateway.h"
#include "lab/fault_search/draws.h"
#include "lab/fault_search/lasting_faults.h"
#include "lab/fault_search/schedule_generator.h"
#include "lab/simulator/simulation.h"

namespace viewcast::fault_search {
namespace {

// Of the sites with cameras, the one whose gateways fail most often.
size_t select_studio(const scenario::Scenario& schedule) {
  std::vector<std::pair<bool, int>> ranks(schedule.sites.size());
  for (size_t index = 0; index < ranks.size(); ++index) ranks[index].first = schedule.sites[index].camera_count > 0;
  for (const scenario::Event& event : schedule.events) {
    if (const auto* fault = std::get_if<scenario::GatewayFault>(&event.action)) ++ranks[fault->site_index].second;
    if (const auto* split = std::get_if<scenario::PartitionGateways>(&event.action)) ++ranks[split->site_index].second;
  }
  return std::ranges::max_element(ranks) - ranks.begin();
}

// After the schedule's faults, the studio's gateways lose power at once, or those of all sites do.
scenario::Scenario add_power_cut(scenario::Scenario schedule) {
  Random random(derive_seed(schedule, "power cut"));
  const size_t studio_index = select_studio(schedule);
  const bool cuts_all_sites = draw_boolean(random, 0.3);
  const double time_s = schedule.duration_s - to_seconds(kDrainTime + kMeasurementTime + kRecoveryTime) + 2;
  for (size_t site_index = 0; site_index < schedule.sites.size(); ++site_index) {
    if (site_index != studio_index && !cuts_all_sites) continue;
    for (int index = 0; index < schedule.sites[site_index].gateway_count; ++index) {
      schedule.events.push_back({time_s, draw_rounded(random, 0.1, 1), scenario::GatewayFault{site_index, index}});
    }
  }
  std::ranges::stable_sort(schedule.events, {}, &scenario::Event::time_s);
  return schedule;
}

// The first gateway of the site that runs at the end and has no lasting cut from another site, if there is one. It must
// also reach its siblings or its cameras, because only they can confirm a request.
std::optional<uint16_t> find_intact_gateway(const scenario::Scenario& schedule, size_t site_index) {
  for (int index = 0; index < schedule.sites[site_index].gateway_count; ++index) {
    if (!may_lose_other_site(schedule, site_index, index) && !may_lose_own_site(schedule, site_index, index))
      return index;
  }
  return std::nullopt;
}

// Whether the schedule permits the limit of docs/privacy.md: a publisher is paused or cut off from before a gateway's
// start until after an `off` at time_s, and all other publishers stop or are cut off too.
bool may_forget_off(const scenario::Scenario& schedule, size_t studio_index, double time_s) {
  const auto get_end_time_s = [&](const scenario::Event& event) {
    return event.time_s + event.duration_s.value_or(schedule.duration_s);
  };
  const auto spans_gateway_start = [&](const scenario::Event& outage) {
    return get_end_time_s(outage) >= time_s && std::ranges::any_of(schedule.events, [&](const scenario::Event& event) {
             const auto* fault = std::get_if<scenario::GatewayFault>(&event.action);
             return fault != nullptr && fault->site_index == studio_index && fault->signal != scenario::Signal::kStop &&
                    get_end_time_s(event) >= outage.time_s && get_end_time_s(event) <= time_s;
           });
  };
  std::set<std::string> failing_streams;
  bool has_paused_publisher = false;
  for (const scenario::Event& event : schedule.events) {
    if (event.is_any_of<scenario::CutGateway>() && event.find_failed_gateway_site() == studio_index &&
        spans_gateway_start(event))
      return true;
    const auto* fault = std::get_if<scenario::CameraFault>(&event.action);
    if (fault == nullptr || schedule.find_source_site(fault->stream) != studio_index || get_end_time_s(event) < time_s)
      continue;
    failing_streams.insert(fault->stream);
    has_paused_publisher |= fault->signal == scenario::Signal::kStop && spans_gateway_start(event);
  }
  return has_paused_publisher && std::ssize(failing_streams) == schedule.sites[studio_index].camera_count;
}

// The last request puts the whole site on the air, after the recovery from the faults.
AirRun plan_requests(const scenario::Scenario& schedule) {
  AirRun run{.studio_index = select_studio(schedule), .random = Random(derive_seed(schedule, "air"))};
  const scenario::Site& studio = schedule.sites[run.studio_index];
  const Duration final_time = from_seconds(schedule.duration_s) - kDrainTime;
  run.starts_off_air = draw_boolean(run.random, 0.5);
  for (int index = 0; index < studio.gateway_count; ++index)
    run.requests.push_back({.gateway_index = static_cast<uint16_t>(index)});
  for (double previous_time_s = 0; const scenario::Event& event : schedule.events) {
    if (std::exchange(previous_time_s, event.time_s) == event.time_s) continue;
    // The requests of one fault stay the same when the shrinker removes another.
    Random random(derive_seed(schedule, fmt::format("air {}", event.time_s)));
    const auto add_request = [&](double time_s, bool is_off_air) {
      AirRequest request{.time = from_seconds(time_s),
                         .gateway_index = static_cast<uint16_t>(random.draw_index(studio.gateway_count)),
                         .is_off_air = is_off_air,
                         .may_be_forgotten = may_forget_off(schedule, run.studio_index, time_s)};
      if (draw_boolean(random, 0.25)) request.camera_index = random.draw_index(studio.camera_count);
      if (request.time < final_time) run.requests.push_back(request);
    };
    add_request(event.time_s + random.draw_uniform(-0.8, 0.4), /*is_off_air=*/true);
    const double on_time_s = event.time_s + random.draw_uniform(-0.3, event.duration_s.value_or(0) + 1);
    if (draw_boolean(random, 0.5)) add_request(on_time_s, /*is_off_air=*/false);
  }
  std::ranges::stable_sort(run.requests, {}, &AirRequest::time);
  run.requests.push_back(
      {.time = final_time, .gateway_index = find_intact_gateway(schedule, run.studio_index).value_or(0)});
  return run;
}

std::optional<std::string> find_leak(const scenario::Scenario& schedule, const AirRun& run,
                                     const history::RunHistory& history) {
  std::map<uint64_t, std::string> private_frames;  // By digest.
  for (const history::CapturedFrame& frame : history.frames) {
    if (schedule.find_source_site(frame.stream) != run.studio_index) continue;
    const uint16_t camera_index = parse_stream_name(frame.stream).value_or(StreamId{}).camera_index;
    if (const AirRequest* request = find_off_in_force(run, camera_index, frame.capture_time)) {
      private_frames[frame.digest] =
          fmt::format("{} of {:.3f} s, after the air off of {:.3f} s at gateway {}", frame.stream,
                      to_seconds(frame.capture_time), to_seconds(request->time), request->gateway_index);
    }
  }
  for (const scenario::Viewer& viewer : schedule.viewers) {
    if (viewer.site_index == run.studio_index || !history.viewers.contains(viewer.name)) continue;
    for (const history::ViewerEvent& event : history.viewers.at(viewer.name)) {
      const auto* instant = std::get_if<history::Instant>(&event.detail);
      if (instant == nullptr) continue;
      for (const history::DeliveredFrame& frame : instant->frames) {
        if (private_frames.contains(frame.digest))
          return fmt::format("{} got {}", viewer.name, private_frames.at(frame.digest));
      }
    }
  }
  return std::nullopt;
}

// Empty without an active gateway.
GatewayStatus get_studio_status(const simulator::Simulation& simulation, const AirRun& run) {
  const Gateway* gateway = simulation.find_active_gateway(run.studio_index);
  return gateway != nullptr ? simulation.get_gateway_status(run.studio_index, *gateway) : GatewayStatus{};
}

// No request reaches an active gateway that has lost its siblings and cameras, and it has nothing to send.
bool is_still_off_air(const scenario::Scenario& schedule, const simulator::Simulation& simulation, const AirRun& run) {
  for (int index = 0; index < schedule.sites[run.studio_index].gateway_count; ++index) {
    const Gateway* gateway = simulation.find_gateway(run.studio_index, index);
    if (gateway == nullptr || !gateway->is_active()) continue;
    if (index == run.requests.back().gateway_index || !may_lose_own_site(schedule, run.studio_index, index))
      return simulation.get_gateway_status(run.studio_index, *gateway).is_off_air;
  }
  return false;
}

// The cameras' marks may hide such a gateway's error from every viewer's history.
std::optional<std::string> find_forgotten_off(const simulator::Simulation& simulation, const AirRun& run) {
  const GatewayStatus status = get_studio_status(simulation, run);
  for (const CameraStatus& camera : status.cameras) {
    const AirRequest* request = find_off_in_force(run, camera.camera_index, simulation.get_time());
    if (request == nullptr || camera.is_off_air) continue;
    return fmt::format("{}/{} is on the air despite the air off of {:.3f} s", status.site_name, camera.camera_index,
                       to_seconds(request->time));
  }
  return std::nullopt;
}

}  // namespace

std::optional<Verdict> check_air_promise(const scenario::Scenario& original_schedule) {
  const scenario::Scenario schedule = add_power_cut(original_schedule);
  AirRun run = plan_requests(schedule);
  simulator::Simulation simulation(schedule);
  simulation.set_program_factory([&run](simulator::ProgramEnvironment environment) {
    environment.factory = nullptr;
    return environment.identity.role == Role::kGateway && environment.site_index == run.studio_index
               ? create_air_gateway(std::move(environment), run)
               : create_program(std::move(environment));
  });
  simulation.run_until(run.requests.back().time - 1ms);
  if (const auto detail = find_forgotten_off(simulation, run)) return Verdict{"air.forgotten", *detail};
  simulation.run_to_end();
  const history::RunHistory& history = simulation.collect_history();
  if (const auto leak = find_leak(schedule, run, history)) return Verdict{"air.leak", *leak};
  // Without an intact gateway the request may fail, but a confirmed one is in force.
  const bool is_stuck = run.requests.back().confirmation_time
                            ? is_still_off_air(schedule, simulation, run)
                            : find_intact_gateway(schedule, run.studio_index).has_value();
  if (is_stuck) {
    return Verdict{"air.stuck", fmt::format("the last air on at {} is not confirmed or not in force",
                                            schedule.sites[run.studio_index].name)};
  }
  return std::nullopt;
}

}  // namespace viewcast::fault_search

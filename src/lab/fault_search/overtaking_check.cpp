#include "lab/fault_search/overtaking_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "lab/fault_search/air_gateway.h"
#include "lab/fault_search/draws.h"
#include "lab/simulated_security/simulated_security_provider.h"
#include "lab/simulator/simulation.h"

namespace viewcast::fault_search {
namespace {

using scenario::Scenario;
using simulator::FrameArrival;

constexpr int kKeyframeInterval = 30;
constexpr double kSiteCutDurationS = 3;
// Data may flow for one retransmission timeout after a gateway has got the list.
constexpr Duration kMaxRevocationDelay = 2s;
constexpr Duration kPollInterval = 20ms;
// Of a capture time as the camera's own gateway estimates it.
constexpr Duration kCaptureTimeTolerance = 3ms;

// Gives the list to each gateway outside the viewer's site, as a file does: at `time`, or when it next runs.
struct Revocation {
  struct Recipient {
    Gateway* gateway = nullptr;
    scenario::SiteClock clock;
  };

  const scenario::Viewer* viewer = nullptr;
  Duration time{};
  ByteVector signed_list;
  std::map<std::pair<size_t, int>, Recipient> uninformed_gateways;  // By site index and gateway index.
  Duration last_update_time = time;                                 // Of a gateway that started before `time`.

  std::unique_ptr<simulator::Program> create_gateway(simulator::ProgramEnvironment environment, AirRun& run) {
    const std::pair<size_t, int> indexes(environment.site_index, environment.identity.index);
    const scenario::SiteClock clock = environment.clock;
    const bool gets_list = viewer != nullptr && indexes.first != viewer->site_index;
    const bool has_list = gets_list && environment.workload_host.get_true_time() >= time;
    if (has_list) environment.security->update_revocation_list(signed_list);
    auto program = indexes.first == run.studio_index ? create_air_gateway(std::move(environment), run)
                                                     : create_program(std::move(environment));
    uninformed_gateways.erase(indexes);
    if (gets_list && !has_list)
      uninformed_gateways.emplace(indexes, Recipient{&dynamic_cast<Gateway&>(program->get_endpoint()), clock});
    return program;
  }

  void update_running_gateways(const simulator::Simulation& simulation) {
    const Duration now = simulation.get_time();
    std::erase_if(uninformed_gateways, [&](const auto& entry) {
      const auto& [indexes, recipient] = entry;
      if (simulation.find_gateway(indexes.first, indexes.second) == nullptr) return false;
      recipient.gateway->update_revocation_list(recipient.clock.to_local_time(now), signed_list);
      last_update_time = now;
      return true;
    });
  }
};

AirRun add_camera_cut(Scenario& schedule, double time_s, Random& random) {
  using scenario::CutGateway;
  std::vector<size_t> studio_indexes;
  for (size_t index = 0; index < schedule.sites.size(); ++index) {
    if (schedule.sites[index].camera_count > 0) studio_indexes.push_back(index);
  }
  AirRun run{.studio_index = studio_indexes.at(random.draw_index(studio_indexes.size())),
             .random = Random(random.draw_bits())};
  const int gateway_count = schedule.sites[run.studio_index].gateway_count;
  const auto direction = draw_element(random, {CutGateway::Direction::kBoth, CutGateway::Direction::kOutgoing});
  const double duration_s = draw_rounded(random, 0.6, 1.2);
  for (int index = 0; index < gateway_count; ++index)
    schedule.events.push_back(
        {time_s, duration_s, CutGateway{run.studio_index, index, CutGateway::Peers::kCameras, direction}});
  const auto gateway_index = static_cast<uint16_t>(random.draw_index(gateway_count));
  run.requests = {{.time = from_seconds(time_s + 0.05), .gateway_index = gateway_index, .is_off_air = true},
                  {.time = from_seconds(time_s + 0.35), .gateway_index = gateway_index}};
  schedule.stream.keyframe_interval = kKeyframeInterval;
  if (!schedule.stream.layers.empty()) schedule.stream.layers.front().keyframe_interval = kKeyframeInterval;
  return run;
}

// Revocation::viewer is null if every viewer uses edges.
Revocation add_site_cut(Scenario& schedule, double time_s, Random& random) {
  std::vector<const scenario::Viewer*> viewers;
  for (const scenario::Viewer& viewer : schedule.viewers) {
    if (!schedule.sites[viewer.site_index].is_edge()) viewers.push_back(&viewer);
  }
  if (viewers.empty()) return {};
  const scenario::Viewer* viewer = viewers[random.draw_index(viewers.size())];
  scenario::Partition partition{.is_one_way = draw_boolean(random, 0.5)};
  for (size_t index = 0; index < schedule.sites.size(); ++index)
    partition.sides.at(index == viewer->site_index ? 1 : 0).push_back(index);
  schedule.events.push_back({time_s, kSiteCutDurationS, partition});
  const Identity identity{Role::kViewer, schedule.sites[viewer->site_index].name, 0, viewer->name};
  return {.viewer = viewer,
          .time = from_seconds(time_s + random.draw_uniform(0, 0.5)),
          .signed_list = make_simulated_revocation_list(1, std::array{get_simulated_serial(identity)})};
}

// By camera index and capture time: whether layer 0 of the studio's frame reveals a picture that an `off` forbids.
std::multimap<std::pair<uint16_t, Duration>, bool> classify_frames(const Scenario& schedule, const AirRun& run,
                                                                   std::vector<history::CapturedFrame> frames) {
  std::ranges::stable_sort(frames, {}, &history::CapturedFrame::capture_time);
  std::map<std::pair<uint16_t, Duration>, bool> is_chain_private;  // By camera index and process.
  std::multimap<std::pair<uint16_t, Duration>, bool> results;
  for (const history::CapturedFrame& frame : frames) {
    if (schedule.find_source_site(frame.stream) != run.studio_index) continue;
    const uint16_t camera_index = parse_stream_name(frame.stream).value_or(StreamId{}).camera_index;
    bool& is_private = is_chain_private[{camera_index, frame.process_start_time}];
    is_private =
        (is_private && !frame.is_keyframe) || find_off_in_force(run, camera_index, frame.capture_time) != nullptr;
    results.emplace(std::pair(camera_index, frame.capture_time), is_private);
  }
  return results;
}

// Viewers discard a frame without its references, so the arrivals at gateways are the evidence.
std::optional<std::string> find_dependent_leak(const Scenario& schedule, const AirRun& run,
                                               const history::RunHistory& history,
                                               const std::vector<FrameArrival>& arrivals) {
  const auto frames = classify_frames(schedule, run, history.frames);
  std::map<std::pair<TrackId, uint32_t>, Duration> private_capture_times;  // By track and frame number.
  for (const FrameArrival& arrival : arrivals) {
    if (arrival.site_index != run.studio_index) continue;
    const uint16_t camera_index = arrival.track.camera_index;
    const auto first = frames.lower_bound({camera_index, arrival.capture_time - kCaptureTimeTolerance});
    const auto end = frames.upper_bound({camera_index, arrival.capture_time + kCaptureTimeTolerance});
    if (first != end && std::all_of(first, end, [](const auto& entry) { return entry.second; }))
      private_capture_times[{arrival.track, arrival.frame_number}] = arrival.capture_time;
  }
  for (const FrameArrival& arrival : arrivals) {
    const auto entry = private_capture_times.find({arrival.track, arrival.frame_number});
    if (arrival.site_index == run.studio_index || entry == private_capture_times.end()) continue;
    return fmt::format("{} got {}/{} of {:.3f} s, which reveals a picture from after the air off of {:.3f} s",
                       schedule.sites[arrival.site_index].name, schedule.sites[run.studio_index].name,
                       arrival.track.camera_index, to_seconds(entry->second), to_seconds(run.requests.front().time));
  }
  return std::nullopt;
}

std::optional<std::string> find_revoked_delivery(const Scenario& schedule, const Revocation& revocation,
                                                 const history::RunHistory& history) {
  if (revocation.viewer == nullptr || !history.viewers.contains(revocation.viewer->name)) return std::nullopt;
  std::set<uint64_t> delivered_digests;
  for (const history::ViewerEvent& event : history.viewers.at(revocation.viewer->name)) {
    if (const auto* instant = std::get_if<history::Instant>(&event.detail)) {
      for (const history::DeliveredFrame& frame : instant->frames) delivered_digests.insert(frame.digest);
    }
  }
  for (const history::CapturedFrame& frame : history.frames) {
    if (frame.capture_time < revocation.last_update_time + kMaxRevocationDelay ||
        schedule.find_source_site(frame.stream) == revocation.viewer->site_index ||
        !delivered_digests.contains(frame.digest))
      continue;
    return fmt::format("{} got {} of {:.3f} s, after its revocation of {:.3f} s", revocation.viewer->name, frame.stream,
                       to_seconds(frame.capture_time), to_seconds(revocation.time));
  }
  return std::nullopt;
}

}  // namespace

std::optional<Verdict> check_overtaking(Scenario schedule) {
  Random random(derive_seed(schedule, "overtaking"));
  const double camera_cut_time_s = draw_rounded(random, 0.3, 1.5);
  const double site_cut_time_s = camera_cut_time_s + 2;
  AirRun run = add_camera_cut(schedule, camera_cut_time_s, random);
  Revocation revocation = add_site_cut(schedule, site_cut_time_s, random);
  std::ranges::stable_sort(schedule.events, {}, &scenario::Event::time_s);

  std::vector<FrameArrival> arrivals;
  const SiteId studio = make_site_id(schedule.sites[run.studio_index].name);
  simulator::Simulation simulation(schedule);
  simulation.set_frame_observer([&](const FrameArrival& arrival) {
    if (arrival.track.site == studio && arrival.track.layer == 0) arrivals.push_back(arrival);
  });
  simulation.set_program_factory([&](simulator::ProgramEnvironment environment) {
    environment.factory = nullptr;
    return environment.identity.role == Role::kGateway ? revocation.create_gateway(std::move(environment), run)
                                                       : create_program(std::move(environment));
  });
  const Duration end_time = from_seconds(site_cut_time_s + kSiteCutDurationS + 2);
  for (Duration now = revocation.time; now < end_time; now += kPollInterval) {
    simulation.run_until(now);
    revocation.update_running_gateways(simulation);
  }

  const history::RunHistory& history = simulation.collect_history();
  if (const auto leak = find_dependent_leak(schedule, run, history, arrivals)) return Verdict{"air.overtaken", *leak};
  if (const auto leak = find_revoked_delivery(schedule, revocation, history))
    return Verdict{"revocation.overtaken", *leak};
  return std::nullopt;
}

}  // namespace viewcast::fault_search

#include "lab/checker/claim_truth.h"

#include <set>

namespace viewcast::checker {

using namespace scenario;

bool ClaimTruth::has_recent_outage() const {
  return window.start < 0s || has_recent_event<GatewayFault, CutGateway, Partition, PartitionGateways, RebindNat>();
}

double ClaimTruth::get_publish_delay_ms() const {
  return std::max(
      to_milliseconds(claim.stream.camera.get_pipeline_delay(window.start)),
      get_max_camera_setting([](const CameraSettings& settings) { return to_milliseconds(settings.publish_delay); }));
}

double ClaimTruth::get_max_path_delay_ms(size_t first_site, size_t second_site) const {
  if (scenario.sites[second_site].is_edge())
    return path_delays.compute_max_delay_ms(first_site, second_site, window.start, window.end);
  return std::max(path_delays.compute_max_delay_ms(first_site, second_site, window.start, window.end),
                  path_delays.compute_max_delay_ms(second_site, first_site, window.start, window.end));
}

double ClaimTruth::get_min_path_mbps(size_t sender, size_t receiver) const {
  double mbps = std::min(network.get_min_uplink_mbps(sender, window), network.get_min_downlink_mbps(receiver, window));
  for (const LinkSettings& link : network.list_link_settings(sender, receiver, window))
    mbps = std::min(mbps, link.mbps * scenario.rate_scale);
  return mbps;
}

double ClaimTruth::get_clock_error_ms(size_t site_index) const {
  const auto get_error_ms = [this](size_t index) {
    return scenario.sites[index].wall_clock_error_ms.value_or(kUnreferencedErrorMs / 2);
  };
  return 2 * (get_error_ms(site_index) + get_error_ms(claim.viewer.site_index));
}

double ClaimTruth::get_packet_error_ms(size_t site_index) const {
  const size_t viewer_site = claim.viewer.site_index;
  return have_time_sources(site_index) ? 0 : get_max_path_delay_ms(site_index, viewer_site);
}

double ClaimTruth::get_deadline_ms() const {
  const double deadline_ms = to_milliseconds(scenario.get_deadline(claim.viewer));
  const bool is_at_edge =
      (detail.cause == "late_frames" || detail.cause == "missed_instants") && scenario.sites[peer_site].is_edge();
  return is_at_edge ? deadline_ms : std::min(deadline_ms, scenario.deadline_ms);
}

double ClaimTruth::get_edge_error_ms() const {
  double error_ms = 0;
  for (const Link& link : scenario.links) {
    const auto [first, second] = link.site_indexes;
    if (scenario.sites[first].is_edge() || scenario.sites[second].is_edge())
      error_ms = std::max(error_ms, link.settings.delay_ms);
  }
  const double last_hop_ms = claim.viewer.last_hop ? claim.viewer.last_hop->delay_ms : 0;
  return scenario.is_spectator(claim.viewer) ? (2 * error_ms) + last_hop_ms : 0;
}

bool ClaimTruth::have_time_sources(size_t site_index) const {
  const Site& viewer_site = scenario.sites[claim.viewer.site_index];
  return scenario.sites[site_index].wall_clock_error_ms && viewer_site.wall_clock_error_ms && !viewer_site.is_edge();
}

bool ClaimTruth::is_endpoint(std::optional<size_t> site_index, size_t source_index) const {
  return site_index == source_index || site_index == claim.viewer.site_index;
}

bool ClaimTruth::has_references(size_t site_index) const {
  const auto is_delay_change = [&](const Event& event) {
    const auto* action = std::get_if<SetLink>(&event.action);
    return action != nullptr && action->is_one_way && event.time_s > 0 && event.get_start_time() < window.end &&
           std::ranges::count(action->change.assignments, &LinkSettings::delay_ms, &LinkChange::Assignment::field) >
               0 &&
           std::ranges::any_of(action->site_indexes, [&](size_t index) { return is_endpoint(index, site_index); });
  };
  return have_time_sources(site_index) &&
         !network.has_event({0s, window.end}, std::mem_fn(&Event::is_any_of<SetClock>)) &&
         std::ranges::count_if(scenario.events, is_delay_change) < 2;
}

double ClaimTruth::get_max_period_ms() const {
  return get_max_camera_setting([](const CameraSettings& settings) { return 1000 / settings.fps; });
}

bool ClaimTruth::is_timely(double mbps) const {
  const double size = scenario.get_max_frame_size(get_max_camera_setting(&CameraSettings::rate_factor));
  const double transfer_ms = size * 8 / (mbps * 1e3);
  return get_publish_delay_ms() + get_max_path_delay_ms(source, claim.viewer.site_index) +
             (transfer_ms * kCapacityMargin) + get_clock_error_ms(source) + get_packet_error_ms(source) +
             kDelayMarginMs <
         get_deadline_ms();
}

double ClaimTruth::get_max_stream_mbps(const StreamRecord& stream) const {
  return scenario.stream.mbps * scenario.rate_scale * get_max_camera_setting(&CameraSettings::rate_factor, &stream) *
         get_max_camera_setting(&CameraSettings::fps, &stream) / scenario.stream.fps;
}

double ClaimTruth::get_demand_mbps(std::optional<size_t> receiver, double limit_mbps) const {
  double mbps = 0;
  std::set<StreamIndex> streams;
  for (size_t site_index = 0; site_index < requests.size() && mbps <= limit_mbps; ++site_index) {
    if (!receiver) streams.clear();
    for (const Request& request : requests[site_index]) {
      for (const StreamIndex stream : request.interval.overlaps(window) ? request.ranking : Ranking()) {
        const StreamRecord& record = run.get_stream(stream);
        if (record.site_index == site_index || record.site_index == receiver || !streams.insert(stream).second)
          continue;
        mbps += get_max_stream_mbps(record);
      }
    }
  }
  return mbps;
}

bool ClaimTruth::may_be_full(double mbps, std::optional<size_t> receiver) const {
  return get_demand_mbps(receiver, mbps) * kCapacityMargin >= mbps;
}

}  // namespace viewcast::checker

#include "core/gateway/gateway_parts.h"

#include <algorithm>

namespace viewcast {
namespace {

std::vector<DropCount> collect_drops(const GatewayContext& context) {
  const RejectionCounts& rejections = context.rejections;
  std::vector<DropCount> drops = {{.cause = "unauthorized_peer", .count = rejections.unauthorized_peer_count},
                                  {.cause = "unauthorized_message", .count = rejections.unauthorized_message_count},
                                  {.cause = "unauthorized_frame", .count = rejections.unauthorized_frame_count},
                                  {.cause = "malformed_message", .count = rejections.malformed_message_count},
                                  {.cause = "unknown_topic", .count = rejections.unknown_topic_count},
                                  {.cause = "incompatible_replica", .count = rejections.incompatible_replica_count}};
  const TransportStatistics statistics = context.transport.get_statistics();
  for (size_t index = 0; index < kDropCauseNames.size(); ++index) {
    drops.push_back({.cause = std::string(kDropCauseNames.at(index)), .count = statistics.drop_counts.at(index)});
  }
  return drops;
}

std::vector<SiteStatus> collect_sites(TimePoint now, const GatewayContext& context, const GatewayParts& parts) {
  std::map<SiteId, std::vector<uint16_t>> gateway_indexes;
  for (const auto& [peer, entry] : context.peers) {
    if (entry.kind == PeerKind::kRemoteGateway) gateway_indexes[entry.site].push_back(entry.identity.index);
  }
  std::vector<SiteStatus> sites;
  for (const auto& [site, entry] : parts.membership.get_directory().get_entries()) {
    if (site == context.site || entry.record.has_left) continue;
    sites.push_back({.site = site,
                     .site_name = entry.record.layout.site_name,
                     .camera_count = entry.record.layout.cameras.size(),
                     .link = parts.neighbors.get_link_status(now, site),
                     .frames_per_second = entry.record.frames_per_second,
                     .deadline = entry.record.deadline,
                     .connected_gateway_indexes = std::move(gateway_indexes[site]),
                     .follows_sibling = parts.neighbors.is_following_sibling(site)});
    if (auto& link = sites.back().link) {
      link->condition = context.transport.get_path_status(parts.neighbors.get_link_peer(site)).condition;
    }
  }
  return sites;
}

void add_absent_sites(GatewayStatus& status, const GatewayConfig& config, const Membership& membership) {
  const SiteDirectory& directory = membership.get_directory();
  for (const auto& [site, entry] : directory.get_entries()) {
    const std::string& name = entry.record.layout.site_name;
    const auto is_listed = [&name, &addresses = entry.record.addresses](const PeerSiteConfig& peer) {
      return peer.site_name.empty() ? std::ranges::find_first_of(peer.addresses, addresses) != peer.addresses.end()
                                    : peer.site_name == name;
    };
    const bool is_removed = entry.is_removed && std::ranges::none_of(config.peers, is_listed);
    if (entry.record.has_left && !is_removed && name != status.site_name) status.departed_site_names.push_back(name);
  }
  for (const PeerSiteConfig& peer : config.peers) {
    if (peer.site_name.empty() || directory.get_entries().contains(make_site_id(peer.site_name))) continue;
    status.unknown_site_names.push_back(peer.site_name);
  }
  for (const KnownSite& site : membership.list_former_sites()) {
    if (std::ranges::count(status.unknown_site_names, site.site_name) > 0) continue;
    status.unknown_site_names.push_back(site.site_name);
  }
}

void add_missing_camera(GatewayStatus& status, uint16_t camera_index) {
  const auto range = std::ranges::equal_range(status.cameras, camera_index, {}, &CameraStatus::camera_index);
  if (range.empty()) status.cameras.insert(range.begin(), {.camera_index = camera_index});
}

void add_air_state(GatewayStatus& status, const AirSwitch& air_switch) {
  const AirState& state = air_switch.get_state();
  status.is_off_air = state.is_off_air(std::nullopt);
  status.is_off_air_since_start = air_switch.get_replica().get_status(std::nullopt) == AirStatus::kOffSinceStart;
  status.refuses_outside_viewers = !air_switch.get_withheld_sources().empty();
  status.on_air_count = air_switch.get_replica().get_on_air_count(std::nullopt);
  // A camera whose state differs from the site's is listed even if it has not connected since the start.
  for (const AirCommand& command : state.commands) {
    if (command.camera_index) add_missing_camera(status, *command.camera_index);
  }
  for (CameraStatus& camera : status.cameras) {
    camera.is_off_air = state.is_off_air(camera.camera_index);
    camera.on_air_count = air_switch.get_replica().get_on_air_count(camera.camera_index);
  }
}

bool is_slow_camera(Duration publish_delay, const GatewayStatus& status) {
  return publish_delay > status.deadline / 2 || std::ranges::any_of(status.sites, [&](const SiteStatus& site) {
           return site.link && site.link->one_way_delay < status.deadline &&
                  site.link->one_way_delay + publish_delay > status.deadline;
         });
}

}  // namespace

GatewayStatus collect_status(TimePoint now, const GatewayContext& context, const GatewayParts& parts) {
  GatewayStatus status{.site_name = context.config.layout.site_name,
                       .gateway_index = context.config.gateway_index,
                       .is_active = context.is_serving(),
                       .is_stopping = parts.failover.is_stopping(),
                       .term = context.role.term,
                       .deadline = context.config.deadline,
                       .frames_per_second = context.config.frames_per_second,
                       .uplink_capacity = context.transport.get_uplink_capacity(),
                       .downlink_capacity = context.transport.get_downlink_capacity(),
                       .clock_error = parts.grid.get_phase_error(),
                       .siblings = parts.failover.get_sibling_statuses(),
                       .sites = collect_sites(now, context, parts),
                       .viewers = parts.viewers.get_statuses(parts.data_tracks.get_subscribers()),
                       .cameras = parts.cameras.get_statuses(now),
                       .drops = collect_drops(context),
                       .dial_failures = parts.dial_planner.get_failures(now),
                       .version_mismatches = context.transport.get_session_table().list_version_mismatches(),
                       .time = parts.time.get_status(),
                       .uplink_condition = context.transport.get_uplink_condition(),
                       .downlink_condition = context.transport.get_downlink_condition(),
                       .address_problems = context.config.address_problems,
                       .uplink_limit = context.config.uplink_limit.value_or(BitRate())};
  std::ranges::copy(parts.browsers.get_statuses(), std::back_inserter(status.viewers));
  const auto remove_unsent_tracks = [&](std::vector<DataTrackId>& tracks, bool is_outside) {
    std::erase_if(tracks, [&](const DataTrackId& track) {
      return !parts.data_tracks.has_route(track) ||
             (is_outside && track.site == context.site && context.access->is_track_withheld(track.name));
    });
  };
  for (ViewerStatus& viewer : status.viewers) remove_unsent_tracks(viewer.data_tracks, viewer.is_outside);
  add_absent_sites(status, context.config, parts.membership);
  for (const uint16_t camera_index : context.expected_camera_indexes) add_missing_camera(status, camera_index);
  add_air_state(status, parts.air_switch);
  status.remote_silence = parts.status_exchange.get_remote_silence(now);
  status.revocations = parts.revocations.get_status(status, parts.membership.get_directory());
  if (!context.is_serving()) return status;
  status.has_track_source =
      std::ranges::any_of(context.peers, [](const auto& peer) { return peer.second.identity.role == Role::kTrack; });
  status.edges = parts.edges.list_loads();
  status.edge_receivers = parts.edges.list_receivers(parts.data_tracks.get_subscribers());
  for (EdgeReceiverStatus& edge : status.edge_receivers) remove_unsent_tracks(edge.data_tracks, /*is_outside=*/true);
  status.tree_nodes = context.forest->get_tree_nodes();
  for (CameraStatus& camera : status.cameras) {
    camera.is_slow = camera.is_connected && is_slow_camera(camera.publish_delay, status);
    if (!camera.is_publishing) continue;
    TrackId track{context.site, camera.camera_index};
    for (const TrackDescriptor& layer : context.forest->get_layers(track.get_stream())) {
      camera.rate += camera.layers.emplace_back(layer).rate;
      camera.unadvised_rates.push_back(parts.advisor.get_unadvised_rate(track));
      ++track.layer;
    }
  }
  return status;
}

}  // namespace viewcast

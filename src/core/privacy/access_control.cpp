#include "core/privacy/access_control.h"

#include <algorithm>
#include <ranges>

#include "core/wire/data_messages.h"
#include "core/wire/page_track_kinds.h"

namespace viewcast {

void AccessControl::add_viewer(TimePoint now, PeerId peer) {
  Viewer& viewer = viewers_[peer];
  const ViewerLimits& limits = context_.peers.at(peer).identity.limits;
  for (const std::string& site_name : limits.site_names) viewer.permitted_sites.push_back(make_site_id(site_name));
  viewer.receives_page_tracks = !context_.peers.at(peer).is_edge() && (limits == ViewerLimits{} || limits.is_director);
  update_expiry(peer, viewer);
  locator_.add_viewer(now, peer);
}

void AccessControl::remove_peer(PeerId peer) {
  viewers_.erase(peer);
  locator_.remove_peer(peer);
}

bool AccessControl::poll_changes(TimePoint now) {
  is_changed_ |= locator_.poll_changes(now);
  if (poll_timer_.poll_expiry(now)) {
    for (auto& [peer, viewer] : viewers_) update_expiry(peer, viewer);
  }
  return std::exchange(is_changed_, false);
}

void AccessControl::update_expiry(PeerId peer, Viewer& viewer) {
  const bool is_expired = context_.peers.at(peer).identity.limits.is_expired(wall_time_);
  is_changed_ = std::exchange(viewer.is_expired, is_expired) != is_expired || is_changed_;
}

bool AccessControl::may_send(PeerId peer, SiteId source, std::optional<uint16_t> camera_index,
                             TimePoint earliest_capture_time, bool is_private) const {
  const bool is_viewer = viewers_.contains(peer);
  if (!context_.is_open_to_clients || (is_viewer && !is_permitted(peer, source))) return false;
  if (source != context_.site) return !is_private;
  const AirReplica& air = air_switch_.get_replica();
  // A publisher that was cut off during an off period could not mark what it captured then.
  is_private = is_private || air.is_private(camera_index, earliest_capture_time) ||
               (camera_index && is_camera_withheld(*camera_index));
  return may_deliver(air.get_status(camera_index), is_private,
                     is_viewer && locator_.is_inside(peer) ? Recipient::kInsideViewer : Recipient::kOutsider);
}

bool AccessControl::may_send(PeerId peer, const DataPacket& packet) const {
  if (viewers_.contains(peer) && !is_permitted(peer, packet.track)) return false;
  const bool is_private =
      packet.is_private || (packet.track.site == context_.site && is_track_withheld(packet.track.name));
  return may_send(peer, packet.track.site, std::nullopt, packet.capture_time - packet.clock_error, is_private);
}

bool AccessControl::is_withheld(PeerId peer, const DataPacket& packet) const {
  if (packet.track.site != context_.site || !context_.is_open_to_clients || may_send(peer, packet)) return false;
  if (viewers_.contains(peer) && !locator_.is_inside(peer) && !locator_.is_outside(peer)) return false;
  return packet.is_private || air_switch_.get_replica().get_status(std::nullopt) != AirStatus::kOffSinceStart;
}

void AccessControl::import_frame(Frame& frame) const {
  const FrameInfo& info = frame.get_info();
  if (info.track.site != context_.site) return;
  // Only the publisher knows which pictures a frame depends on, so its capture time alone proves nothing.
  if (!air_switch_.get_replica().is_current_digest(info.track.camera_index, info.off_digest) ||
      needs_private_mark(info.track.camera_index, info.capture_time - info.clock_error))
    frame.mark_private();
  frame.set_off_digest(0);
}

void AccessControl::import_packet(PeerId peer, DataPacket& packet) const {
  const CaptureStamp stamp = translate_capture(packet, context_.transport, peer);
  packet.capture_time = stamp.capture_time;
  packet.clock_error = stamp.clock_error;
  packet.is_private |=
      packet.track.site == context_.site && needs_private_mark(std::nullopt, stamp.capture_time - stamp.clock_error);
}

bool AccessControl::needs_private_mark(std::optional<uint16_t> camera_index, TimePoint earliest_capture_time) const {
  const AirReplica& air = air_switch_.get_replica();
  return air.is_private(camera_index, earliest_capture_time) &&
         air.get_status(camera_index) != AirStatus::kOffSinceStart;
}

bool AccessControl::is_camera_withheld(uint16_t camera_index) const {
  return std::ranges::count(std::views::values(air_switch_.get_withheld_sources()), camera_index) > 0;
}

bool AccessControl::is_track_withheld(const std::string& track_name) const {
  const AirSwitch::SourceMap& sources = air_switch_.get_withheld_sources();
  return !sources.empty() && sources.contains(format_track_source(track_name));
}

std::vector<uint16_t> AccessControl::list_camera_exceptions() const {
  std::set<std::optional<uint16_t>> sources;
  for (const auto& [name, camera_index] : air_switch_.get_withheld_sources()) sources.insert(camera_index);
  for (const AirCommand& command : air_switch_.get_state().commands) sources.insert(command.camera_index);
  std::vector<uint16_t> camera_indexes;
  for (const std::optional<uint16_t> source : sources) {
    if (source && (is_off_air(source) || is_camera_withheld(*source)) != is_off_air(std::nullopt))
      camera_indexes.push_back(*source);
  }
  return camera_indexes;
}

bool AccessControl::is_permitted(PeerId viewer, SiteId source) const {
  const Viewer& entry = viewers_.at(viewer);
  return !entry.is_expired && (entry.permitted_sites.empty() || std::ranges::count(entry.permitted_sites, source) > 0);
}

bool AccessControl::is_permitted(PeerId viewer, const DataTrackId& track) const {
  return is_permitted(viewer, track.site) && (viewers_.at(viewer).receives_page_tracks || !is_page_track(track.name));
}

}  // namespace viewcast

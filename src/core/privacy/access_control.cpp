#include "core/privacy/access_control.h"

#include <algorithm>

#include "core/wire/camera_messages.h"
#include "core/wire/time_reference.h"

namespace viewcast {

void AccessControl::add_viewer(TimePoint now, PeerId peer) {
  Viewer& viewer = viewers_[peer];
  for (const std::string& site_name : context_.peers.at(peer).identity.limits.site_names) {
    viewer.permitted_sites.push_back(make_site_id(site_name));
  }
  update_expiry(peer, viewer);
  locator_.add_viewer(now, peer);
}

void AccessControl::remove_peer(PeerId peer) {
  viewers_.erase(peer);
  lookaheads_.erase(peer);
  locator_.remove_peer(peer);
}

void AccessControl::receive_lookahead(PeerId camera, ByteSpan bytes) {
  const auto message = context_.parse_message<CameraLookahead>(bytes);
  if (!message) return;
  if (message->duration >= 0us && is_valid_clock_value(message->duration)) {
    lookaheads_[camera] = message->duration;
  } else {
    ++context_.rejections.malformed_message_count;
  }
}

Duration AccessControl::get_lookahead(std::optional<uint16_t> camera_index) const {
  Duration max_lookahead{};
  for (const auto& [camera, lookahead] : lookaheads_) {
    if (context_.peers.at(camera).identity.index == camera_index) max_lookahead = std::max(max_lookahead, lookahead);
  }
  return max_lookahead;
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
                             TimePoint earliest_capture_time) const {
  const bool is_viewer = viewers_.contains(peer);
  if (!context_.is_open_to_clients || (is_viewer && !is_permitted(peer, source))) return false;
  if (source != context_.site) return !air_switch_.was_off_air(source, camera_index, earliest_capture_time);
  if (is_viewer && locator_.is_inside(peer)) return true;
  const bool may_lack_off_command =
      is_viewer ? start_barrier_.awaits_air_state() || refuses_outside_viewers() : start_barrier_.is_replaced();
  return !may_lack_off_command &&
         air_switch_.may_leave_site(peer, camera_index, earliest_capture_time - get_lookahead(camera_index));
}

bool AccessControl::is_permitted(PeerId viewer, SiteId source) const {
  const Viewer& entry = viewers_.at(viewer);
  return !entry.is_expired && (entry.permitted_sites.empty() || std::ranges::count(entry.permitted_sites, source) > 0);
}

}  // namespace viewcast

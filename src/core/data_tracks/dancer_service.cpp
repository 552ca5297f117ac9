#include "core/data_tracks/dancer_service.h"

#include "core/privacy/access_control.h"

namespace viewcast {

void DancerService::receive_layout_request(PeerId peer, ByteSpan bytes) {
  viewers_.erase(peer);
  if (!bytes.empty() && bytes[0] == 1) viewers_.insert(peer);
}

void DancerService::receive_packet(const DataPacket& packet) {
  if (packet.track.name != kDancerTrackName || parse_idle_report(packet)) return;
  std::optional<DancerPositions> positions = parse_dancer_positions(packet.payload);
  if (!positions || packet.fragment_count > 1) {
    ++context_.rejections.malformed_message_count;
    return;
  }
  if (sites_.size() == kMaxDataTrackCount && !sites_.contains(packet.track.site)) return;
  Site& site = sites_[packet.track.site];
  if (packet.capture_time > site.capture_time)
    site = {.capture_time = packet.capture_time,
            .is_private = packet.is_private,
            .positions = std::move(*positions),
            .is_stage_relative = has_stage_dancer_tag(packet.payload)};
  has_received_positions_ = true;
}

void DancerService::advance(TimePoint now) {
  if (!has_received_positions_ || !update_timer_.poll_expiry(now)) return;
  std::erase_if(sites_, [now](const auto& entry) { return now > entry.second.capture_time + kPositionTimeout; });
  if (!context_.is_open_to_clients) return;
  for (const PeerId viewer : viewers_) {
    SpaceDancers dancers;
    for (const auto& [site, entry] : sites_) {
      const DataPacket header{.track = {site, std::string(kDancerTrackName)},
                              .capture_time = entry.capture_time,
                              .is_private = entry.is_private};
      if (!context_.access->may_send(viewer, header)) continue;
      dancers.sites.push_back(
          {.site = site, .positions = entry.positions, .is_stage_relative = entry.is_stage_relative});
    }
    context_.send_state(now, viewer, Topic::kDancerPositions, dancers, false);
  }
}

}  // namespace viewcast

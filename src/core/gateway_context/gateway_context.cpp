#include "core/gateway_context/gateway_context.h"

#include "core/base/error.h"

namespace viewcast {

TrackDescriptor GatewayContext::get_descriptor(TrackId track) const {
  VIEWCAST_ASSERT(forest != nullptr);
  const TrackDescriptor* descriptor = forest->find_descriptor(track);
  return descriptor == nullptr ? TrackDescriptor{} : *descriptor;
}

bool GatewayContext::authorize_message(PeerId peer, Topic topic) {
  const auto entry = peers.find(peer);
  const std::optional<bool> is_authorized =
      entry == peers.end() ? false : check_topic_authorization(entry->second.kind, topic);
  if (is_authorized.value_or(false)) return true;
  ++(is_authorized.has_value() ? rejections.unauthorized_message_count : rejections.unknown_topic_count);
  return false;
}

bool GatewayContext::authorize_frame(TimePoint now, PeerId peer, const FrameInfo& info) {
  const auto entry = peers.find(peer);
  const bool is_authorized = entry != peers.end() && (is_open_to_clients || !entry->second.is_client()) &&
                             is_frame_authorized(now, entry->second, site, info);
  if (!is_authorized) ++rejections.unauthorized_frame_count;
  return is_authorized;
}

}  // namespace viewcast

// Who sees or hears the own site.
#pragma once

#include "daemon/monitoring/space_status.h"

namespace viewcast {

struct Watcher {
  std::string site_name;
  std::string viewer_name;
  bool is_outside = false;
  std::vector<uint16_t> camera_indexes;
  std::vector<std::string> track_names;
  std::optional<SocketAddress> address;  // Empty for an audience.
};

// The viewers of every site that has reported, the own one included. Each edge that a gateway feeds is one outside
// viewer.
std::vector<Watcher> list_watchers(const SpaceStatus& status);
// The sites whose viewers list_watchers cannot know.
std::vector<std::string> list_unreported_sites(const SpaceStatus& status);
// Whether the camera's frames go to another site, an edge or a viewer outside the studio. It needs no other site's
// report.
bool is_camera_sent_out(const GatewayStatus& gateway, const CameraStatus& camera);

}  // namespace viewcast

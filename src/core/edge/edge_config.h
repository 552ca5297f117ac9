#pragma once

#include <string>
#include <vector>

#include "core/base/socket_address.h"
#include "core/base/units.h"

namespace viewcast {

inline constexpr Duration kDefaultAudienceDeadline = 600ms;
inline constexpr size_t kMaxParentAddressCount = 256;

// A site whose gateways or edges may feed an edge.
struct EdgeParentConfig {
  std::string site_name;
  std::vector<SocketAddress> addresses;  // May include the edge's own address.

  bool operator==(const EdgeParentConfig&) const = default;
};

// The edge's site name and index are those of its credential. No gateway may have that site name.
struct EdgeConfig {
  // The sites with gateways in the order of preference, and then the edge sites, this edge's own included. With the
  // same order on every edge, the whole audience is below one site. At most kMaxParentAddressCount addresses in all.
  std::vector<EdgeParentConfig> parents;
  // The other edge sites whose viewers' credentials this edge accepts.
  std::vector<std::string> viewer_site_names;
  Duration deadline = kDefaultAudienceDeadline;
  // Initial estimates, for the paths to other sites.
  BitRate uplink_capacity = BitRate::from_mbps(1000);
  BitRate downlink_capacity = BitRate::from_mbps(1000);
  // Whether viewers are reached through the uplink, so that they and the child edges share uplink_capacity.
  bool do_viewers_use_uplink = true;
  bool has_host_last_hops = true;        // False for a host that never calls Edge::take_inputs.
  size_t receive_buffer_size = 212'992;  // What the socket was granted.
};

}  // namespace viewcast

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/ip_network.h"
#include "core/base/socket_address.h"
#include "core/base/units.h"
#include "core/forest/forest_types.h"
#include "core/wire/client_messages.h"
#include "core/wire/grid_messages.h"

namespace viewcast {

inline constexpr size_t kMaxGatewaysPerSite = 8;
inline constexpr size_t kMaxCamerasPerSite = 256;
inline constexpr size_t kMaxDancerCount = 64;
inline constexpr size_t kMaxSiteCount = 4096;

// Another site to dial at start. Further sites are learned from it.
struct PeerSiteConfig {
  std::string site_name;                 // May be empty: the site's credentials then tell its name.
  std::vector<SocketAddress> addresses;  // Of its gateways, as reached from this site.
  bool is_sibling = false;               // Not in the file: these are further addresses of a sibling's host name.
};

// What the protocol core needs. The gateways of a site differ only in gateway_index.
struct GatewayConfig {
  // The site's name, stage and cameras. An audience site or a relay has no cameras.
  SiteLayout layout;
  uint16_t gateway_index = 0;
  // Every gateway of the site by index, this one included, as reached from inside the site. May be empty for a site
  // with one gateway. The port is 0 while a gateway's host name is unresolved.
  std::vector<SocketAddress> site_gateways;
  // The same gateways as reached from other sites. Empty for a site that only dials out.
  std::vector<SocketAddress> public_addresses;

  BitRate uplink_capacity;
  BitRate downlink_capacity;
  std::optional<BitRate> uplink_limit;

  // The site is off the air unless one of its running processes remembers an `air on`.
  bool starts_off_air = true;
  // The addresses of the viewers inside the studio. If it is empty, ViewerLocator derives that.
  std::vector<IpNetwork> local_networks;

  Duration deadline = 300ms;
  float frames_per_second = 15;
  SyncScope sync_scope = SyncScope::kSpace;  // Of the viewers that set none.
  Policy policy = Policy::kViewcast;
  std::vector<std::string> site_names;        // Of the whole space; empty if they are not stated.
  std::vector<std::string> relay_site_names;  // The sites without a camera or track, which only relay or watch.

  std::vector<PeerSiteConfig> peers;

  // Not in the file: a sentence, with the remedy, for each address of the file that the host cannot dial at present.
  std::vector<std::string> address_problems;
  // Not in the file: every address of the site's gateways inside the site, this one's included.
  std::vector<SocketAddress> lan_addresses;
  // Not in the file: the host sets what its socket was granted. The default is Linux's.
  size_t receive_buffer_size = 212'992;
  // Not in the file: in a space with more other sites than this, the gateway links to about this many.
  size_t planned_link_count = 256;
  // Not in the file: required if `policy` is a baseline.
  BaselineFactory baseline_factory = nullptr;
};

}  // namespace viewcast

#pragma once

#include "core/base/socket_address.h"

namespace viewcast {

// Where the browser behind a session of the web bridge is. The gateway sends each value back once it applies. Both ends
// are in one process, so the format may change freely.
struct ViewerOrigin {
  SocketAddress address;
  bool has_lan_evidence = false;
  uint64_t bridge_token = 0;  // Must equal GatewayConfig::bridge_token.
  bool is_guest = false;      // The browser came with a guest's link.

  static auto tie_fields(auto& self) {
    return std::tie(self.address, self.has_lan_evidence, self.bridge_token, self.is_guest);
  }
};

}  // namespace viewcast

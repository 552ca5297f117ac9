#pragma once

#include "core/base/socket_address.h"
#include "core/base/units.h"

namespace viewcast {

// Where the browser behind a session of the web bridge is. The gateway sends each value back once it applies.
struct ViewerOrigin {
  SocketAddress address;
  Duration min_round_trip_time = 1h;  // Until it is measured.

  static auto tie_fields(auto& self) { return std::tie(self.address, self.min_round_trip_time); }
};

}  // namespace viewcast

// What two processes agree on in the handshake. docs/protocol.md says when a change needs a capability or a version.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>

#include "core/base/socket_address.h"

namespace viewcast {

// The defaults are this build's. Release 0.1.0 speaks version 1, 0.2.0 to 0.4.0 version 2, and 0.5.0 version 3.
struct ProtocolSupport {
  uint32_t min_version = 4;
  uint32_t max_version = 4;
  uint64_t capabilities = 0;  // One bit for each optional feature. Version 4 has none yet.

  bool operator==(const ProtocolSupport&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.min_version, self.max_version, self.capabilities); }
};

struct NegotiatedProtocol {
  uint32_t version = 0;
  uint64_t capabilities = 0;
};

// The highest common version and the common capabilities; nothing if there is no common version.
constexpr std::optional<NegotiatedProtocol> negotiate_protocol(const ProtocolSupport& local,
                                                               const ProtocolSupport& remote) {
  const uint32_t version = std::min(local.max_version, remote.max_version);
  if (version < std::max(local.min_version, remote.min_version)) return std::nullopt;
  return NegotiatedProtocol{.version = version, .capabilities = local.capabilities & remote.capabilities};
}

// A process with no version in common. Its claim is not authenticated.
struct VersionMismatch {
  SocketAddress address;
  ProtocolSupport local;
  ProtocolSupport remote;

  bool operator==(const VersionMismatch&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.address, self.local, self.remote); }
};

// Names both sides' versions and the side to upgrade, but not the address.
std::string format_version_mismatch(const VersionMismatch& mismatch);

}  // namespace viewcast

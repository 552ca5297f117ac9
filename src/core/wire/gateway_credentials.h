// The credentials of other sites' gateways, which a gateway passes on to each sibling that connects.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace viewcast {

struct GatewayCredential {
  std::string site_name;
  uint16_t gateway_index = 0;
  uint64_t serial = 0;

  static auto tie_fields(auto& self) { return std::tie(self.site_name, self.gateway_index, self.serial); }
};

struct GatewayCredentials {
  std::vector<GatewayCredential> credentials;

  static auto tie_fields(auto& self) { return std::tie(self.credentials); }
};

}  // namespace viewcast

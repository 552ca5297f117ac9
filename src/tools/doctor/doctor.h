// Checks that a gateway can run from its configuration file on this machine, and says what to change. It is safe to
// run beside that gateway, and sends only to the addresses in the file, to the name server and to chronyd.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/runtime/address_tracker.h"

namespace viewcast {

enum class FindingLevel : uint8_t { kOk, kWarning, kError };

struct Finding {
  FindingLevel severity = FindingLevel::kOk;
  std::string subject;
  std::string observation;
  std::string remedy;  // Empty if severity is kOk.
};

// Those of viewcast-gateway.service.
struct ServicePaths {
  std::filesystem::path configuration_file = "/etc/viewcast/gateway.toml";
  std::filesystem::path state_directory = "/var/lib/viewcast";
};

// Takes up to about 2.5 s, and 10 s more if a name server does not answer.
std::vector<Finding> diagnose_gateway(const std::filesystem::path& configuration_path,
                                      const NameResolver& resolver = resolve_socket_addresses,
                                      const ServicePaths& service = {});
std::string format_finding(const Finding& finding);

}  // namespace viewcast

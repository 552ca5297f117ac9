// Turns changes of a gateway's status into log lines.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/gateway_context/gateway_status.h"

namespace viewcast {

class StatusLog {
 public:
  // One line for each role, sibling, link, camera and failed address whose state differs from the previous call's.
  std::vector<std::string> describe_changes(const GatewayStatus& status);

 private:
  std::map<std::string, std::string> states_;
  std::set<std::string> dial_failures_;
};

}  // namespace viewcast

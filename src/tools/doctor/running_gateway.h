// The problems that only a running gateway can measure, such as a queue that TCP keeps full in the access line.
#pragma once

#include "daemon/config/gateway_file.h"
#include "tools/doctor/doctor.h"

namespace viewcast {

// Reads them from the HTTP listener of the gateway that runs `file`.
std::vector<Finding> check_running_gateway(const GatewayFile& file);
// Whether the listener on file.http->listen_address reports the site and gateway index of `file`.
bool is_own_http_listener(const GatewayFile& file);
// The problems of `site_name` in a gateway's status. Throws if the JSON is malformed.
std::vector<Finding> assess_status_json(std::string_view status_json, const std::string& site_name);

}  // namespace viewcast

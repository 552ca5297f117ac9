#pragma once

#include "daemon/gateway_host/gateway_host.h"

namespace viewcast {

// Each executable with the `gateway` command defines this. Only viewcast-lab contains the baseline policies, so
// viewcast replaces itself with that program.
BaselineFactory load_baseline_factory(const GatewayHostOptions& options);

}  // namespace viewcast

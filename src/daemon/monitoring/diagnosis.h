// Derives problems from one moment's status. Several symptoms of one cause give one problem, at the cause's site.
#pragma once

#include <set>
#include <vector>

#include "daemon/monitoring/space_status.h"
#include "daemon/monitoring/view_shares.h"

namespace viewcast {

// Remedies that the diagnosis of a site's own figures and that of the viewers' refusals share.
inline constexpr const char* kSlowCameraRemedy =
    "Shorten its capture or encoding, check its link to the gateway, or raise the space's deadline_ms.";
inline constexpr const char* kOfflineCameraRemedy = "Check the camera and its cable, and restart its capture program.";
inline constexpr const char* kLossyPathRemedy = "Check both sites' cables and routers, and tell the providers.";

// The results have distinct keys, and no times. A viewer's report may be older than its camera's, so the refusals of
// recently_stopped_streams are no problem of their own.
std::vector<Problem> diagnose_space(const SpaceStatus& status, const std::set<StreamId>& recently_stopped_streams = {});

// The parts of diagnose_space: what one gateway knows about its own site, and the causes of the viewers' refusals.
// Costs are those to the viewers of `gateways`. The refusals that `is_explained` selects are left out.
std::vector<Problem> diagnose_site(const GatewayStatus& gateway,
                                   const std::vector<const GatewayStatus*>& gateways = {});
std::vector<Problem> diagnose_refusals(const std::vector<const GatewayStatus*>& gateways, const SiteNames& names,
                                       const StreamFilter& is_explained);
// The `off_air` notices of diagnose_site, without costs.
std::vector<Problem> diagnose_air_state(const GatewayStatus& gateway);

}  // namespace viewcast

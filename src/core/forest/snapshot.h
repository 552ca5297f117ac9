// The state that a standby needs in order to continue the active gateway's trees. Neighbours send their offers, adverts
// and routes again, so those are left out.
#pragma once

#include "core/forest/request_issuer.h"
#include "core/forest/site_state.h"
#include "core/forest/source_routing/planned_tree.h"

namespace viewcast {

ByteVector encode_snapshot(const SiteState& site, const RequestIssuer& issuer, std::vector<PlannedTree> routed_trees);

// Returns the routed trees, or nullopt if `bytes` is malformed or of another version. `site` is then unchanged.
std::optional<std::vector<PlannedTree>> apply_snapshot(SiteState& site, RequestIssuer& issuer, TimePoint now,
                                                       ByteSpan bytes);

}  // namespace viewcast

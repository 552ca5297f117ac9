// The roots of the trees of this site's cameras.
#pragma once

#include "core/forest/site_state.h"

namespace viewcast {

// The site's own catalog, which lists each camera that publishes.
SiteCatalog describe_cameras(const SiteState& site, TimePoint now);

// Sets the status and position of a node of an own camera.
void update_source(const SiteState& site, TimePoint now, TreeNode& node);

}  // namespace viewcast

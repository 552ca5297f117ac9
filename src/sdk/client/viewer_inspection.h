// What the project's own tools read of a viewer, beyond the C API.
#pragma once

#include <vector>

#include "core/base/identifiers.h"
#include "viewcast/viewcast.h"

namespace viewcast {

// The streams that the ranking of a viewpoint avoids because they are offline.
std::vector<StreamId> list_avoided_streams(viewcast_viewer& viewer);

}  // namespace viewcast

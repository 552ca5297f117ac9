#pragma once

#include "tools/capture/rig_file.h"

namespace viewcast::capture {

// Publishes the rig's cameras and the positions of their dancers, until all sources have ended. Throws InputError for a
// missing calibration or a malformed source.
void capture_rig(const RigFile& rig);

}  // namespace viewcast::capture

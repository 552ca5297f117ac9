// Records what the rig's cameras see of a room in which nothing moves. Both functions throw InputError, and then keep
// all earlier files.
#pragma once

#include "tools/capture/rig_file.h"

namespace viewcast::capture {

// Stores the depth images from which foreground extraction learns the empty room. With `may_have_persons`, every shape
// that may be a person is removed from them.
void learn_rooms(const RigFile& rig, bool may_have_persons);
// Stores each camera's averaged frame for calibration, and prints the markers that it shows.
void take_snapshots(const RigFile& rig);

}  // namespace viewcast::capture

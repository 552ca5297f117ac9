#pragma once

#include "tools/capture/rig_file.h"

namespace viewcast::capture {

// Solves the poses of all cameras in the rig's snapshot directory, prints their residuals, and replaces the rig's
// cameras_file. If a residual exceeds max_residual_meters, it throws InputError and keeps that file.
void calibrate_rig(const RigFile& rig, double max_residual_meters);

}  // namespace viewcast::capture

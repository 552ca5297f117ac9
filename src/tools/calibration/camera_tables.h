// An imported rig as the [[cameras]] tables of a gateway file.
#pragma once

#include "tools/calibration/calibration.h"

namespace viewcast::calibration {

// Comments before the tables name the format and each camera. Without `stage`, the poses are relative to the stage.
std::string format_rig_tables(const ImportedRig& rig, const std::optional<std::array<float, 3>>& stage);

// Removes the cameras of a gateway file's `text`, and the comments of earlier imports, and appends `tables`. Every
// other line stays as it is. Throws InputError.
std::string replace_camera_tables(std::string_view text, const std::string& file_name, std::string_view tables);

// Does that to a file, atomically and only if the result is valid. Returns the file's site.stage.
std::array<float, 3> update_gateway_file(const std::filesystem::path& path, std::string_view tables);

}  // namespace viewcast::calibration

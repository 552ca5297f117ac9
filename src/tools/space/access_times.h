// The comments in a machine's TOML file that date each setting that controls access:
//
//   # Access setting: nyc-gateway-0 starts_off_air HASH TIME
//
// HASH is of the setting's value. TIME, in Unix microseconds, is the modification time of the space file that changed
// the setting to that value, so an unrelated edit keeps it. viewcast-install-bundle refuses a value that is older than
// the installed one, as it is in a bundle from a restored disk image or from an older space file.
#pragma once

#include <filesystem>
#include <string>

namespace viewcast {

// Returns the comments for `settings`, the TOML text that is about to replace the bundle's file `path`. Throws
// InputError if space_file changes a setting, and is older than the value in `path`.
std::string format_access_times(const std::string& settings, const std::filesystem::path& path,
                                const std::filesystem::path& space_file);

}  // namespace viewcast

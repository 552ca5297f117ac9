// The comments in a machine's TOML file that date each setting that controls access:
//
//   # Access setting: nyc-gateway-0 starts_off_air HASH TIME
//
// HASH is of the setting's value. TIME, in Unix microseconds, is the modification time of the space file that changed
// the setting to that value, so an unrelated edit keeps it. viewcast-install-bundle refuses a value that is older than
// the installed one, as it is in a bundle from a restored disk image or from an older space file.
//
// The space's directory has a copy of all comments, because operators delete the bundles.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace viewcast {

// Every function throws InputError.
class AccessTimes {
 public:
  AccessTimes(std::filesystem::path space_file, const std::filesystem::path& space_directory);

  // Returns the comments for `settings`, the TOML text that is about to replace the bundle's file `path`.
  std::string add_settings(const std::string& settings, const std::filesystem::path& path);
  // Names each setting that the space file changes, if it is older than that setting's value.
  void reject_outdated_settings() const;
  void store_file() const;

 private:
  std::filesystem::path space_file_;
  std::filesystem::path path_;
  std::string stored_comments_;
  std::string comments_;
  std::vector<std::string> outdated_settings_;
};

}  // namespace viewcast

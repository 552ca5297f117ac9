// A directory of generated files. Its manifest lists them, so that no other file is ever replaced or removed.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

namespace viewcast {

// Contents by relative path.
using BundleFiles = std::map<std::filesystem::path, std::string>;

// Relative to the bundles' directory.
std::filesystem::path get_gateway_bundle_path(std::string_view site_name, uint16_t index);
std::filesystem::path get_edge_bundle_path(std::string_view site_name, uint16_t index);

// Every function throws InputError.
class BundleDirectory {
 public:
  // Changes nothing. `path` need not exist.
  explicit BundleDirectory(std::filesystem::path path);

  [[nodiscard]] bool has_files() const { return !listed_paths_.empty(); }
  // Writes the files whose content differs, and removes those of earlier calls that `files` lacks. Returns the relative
  // paths of the directories in which it wrote.
  std::set<std::filesystem::path> store_files(const BundleFiles& files);

 private:
  void store_manifest() const;
  void remove_file(std::filesystem::path relative_path) const;

  std::filesystem::path path_;
  std::set<std::filesystem::path> listed_paths_;
};

}  // namespace viewcast

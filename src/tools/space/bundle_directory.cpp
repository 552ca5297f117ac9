#include "tools/space/bundle_directory.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/security/private_file.h"
#include "tools/space/space_directory.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifestName = "manifest.txt";
constexpr size_t kMaxFileSize = size_t{64} << 20;

}  // namespace

fs::path get_gateway_bundle_path(std::string_view site_name, uint16_t index) {
  return fmt::format("gateways/{}-gateway-{}", site_name, index);
}

fs::path get_edge_bundle_path(std::string_view site_name, uint16_t index) {
  return fmt::format("edges/{}-edge-{}", site_name, index);
}

BundleDirectory::BundleDirectory(fs::path path) : path_(std::move(path)) {
  const fs::path manifest_path = path_ / kManifestName;
  if (!fs::exists(manifest_path)) return;
  std::istringstream manifest(read_file(manifest_path, kMaxFileSize));
  for (std::string line; manifest >> line;) {
    const fs::path listed_path(line);
    if ((!line.starts_with("gateways/") && !line.starts_with("edges/") && !line.starts_with("clients/")) ||
        std::ranges::count(listed_path, "..") > 0) {
      throw InputError(fmt::format("{}: {:?} is not the path of a bundle's file", manifest_path.string(), line));
    }
    listed_paths_.insert(listed_path);
  }
}

std::set<fs::path> BundleDirectory::store_files(const BundleFiles& files) {
  for (const auto& [relative_path, content] : files) {
    if (listed_paths_.insert(relative_path).second && fs::exists(path_ / relative_path)) {
      throw InputError(
          fmt::format("{}: exists, and {} does not list it; move it away, or choose another output directory",
                      (path_ / relative_path).string(), kManifestName));
    }
  }
  // The manifest lists a file before it is written and until it is removed, so an interrupted run can be repeated.
  create_private_directory(path_);
  store_manifest();
  std::set<fs::path> changed_directories;
  for (const auto& [relative_path, content] : files) {
    const fs::path path = path_ / relative_path;
    if (fs::exists(path) && read_file(path, kMaxFileSize) == content) continue;
    create_private_directory(path.parent_path());
    write_private_file(path, content);
    changed_directories.insert(relative_path.parent_path());
  }
  const auto is_obsolete = [&](const fs::path& relative_path) { return !files.contains(relative_path); };
  for (const fs::path& relative_path : listed_paths_) {
    if (is_obsolete(relative_path)) remove_file(relative_path);
  }
  if (std::erase_if(listed_paths_, is_obsolete) > 0) store_manifest();
  return changed_directories;
}

void BundleDirectory::store_manifest() const {
  std::string text;
  for (const fs::path& relative_path : listed_paths_) text += relative_path.string() + "\n";
  write_private_file(path_ / kManifestName, text);
}

// Also removes the directories that become empty.
void BundleDirectory::remove_file(fs::path relative_path) const {
  fs::remove(path_ / relative_path);
  std::error_code not_empty;
  while (relative_path.has_parent_path()) {
    relative_path = relative_path.parent_path();
    if (!fs::is_symlink(path_ / relative_path)) fs::remove(path_ / relative_path, not_empty);
  }
}

}  // namespace viewcast

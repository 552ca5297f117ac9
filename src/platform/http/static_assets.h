// The web pages, read into memory once, so that no request path ever reaches the file system.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "platform/http/http_types.h"

namespace viewcast {

// A file that all responses and threads share.
class StaticContent {
 public:
  explicit StaticContent(std::string body);

  [[nodiscard]] const std::string& get_body() const { return body_; }
  // The first call compresses the body, so that the start of a gateway does not wait for that.
  [[nodiscard]] const std::string& get_gzip_body() const;
  [[nodiscard]] const std::string& get_entity_tag() const { return entity_tag_; }

 private:
  std::string body_;
  std::string entity_tag_;
  mutable std::once_flag compression_flag_;
  mutable std::string gzip_body_;
};

// By request path. "index.html" is also "/", and "NAME.html" also "/NAME".
using StaticAssets = std::map<std::string, HttpResponse>;

// Reads the files of known types in `asset_directory`. A missing directory gives no assets.
StaticAssets load_static_assets(const std::filesystem::path& asset_directory);

// Relative to the executable: web/assets in a build tree, otherwise ../share/viewcast/web.
std::filesystem::path find_asset_directory();

}  // namespace viewcast

#include "platform/http/static_assets.h"

#define ZLIB_CONST
#include <zlib.h>

#include "platform/files/read_file.h"
#include "platform/security/content_hash.h"

namespace viewcast {
namespace {

std::string compress_gzip(const std::string& text) {
  constexpr int kGzipWindowBits = MAX_WBITS + 16;
  z_stream stream{};
  if (deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, kGzipWindowBits, MAX_MEM_LEVEL, Z_DEFAULT_STRATEGY) !=
      Z_OK) {
    throw std::bad_alloc();
  }
  std::string output(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<const Bytef*>(text.data());
  stream.avail_in = static_cast<uInt>(text.size());
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = static_cast<uInt>(output.size());
  deflate(&stream, Z_FINISH);  // Completes in one call, because the output has the size of deflateBound.
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

}  // namespace

const std::string& StaticContent::get_gzip_body() const {
  std::call_once(compression_flag_, [this] { gzip_body_ = compress_gzip(body_); });
  return gzip_body_;
}

// The tag is weak, because both encodings have it.
StaticContent::StaticContent(std::string body)
    : body_(std::move(body)), entity_tag_("W/\"" + format_hash(body_) + "\"") {}

StaticAssets load_static_assets(const std::filesystem::path& asset_directory) {
  const std::map<std::string, std::string> content_types = {{".html", "text/html; charset=utf-8"},
                                                            {".css", "text/css; charset=utf-8"},
                                                            {".js", "text/javascript; charset=utf-8"},
                                                            {".txt", "text/plain; charset=utf-8"},
                                                            {".svg", "image/svg+xml"},
                                                            {".wasm", "application/wasm"}};
  constexpr size_t kMaxAssetSize = 16 << 20;
  StaticAssets assets;
  if (!std::filesystem::is_directory(asset_directory)) return assets;
  for (const auto& entry : std::filesystem::directory_iterator(asset_directory)) {
    const std::filesystem::path& path = entry.path();
    const auto content_type = content_types.find(path.extension());
    if (content_type == content_types.end()) continue;
    const HttpResponse response{.content_type = content_type->second,
                                .static_content = std::make_shared<StaticContent>(read_file(path, kMaxAssetSize))};
    const std::filesystem::path request_path = "/" / path.filename();
    assets[request_path] = response;
    if (path.extension() == ".html")
      assets[path.stem() == "index" ? request_path.root_path() : "/" / path.stem()] = response;
  }
  return assets;
}

std::filesystem::path find_asset_directory() {
  const std::filesystem::path executable_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const std::filesystem::path build_assets = executable_directory / "web/assets";
  return std::filesystem::is_directory(build_assets) ? build_assets
                                                     : executable_directory.parent_path() / "share/viewcast/web";
}

}  // namespace viewcast

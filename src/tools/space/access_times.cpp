#include "tools/space/access_times.h"

#include <fmt/core.h>

#include <array>
#include <sstream>

#include "core/base/error.h"
#include "core/base/units.h"
#include "platform/files/read_file.h"
#include "platform/security/content_hash.h"

namespace viewcast {
namespace {

namespace fs = std::filesystem;

constexpr std::array kGatewayKeys{"starts_off_air", "local_networks", "token_file", "viewer_credential",
                                  "trusted_proxies"};
// The installer recognizes a withdrawn ticket key by its content.
constexpr std::array kEdgeKeys{"public", "show", "viewer_sites", "token_file", "trusted_proxies"};
constexpr size_t kMaxFileSize = size_t{64} << 20;

// Returns the rest of the first line that starts with `prefix`, or "" if there is none.
std::string find_line_suffix(const std::string& text, const std::string& prefix) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  return {};
}

}  // namespace

std::string format_access_times(const std::string& settings, const fs::path& path, const fs::path& space_file) {
  const std::string previous_text = fs::exists(path) ? read_file(path, kMaxFileSize) : "";
  const int64_t edit_time_us =
      std::chrono::file_clock::to_sys(fs::last_write_time(space_file)).time_since_epoch() / 1us;
  std::string comments;
  for (const char* key : path.stem() == "edge" ? kEdgeKeys : kGatewayKeys) {
    const std::string prefix = fmt::format("# Access setting: {} {} ", path.parent_path().filename().string(), key);
    const std::string hash = format_hash(find_line_suffix(settings, fmt::format("{} = ", key)));
    std::string previous_hash;
    int64_t previous_time_us = 0;
    std::istringstream(find_line_suffix(previous_text, prefix)) >> previous_hash >> previous_time_us;
    if (!previous_hash.empty() && hash != previous_hash && edit_time_us < previous_time_us) {
      throw InputError(
          fmt::format("{0}: would change {1} in {2}, but is older than the space file that set it; if the change is "
                      "intended, run: touch {0}",
                      space_file.string(), key, path.string()));
    }
    comments += fmt::format("{}{} {}\n", prefix, hash, hash == previous_hash ? previous_time_us : edit_time_us);
  }
  return comments;
}

}  // namespace viewcast

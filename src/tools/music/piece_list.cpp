#include "tools/music/piece_list.h"

#include <fmt/core.h>
#include <strings.h>
#include <unicase.h>

#include <algorithm>
#include <array>
#include <memory>

#include "core/base/error.h"
#include "tools/osc/osc_packet.h"

namespace viewcast::music {
namespace {

namespace fs = std::filesystem;

constexpr std::array kAudioExtensions{".wav",  ".flac", ".mp3", ".ogg",  ".oga", ".opus", ".aif", ".aiff",
                                      ".aifc", ".caf",  ".w64", ".rf64", ".m4a", ".aac",  ".mp4", ".wma"};

bool is_audio_file(const fs::directory_entry& entry) {
  // macOS writes a hidden "._NAME" beside each file on other systems' disks.
  return !entry.path().filename().string().starts_with('.') && entry.is_regular_file() &&
         std::ranges::any_of(kAudioExtensions, [&](const char* extension) {
           return strcasecmp(entry.path().extension().c_str(), extension) == 0;
         });
}

// A name that is a number sorts by its value, so that the files 1.wav to 10.wav get the numbers 1 to 10.
std::string make_sort_key(const fs::path& path) {
  const std::string stem = path.stem();
  const bool is_number = stem.find_first_not_of("0123456789") == std::string::npos;
  return is_number ? fmt::format("{:0>20}{}", stem, path.extension().native()) : path.filename().native();
}

// Also normalizes `text`: macOS stores an accent as a combining character, and keyboards send the composed one.
std::string fold_case(const std::string& text) {
  size_t size = 0;
  const std::unique_ptr<uint8_t, decltype(&free)> folded(
      u8_casefold(reinterpret_cast<const uint8_t*>(text.data()), text.size(), nullptr, UNINORM_NFC, nullptr, &size),
      free);
  VIEWCAST_ASSERT(folded != nullptr);
  return {folded.get(), folded.get() + size};
}

// Omits "." and the leading "..", since they refer to the sender's working directory. The result starts with a slash.
std::string to_path_suffix(const fs::path& path) {
  std::string suffix;
  for (const fs::path& component : path.lexically_normal().relative_path()) {
    if (component != "..") suffix.append("/").append(component.native());
  }
  return suffix.empty() ? "/" : suffix;
}

}  // namespace

std::vector<fs::path> list_pieces(const std::vector<fs::path>& paths) try {
  std::vector<fs::path> pieces;
  for (const fs::path& given_path : paths) {
    const fs::path path = fs::absolute(given_path);
    if (!fs::is_directory(path)) {
      pieces.push_back(path);
      continue;
    }
    const ptrdiff_t first_index = std::ssize(pieces);
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      if (is_audio_file(entry)) pieces.push_back(entry.path());
    }
    std::ranges::sort(pieces.begin() + first_index, pieces.end(), {}, make_sort_key);
  }
  return pieces;
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("cannot list the pieces: {}", error.code().message()));
}

std::string get_unique_name(const std::vector<fs::path>& pieces, size_t index) {
  const std::string& path = pieces[index].native();
  size_t offset = path.rfind('/');
  for (const fs::path& other : pieces) {
    while (offset > 0 && other.native() != path && other.native().ends_with(std::string_view(path).substr(offset)))
      offset = path.rfind('/', offset - 1);
  }
  return path.substr(offset + 1);
}

size_t find_piece(const std::vector<fs::path>& pieces, const std::string& selector) {
  const std::string suffix = to_path_suffix(selector);
  const std::string folded_suffix = fold_case(suffix);
  // The indexes of the matching pieces, from the most exact kind of match to the least.
  std::array<std::vector<size_t>, 4> matches;
  for (size_t index = 0; index < pieces.size(); ++index) {
    const std::string path = to_path_suffix(pieces[index]);
    fs::path folded_path = fold_case(path);
    if (path.ends_with(suffix)) matches[0].push_back(index);
    if (folded_path.native().ends_with(folded_suffix)) matches[1].push_back(index);
    if (folded_path.replace_extension().native().ends_with(folded_suffix)) matches[2].push_back(index);
    if (std::to_string(index + 1) == selector) matches[3].push_back(index);
  }
  if (matches[2].size() == 1 && !matches[3].empty() && matches[2] != matches[3]) {
    throw InputError(
        fmt::format("\"{}\" is the number of \"{}\" and the name of \"{}\"; give the name with its extension", selector,
                    osc::format_untrusted_text(get_unique_name(pieces, matches[3][0])),
                    osc::format_untrusted_text(get_unique_name(pieces, matches[2][0]))));
  }
  for (const std::vector<size_t>& indexes : matches) {
    if (indexes.size() == 1) return indexes[0];
    if (indexes.empty()) continue;
    throw InputError(
        fmt::format("pieces {} and {} are both named \"{}\"; give the extension, the directory or the number",
                    indexes[0] + 1, indexes[1] + 1, osc::format_untrusted_text(selector)));
  }
  throw InputError(fmt::format("no piece has the name or number \"{1}\"; the player has {0}", pieces.size(),
                               osc::format_untrusted_text(selector)));
}

}  // namespace viewcast::music

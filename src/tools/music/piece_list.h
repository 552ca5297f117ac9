// Lists the files of a player, and finds the one that a command names.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace viewcast::music {

// Each of `paths` is a file, or a directory whose audio files are listed by name. Returns absolute paths. Throws
// InputError.
std::vector<std::filesystem::path> list_pieces(const std::vector<std::filesystem::path>& paths);

// The file's name, preceded by as many directories as distinguish it from the other pieces.
std::string get_unique_name(const std::vector<std::filesystem::path>& pieces, size_t index);

// `selector` is the end of a piece's path, with or without its extension, in any letter case and Unicode normalization
// form, or else its number from 1. A command therefore never names a file outside `pieces`. Returns the index. Throws
// InputError, also if `selector` is the name of one piece and the number of another.
size_t find_piece(const std::vector<std::filesystem::path>& pieces, const std::string& selector);

}  // namespace viewcast::music

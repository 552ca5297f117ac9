// The process `viewcast edge`. The main thread runs the Edge on a UDP socket, and one event loop for each core serves
// browsers. Frames pass between them as shared, immutable buffers. The process writes no file.
#pragma once

#include <filesystem>

namespace viewcast {

// Returns after SIGTERM or SIGINT, once the viewers have moved to other edges. Call it before the process starts any
// thread. Throws InputError.
void run_edge(const std::filesystem::path& file_path);
// Throws InputError if an edge cannot start with the file, or if one that runs running_file_path cannot reload it.
// running_file_path may be empty.
void check_edge(const std::filesystem::path& file_path, const std::filesystem::path& running_file_path);

}  // namespace viewcast

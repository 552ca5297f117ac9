// The main loops of `viewcast take`. They throw InputError for a bad option, credential or file.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "viewcast/viewcast.hpp"

namespace viewcast::takes {

struct TakeConnection {
  ConnectionOptions viewer;
  std::string track_credential_path;  // Of the track on which this process publishes.
};

// Records the own site's part of each take below `directory`, until should_stop, which is called about every 20 ms.
void run_recorder(const TakeConnection& connection, const std::filesystem::path& directory,
                  const std::function<bool()>& should_stop);

// These two print each recorder's state, and return whether every site that needs a recorder has one without a problem.
// An empty take_name stops the take.
bool send_take_cue(const TakeConnection& connection, const std::optional<std::string>& take_name);
bool print_take_status(const ConnectionOptions& viewer);

struct MergeOptions {
  std::vector<std::filesystem::path> inputs;  // Files, and directories whose *.mcap files are meant.
  std::filesystem::path output_file;          // Must not exist.
  bool includes_off_air = false;              // Otherwise an off-air file among the inputs is an error.
};

// Prints what the take lacks, and returns whether it is complete. The file is finished in both cases.
bool merge_take(const MergeOptions& options);

}  // namespace viewcast::takes

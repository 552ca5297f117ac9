// Histories as JSON Lines: DIRECTORY/cameras/*.jsonl and DIRECTORY/viewers/NAME.jsonl.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "lab/history/history.h"

namespace viewcast::history {

// Each returns one JSON object and a newline.
std::string format_line(const CapturedFrame& frame);
std::string format_line(const ViewerEvent& event);

// Each throws InputError naming the field and the value. A digest longer than 64 bits is hashed down to 64.
CapturedFrame parse_camera_line(std::string_view line);
ViewerEvent parse_viewer_line(std::string_view line);

std::filesystem::path get_camera_path(const std::filesystem::path& run_directory, std::string_view stream_name);
std::filesystem::path get_viewer_path(const std::filesystem::path& run_directory, std::string_view viewer_name);

// Creates cameras/ and viewers/ in `run_directory`, and removes the histories that an earlier run left in them.
void prepare_run_directory(const std::filesystem::path& run_directory);

// While a run is marked unfinished, read_run_history refuses its directory. write_run_history clears the mark.
// Clearing it records the time at which each viewer's history ends.
void set_run_unfinished(const std::filesystem::path& run_directory, bool is_unfinished);

// Replaces the histories in `run_directory`. Does not write scenario.json.
void write_run_history(const std::filesystem::path& run_directory, const RunHistory& history);

// Throws InputError naming the file and the line. Ignores a last line that was cut off when its writer was killed.
RunHistory read_run_history(const std::filesystem::path& run_directory);

// Throws InputError if a viewer's history ends earlier than when the run finished. Runs before 0.4.0 have no such
// record.
void verify_history_ends(const std::filesystem::path& run_directory, const RunHistory& history);

}  // namespace viewcast::history

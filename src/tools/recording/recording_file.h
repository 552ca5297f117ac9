// A recording on the disk. Each function throws InputError, naming the file.
#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "core/base/error.h"
#include "platform/log/log.h"
#include "tools/recording/recording_reader.h"

namespace viewcast::recording {

std::ifstream open_recording(const std::filesystem::path& file);
// Logs a warning for a damaged file, and rejects one without frames or messages.
RecordingSummary summarize_file(const std::filesystem::path& file,
                                std::function<void(std::string_view)> layout_handler = {});
// Logs an error and returns false if a part of the file is damaged or cut off.
bool check_integrity(const std::filesystem::path& file, const RecordingSummary& summary);
void check_stream(const std::filesystem::path& file, const RecordingSummary& summary, const std::string& stream_name);

}  // namespace viewcast::recording

// A recording on the disk. Each function throws InputError, naming the file.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "core/base/error.h"
#include "platform/log/log.h"
#include "tools/recording/recording_reader.h"

namespace viewcast::recording {

std::ifstream open_recording(const std::filesystem::path& file);
// Logs a warning for a damaged file, and rejects one without frames or messages. With uses_index, only the
// summary's names, start time and duration are exact: see RecordingReader::skip_chunks_outside.
RecordingSummary summarize_file(const std::filesystem::path& file,
                                const std::function<void(std::string_view)>& layout_handler = {},
                                bool uses_index = false,
                                const std::function<void(std::string_view)>& take_report_handler = {});
// Logs an error and returns false if a part of the file is damaged or cut off.
bool check_integrity(const std::filesystem::path& file, const RecordingSummary& summary);
void check_stream(const std::filesystem::path& file, const RecordingSummary& summary, const std::string& stream_name);

// Reads a summarized file again, and notices damage that its summary lacks, as from a failing disk.
class RecordingSource {
 public:
  RecordingSource(std::filesystem::path file, const RecordingSummary& summary)
      : file_(std::move(file)), summary_integrity_(summary.integrity) {}

  // Gives `consume` a reader at the start of the file. Logs an error for new damage. Thread-safe.
  void read_recording(const std::function<void(RecordingReader&)>& consume);
  [[nodiscard]] bool has_new_damage() const { return has_new_damage_; }

 private:
  std::filesystem::path file_;
  FileIntegrity summary_integrity_;
  std::atomic<bool> has_new_damage_ = false;
};

}  // namespace viewcast::recording

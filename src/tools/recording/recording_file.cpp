#include "tools/recording/recording_file.h"

#include "core/base/identifiers.h"

namespace viewcast::recording {

std::ifstream open_recording(const std::filesystem::path& file) {
  if (is_directory(file))
    throw InputError(
        fmt::format("{}: is a directory; `viewcast take merge` makes one file of a take's parts", file.string()));
  std::ifstream input(file, std::ios::binary);
  if (!input) throw InputError(fmt::format("{}: {}", file.string(), std::generic_category().message(errno)));
  return input;
}

RecordingSummary summarize_file(const std::filesystem::path& file,
                                const std::function<void(std::string_view)>& layout_handler, bool uses_index,
                                const std::function<void(std::string_view)>& take_report_handler) {
  std::ifstream input = open_recording(file);
  RecordingReader reader(input, file);
  reader.set_layout_handler(layout_handler);
  reader.set_document_handler(kTakeTopic, take_report_handler);
  if (uses_index) reader.skip_chunks_outside({});
  RecordingSummary summary = summarize_recording(reader);
  // The damaged chunk may be the only one that was read of a stream or track.
  if (uses_index && summary.integrity == FileIntegrity::kCorrupt)
    return summarize_file(file, layout_handler, false, take_report_handler);
  if (!reader.get_damage().empty()) write_log_line("warning: {}", reader.get_damage());
  if (summary.streams.empty() && summary.tracks.empty())
    throw InputError(fmt::format("{}: has no viewcast.frame messages", file.string()));
  return summary;
}

bool check_integrity(const std::filesystem::path& file, const RecordingSummary& summary) {
  if (summary.integrity <= FileIntegrity::kUnfinished) return true;
  write_log_line("viewcast: {} is {}; only its intact chunks were used", file.string(),
                 summary.integrity == FileIntegrity::kTruncated ? "truncated" : "corrupt");
  return false;
}

void check_stream(const std::filesystem::path& file, const RecordingSummary& summary, const std::string& stream_name) {
  std::vector<std::string> names;
  for (const auto& [name, stream] : summary.streams) {
    if (parse_stream_name(name) == parse_stream_name(stream_name)) return;
    names.push_back(name);
  }
  throw InputError(
      fmt::format("{}: has no stream \"{}\"; it has {}", file.string(), stream_name, fmt::join(names, ", ")));
}

void RecordingSource::read_recording(const std::function<void(RecordingReader&)>& consume) {
  std::ifstream input = open_recording(file_);
  RecordingReader reader(input, file_);
  consume(reader);
  if (reader.get_integrity() > summary_integrity_ && !has_new_damage_.exchange(true))
    write_log_line("viewcast: {}", reader.get_damage());
}

}  // namespace viewcast::recording

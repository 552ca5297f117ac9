// Merges the files of a take into one indexed recording, in the order of their times, and appends what it lacks.
//
// A file's frames are in order, and so are its messages, but the two lag each other. So each file has two cursors.
// A read may fail for only one of them, so the damage of both counts.
#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <set>

#include "core/base/identifiers.h"
#include "tools/recording/pending_file.h"
#include "tools/recording/recording_file.h"
#include "tools/recording/recording_sink.h"
#include "tools/takes/duplicate_filter.h"
#include "tools/takes/part_report.h"
#include "tools/takes/take_commands.h"

namespace viewcast::takes {
namespace {

namespace fs = std::filesystem;
using recording::RecordedFrame;

constexpr size_t kMaxFileCount = 256;

TimePoint to_time(uint64_t time_ns) {
  return TimePoint(Duration(time_ns / 1000));
}

// Reads either the frames or the track messages of a file.
struct Cursor {
  Cursor(const fs::path& path, bool selects_tracks)
      : input(recording::open_recording(path)), reader(input, path), reads_tracks(selects_tracks) {}

  void read_next_item() {
    while ((item = reader.read_frame())) {
      item->instant_time_ns += offset_ns;
      item->capture_time_ns += offset_ns;
      if (std::exchange(damage_count, reader.get_damage_count()) != reader.get_damage_count()) {
        const auto [start_time_ns, end_time_ns] = std::minmax(previous_time_ns, item->instant_time_ns);
        damaged_ranges.push_back({start_time_ns, end_time_ns});
      }
      previous_time_ns = item->instant_time_ns;
      if (item->track.has_value() == reads_tracks) return;
    }
    if (reader.get_damage_count() != damage_count && reader.get_integrity() == recording::FileIntegrity::kCorrupt)
      damaged_ranges.push_back({previous_time_ns, UINT64_MAX});
  }

  std::ifstream input;
  recording::RecordingReader reader;
  bool reads_tracks;
  uint64_t offset_ns = 0;  // Added modulo 2^64.
  std::optional<RecordedFrame> item;
  uint64_t previous_time_ns = 0;
  size_t damage_count = 0;
  std::vector<recording::LogTimeRange> damaged_ranges;
};

struct InputFile {
  // Reads up to the first frame or message. A recorder writes a report before it.
  explicit InputFile(const fs::path& file_path) : path(file_path), frames(path, false), messages(path, true) {
    Cursor probe(path, false);
    for (Cursor* cursor : {&probe, &frames})
      cursor->reader.set_document_handler(recording::kPartTopic, [this](std::string_view text) { report_text = text; });
    frames.reader.set_document_handler(recording::kTakeTopic, [this](std::string_view text) { take_text = text; });
    // If the first chunk is damaged, a later one has the report.
    while (probe.reader.read_frame() && report_text.empty() && probe.reader.get_damage_count() > 0) continue;
    if (!report_text.empty()) first_report = parse_part_report(report_text, path);
  }

  // In order, and without overlaps. A range starts at 0 if the file's start is damaged.
  [[nodiscard]] std::vector<recording::LogTimeRange> list_damaged_ranges() const {
    std::vector<recording::LogTimeRange> ranges = frames.damaged_ranges;
    ranges.insert(ranges.end(), messages.damaged_ranges.begin(), messages.damaged_ranges.end());
    // A part's last report accounts for a file that ends early, as far as `frames` has read it.
    if (!first_report && ranges.empty() && frames.reader.get_damage_count() > 0)
      ranges.push_back({frames.previous_time_ns, UINT64_MAX});
    if (ranges.empty() && messages.reader.get_integrity() > frames.reader.get_integrity())
      ranges.push_back({messages.previous_time_ns, UINT64_MAX});
    std::ranges::sort(ranges, {}, &recording::LogTimeRange::start_time_ns);
    std::vector<recording::LogTimeRange> joined_ranges;
    for (const recording::LogTimeRange& range : ranges) {
      if (joined_ranges.empty() || range.start_time_ns > joined_ranges.back().end_time_ns)
        joined_ranges.push_back(range);
      joined_ranges.back().end_time_ns = std::max(joined_ranges.back().end_time_ns, range.end_time_ns);
    }
    return joined_ranges;
  }

  fs::path path;
  Cursor frames;
  Cursor messages;
  std::optional<PartReport> first_report;  // Empty for a file of `viewcast record`.
  std::string report_text;                 // The last that was read.
  std::string take_text;                   // The report of a file that is itself a merged take.
  Duration offset{};
};

// Whether the first bytes are only a prefix of the magic number or zeros, as after a full disk or a power cut, or
// cannot be read. A file of another format holds something else.
bool has_blank_start(const fs::path& path) {
  std::ifstream input = recording::open_recording(path);
  std::array<uint8_t, recording::kMagic.size()> bytes{};
  input.read(reinterpret_cast<char*>(bytes.data()), bytes.size());
  const auto mismatch = std::ranges::mismatch(bytes, recording::kMagic).in1;
  return mismatch != bytes.end() && std::all_of(mismatch, bytes.end(), [](uint8_t byte) { return byte == 0; });
}

// Inputs that are copies of one merged take list the same gaps and notes.
void remove_repetitions(TakeReport& report) {
  std::set<std::pair<TimePoint, std::string>> gaps;
  std::erase_if(report.gaps, [&](const TakeGap& entry) {
    return !gaps.emplace(entry.gap.start_time, report.format_gap(entry)).second;
  });
  std::set<std::string> notes;
  std::erase_if(report.notes, [&](const std::string& note) { return !notes.insert(note).second; });
}

std::set<fs::path> list_input_files(const std::vector<fs::path>& inputs) {
  std::set<fs::path> paths;
  for (const fs::path& input : inputs) {
    if (!exists(input)) throw InputError(fmt::format("{}: no such file or directory", input.string()));
    if (!is_directory(input)) {
      paths.insert(input.lexically_normal());
      continue;
    }
    size_t file_count = 0;
    for (const fs::path& path : fs::directory_iterator(input)) {
      if (path.extension() != ".mcap" || path.filename().string().starts_with('.')) continue;
      paths.insert(path.lexically_normal());
      ++file_count;
    }
    if (file_count == 0)
      throw InputError(fmt::format("{}: has no *.mcap file; expected a directory such as on-air/TAKE", input.string()));
  }
  if (paths.size() > kMaxFileCount)
    throw InputError(fmt::format("the inputs have {} files; the limit is {}", paths.size(), kMaxFileCount));
  return paths;
}

void check_inputs(const std::list<InputFile>& files, bool includes_off_air) {
  std::map<std::tuple<std::string, int, uint64_t, bool>, fs::path> part_paths;
  const auto describe_take = [](const InputFile& file) {
    return file.first_report ? "a part of " + file.first_report->take_name : "no part of a take";
  };
  for (const InputFile& file : files) {
    // A file that was cut off within its first chunk has no report, and nothing else.
    const auto has_content = [](const InputFile& other) {
      return other.first_report || other.frames.item || other.messages.item;
    };
    const auto first = std::ranges::find_if(files, has_content);
    if (has_content(file) && describe_take(file) != describe_take(*first)) {
      throw InputError(fmt::format("{} is {}, but {} is {}", file.path.string(), describe_take(file),
                                   first->path.string(), describe_take(*first)));
    }
    if (!file.first_report) continue;
    const PartReport& report = *file.first_report;
    if (report.is_off_air && !includes_off_air) {
      throw InputError(fmt::format("{} was recorded off the air; leave it out, or pass --with-off-air if {} agrees",
                                   file.path.string(), report.site_name));
    }
    const auto [entry, is_new] =
        part_paths.try_emplace({report.site_name, report.part_number, report.part_id, report.is_off_air}, file.path);
    if (!is_new)
      throw InputError(fmt::format("{} and {} are the same part", entry->second.string(), file.path.string()));
  }
}

// A part without a time reference is moved so that its start cue coincides with that of the best part.
void align_clocks(std::list<InputFile>& files) {
  const auto get_error = [](const InputFile& file) {
    return std::pair(!file.first_report,
                     file.first_report ? file.first_report->clock_error.value_or(Duration::max()) : 0us);
  };
  const std::optional<PartReport>& best = std::ranges::min_element(files, {}, get_error)->first_report;
  for (InputFile& file : files) {
    if (!best || !file.first_report || file.first_report->clock_error) continue;
    file.offset = best->start_time - file.first_report->start_time;
    file.frames.offset_ns = file.messages.offset_ns = static_cast<uint64_t>(file.offset / 1ns);
  }
}

class TakeMerger {
 public:
  explicit TakeMerger(const MergeOptions& options) {
    for (const fs::path& path : list_input_files(options.inputs)) {
      try {
        files_.emplace_back(path);
      } catch (const InputError&) {
        if (!has_blank_start(path)) throw;
        empty_paths_.push_back(path);
      }
    }
    if (files_.empty()) reject_empty_inputs();
    align_clocks(files_);
    for (InputFile& file : files_) {
      file.frames.reader.set_layout_handler([this, &cursor = file.frames](std::string_view text) {
        layouts_.emplace(cursor.reader.get_document_time_ns() + cursor.offset_ns, text);
      });
      for (Cursor* cursor : {&file.frames, &file.messages}) cursors_.emplace_back(cursor)->read_next_item();
    }
    check_inputs(files_, options.includes_off_air);
    if (find_earliest_cursor() == nullptr) reject_empty_inputs();
  }

  TakeReport write_take(recording::RecordingWriter& writer) {
    while (Cursor* cursor = find_earliest_cursor()) {
      RecordedFrame& item = cursor->item.value();
      if (!duplicates_.is_duplicate(item, cursor)) write_item(writer, item);
      cursor->read_next_item();
    }
    write_layouts(writer, UINT64_MAX);
    TakeReport report = make_report();
    writer.write_document(recording::kTakeTopic, times_.end_time_ns, format_take_report(report));
    return report;
  }

 private:
  [[noreturn]] void reject_empty_inputs() const {
    std::vector<std::string> names(empty_paths_.begin(), empty_paths_.end());
    for (const InputFile& file : files_) {
      if (file.frames.reader.get_damage_count() > 0) names.push_back(file.path);
    }
    if (names.empty())
      throw InputError("the inputs have no frame and no message; what was recorded off the air is in off-air/TAKE");
    throw InputError(fmt::format("{}: is empty, cut off or damaged, and no intact chunk has a frame or a message",
                                 fmt::join(names, ", ")));
  }

  Cursor* find_earliest_cursor() {
    Cursor* earliest = std::ranges::min(cursors_, {}, [](const Cursor* cursor) {
      return std::pair(!cursor->item, cursor->item ? cursor->item->instant_time_ns : 0);
    });
    return earliest->item ? earliest : nullptr;
  }

  void write_layouts(recording::RecordingWriter& writer, uint64_t end_time_ns) {
    for (; !layouts_.empty() && layouts_.begin()->first <= end_time_ns; layouts_.erase(layouts_.begin())) {
      const auto& [time_ns, text] = *layouts_.begin();
      if (std::exchange(layout_text_, text) != text) writer.write_layout(std::min(time_ns, times_.end_time_ns), text);
    }
  }

  void write_item(recording::RecordingWriter& writer, RecordedFrame& item) {
    if (!item.track) {
      // The sites' ticks differ by their clock errors, so the first frame of a tick states the time of its instant.
      if (item.instant_time_ns - instant_time_ns_ >= uint64_t{item.tick_period_us} * 500)
        instant_time_ns_ = item.instant_time_ns;
      item.instant_time_ns = instant_time_ns_;
      has_upper_layers_[std::string(item.stream_name)] |= !item.upper_layers.empty();
    }
    times_ = {std::min(times_.start_time_ns, item.instant_time_ns), std::max(times_.end_time_ns, item.instant_time_ns)};
    write_layouts(writer, item.instant_time_ns);
    writer.write_frame(item);
  }

  TakeReport make_report() {
    std::vector<PartReport> parts;
    for (const InputFile& file : files_) {
      if (file.first_report)
        parts.emplace_back(parse_part_report(file.report_text, file.path)).shift_times(file.offset);
    }
    TakeReport report = make_take_report(parts, to_time(times_.start_time_ns), to_time(times_.end_time_ns));
    const auto add_gap = [&report](const std::string& name, TimePoint start_time, TimePoint end_time,
                                   const char* cause) {
      end_time = std::clamp(end_time, report.start_time, report.end_time);
      report.gaps.push_back({name,
                             {.kind = GapKind::kUnverified,
                              .start_time = std::clamp(start_time, report.start_time, end_time),
                              .end_time = end_time,
                              .cause = cause}});
    };
    for (const InputFile& file : files_) {
      if (!file.take_text.empty()) append_take_report(file.take_text, file.path, report);
      const std::optional<PartReport>& part = file.first_report;
      for (const auto& [start_time_ns, end_time_ns] : file.list_damaged_ranges()) {
        const TimePoint start_time =
            start_time_ns == 0 && part ? part->join_time + file.offset : to_time(start_time_ns);
        add_gap(part ? part->site_name : file.path.filename().string(), start_time, to_time(end_time_ns),
                "the file is damaged or cut off");
      }
    }
    for (const fs::path& path : empty_paths_)
      add_gap(path.filename(), report.start_time, report.end_time, "the file is empty or unreadable");
    remove_repetitions(report);
    for (const auto& [name, has_upper_layers] : has_upper_layers_) {
      if (!has_upper_layers && !parts.empty())
        report.notes.push_back(fmt::format("{} has one layer, so its encoder may have followed the uplink", name));
    }
    return report;
  }

  std::list<InputFile> files_;
  std::vector<fs::path> empty_paths_;  // Of the inputs without a header and without a chunk.
  std::vector<Cursor*> cursors_;
  DuplicateFilter duplicates_;
  std::multimap<uint64_t, std::string> layouts_;  // By time: read, and not yet written.
  std::string layout_text_;
  uint64_t instant_time_ns_ = 0;
  recording::LogTimeRange times_;
  std::map<std::string, bool> has_upper_layers_;  // By stream.
};

}  // namespace

bool merge_take(const MergeOptions& options) {
  TakeMerger merger(options);
  recording::PendingFile file(options.output_file);
  recording::RecordingOutput output(file.get_temporary_path());
  const TakeReport report = merger.write_take(output.writer);
  output.finish_file();
  file.commit_file();
  for (const std::string& note : report.notes) fmt::print("{}\n", note);
  for (const TakeGap& gap : report.gaps) fmt::print("{}\n", report.format_gap(gap));
  const char* verdict = report.is_complete() ? "complete" : "incomplete";
  if (report.take_name.empty()) verdict = "no part of a take, so its losses are unknown";
  fmt::print("{}: {:.1f} s, {}\n", options.output_file.string(), to_seconds(report.end_time - report.start_time),
             verdict);
  return report.is_complete();
}

}  // namespace viewcast::takes

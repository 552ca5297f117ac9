#include "tools/stream_io/input_reader.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

void validate_path(const std::string& path, const InputOptions& options) {
  if (path != "-" && access(path.c_str(), R_OK) != 0) {
    throw InputError(fmt::format("{}: cannot open: {}", path, std::generic_category().message(errno)));
  }
  const bool is_file = std::filesystem::is_regular_file(path == "-" ? "/dev/stdin" : path);
  if (options.is_looping && (path == "-" || !is_file)) {
    throw InputError(fmt::format("{}: --loop needs the path of a regular file", path));
  }
}

void validate_timing(const InputOptions& options) {
  const InputTiming& timing = options.timing;
  if (!timing.is_live && timing.min_capture_delay > 0us) throw InputError("--capture-delay-ms needs --live");
  if (timing.timestamp_clock != TimestampClock::kUndeclared) {
    if (options.format != InputFormat::kFlv) throw InputError("--timestamp-clock needs --format flv");
  } else if (timing.is_live && !timing.max_capture_delay && options.format != InputFormat::kFramed) {
    reject_undated_input(options.format == InputFormat::kFlv ? "the clock of its timestamps is not declared"
                                                             : "its format has none");
  }
}

}  // namespace

InputReader::InputReader(const InputOptions& options, InputMonitor& monitor)
    : timing_(options.timing), monitor_(monitor), pairer_(timing_.is_live) {
  if (!options.preview_paths.empty()) add_source(options.preview_paths, options);
  add_source(options.paths, options);
  validate_timing(options);
}

void InputReader::add_source(const std::vector<std::string>& paths, const InputOptions& options) {
  for (const std::string& path : paths) validate_path(path, options);
  const auto on_frame = [this, layer = sources_.size()](EncodedFrame frame, uint64_t segment_index) {
    if (sources_.size() == 1) return queue_frame(std::move(frame));
    pairer_.add_frame(TimePoint(read_api_clock()), layer, std::move(frame), segment_index);
  };
  sources_.emplace_back(paths, options.format, options.is_looping, timing_, on_frame);
}

void InputReader::queue_frame(EncodedFrame frame) {
  // Half of the library's limit leaves room for InputPublisher, which widens the error to keep the times rising.
  if (frame.capture_interval && frame.capture_interval->get_error() > kMaxCaptureTimeError / 2)
    return backlog_.skip_frame();
  backlog_.add_frame(std::move(frame));
}

void InputReader::read_for(Duration timeout) {
  const TimePoint end_time = read_process_clock() + timeout;
  while (!is_input_ended() && backlog_.is_empty()) {
    const Duration remaining_time = std::max(end_time - read_process_clock(), 0us);
    poll_sources(remaining_time);
    if (remaining_time == 0us) return;
  }
}

void InputReader::poll_sources(Duration timeout) {
  std::vector<int> descriptors(sources_.size());
  for (size_t layer = 0; layer < sources_.size(); ++layer)
    descriptors[layer] = pairer_.is_full(layer) ? -1 : sources_[layer].get_file_descriptor();
  wait_for_input(descriptors, timeout, timing_);
  for (size_t layer = 0; layer < sources_.size(); ++layer) {
    if (descriptors[layer] >= 0) sources_[layer].read_chunk();
    if (sources_[layer].get_file_descriptor() < 0) pairer_.end_input(layer);
  }
  queue_joined_frames();
}

void InputReader::queue_joined_frames() {
  const TimePoint now(read_api_clock());
  while (auto frame = pairer_.take_frame(now)) {
    if (!pairer_.get_warning().empty()) monitor_.log_warning(pairer_.get_warning());
    queue_frame(*std::move(frame));
  }
  if (!timing_.is_live || (!pairer_.is_full(0) && !pairer_.is_full(1))) return;
  throw InputError(
      fmt::format("{} has a lower frame rate, or other timestamps", pairer_.is_full(0) ? "--input" : "--preview"));
}

// A live camera does not wait for the end of its preview, whose writer may never have opened the pipe.
bool InputReader::is_input_ended() const {
  return sources_.back().get_file_descriptor() < 0 && !pairer_.has_frames(0) && !pairer_.has_frames(1) &&
         (timing_.is_live || sources_.front().get_file_descriptor() < 0);
}

}  // namespace viewcast

#include "tools/stream_io/input_reader.h"

#include <fmt/core.h>
#include <poll.h>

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
  if ((options.is_live || options.is_free_running) && is_file) {
    throw InputError(
        fmt::format("{}: {} needs a pipe, not a regular file", path, options.is_live ? "--live" : "--free-running"));
  }
}

}  // namespace

InputReader::InputReader(const InputOptions& options, InputMonitor& monitor)
    : may_block_writer_(!options.is_live && !options.is_free_running),
      monitor_(monitor),
      backlog_(options.is_live && !options.is_free_running),
      pairer_(!may_block_writer_),
      estimator_(from_milliseconds(options.capture_delay_ms)) {
  if (!options.preview_paths.empty()) add_source(options.preview_paths, options);
  add_source(options.paths, options);
}

void InputReader::add_source(const std::vector<std::string>& paths, const InputOptions& options) {
  for (const std::string& path : paths) validate_path(path, options);
  const auto on_frame = [this, layer = sources_.size()](EncodedFrame frame, uint64_t segment_index) {
    const TimePoint now(read_api_clock());
    if (sources_.size() == 1) return queue_frame(now, std::move(frame));
    pairer_.add_frame(now, layer, std::move(frame), segment_index);
  };
  sources_.emplace_back(paths, options.format, options.is_looping, on_frame);
}

void InputReader::queue_frame(TimePoint now, EncodedFrame frame) {
  frame.estimated_capture_time = estimator_.estimate_capture_time(now - frame.completion_delay, frame.timestamp);
  has_stated_times_ = frame.capture_time.has_value();
  spacer_.add_frame(now, std::move(frame));
  release_frames(now);
}

void InputReader::release_frames(TimePoint now) {
  for (EncodedFrame& frame : spacer_.take_frames(may_hold_frames_ ? now : kNever)) {
    monitor_.record_capture(frame.estimated_capture_time);
    lookahead_estimator_.record_frame(frame);
    backlog_.add_frame(std::move(frame));
  }
}

void InputReader::read_for(Duration timeout, bool returns_on_frame) {
  may_hold_frames_ = returns_on_frame;
  const TimePoint end_time = read_process_clock() + timeout;
  while (!is_input_ended() && !backlog_.is_full() && (!returns_on_frame || backlog_.is_empty())) {
    const Duration remaining_time = std::max(end_time - read_process_clock(), 0us);
    poll_sources(std::clamp(spacer_.get_release_time() - TimePoint(read_api_clock()), 0us, remaining_time));
    if (remaining_time == 0us) return;
  }
}

void InputReader::poll_sources(Duration timeout) {
  std::vector<pollfd> requests(sources_.size());
  for (size_t layer = 0; layer < sources_.size(); ++layer) {
    requests[layer] = {.fd = pairer_.is_full(layer) ? -1 : sources_[layer].get_file_descriptor(), .events = POLLIN};
  }
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = std::chrono::nanoseconds(timeout % 1s).count()};
  ppoll(requests.data(), requests.size(), &limit, nullptr);
  for (size_t layer = 0; layer < sources_.size(); ++layer) {
    if (requests[layer].revents != 0) sources_[layer].read_chunk();
    if (sources_[layer].get_file_descriptor() < 0) pairer_.end_input(layer);
  }
  queue_joined_frames();
  release_frames(TimePoint(read_api_clock()));
}

void InputReader::queue_joined_frames() {
  const TimePoint now(read_api_clock());
  while (auto frame = pairer_.take_frame(now)) {
    if (!pairer_.get_warning().empty()) monitor_.log_warning(pairer_.get_warning());
    queue_frame(now, *std::move(frame));
  }
  if (may_block_writer_ || (!pairer_.is_full(0) && !pairer_.is_full(1))) return;
  throw InputError(
      fmt::format("{} has a lower frame rate, or other timestamps", pairer_.is_full(0) ? "--input" : "--preview"));
}

// A live camera does not wait for the end of its preview, whose writer may never have opened the pipe.
bool InputReader::is_input_ended() const {
  return sources_.back().get_file_descriptor() < 0 && !pairer_.has_frames(0) && !pairer_.has_frames(1) &&
         spacer_.is_empty() && (!may_block_writer_ || sources_.front().get_file_descriptor() < 0);
}

}  // namespace viewcast

#include "tools/capture/live_source.h"

#include <fcntl.h>
#include <poll.h>

#include <thread>

#include "core/base/error.h"
#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"

namespace viewcast::capture {
namespace {

constexpr int kPollTimeoutMs = 100;
constexpr Duration kMaxFrameAge = 20s;
constexpr float kSensorToleranceRadians = 0.001F;  // 3 mm at a depth of 3 m.
constexpr int kPipeSize = 1 << 20;  // The most that Linux grants by default. It saves 15 of 16 context switches.

}  // namespace

void resolve_capture_time(const RigCamera& camera, int64_t now_us, DepthFrame& frame) {
  const bool is_stated = frame.capture_time_us != 0;
  const char* key = is_stated ? "capture_time_us" : "arrival_time_us";
  const int64_t time_us = is_stated ? frame.capture_time_us : frame.arrival_time_us;
  if (time_us == 0) {
    throw InputError(
        fmt::format("{}: a frame's header has neither capture_time_us nor arrival_time_us; to play a "
                    "recording, use a directory",
                    camera.name));
  }
  if (time_us > now_us || time_us < now_us - kMaxFrameAge.count()) {
    throw InputError(fmt::format("{}: {} = {}, expected microseconds of CLOCK_MONOTONIC within the 20 s before {}",
                                 camera.name, key, time_us, now_us));
  }
  if (is_stated) return;
  if (!camera.max_capture_delay)
    throw InputError(
        fmt::format("{}: frames with arrival_time_us need max_capture_delay_ms in the rig file", camera.name));
  frame.capture_time_error_us = (*camera.max_capture_delay - camera.min_capture_delay + 1us).count() / 2;
  frame.capture_time_us = time_us - camera.min_capture_delay.count() - frame.capture_time_error_us;
}

std::optional<DepthFrame> LiveSource::read_frame() {
  while (!stop_token_.stop_requested()) {
    try {
      if (!reader_) connect_source();
      std::optional<DepthFrame> frame = reader_->read_frame();
      if (!frame && is_standard_input()) break;
      if (!frame) throw Interruption(process_ ? "its driver has exited" : "its pipe was closed");
      resolve_capture_time(camera_, read_api_clock().count(), *frame);
      if (frame->capture_time_us <= previous_time_us_) {
        throw InputError(fmt::format("{}: the capture time {} is not after that of the previous frame, {}",
                                     camera_.name, frame->capture_time_us, previous_time_us_));
      }
      previous_time_us_ = frame->capture_time_us;
      if (!sensor_ || !sensor_->is_similar_to(frame->sensor, kSensorToleranceRadians)) sensor_ = frame->sensor;
      frame->sensor = *sensor_;
      timeout_ = kStallTimeout;
      if (!std::exchange(reported_cause_, "").empty()) write_log_line("{}: the camera is connected", camera_.name);
      return frame;
    } catch (const Interruption& interruption) {
      disconnect_source(interruption.what());
    } catch (const TruncatedFrameError& error) {
      if (is_standard_input()) throw;
      disconnect_source(error.what());
    } catch (const InputError& error) {
      if (is_standard_input()) throw;
      disconnect_source(error.what());
      if (previous_time_us_ == 0) throw;
    }
  }
  return std::nullopt;
}

bool LiveSource::is_standard_input() const {
  const auto* pipe = std::get_if<PipeSource>(&camera_.source);
  return pipe != nullptr && pipe->path.empty();
}

void LiveSource::connect_source() {
  if (!reported_cause_.empty()) std::this_thread::sleep_for(kRestartDelay);
  if (const auto* command = std::get_if<CommandSource>(&camera_.source)) {
    descriptor_ = process_.emplace(*command).get_output_descriptor();
  } else if (is_standard_input()) {
    descriptor_ = STDIN_FILENO;
  } else {
    const std::filesystem::path& path = std::get<PipeSource>(camera_.source).path;
    fifo_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (fifo_.get() < 0) throw InputError(fmt::format("{}: {}", path.string(), std::generic_category().message(errno)));
    descriptor_ = fifo_.get();
  }
  fcntl(descriptor_, F_SETPIPE_SZ, kPipeSize);  // The default size also works.
  timeout_ = kStartTimeout;
  reader_.emplace(camera_.name, [this](std::span<char> buffer) { return read_bytes(buffer); });
}

void LiveSource::disconnect_source(const std::string& cause) {
  reader_.reset();
  process_.reset();
  fifo_ = FileDescriptor();
  if (stop_token_.stop_requested()) return;
  if (std::exchange(reported_cause_, cause) != cause)
    write_log_line("{}: the camera is disconnected, and will be reconnected: {}", camera_.name, cause);
}

size_t LiveSource::read_bytes(std::span<char> buffer) {
  // Counting polls instead of reading a clock does not blame the driver for a pause of this process.
  for (Duration waited{}; !stop_token_.stop_requested(); waited += std::chrono::milliseconds(kPollTimeoutMs)) {
    if (process_ && waited > timeout_)
      throw Interruption(fmt::format("its driver wrote nothing for {} s", timeout_ / 1s));
    pollfd request{.fd = descriptor_, .events = POLLIN};
    if (poll(&request, 1, kPollTimeoutMs) <= 0) continue;
    const ssize_t size = read(descriptor_, buffer.data(), buffer.size());
    if (size >= 0 || (errno != EAGAIN && errno != EINTR)) return check_system_call(size, "read");
  }
  throw Interruption("the capture has stopped");
}

}  // namespace viewcast::capture

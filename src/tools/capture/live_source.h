// Reads a camera's raw pipe, and reconnects it.
//
// A command is started again when it exits or stalls, as a driver does when its camera is unplugged. A FIFO is opened
// again when its writer closes it. A malformed frame is an InputError if it is the camera's first, because the setup is
// then wrong. Later it only causes a reconnection, so that it does not stop the machine's other cameras.
#pragma once

#include <stop_token>

#include "tools/capture/child_process.h"
#include "tools/depth_frames/frame_stream.h"

namespace viewcast::capture {

// Sets the capture time of a frame that states its arrival. Throws InputError for a missing or impossible time.
void resolve_capture_time(const RigCamera& camera, int64_t now_us, DepthFrame& frame);

class LiveSource {
 public:
  // Of a command, after its start and between its writes.
  static constexpr Duration kStartTimeout = 15s;
  static constexpr Duration kStallTimeout = 3s;
  static constexpr Duration kRestartDelay = 1s;

  LiveSource(const RigCamera& camera, std::stop_token stop_token)
      : camera_(camera), stop_token_(std::move(stop_token)) {}

  // The frame has a capture time after that of the previous one. Empty after a stop request, or at the end of standard
  // input.
  std::optional<DepthFrame> read_frame();

 private:
  // Thrown through FrameReader.
  struct Interruption : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  void connect_source();
  void disconnect_source(const std::string& cause);
  size_t read_bytes(std::span<char> buffer);
  [[nodiscard]] bool is_standard_input() const;

  const RigCamera& camera_;
  std::stop_token stop_token_;
  std::optional<ChildProcess> process_;
  FileDescriptor fifo_;
  int descriptor_ = -1;
  std::optional<FrameReader> reader_;  // Empty while disconnected.
  Duration timeout_{};
  int64_t previous_time_us_ = 0;  // 0 before the first frame.
  std::string reported_cause_;    // Empty while frames arrive.
};

}  // namespace viewcast::capture

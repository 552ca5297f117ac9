// Reads a camera's raw pipe, and reconnects it.
//
// A command is started again when it exits or stalls, as a driver does when its camera is unplugged. A FIFO is opened
// again when its writer closes it. It is also reconnected after a malformed frame.
//
// Some SDKs state slightly different intrinsics for each frame. Every change of the sensor model costs the encoder and
// the viewers new tables, so a frame keeps the previous model unless it differs visibly.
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
  // input. Throws InputError for a malformed frame before the first valid one, because the setup is then probably
  // wrong; the next call reconnects. Also throws for a malformed frame on standard input, which cannot continue.
  std::optional<DepthFrame> read_frame();

  [[nodiscard]] bool is_standard_input() const;

 private:
  // Thrown through FrameReader.
  struct Interruption : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  void connect_source();
  void disconnect_source(const std::string& cause);
  size_t read_bytes(std::span<char> buffer);

  const RigCamera& camera_;
  std::stop_token stop_token_;
  std::optional<ChildProcess> process_;
  FileDescriptor fifo_;
  int descriptor_ = -1;
  std::optional<FrameReader> reader_;  // Empty while disconnected.
  Duration timeout_{};
  std::optional<SensorModel> sensor_;  // Of the previous frame.
  int64_t previous_time_us_ = 0;       // 0 before the first frame.
  std::string reported_cause_;         // Empty while frames arrive.
};

}  // namespace viewcast::capture

// The main loops of `viewcast audio send`, `viewcast audio receive` and `viewcast tracks`. They use the public API, and
// log to standard error. Samples are 16-bit, little-endian and interleaved, at 48 kHz.
#pragma once

#include <optional>

#include "core/base/units.h"
#include "tools/stream_io/capture_clock.h"
#include "viewcast/tracks.hpp"

namespace viewcast::audio {

enum class SampleFormat : uint8_t { kRaw, kFramed };

struct SendOptions {
  ConnectionOptions connection;
  std::string path = "-";
  int channel_count = 2;
  int kilobits_per_second = 96;
  int packet_duration_ms = 20;
  SampleFormat format = SampleFormat::kRaw;
  InputTiming timing;  // A live input sets the pace. Any other is read at its sample rate.
};

struct ReceiveOptions {
  ConnectionOptions connection;
  std::string path = "-";
  std::string device_name;  // Of ALSA. It replaces `path`.
  double output_latency_ms = 0;
  int channel_count = 2;
  std::vector<std::string> tracks;
  std::vector<std::string> excluded_tracks;
  std::optional<double> delay_ms;
  std::optional<double> duration_s;
};

// Returns when the input has ended.
void send_audio(const SendOptions& options);
void receive_audio(const ReceiveOptions& options);
// One line for each track of the space, and one for its clock.
std::string describe_tracks(const ConnectionOptions& connection);

}  // namespace viewcast::audio

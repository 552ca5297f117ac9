// The main loops of `viewcast camera --input` and `viewcast viewer --stream`. Both use the public API, and log to
// standard error. docs/video.md describes them.
#pragma once

#include <optional>

#include "core/base/error.h"
#include "tools/stream_io/input_reader.h"
#include "tools/stream_io/stop_signals.h"
#include "viewcast/viewcast.hpp"

namespace viewcast {

enum class OutputFormat : uint8_t { kRaw, kFramed, kLayered };

struct OutputOptions {
  viewcast_viewer_options viewer{};
  size_t max_layer_count = 0;  // 0 is no limit.
  std::vector<std::string> ranking;
  bool reads_rankings = false;  // From standard input, one a line.
  std::string path;             // "-" is standard output. If it is empty, frames are only counted.
  OutputFormat format = OutputFormat::kRaw;
  std::optional<int64_t> max_frame_count;
  std::optional<double> timeout_s;
};

// Returns when the input has ended.
void publish_input(const ConnectionOptions& connection, const InputOptions& options);
// Returns after max_frame_count frames. Throws std::runtime_error after timeout_s without a frame.
void receive_view(const ConnectionOptions& connection, const OutputOptions& options);

// A Publisher or a Viewer. Throws InputError for an unusable credential, address or option.
template <typename Client, typename Options>
Client create_client(const ConnectionOptions& connection, const Options& options) {
  close_clients_at_stop_signals();
  try {
    return Client(connection, options);
  } catch (const Error& error) {
    if (error.get_result() == VIEWCAST_ERROR_SYSTEM) throw;
    throw InputError(error.what());
  }
}

}  // namespace viewcast

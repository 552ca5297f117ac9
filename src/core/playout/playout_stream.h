#pragma once

#include <map>

#include "core/playout/status_reporter.h"

namespace viewcast {

// Playout's state for one stream.
struct PlayoutStream {
  PlayoutStream(StreamId stream, const DeliveryGate& gate, const PlayoutSettings& settings)
      : buffer(stream, settings), reporter(buffer, gate, settings) {}
  PlayoutStream(const PlayoutStream&) = delete;
  PlayoutStream& operator=(const PlayoutStream&) = delete;

  StreamBuffer buffer;
  StatusReporter reporter;
};

// Sums of weights that differ by less are equal.
inline constexpr double kWeightTolerance = 1e-9;

using PlayoutStreamMap = std::map<StreamId, PlayoutStream>;
using PlayoutStreams = std::span<PlayoutStream* const>;

}  // namespace viewcast

// Reads the clock of the space, and which sites need a recorder.
#pragma once

#include "tools/recording/stream_recorder.h"
#include "tools/takes/part_recorder.h"
#include "viewcast/tracks.hpp"

namespace viewcast::takes {

class SpaceMonitor {
 public:
  SpaceMonitor(const ConnectionOptions& viewer, TrackClient& subscriber);

  SpaceState read_space();

 private:
  TrackClient& subscriber_;
  recording::RecordOptions layout_options_;
  recording::StreamRecorder layout_source_;  // It has no streams, and only lists the cameras.
};

}  // namespace viewcast::takes

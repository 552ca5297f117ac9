// The main loop of `viewcast osc`. It publishes each OSC packet that it receives as a cue, and sends the cues of the
// space to local programs, each at its time. docs/osc.md describes it.
#pragma once

#include "viewcast/tracks.hpp"

namespace viewcast::osc {

struct BridgeOptions {
  ConnectionOptions connection;  // Its credential is that of the track SITE/cues. Without one, nothing is published.
  std::string viewer_credential_path;  // Without it, nothing is sent to `destinations`.
  std::string listen_address = "127.0.0.1:9000";
  std::vector<std::string> destinations;
  bool echoes_own_cues = false;
  int delay_ms = 0;  // If positive, a packet without a time is due this long after its arrival.
  int kilobits_per_second = 64;
  int messages_per_second = 100;
};

// Returns after SIGTERM or SIGINT, once the waiting cues are published.
void run_bridge(const BridgeOptions& options);

}  // namespace viewcast::osc

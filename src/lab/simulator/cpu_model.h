// The CPU time that a gateway's work takes on one core. It depends only on counts, so a seed replays an overload.
//
// The costs include the kernel and AES-GCM. journal/cpu-model.md compares them with real gateways.
#pragma once

#include "core/gateway/gateway.h"

namespace viewcast::simulator {

// Totals since the program started.
struct ProcessWork {
  uint64_t turn_count = 0;
  uint64_t received_packet_count = 0;
  uint64_t sent_packet_count = 0;
  uint64_t byte_count = 0;  // Received and sent.
  GatewayWork gateway;
};

std::chrono::nanoseconds compute_cpu_time(const ProcessWork& work);

}  // namespace viewcast::simulator

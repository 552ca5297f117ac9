// Reads the machine's time reference: UTC with a bound on its error.
#pragma once

#include <optional>
#include <string>

#include "core/base/socket_address.h"
#include "core/clock/reference_reading.h"
#include "platform/time_source/chrony_error_bound.h"

namespace viewcast {

// Of the state file in which a gateway keeps its ReferenceSnapshot.
inline constexpr const char* kReferenceSnapshotExtension = ".reference";

// At most one field is set. With neither, the machine has no reference.
struct TimeSourceConfig {
  std::optional<SocketAddress> chrony_address;
  std::optional<Duration> wall_clock_error;  // The operator's bound, for a wall clock that PTP or GPS disciplines.

  bool operator==(const TimeSourceConfig&) const = default;
};

struct TimeSourceResult {
  std::optional<ReferenceReading> reading;
  std::string problem;     // Why there is no reading.
  bool is_present = true;  // False if the source is turned off or does not answer.
};

class TimeSource {
 public:
  explicit TimeSource(const TimeSourceConfig& config) : config_(config) {}

  // Waits for chronyd for at most kReferenceReadingInterval. Earlier readings tighten the error of later ones.
  TimeSourceResult take_reading();

 private:
  TimeSourceResult read_chrony(const SocketAddress& address);

  TimeSourceConfig config_;
  ChronyErrorBound chrony_error_bound_;
};

}  // namespace viewcast

// What a gateway tells its operator about time.
#pragma once

#include <string>
#include <tuple>

#include "core/wire/time_reference.h"

namespace viewcast {

// How tightly the deadline or the 33 ms window is proved at this site's viewers. They get only proved frames.
enum class TimingProof : uint8_t {
  kCoarse,   // A site's reference is coarse or missing, so clock errors may refuse streams.
  kPrecise,  // The errors are so small that they refuse next to nothing.
};

struct TimeStatus {
  ReferenceState reference_state = ReferenceState::kNone;
  Duration reference_error{};
  uint32_t connected_site_count = 0;   // The other sites that have a session.
  uint32_t sourceless_site_count = 0;  // Those of them without a time source.
  Duration max_asymmetry{};            // The largest known difference between the two directions of a link.
  bool has_time_source = false;
  TimingProof deadline_proof = TimingProof::kCoarse;
  TimingProof window_proof = TimingProof::kCoarse;
  Duration window_error{};  // The sum of the errors of the two coarsest references in use.
  // The site whose reference is missing or has the largest error.
  SiteId coarsest_site = SiteId::kNone;

  static auto tie_fields(auto& self) {
    return std::tie(self.reference_state, self.reference_error, self.connected_site_count, self.sourceless_site_count,
                    self.max_asymmetry, self.has_time_source, self.deadline_proof, self.window_proof, self.window_error,
                    self.coarsest_site);
  }
};

// "none", "tracking", "holdover", "stepped" or "contradicted".
const char* get_reference_state_name(ReferenceState state);
// "coarse" or "precise".
const char* get_timing_proof_name(TimingProof proof);
// These two have no figure that changes while the state lasts.
// The state of the gateway's own reference, and the remedy if it is not tracking.
std::string describe_time_reference(const TimeStatus& status);
// Whether the deadline and the window are verified, and why if they are not precise.
std::string describe_time_status(const TimeStatus& status);

}  // namespace viewcast

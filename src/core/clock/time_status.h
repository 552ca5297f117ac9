// What a gateway tells its operator about time.
#pragma once

#include <string>
#include <tuple>

#include "core/wire/time_reference.h"

namespace viewcast {

// On what the deadline or the 33 ms window rests at this site's viewers.
enum class TimingProof : uint8_t {
  kUnverified,  // A site has no time source, so the promise holds only up to 20 ms of path asymmetry.
  kCoarse,      // Only proved frames are delivered, and clock errors may refuse others.
  kPrecise,     // The same, with errors so small that they refuse next to nothing.
};

struct TimeStatus {
  ReferenceState reference_state = ReferenceState::kNone;
  Duration reference_error{};
  // Of the other sites that have a session: those whose frames are delivered only with a proof, and the others.
  uint32_t verified_site_count = 0;
  uint32_t unverified_site_count = 0;
  Duration max_asymmetry{};  // The largest known difference between the two directions of a link.
  bool has_time_source = false;
  TimingProof deadline_proof = TimingProof::kUnverified;
  TimingProof window_proof = TimingProof::kUnverified;
  Duration window_error{};  // The sum of the errors of the two coarsest references in use.
  // Of the sites with a time source, the one whose reference is missing or has the largest error.
  SiteId coarsest_site = SiteId::kNone;

  [[nodiscard]] bool is_deadline_verified() const { return deadline_proof != TimingProof::kUnverified; }
  [[nodiscard]] bool is_window_verified() const { return window_proof != TimingProof::kUnverified; }
  [[nodiscard]] bool is_verified() const { return is_deadline_verified() && is_window_verified(); }

  static auto tie_fields(auto& self) {
    return std::tie(self.reference_state, self.reference_error, self.verified_site_count, self.unverified_site_count,
                    self.max_asymmetry, self.has_time_source, self.deadline_proof, self.window_proof, self.window_error,
                    self.coarsest_site);
  }
};

// "none", "tracking", "holdover", "stepped" or "contradicted".
const char* get_reference_state_name(ReferenceState state);
// "unverified", "coarse" or "precise".
const char* get_timing_proof_name(TimingProof proof);
// These two have no figure that changes while the state lasts.
// The state of the gateway's own reference, and the remedy if it is not tracking.
std::string describe_time_reference(const TimeStatus& status);
// Whether the deadline and the window are verified, and why if they are not precise.
std::string describe_time_status(const TimeStatus& status);

}  // namespace viewcast

#include "core/clock/time_status.h"

#include <array>

namespace viewcast {
namespace {

std::string describe_proof(TimingProof proof, const char* refused_streams) {
  if (proof == TimingProof::kCoarse) return std::string("verified, but clock errors may refuse ") + refused_streams;
  return "verified";
}

}  // namespace

const char* get_reference_state_name(ReferenceState state) {
  constexpr std::array kNames{"none", "tracking", "holdover", "stepped", "contradicted"};
  const auto index = static_cast<size_t>(state);
  return kNames.at(index < kNames.size() ? index : 0);
}

const char* get_timing_proof_name(TimingProof proof) {
  return proof == TimingProof::kPrecise ? "precise" : "coarse";
}

std::string describe_time_reference(const TimeStatus& status) {
  switch (status.reference_state) {
    case ReferenceState::kTracking:
      return status.reference_error > kMaxVerifyingReferenceError ? "the time reference is too coarse"
                                                                  : "the time reference is in use";
    case ReferenceState::kHoldover:
      return "the time reference gives no readings, so its last one is extrapolated";
    case ReferenceState::kStepped:
      return "the wall clock stepped by more than its error bound, or disagrees with another gateway of this site, so "
             "the other time is extrapolated";
    case ReferenceState::kContradicted:
      return "packet times contradict the time reference, so it is not trusted: check this machine's clock";
    default:
      return status.has_time_source
                 ? "no time reference, though this site has a time source: check chronyd, or set time.source to none"
                 : "no time reference: run chronyd, or set time.wall_clock_error_ms";
  }
}

std::string describe_time_status(const TimeStatus& status) {
  std::string text = "deadline " + describe_proof(status.deadline_proof, "distant sites") + "; window " +
                     describe_proof(status.window_proof, "all but one site");
  if (status.reference_state != ReferenceState::kTracking || status.reference_error > kMaxVerifyingReferenceError) {
    text += "; " + describe_time_reference(status);
  } else if (status.sourceless_site_count > 0) {
    text += "; another site has no time source: run chronyd on its gateways";
  }
  return text;
}

}  // namespace viewcast

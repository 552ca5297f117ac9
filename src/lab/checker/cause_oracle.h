// Refutes the cause of a refusal, and its figures, from the scenario and the cameras' histories. This is valid only in
// the simulator, where nothing but the scenario delays or drops a packet.
//
// A gateway's evidence is a measurement of the recent past, so a cause is refuted only if it was false throughout the
// last 5 s. Each rule has a margin for the error of that measurement.
#pragma once

#include "lab/checker/claim_truth.h"

namespace viewcast::checker {

class CauseOracle {
 public:
  // `path_delays` has outages applied. All arguments must outlive this object.
  CauseOracle(RunIndex& run, const history::RunHistory& history, PathDelays& path_delays);

  // The fact that contradicts `claim`, or an empty string.
  [[nodiscard]] std::string find_refutation(const RefusalClaim& claim) const;

 private:
  const RunIndex& run_;
  const history::RunHistory& history_;
  NetworkTimeline network_;
  PathDelays& path_delays_;
  SiteRequests requests_;
};

}  // namespace viewcast::checker

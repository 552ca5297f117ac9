// Each function returns the fact that contradicts a claim of its cause, or an empty string.
#pragma once

#include "lab/checker/claim_truth.h"

namespace viewcast::checker {

// For a line of `mbps`. `receiver` is the only site that the line leads to, if it has one.
std::string refute_full(const ClaimTruth& truth, double mbps, std::optional<size_t> receiver);
std::string refute_outside_share(const ClaimTruth& truth);
std::string refute_loss(const ClaimTruth& truth);

std::string refute_site_down(const ClaimTruth& truth);
// For a stated delay that may exceed true_delay_ms by margin_ms.
std::string refute_delay(const ClaimTruth& truth, double true_delay_ms, double margin_ms = kDelayMarginMs);
std::string refute_path_delay(const ClaimTruth& truth);
std::string refute_publish_delay(const ClaimTruth& truth);
// For frames that may arrive up to slack_ms before their deadline.
std::string refute_lateness(const ClaimTruth& truth, double slack_ms = 0);
std::string refute_missed_instants(const ClaimTruth& truth);
std::string refute_unreachable(const ClaimTruth& truth);

std::string refute_clock_error(const ClaimTruth& truth);

std::string refute_capture_interval(const ClaimTruth& truth);
std::string refute_phase_gap(const ClaimTruth& truth);

}  // namespace viewcast::checker

// Refutes the causes that name a missing path, a delay or missing frames.
#include <fmt/core.h>

#include <cmath>

#include "lab/checker/refutations.h"

namespace viewcast::checker {
namespace {

using namespace scenario;

// A publish delay includes the frame's transfer inside the site.
constexpr double kPublishDelayErrorMs = kReportingErrorMs + 8;
// Below this, loss repair delivers nearly every frame.
constexpr double kHarmfulLossPercent = 1;
// From this loss on, a gateway may reserve time for repair.
constexpr double kMinLossPercent = 0.01;

// Other traffic may keep an uplink's and a downlink's queue full.
double get_standing_queue_ms(const ClaimTruth& truth) {
  return truth.has_recent_event<CrossTraffic, TcpTransfer>() ? 2 * truth.scenario.queue_ms : 0;
}

// The viewer's site, or the origin whose refusal a spectator has got.
size_t get_observer_site(const ClaimTruth& truth) {
  return truth.scenario.is_spectator(truth.claim.viewer) ? truth.peer_site : truth.claim.viewer.site_index;
}

// The most by which the viewer takes a capture of any site to be earlier than it was.
double get_max_capture_error_ms(const ClaimTruth& truth) {
  double error_ms = 0;
  for (size_t index = 0; index < truth.scenario.sites.size(); ++index) {
    const double delay_ms = truth.get_max_path_delay_ms(index, truth.claim.viewer.site_index);
    error_ms = std::max(error_ms, truth.get_clock_error_ms(index) + (truth.has_references(index) ? 0 : delay_ms));
  }
  return error_ms;
}

}  // namespace

std::string refute_site_down(const ClaimTruth& truth) {
  const bool is_possible =
      truth.has_recent_outage() || std::isinf(truth.get_max_path_delay_ms(truth.site, truth.claim.viewer.site_index)) ||
      truth.has_recent_event<SetSite, SetLink, SetLastHop, CrossTraffic, TcpTransfer, ViewerFault>() ||
      truth.network.has_impaired_link(truth.window, kSilencingLossPercent);
  return is_possible ? "" : "the site runs and has a path";
}

std::string refute_delay(const ClaimTruth& truth, double true_delay_ms, double margin_ms) {
  const double claimed_ms = to_milliseconds(truth.detail.delay);
  const bool is_possible = true_delay_ms > 0 && claimed_ms <= true_delay_ms + margin_ms;
  return is_possible ? "" : fmt::format("the delay is {:.0f} ms, not {:.0f} ms", true_delay_ms, claimed_ms);
}

// While sessions fail over, the fastest path that works may be a detour.
std::string refute_path_delay(const ClaimTruth& truth) {
  // A gateway adds up to a quarter of a period for the transfer, and a round trip for loss repair.
  const double claimed_ms = to_milliseconds(truth.detail.delay);
  const double addend_ms = (truth.get_max_period_ms() / 4) +
                           (truth.network.has_impaired_link(truth.window, kMinLossPercent) ? 2 * claimed_ms : 0);
  if (claimed_ms + addend_ms + truth.get_publish_delay_ms() + get_max_capture_error_ms(truth) + kDelayMarginMs <
      truth.get_deadline_ms())
    return fmt::format("{:.0f} ms meet the deadline", claimed_ms);
  if (truth.has_recent_outage()) return "";
  const double path_delay_ms = truth.get_max_path_delay_ms(truth.site, truth.peer_site);
  // The space's own traffic can fill a queue, which a measured delay includes. That may raise the figure of a path
  // that is too long without it, but must not be the cause.
  const bool may_include_own_queue =
      path_delay_ms > truth.get_deadline_ms() - truth.get_publish_delay_ms() &&
      truth.may_be_full(truth.get_min_path_mbps(truth.site, truth.peer_site), std::nullopt);
  return refute_delay(truth, path_delay_ms + std::max(get_standing_queue_ms(truth),
                                                      may_include_own_queue ? truth.scenario.queue_ms : 0));
}

// A detour can delay frames by any amount, so the stated delay has only lower bounds: the fastest path, and the
// deadline.
std::string refute_lateness(const ClaimTruth& truth, double slack_ms) {
  const double max_age_ms = to_milliseconds(truth.detail.delay) + truth.get_clock_error_ms(truth.source) +
                            truth.get_edge_error_ms() + kDelayMarginMs;
  const double min_age_ms =
      to_milliseconds(truth.claim.stream.camera.get_settings(truth.claim.time).publish_delay) +
      truth.path_delays.compute_delays_ms(get_observer_site(truth), truth.claim.time)[truth.source];
  if (max_age_ms < min_age_ms && !truth.has_recent_outage() && !truth.has_recent_event<SetLink, SetCamera>())
    return fmt::format("the fastest path takes {:.0f} ms", min_age_ms);
  return max_age_ms + slack_ms >= truth.get_deadline_ms() ? "" : "that delay meets the deadline";
}

// The frames meet their own deadline, but not that of an instant whose earliest frame is up to two periods older.
std::string refute_missed_instants(const ClaimTruth& truth) {
  if (to_milliseconds(truth.detail.delay) > truth.get_deadline_ms()) return "that delay misses the deadline";
  return refute_lateness(truth, (2000 / truth.scenario.stream.fps) + get_max_capture_error_ms(truth));
}

// Missing frames are an observation. But on a healthy path they may last only for lack of bandwidth.
std::string refute_unreachable(const ClaimTruth& truth) {
  if (truth.claim.status.reason != "unreachable" || truth.claim.time - truth.claim.status_time < kReasonDelay)
    return "";
  const bool is_possible = truth.window.start < 0s || truth.claim.viewer.last_hop ||
                           truth.network.has_event(
                               truth.window, [](const Event&) { return true; }) ||
                           !truth.is_timely(truth.get_min_path_mbps(truth.source, truth.claim.viewer.site_index)) ||
                           truth.network.has_impaired_link(truth.window, kHarmfulLossPercent);
  return is_possible ? "" : "a path without faults meets the deadline";
}

std::string refute_publish_delay(const ClaimTruth& truth) {
  return refute_delay(truth, truth.get_publish_delay_ms(), kPublishDelayErrorMs);
}

}  // namespace viewcast::checker

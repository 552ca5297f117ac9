// Refutes a stated clock error.
#include <fmt/core.h>

#include <array>
#include <cmath>

#include "lab/checker/refutations.h"

namespace viewcast::checker {
namespace {

using namespace scenario;

// The largest recent offset that steps of its wall clock have given the site's reference.
double get_reference_step_ms(const ClaimTruth& truth, size_t site_index) {
  double offset_ms = 0;
  double max_offset_ms = 0;
  for (const Event& event : truth.scenario.events) {
    const auto* step = std::get_if<SetClock>(&event.action);
    if (step == nullptr || step->site_index != site_index || event.get_start_time() > truth.window.end) continue;
    offset_ms += step->offset_ms;
    max_offset_ms = std::max(event.get_start_time() < truth.window.start ? 0 : max_offset_ms, std::abs(offset_ms));
  }
  return truth.scenario.sites[site_index].wall_clock_error_ms ? max_offset_ms : 0;
}

// Two sites behind NATs may be unable to connect.
bool has_session(const ClaimTruth& truth, size_t first_site, size_t second_site) {
  if (first_site == second_site) return true;
  if (truth.scenario.sites[first_site].is_behind_nat && truth.scenario.sites[second_site].is_behind_nat) return false;
  const auto is_up = [](const LinkSettings& link) {
    return link.mbps > 0 && link.loss_percent < kSilencingLossPercent;
  };
  return std::ranges::all_of(std::array{std::pair(first_site, second_site), std::pair(second_site, first_site)},
                             [&](const auto& sites) {
                               const std::vector<LinkSettings> links =
                                   truth.network.list_link_settings(sites.first, sites.second, truth.window);
                               return !links.empty() && std::ranges::all_of(links, is_up);
                             });
}

// Without references, a session between the two sites bounds the error, and so do two sessions through one relay.
std::string refute_unbounded_error(const ClaimTruth& truth) {
  // References need no session, so only a new gateway at one of the two sites can lack one.
  const auto is_endpoint_fault = [&](const Event& event) {
    return truth.is_endpoint(event.find_failed_gateway_site(), truth.site);
  };
  if (truth.has_references(truth.site) && truth.window.start >= 0s &&
      !truth.network.has_event(truth.window, is_endpoint_fault))
    return "both sites have references";
  if (truth.has_recent_outage()) return "";
  for (size_t relay = 0; relay < truth.scenario.sites.size(); ++relay) {
    if (has_session(truth, truth.site, relay) && has_session(truth, relay, truth.claim.viewer.site_index))
      return "packets bound the error";
  }
  return "";
}

}  // namespace

// References bound the error between their sites. Without them, the round trip does.
std::string refute_clock_error(const ClaimTruth& truth) {
  if (truth.detail.delay == 0us) return refute_unbounded_error(truth);
  double max_error_ms = 0;
  for (const size_t site_index : {truth.site, truth.peer_site, truth.source}) {
    max_error_ms +=
        truth.get_clock_error_ms(site_index) +
        (truth.has_references(site_index) ? 0
                                          : 2 * truth.get_max_path_delay_ms(site_index, truth.claim.viewer.site_index));
  }
  // A local stream is compared with a higher rank of any other site, which the detail does not name.
  double max_packet_error_ms = 0;
  for (size_t index = 0; truth.source == truth.claim.viewer.site_index && index < truth.scenario.sites.size(); ++index)
    max_packet_error_ms = std::max(max_packet_error_ms, truth.get_packet_error_ms(index));
  max_error_ms += max_packet_error_ms;
  // An edge's parent need not lie on the fastest path.
  max_error_ms += truth.get_edge_error_ms();
  // A reference that has stepped is really wrong by that much.
  for (const size_t site_index : {truth.source, truth.claim.viewer.site_index})
    max_error_ms += get_reference_step_ms(truth, site_index);
  const bool is_possible =
      to_milliseconds(truth.detail.delay) <= max_error_ms + kUnreferencedErrorMs || truth.has_recent_outage();
  return is_possible ? ""
                     : fmt::format("the error is at most {:.0f} ms, not {:.0f} ms", max_error_ms,
                                   to_milliseconds(truth.detail.delay));
}

}  // namespace viewcast::checker

#include "lab/checker/cause_oracle.h"

#include <ranges>
#include <utility>

#include "lab/checker/refutations.h"

namespace viewcast::checker {

CauseOracle::CauseOracle(RunIndex& run, const history::RunHistory& history, PathDelays& path_delays)
    : run_(run),
      history_(history),
      network_(run.get_scenario()),
      path_delays_(path_delays),
      requests_(run.get_scenario().sites.size()) {
  for (const scenario::Viewer& viewer : run.get_scenario().viewers) {
    const auto events = history.viewers.find(viewer.name);
    if (events == history.viewers.end()) continue;
    if (viewer.uses_access_line) requests_.emplace_back();
    Duration end_time = run.get_end_time();
    for (const history::ViewerEvent& event : std::views::reverse(events->second)) {
      const auto* view = std::get_if<history::ViewSent>(&event.detail);
      if (view == nullptr) continue;
      requests_[viewer.site_index].push_back(
          {{event.time, std::exchange(end_time, event.time)}, run.resolve_ranking(view->ranking)});
      if (viewer.uses_access_line) requests_.back().push_back(requests_[viewer.site_index].back());
    }
  }
}

std::string CauseOracle::find_refutation(const RefusalClaim& claim) const {
  const ClaimTruth truth{run_, history_, network_, path_delays_, requests_, claim};
  const std::string& cause = truth.detail.cause;
  if (cause == "no_frames") return refute_unreachable(truth);
  if (cause == "late_frames") return refute_lateness(truth);
  if (cause == "missed_instants") return refute_missed_instants(truth);
  if (truth.detail.site.empty()) return "";
  if (cause == "uplink_full")
    return refute_full(truth, network_.get_min_uplink_mbps(truth.site, truth.window), std::nullopt);
  if (cause == "downlink_full")
    return refute_full(truth, network_.get_min_downlink_mbps(truth.site, truth.window), truth.site);
  if (cause == "link_full")
    return refute_full(truth, truth.get_min_path_mbps(truth.site, truth.peer_site), truth.peer_site);
  if (cause == "last_hop_full") return claim.viewer.last_hop ? "" : "the viewer has no shaped last hop";
  if (cause == "outside_share_full") return refute_outside_share(truth);
  if (cause == "site_down") return refute_site_down(truth);
  if (cause == "path_too_long") return refute_path_delay(truth);
  if (cause == "slow_camera") return refute_publish_delay(truth);
  if (cause == "path_lossy") return refute_loss(truth);
  if (cause == "clock_error") return refute_clock_error(truth);
  if (cause == "phase_gap") return refute_phase_gap(truth);
  if (cause == "between_captures") return refute_capture_interval(truth);
  return "";
}

}  // namespace viewcast::checker

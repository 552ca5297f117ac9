#include "lab/baselines/hub_policy.h"

#include <algorithm>
#include <cmath>

#include "core/forest/candidates.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

// To two significant digits, the second of them even, so that sites with equal contracts compare equal.
BitRate round_to_nominal_rate(BitRate rate) {
  const double unit = std::pow(10, std::floor(std::log10(rate.to_bps())) - 1);
  return BitRate::from_bps(std::round(rate.to_bps() / unit / 2) * unit * 2);
}

}  // namespace

void HubPolicy::adjust_candidates(const TreeNode& node, std::vector<Candidate>& candidates) {
  const SiteId parent = hub_ == site_.config.site ? node.track.site : hub_;
  std::erase_if(candidates, [&](const Candidate& candidate) { return candidate.site != parent; });
}

void HubPolicy::exchange_state(TimePoint now) {
  HubCandidacy& own = candidacies_[site_.config.site];
  if (own.nominal_uplink == BitRate() && site_.uplink_capacity > BitRate())
    own.nominal_uplink = round_to_nominal_rate(site_.uplink_capacity);
  Duration mean_delay{};
  for (const auto& [id, neighbor] : site_.neighbors)
    mean_delay += neighbor.path.one_way_delay / std::ssize(site_.neighbors);
  if (std::chrono::abs(mean_delay - own.mean_neighbor_delay) > 2 * kDelayResolution)
    own.mean_neighbor_delay = mean_delay;
  const ByteVector message = encode_message(own);
  for (const auto& [id, neighbor] : site_.neighbors) sender_.send_if_changed(now, id, Topic::kHubElection, message);

  std::erase_if(candidacies_, [&](const auto& entry) {
    return entry.first != site_.config.site && !site_.neighbors.contains(entry.first);
  });
  hub_ = std::ranges::max_element(candidacies_, {}, [](const auto& entry) {
           return std::tuple(entry.second.nominal_uplink, -entry.second.mean_neighbor_delay, entry.first);
         })->first;
}

bool HubPolicy::receive_message(SiteId sender, Topic topic, ByteSpan message) {
  if (topic != Topic::kHubElection) return true;
  const std::optional candidacy = decode_message<HubCandidacy>(message);
  if (candidacy) candidacies_[sender] = *candidacy;
  return candidacy.has_value();
}

}  // namespace viewcast

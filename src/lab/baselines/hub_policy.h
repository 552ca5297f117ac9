// The `hub` baseline: every track passes the most central of the sites with the largest uplink, as with one SFU.
#pragma once

#include "core/forest/site_state.h"
#include "lab/baselines/state_sender.h"

namespace viewcast {

struct HubCandidacy {
  BitRate nominal_uplink;
  Duration mean_neighbor_delay{};

  static auto tie_fields(auto& self) { return std::tie(self.nominal_uplink, self.mean_neighbor_delay); }
};

class HubPolicy final : public TreePolicy {
 public:
  HubPolicy(const SiteState& site, ForestListener& listener) : site_(site), sender_(listener), hub_(site.config.site) {}

  void adjust_candidates(const TreeNode& node, std::vector<Candidate>& candidates) override;
  void exchange_state(TimePoint now) override;
  bool receive_message(SiteId sender, Topic topic, ByteSpan message) override;
  void reset_neighbor(SiteId neighbor) override { sender_.reset_receiver(neighbor); }

 private:
  const SiteState& site_;
  StateSender sender_;
  std::map<SiteId, HubCandidacy> candidacies_;
  SiteId hub_;
};

}  // namespace viewcast
